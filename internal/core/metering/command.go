package metering

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// commandRecord is how things stood when the command in force began, and how much of the fall since is in doubt.
type commandRecord struct {
	// Idle is set by a tick with no command. Watched is false if the command was found in force.
	Idle, InForce, Watched bool
	Work                   work
	// FloorKW is the floor that the cut is counted from: at first, the baseline's. With several commands it is the highest of Floors.
	FloorKW float64
	Floors  []ownFloor
	// EarlyFallKW is how far the floor was already under that when the command began.
	EarlyFallKW float64
	// CooledKW is the work that cooling had followed at the last tick.
	CooledKW float64
	// UnconfirmedKW is the fall that only the meter shows. BlindKW is one standard deviation of what only the model does.
	UnconfirmedKW, BlindKW float64
	// RiseKW is a rise that the meter shows, and that may yet prove real.
	RiseKW float64
	// ReturnedKW is what machines that have lately ended a silence drew beyond what was assumed.
	ReturnedKW float64
	// MeteredForS is for how long of the command a meter has been believed.
	MeteredForS float64
}

// ownFloor is the floor that one command is counted from.
type ownFloor struct {
	CommandID      string
	BaselineKW, KW float64
	// Ceiling is set for a command that asks for a level. The rest is then kept for the cuts that take over its baseline.
	Ceiling bool
	// Modelled is set if no meter gave the baseline. MissedKW is then what that lacks: see shiftLevel.
	Modelled bool
	MissedKW float64
	// AbsentKW of such a baseline is a guess at machines that are still absent, and UnfoundedKW one that has since been dropped.
	AbsentKW, UnfoundedKW float64
	Foreign               foreignBaseline
	// SiteKW is the order's, and MeteredFromS the command's first MeteredForS.
	SiteKW, MeteredFromS float64
}

func (f *ownFloor) keep(earlier ownFloor) {
	f.KW = earlier.KW
	f.keepDoubts(earlier)
}

func (f *ownFloor) keepDoubts(earlier ownFloor) {
	if !sameKW(f.ownBaselineKW(), earlier.ownBaselineKW()) { // one that the record has corrected since needs no more
		return
	}
	f.UnfoundedKW, f.Foreign, f.MeteredFromS = earlier.UnfoundedKW, earlier.Foreign, earlier.MeteredFromS
	if f.Modelled || f.SiteKW > 0 {
		f.MissedKW, f.AbsentKW = earlier.MissedKW, earlier.AbsentKW
	}
}

// followAbsent takes what is now assumed of absent machines. They may have been idle all along, so a fall in that is no cut.
func (f *ownFloor) followAbsent(kw float64) {
	droppedKW := max(f.AbsentKW-kw, 0)
	f.AbsentKW, f.UnfoundedKW = f.AbsentKW-droppedKW, f.UnfoundedKW+droppedKW
}

// unfoundedKW is as much of a command's baseline as may never have been drawn, and has left the estimate since.
func (e *Estimator) unfoundedKW(own ownFloor) float64 {
	return own.UnfoundedKW + e.paddingKW(own.Foreign)
}

// absentKW is what absent machines are taken to add to facility power.
func (e *Estimator) absentKW() float64 {
	return e.SettledGain() * max(e.draw.AbsentW/1000+min(e.SilentKW, 0), 0)
}

// moveFloors changes every floor that a cut is counted from. A Memory may share the old list.
func (c *commandRecord) moveFloors(move func(kw float64) float64) {
	c.FloorKW, c.Floors = move(c.FloorKW), slices.Clone(c.Floors)
	for at := range c.Floors {
		c.Floors[at].KW = move(c.Floors[at].KW)
	}
}

func (c *commandRecord) unprovenKW() float64 { return c.UnconfirmedKW + c.BlindKW + c.RiseKW }

