package metering

import "math"

const (
	// stepS is how long a jump must last to be a step and not a spike.
	stepS = 5.0
	// strangeStepS is the same for a step that other load hardly explains. None is followed during a command.
	strangeStepS = 120.0
	// mostStepFactor is just under the smallest common mistake in a meter's scale, which is 2.
	mostStepFactor = 1.8
)

// jump is a run of readings that the estimate does not bear out.
type jump struct {
	// MissKW is by how much the last few missed, and ForS how long they have missed alike.
	MissKW, ForS float64
	// RiseKW is how much other load may have come on, going by the last two.
	RiseKW float64
	// FallKW is the last reading's shortfall, if the site could draw so little.
	FallKW float64
	// HiddenForS is for how long readings could neither bear the rise out nor deny it.
	HiddenForS float64
}

// mayHide reports whether a reading agrees only because work moved so fast that the meter's timing could hide the rise.
// To drop the rise then would claim it as a cut, and wake instances that take many seconds to empty again.
func (j jump) mayHide(c *check) bool {
	if j.RiseKW == 0 || j.HiddenForS+c.spanS >= stepS || c.timing.LessKW <= j.MissKW/2 {
		return false
	}
	return j.goesOn(c.missKW - c.then.SilentKW + min(c.timing.LessKW, j.MissKW))
}

// goesOn reports whether a miss is nearer to the jump's than to none.
func (j jump) goesOn(missKW float64) bool { return math.Abs(missKW-j.MissKW) < math.Abs(missKW) }

// judgeJump sets a reading aside until enough like it have come. A step in the site's other load and
// one in the meter's error look alike, so a step is followed, but never counts toward a cut.
func (e *Estimator) judgeJump(c *check) State {
	j, missKW := &e.Meter.Jump, c.missKW-c.then.SilentKW
	bandKW := e.Meter.bandKW(c.KW - missKW)
	possible := e.possible(c)
	likely := possible && e.likelyStep(c)
	switch {
	case j.MissKW == 0 && math.Abs(missKW) < 2*bandKW:
		e.Meter.noteMiss(bandKW/c.KW, 1) // the site may be noisy. Spikes that widened the band would end up inside it
	case j.MissKW == 0:
	case math.Abs(missKW-j.MissKW) <= max(bandKW, math.Abs(missKW)/4):
		j.ForS += c.spanS
	case missKW < j.MissKW && j.MissKW < 0: // a second fall bears out the first, and needs only one more reading like it
		j.ForS, j.MissKW = min(j.ForS+c.spanS, stepS-1), missKW
	default:
		j.ForS = 0
	}
	j.FallKW, j.RiseKW = 0, 0
	if possible {
		j.FallKW = max(-missKW, 0)
	}
	if likely && missKW < 0 { // a command may come before the fall is confirmed, and must not get the credit for it
		covered := e.history.since(c.AtS - 0.5)
		for i := range covered {
			covered[i].FloorKW = e.FloorKW + missKW
		}
	}
	if likely {
		e.Meter.ExcessKW = max(missKW, 0)
	}
	if likely && (j.MissKW > 0 || e.blind()) { // one reading may be a spike, unless the rise has had time to hide
		j.RiseKW = max(missKW, 0)
	}
	if j.ForS == 0 {
		j.MissKW = missKW
	}
	j.MissKW = (j.MissKW + missKW) / 2

	lasted := j.ForS >= stepS-pollS
	distinct := e.steady(c) || math.Abs(c.driftKW) < math.Abs(j.MissKW)/3
	switch {
	case likely && lasted && distinct, possible && j.ForS >= strangeStepS && !e.Command.InForce:
		e.followStep(c)
		return OK
	case !possible || !likely && lasted:
		return Disagrees
	default:
		return Suspect
	}
}

// possible reports whether a meter of this site could give a reading at all. It must cover nearly all that the config
// has, since other load is never negative. It may cover much else, but not so much that a slipped decimal point would pass.
func (e *Estimator) possible(c *check) bool {
	const mostTimes = 7
	leastShare := min(0.85, 0.98/e.SettledGain()) // the meter may leave out cooling
	floorKW := e.configuredFloorKW()
	if e.BorneOut {
		floorKW = min(floorKW, e.FloorKW)
	}
	heardShare := 1 - float64(e.draw.SilentAccelerators)/float64(e.draw.Accelerators) // the others' hosts may be off
	leastKW := heardShare*floorKW + e.workKW(c.then.Work) - c.timing.LessKW - e.SettledGain()*c.then.Leeway.LessKW
	mostKW := e.configuredFloorKW() + e.workKW(c.then.Work) + c.then.Leeway.MoreKW + e.site.OtherLoadKW
	return leastShare*leastKW <= c.KW && c.KW <= mostTimes*mostKW
}

// likelyStep reports whether other load could well have taken the site from the estimate to a reading.
func (e *Estimator) likelyStep(c *check) bool {
	movingKW := e.workKW(c.then.Work) + c.then.SilentKW
	fromKW, configuredKW := movingKW+e.FloorKW, movingKW+e.configuredFloorKW()
	if began := &e.Command; began.InForce {
		// Other load stays put while the fleet moves. What the meter shows beyond the config moves with it if the scale is wrong.
		scale := (e.workKW(began.Work) + began.FloorKW) / (e.workKW(began.Work) + e.configuredFloorKW())
		// Load that has only come back to where it began fits both.
		offKW := math.Abs(c.KW - movingKW - began.FloorKW)
		back := c.missKW > offKW && offKW < e.Meter.bandKW(c.KW)
		if math.Abs(c.KW-scale*configuredKW) < offKW/3 && !back {
			return false
		}
	}
	if math.Abs(math.Log(c.KW/configuredKW)) < math.Abs(math.Log(fromKW/configuredKW)) {
		return true // toward the config
	}
	// The site cannot lose more other load than it had.
	return c.KW < mostStepFactor*fromKW && c.KW > min(fromKW, configuredKW)-e.Meter.bandKW(configuredKW)
}

// followStep moves the floor from when the jump began. A baseline must not keep what the meter has since stepped down from.
func (e *Estimator) followStep(c *check) {
	stepKW, fromS := e.Meter.Jump.MissKW, c.AtS-e.Meter.Jump.ForS-0.5
	e.FloorKW += stepKW
	e.Meter.ExcessKW = 0
	for i := range e.history {
		if s := &e.history[i]; s.AtS >= fromS {
			s.FloorKW, s.Metered = e.FloorKW, s.AtS < c.AtS
		} else if stepKW < 0 {
			s.FloorKW = min(s.FloorKW, e.FloorKW)
		}
	}
	e.believe(c, 0)
	e.Incidents.StepKW, e.Incidents.StepForS, e.Incidents.SetAsideForS = stepKW, incidentS, 0
}
