package metering

import "math"

const (
	// stepS is how long a jump must last to be a step and not a spike.
	stepS = 5.0
	// strangeStepS is the same for a step that other load hardly explains. None is followed while power is held back.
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
	// HiddenForS is for how long readings could neither bear the rise out nor deny it.
	HiddenForS float64
	// Possible is set if a sound meter could have given the last.
	Possible bool
}

// goesOn reports whether a miss is nearer to the jump's than to none.
func (j jump) goesOn(missKW float64) bool { return math.Abs(missKW-j.MissKW) < math.Abs(missKW) }

// mayHide reports whether a reading agrees only because work moved so fast that the meter's timing could hide the rise.
// To drop the rise then would claim it as a cut, and wake instances that take many seconds to empty again.
func (j jump) mayHide(r *reading) bool {
	if j.RiseKW == 0 || j.HiddenForS+r.spanS >= stepS {
		return false
	}
	return j.goesOn(r.missKW - r.then.SilentKW + min(r.timing.LessKW, j.MissKW))
}

// judgeJump sets a reading aside until enough like it have come. A step in other load and one
// in the meter's error look alike, so a step is followed, but a fall never counts toward a cut.
func (e *Estimator) judgeJump(r *reading) State {
	j, missKW := &e.Meter.Jump, r.missKW-r.then.SilentKW
	j.Possible = e.possible(r)
	likely := j.Possible && e.likelyStep(r)
	if likely && missKW < 0 {
		e.recordFall(r.AtS, missKW)
	}
	j.RiseKW = 0
	if likely && (j.MissKW > 0 || e.Blind()) { // one reading may be a spike, unless the rise has had time to hide
		j.RiseKW = max(missKW, 0)
	}
	e.extendJump(r, missKW)

	lasted := j.ForS >= stepS-pollS
	distinct := r.steady() || math.Abs(r.slopeKW) < math.Abs(j.MissKW)/3
	switch {
	case likely && lasted && distinct, j.Possible && j.ForS >= strangeStepS && !e.heldBack:
		e.followStep(r)
		return OK
	case !j.Possible || !likely && lasted:
		return Disagrees
	default:
		return Suspect
	}
}

// recordFall writes a fall in other load into the history before it is confirmed. A command that comes
// meanwhile takes its baseline from the history, and must not get the credit for the fall.
func (e *Estimator) recordFall(atS, missKW float64) {
	since := e.history.since(atS - 0.5)
	for at := range since {
		since[at].DriftKW = e.Floor.DriftKW + missKW
	}
}

// extendJump adds a reading to the jump. One that is unlike those before it starts the jump afresh.
func (e *Estimator) extendJump(r *reading, missKW float64) {
	j, bandKW := &e.Meter.Jump, e.Meter.bandKW(r.KW-missKW)
	switch {
	case j.MissKW == 0 && math.Abs(missKW) < 2*bandKW:
		e.Meter.noteMiss(bandKW/r.KW, 1) // the site may be noisy. Spikes that widened the band would end up inside it
	case j.MissKW == 0:
	case math.Abs(missKW-j.MissKW) <= max(bandKW, math.Abs(missKW)/4):
		j.ForS += r.spanS
	case missKW < j.MissKW && j.MissKW < 0: // a second fall bears out the first, and needs only one more reading like it
		j.ForS, j.MissKW = min(j.ForS+r.spanS, stepS-1), missKW
	default:
		j.ForS = 0
	}
	if j.ForS == 0 {
		j.MissKW = missKW
	}
	j.MissKW = (j.MissKW + missKW) / 2
}

// likelyStep reports whether other load could well have taken power from the estimate to a reading.
func (e *Estimator) likelyStep(r *reading) bool {
	movingKW := e.workKW(r.then.Work) + r.then.SilentKW
	fromKW, fleetKW := movingKW+e.Floor.kw(), movingKW+e.fleetFloorKW()
	if math.Abs(math.Log(r.KW/fleetKW)) < math.Abs(math.Log(fromKW/fleetKW)) {
		return true // toward the config
	}
	// A site cannot lose more other load than it had, but silent machines may have lost power.
	darkKW := e.silentShare()*e.fleetFloorKW() + e.SettledGain()*r.then.Leeway.LessKW
	return r.KW < mostStepFactor*fromKW && r.KW > min(fromKW, fleetKW)-darkKW-e.Meter.bandKW(fleetKW)
}

// followStep moves the floor from when the jump began. A baseline must not keep what the meter has since stepped down from.
func (e *Estimator) followStep(r *reading) {
	m := &e.Meter
	stepKW, fromS := m.Jump.MissKW, r.AtS-m.Jump.ForS-0.5
	e.Floor.DriftKW, e.Floor.Fixed = e.Floor.DriftKW+stepKW, true
	for at := range e.history {
		if s := &e.history[at]; s.AtS >= fromS {
			s.DriftKW, s.Metered = e.Floor.DriftKW, s.AtS < r.AtS
		} else if stepKW < 0 {
			s.DriftKW = min(s.DriftKW, e.Floor.DriftKW)
		}
	}
	e.believe(r, 0)
	m.StepKW, m.StepForS, m.AsideForS = stepKW, incidentS, 0
}