func (e *Estimator) followCommand(elapsedS float64, commanded bool) {
	c := &e.Command
	if !commanded {
		*c = commandRecord{Idle: true}
		if e.blind() {
			e.Confirmed = e.Work // a baseline will share the model's error
		}
		return
	}
	if !c.InForce {
		if e.GuessingForS > 0 {
			e.addUncooled()
		}
		*c = commandRecord{InForce: true, Watched: c.Idle, Work: e.Work, FloorKW: e.baselineFloorKW(), CooledKW: e.Work.CooledKW}
		c.EarlyFallKW = max(c.FloorKW-e.FloorKW, 0)
		e.Confirmed, e.GuessingForS = e.Work, 0
	}
	e.creditFall(elapsedS)
	c.ReturnedKW = c.ReturnedKW*numeric.Fade(elapsedS, 2*meterLostS) + e.draw.ReturnedW/1000
	c.UnconfirmedKW = e.unconfirmedKW(c.FloorKW)
	if !e.blind() {
		c.MeteredForS += elapsedS
	}
	c.BlindKW = 0
	c.RiseKW = 0
	if e.Meter.State == Suspect { // as far as it undoes an unconfirmed fall, it is allowed for already
		c.RiseKW = max(e.Meter.Jump.RiseKW-e.leastUnconfirmedKW(), 0)
	}
	if change := e.Work.minus(e.Confirmed); e.blind() && e.workKW(change) < 0 {
		c.BlindKW = e.distrust() * e.errorKW(change)
	}
	if e.blind() {
		c.BlindKW = math.Hypot(c.BlindKW, e.draw.wanderKW())
	}
}

// MissKW is one standard deviation of the meter's readings about the estimate.
func (e *Estimator) MissKW() float64 {
	const deviationPerMiss = 1.25
	return deviationPerMiss * e.Meter.Scatter * e.PowerKW()
}

// ErrorKW is one standard deviation of the error in a claim: the meter's usual miss, and what silent machines do between readings.
func (e *Estimator) ErrorKW() float64 { return math.Hypot(e.MissKW(), e.draw.wanderKW()) }

// ReachedKW is facility power to claim a cut by: NowKW, but for what has yet to come or is in doubt.
func (e *Estimator) ReachedKW() float64 { return e.NowKW() + e.aheadKW + e.DoubtKW() }

// DoubtKW is a rise that the last reading shows, beyond NowKW. It comes off whatever is claimed at once.
// It is not steered by, since it may be a spike or a late meter, and a cut that goes deeper moves flexible work for a minute.
func (e *Estimator) DoubtKW() float64 {
	c, m := &e.Command, &e.Meter
	if !c.InForce || m.State != OK && m.State != Suspect {
		return 0
	}
	return max(m.ExcessKW-c.RiseKW-e.leastUnconfirmedKW(), 0)
}

// inBaseline is the mean of one part of a baseline that ends now.
func (e *Estimator) inBaseline(windowS float64, part func(*second) float64) float64 {
	return e.history.window(e.nowS, windowS).mean(e.nowS-windowS, part)
}

func (e *Estimator) baselineFloorKW() float64 {
	return e.inBaseline(plan.DefaultBaselineS, func(s *second) float64 { return s.FloorKW })
}

