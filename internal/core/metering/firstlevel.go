package metering

import (
	"cmp"
	"math"
)

// judgeLevel takes a reading while the meter has yet to fix the floor.
func (e *Estimator) judgeLevel(c *check, live, agrees bool, bandKW float64) State {
	m := &e.Meter
	if !e.possible(c) {
		m.Jump = jump{}
		return Disagrees
	}
	// A meter that gives nonsense is now and then possible by chance, so it must give one level twice.
	distrusted := !e.BorneOut && m.State != OK && m.State != Missing
	if again := m.Jump.MissKW != 0 && math.Abs(c.timing.beyond(c.missKW-m.Jump.MissKW)) <= bandKW; distrusted && !agrees && !again {
		m.Jump = jump{MissKW: c.missKW}
		return Suspect
	}
	if e.BorneOut && !e.Command.InForce && !e.steady(c) { // a baseline must not keep a rise that the meter's timing explains
		mistimedKW := max(c.timing.clamp(c.missKW), 0)
		c.KW, c.missKW = c.KW-mistimedKW, c.missKW-mistimedKW
	}
	e.setFloor(e.FloorKW + c.then.Leeway.beyond(c.missKW))
	e.FrozenKW = 0
	e.SilentKW = e.draw.silent().clamp(c.then.Leeway.clamp(c.missKW)) // it is all that is known of gates yet to be heard
	e.BorneOut = e.BorneOut || live && agrees && m.State == OK
	e.Metered = e.BorneOut && live && c.watched && e.steady(c) && agrees // one reading may be a spike
	e.believe(c, 1)
	return OK
}

// dropLoneReading goes back to the config's floor if the next reading shows a broken meter.
// One that does not move may only be slow, so its reading stays if that is the higher.
func (e *Estimator) dropLoneReading(next State) {
	mayBeRight := next == OK || next == Suspect || next == Frozen && e.FloorKW > e.guessedFloorKW()-e.Meter.bandKW(e.PowerKW())
	if e.BorneOut || mayBeRight || math.IsInf(e.believedAtS, -1) {
		return
	}
	e.SilentKW, e.believedAtS = 0, math.Inf(-1)
	loneKW := e.FloorKW
	e.setFloor(e.guessedFloorKW())
	if next == Frozen {
		e.FrozenKW = loneKW
	}
	for i := range e.history {
		e.history[i].Metered = false
	}
}

// firstLevelKW is as much of a new floor as was always there, if the meter's first readings are still setting it.
// A reading that follows the first at once corrects it. Over longer, other load may have come on, so
// it corrects a low one only if it has the config on its side.
func (e *Estimator) firstLevelKW(kw float64) (levelKW float64, first bool) {
	lowKW, bandKW := e.guessedFloorKW()-cmp.Or(e.FrozenKW, e.FloorKW), e.Meter.bandKW(e.PowerKW())
	outvoted := lowKW > bandKW && math.Abs(kw-e.guessedFloorKW()) < min(lowKW/3, bandKW)
	switch {
	case e.BorneOut:
		return 0, false
	case e.FrozenKW != 0 && !outvoted:
		return min(kw, e.FrozenKW), true
	default:
		return kw, math.IsInf(e.believedAtS, -1) || e.last.AtS-e.believedAtS < meterLostS || outvoted && e.Meter.State == OK
	}
}

// shiftLevel takes a change of the floor that a meter's first readings show. The site drew that before the command too, so baselines
// that came from the model lack it. What the model may have got wrong about the cut is in it as well, and stays unclaimed.
// Against other baselines the new floor is simply the true one, but what it lacks of the fleet's own stays unconfirmed.
func (c *commandRecord) shiftLevel(fromKW, toKW, fleetKW float64) {
	before := c.Floors
	c.moveFloors(func(floorKW float64) float64 { return max(toKW, min(floorKW, fleetKW)) })
	for at := range c.Floors {
		own := &c.Floors[at]
		if own.Modelled {
			own.KW = before[at].KW + toKW - fromKW
		}
		if own.Modelled || own.SiteKW > 0 {
			own.MissedKW += toKW - fromKW - c.BlindKW
		}
	}
	c.BlindKW = 0
}

// shiftKW is MissedKW, if that is about the baseline which the command is steered by.
func (f *ownFloor) shiftKW() float64 {
	if f.SiteKW > 0 {
		return 0
	}
	return f.MissedKW
}

// mostMissedKW is the largest such change in any baseline.
func (c *commandRecord) mostMissedKW() (kw float64) {
	for _, own := range c.Floors {
		kw = max(kw, math.Abs(own.shiftKW()))
	}
	return kw
}