// FollowBaselines takes the commands in force, before Advance, so that each counts other load from its own baseline.
func (e *Estimator) FollowBaselines(order *plan.Order) {
	c := &e.Command
	e.ordered, e.order = order != nil, order
	e.Shown = slices.DeleteFunc(slices.Clone(e.Shown), func(f ownFloor) bool {
		return !slices.ContainsFunc(order.All(), func(each *plan.Order) bool { return each.CommandID == f.CommandID })
	})
	if !c.InForce || order == nil {
		return
	}
	var floors []ownFloor
	fresh, olderCut := false, false
	for _, each := range order.All() {
		own := ownFloor{CommandID: each.CommandID, BaselineKW: each.BaselineKW - each.MovedKW, KW: c.FloorKW, Ceiling: each.Ceiling, Modelled: each.Modelled}
		own.SiteKW, own.MeteredFromS = each.SiteKW, c.MeteredForS
		same := func(f ownFloor) bool { return f.CommandID == each.CommandID }
		if at := slices.IndexFunc(c.Floors, same); at >= 0 {
			own.keep(c.Floors[at])
			olderCut = olderCut || !each.Ceiling
		} else if at := c.floorOf(own.BaselineKW); at >= 0 {
			own.keep(c.Floors[at]) // it has kept that one's baseline
		} else {
			windowS := cmp.Or(each.WindowS, plan.DefaultBaselineS)
			if at := slices.IndexFunc(e.Shown, same); at >= 0 { // a ceiling binds again
				own.keepDoubts(e.Shown[at])
			} else if own.Modelled || own.SiteKW > 0 {
				own.AbsentKW = e.inBaseline(windowS, func(s *second) float64 { return s.AbsentKW })
				own.Foreign = e.foreignInBaseline(windowS)
			} else if each.FreshBaseline { // the meter may have given only half of it
				own.Foreign = e.foreignInBaseline(windowS)
			}
			if len(c.Floors) > 0 && each.FreshBaseline && (!each.Ceiling || each == order) {
				own.KW, fresh = e.baselineFloorKW(), true
				if e.nowS-each.StartS > plan.DefaultBaselineS { // its window has passed unseen
					own.KW = max(own.KW, c.FloorKW)
				}
			}
		}
		if e.draw.Accelerators > 0 { // a new leader has yet to see who is absent
			own.followAbsent(e.absentKW())
			e.clearForeign(&own)
		}
		floors = append(floors, own)
	}
	if fresh && !olderCut {
		*c = commandRecord{Idle: true}
		return
	}
	c.Floors, c.FloorKW, e.Shown = floors, math.Inf(-1), floors
	for _, own := range floors {
		c.FloorKW = max(c.FloorKW, own.KW, e.countedFromKW(own))
	}
}

// floorOf finds the floor that goes with a baseline, or returns -1.
func (c *commandRecord) floorOf(baselineKW float64) int {
	return slices.IndexFunc(c.Floors, func(f ownFloor) bool {
		return sameKW(f.BaselineKW, baselineKW) || sameKW(f.ownBaselineKW(), baselineKW)
	})
}

func sameKW(a, b float64) bool { return math.Abs(a-b) < 1e-6 }

// countedFromKW is the floor under which a fall is unconfirmed for a command. Other load that goes off makes room
// under a ceiling, so for one that is only what the fleet itself needs, or the level that it began with if that is less.
func (e *Estimator) countedFromKW(own ownFloor) float64 {
	if own.Ceiling {
		return min(own.KW-min(own.shiftKW(), 0), e.configuredFloorKW())
	}
	return own.KW
}

// leastUnconfirmedKW is the fall that no command counts.
func (e *Estimator) leastUnconfirmedKW() float64 {
	kw := e.Command.UnconfirmedKW
	for _, own := range e.Command.Floors {
		kw = min(kw, e.unconfirmedKW(e.countedFromKW(own)))
	}
	return kw
}

// mostUnconfirmedKW is the largest fall that some command does not count.
func (e *Estimator) mostUnconfirmedKW() (kw float64) {
	if len(e.Command.Floors) == 0 {
		return e.Command.UnconfirmedKW
	}
	for _, own := range e.Command.Floors {
		kw = max(kw, e.unconfirmedKW(e.countedFromKW(own)))
	}
	return min(kw, e.Command.UnconfirmedKW)
}

// BaselineLacksKW is what NowKW holds that does not count against a command: an unconfirmed
// fall that came before its baseline, and other load that no meter had shown by then. It is less by what that baseline had only guessed.
func (e *Estimator) BaselineLacksKW(commandID string) float64 {
	for _, own := range e.Command.Floors {
		if own.CommandID == commandID {
			return e.lacksKW(own)
		}
	}
	return 0
}

// BaselineMissedKW is how much too low a command's baseline has proved, if that came from the model and is well out.
func (e *Estimator) BaselineMissedKW(commandID string) float64 {
	for _, own := range e.shown() {
		if kw := e.correctionKW(own); own.CommandID == commandID && math.Abs(kw) > e.Meter.bandKW(e.PowerKW()) {
			return kw
		}
	}
	return 0
}

// shown has what is known of each command's baseline, which outlasts a ceiling's binding.
func (e *Estimator) shown() []ownFloor {
	if len(e.Command.Floors) > 0 {
		return e.Command.Floors
	}
	return e.Shown
}

// UncountedKW is how much more than PowerKW a cut that kept a baseline would take the site to draw.
func (e *Estimator) UncountedKW(baselineKW float64) float64 {
	return e.Command.UnconfirmedKW - e.NextBaselineLacksKW(baselineKW)
}

// NextBaselineLacksKW is BaselineLacksKW for a cut that would be given a baseline now.
func (e *Estimator) NextBaselineLacksKW(baselineKW float64) float64 {
	at := e.Command.floorOf(baselineKW)
	if at < 0 {
		return 0
	}
	heir := e.Command.Floors[at]
	heir.Ceiling = false
	if sameKW(heir.SiteKW, baselineKW) {
		heir.SiteKW = 0
	}
	return e.lacksKW(heir)
}

func (e *Estimator) lacksKW(own ownFloor) float64 {
	kw := max(e.Command.UnconfirmedKW-e.unconfirmedKW(e.countedFromKW(own)), 0) - e.overshotKW(own)
	if own.Ceiling { // its limit owes nothing to its baseline
		return kw
	}
	return kw + e.correctionKW(own)
}

// correctionKW is how much too low a command's baseline has proved. A given one stands.
func (e *Estimator) correctionKW(own ownFloor) float64 {
	if own.SiteKW > 0 {
		return 0
	}
	return own.MissedKW - e.unfoundedKW(own)
}

// creditFall counts a slow fall of the floor toward the cut. A command can stand for days while other load drifts, and a
// cooling plant may be stronger or quicker than the config says. Neither leaves the floor far behind, as a step does.
func (e *Estimator) creditFall(elapsedS float64) {
	const driftS, mostCoolingTimes = 3600, 2
	c := &e.Command
	cooledKW := e.site.CoolingShare * max(c.CooledKW-e.Work.CooledKW, 0)
	c.CooledKW = e.Work.CooledKW
	if e.Incidents.StepForS > 0 {
		return
	}
	c.moveFloors(func(kw float64) float64 {
		if fallKW := kw - e.FloorKW - c.EarlyFallKW; 0 < fallKW && fallKW < e.Meter.bandKW(e.PowerKW()) {
			kw -= min(fallKW, mostCoolingTimes*cooledKW)
		}
		numeric.Approach(&kw, e.FloorKW, elapsedS, driftS)
		return kw
	})
}

// unconfirmedKW is how much further the meter has fallen since a baseline with that floor than the accelerators explain,
// beyond its noise. Whether other load went off or the meter went wrong, Ebbgate did not cut it.
func (e *Estimator) unconfirmedKW(floorKW float64) float64 {
	if !e.Command.InForce {
		return 0
	}
	noiseKW := max(2*e.Meter.Scatter, noiseShare) * e.PowerKW()
	if e.Incidents.StepForS > 0 {
		noiseKW = 0 // the step may have been one of scale, which shows only as power falls
	}
	return max(floorKW-e.FloorKW-noiseKW, 0)
}

// distrust scales the doubt in the model. It is less if a meter has shown the config to be right about the site as a whole.
func (e *Estimator) distrust() float64 {
	const least, wrongShare = 0.15, 0.05
	if !e.Metered {
		return 1
	}
	return numeric.Clamp(math.Abs(e.FloorKW-e.configuredFloorKW())/(wrongShare*e.PowerKW()), least, 1)
}

// blind reports whether the model has gone unchecked for a while.
func (e *Estimator) blind() bool {
	return e.nowS-e.believedAtS > meterLostS && (e.Meter.State != OK || e.Meter.periodS() > 0)
}
