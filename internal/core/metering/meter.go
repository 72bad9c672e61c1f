package metering

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// State says whether the meter can be believed.
type State string

// The states of the meter. In all but the first, power figures come from the model.
const (
	OK      State = "ok"
	Missing State = "missing"
	Frozen  State = "frozen"
	Zero    State = "zero"
	// Invalid is a code for "no value", or not a number.
	Invalid State = "invalid"
	// Suspect is a jump that the machines did not make. It may yet prove to be a step in other load.
	Suspect State = "suspect"
	// Disagrees is a level that no other load explains, as from a wrong unit or scale.
	Disagrees State = "disagrees"
)

// States lists them all.
var States = []State{OK, Missing, Frozen, Zero, Invalid, Suspect, Disagrees}

const (
	// meterLostS is how long the meter may be silent, or stuck, before it is reported.
	meterLostS = 5.0
	// A meter that refreshes less often than slowS is slow, and one slower than slowestS is stuck.
	slowS, slowestS = 5.0, 300.0
	// A reading agrees with the estimate if it is within bandScatters times the usual miss, or leastBand of it.
	bandScatters, leastBand = 6, 0.01
	// firstScatter is the usual miss until one is learned, over scatterReadings.
	firstScatter, scatterReadings = 0.005, 30
	// pollS is the mean time that a new reading waits to be polled, and timingS how wrong the meter's delay may be.
	pollS, timingS = 0.2, 1.5
)

// meter is what is known of the meter and its habits.
type meter struct {
	State State
	// Last is the last reading, and Believed the last that was believed, or nil. Both have the time of their arrival.
	Last     Sample
	Believed *Sample
	// Changed has when the reading last changed, and what work drew then.
	Changed Sample
	// Scatter is the mean size of a believed reading's miss, as a share of the reading.
	Scatter float64
	// IntervalsS are the last two times between changes, and RestS is a fading maximum of them.
	IntervalsS [2]float64
	RestS      float64
	Jump       jump
	Shown      shown
	// Status tells of the last reading that was set aside, and of the last step, for so much longer.
	Aside               State
	AsideKW, StepKW     float64
	AsideForS, StepForS float64
}

// periodS is how often a slow meter refreshes, or 0. One long interval among short ones is a freeze.
func (m *meter) periodS() float64 {
	periodS := m.IntervalsS[0]
	if m.IntervalsS[1] > 0 {
		periodS = min(periodS, m.IntervalsS[1])
	}
	if periodS < slowS {
		return 0
	}
	return periodS
}

func (m *meter) bandKW(kw float64) float64 { return max(bandScatters*m.Scatter, leastBand) * kw }

func (m *meter) noteMiss(share, weight float64) {
	m.Scatter += weight * (share - m.Scatter) / scatterReadings
}

// age keeps a step for as long as power is held back, since it bears on all of a command's figures.
func (m *meter) age(nowS, elapsedS float64, heldBack bool) {
	if nowS-m.Last.AtS > meterLostS {
		m.State = Missing
	}
	if m.AsideForS = max(m.AsideForS-elapsedS, 0); !heldBack {
		m.StepForS = max(m.StepForS-elapsedS, 0)
	}
}

// Blind reports whether the model has gone unchecked for a while.
func (e *Estimator) Blind() bool {
	m := &e.Meter
	return m.Believed == nil || e.nowS-m.Believed.AtS > meterLostS && (m.State != OK || m.periodS() > 0)
}

// MissKW is one standard deviation of the meter's readings about the estimate.
func (e *Estimator) MissKW() float64 {
	const deviationPerMiss = 1.25
	return deviationPerMiss * e.Meter.Scatter * e.PowerKW()
}

// IsSentinel reports whether a reading is a register's code for "no value", in any decimal unit.
func IsSentinel(kw float64) bool {
	return slices.ContainsFunc([]float64{
		math.MaxInt16, math.MaxInt16 + 1, math.MaxUint16, math.MaxInt32, math.MaxInt32 + 1, math.MaxUint32, math.MaxFloat32,
	}, func(code float64) bool {
		decades := math.Log10(math.Abs(kw) / code)
		return math.Abs(decades-math.Round(decades)) < 1e-9
	})
}

// Read takes a reading of the meter, whatever its value.
func (e *Estimator) Read(nowS, kw float64) {
	e.verdict = Verdict{}
	if e.draw.Accelerators == 0 {
		e.waiting = &Sample{AtS: nowS, KW: kw}
		return
	}
	m, state := &e.Meter, Zero
	if math.IsNaN(kw) || math.IsInf(kw, 0) || kw < 0 && IsSentinel(kw) {
		kw, state = 0, Invalid
	}
	previousKW := m.Last.KW
	m.Last = Sample{AtS: nowS, KW: kw}
	switch {
	case kw <= 0:
	case kw == previousKW:
		state = e.judgeRepeat(nowS)
	default:
		spanS := min(nowS-m.Changed.AtS, slowestS)
		if previousKW != 0 {
			m.IntervalsS, m.RestS = [2]float64{spanS, m.IntervalsS[0]}, max(spanS, m.RestS*(1-1.0/scatterReadings))
		}
		r := e.compare(m.Last, spanS)
		r.live = previousKW != 0
		e.quickenCooling(&r)
		m.Changed = Sample{AtS: nowS, KW: e.workKW(r.then.Work)}
		if state = e.judge(&r); state == "" {
			return
		}
	}
	if state != OK && state != Frozen && !e.mayBeBurst(state) {
		m.Aside, m.AsideKW, m.AsideForS = state, kw, incidentS
	}
	e.dropLoneReading(state)
	e.keepRebuiltFloors()
	e.tallyUnconfirmed()
	m.State, e.verdict = state, e.verdictOf(state)
}

// mayBeBurst reports whether a lone suspect reading is within what one machine's work can add or drop. The history has one
// entry a second, so it misses shorter bursts, and at a small site one instance's is wider than the band. Such a reading
// is not used, but says nothing against the meter. Call it before the meter's state is replaced.
func (e *Estimator) mayBeBurst(next State) bool {
	machineKW := numeric.Ratio(e.rosterSize.MostWorkW/1000, float64(len(e.machines)))
	return next == Suspect && e.Meter.State == OK && math.Abs(e.Meter.Jump.MissKW) < machineKW
}

// judgeRepeat allows for a coarse meter on a quiet site, which repeats too, but seldom for much longer than it has before.
func (e *Estimator) judgeRepeat(nowS float64) State {
	m := &e.Meter
	stuckS := nowS - m.Changed.AtS - 1.25*m.periodS()
	then, _ := e.history.at(e.takenS(nowS))
	movedKW := math.Abs(e.workKW(then.Work) - m.Changed.KW)
	stuck := stuckS > meterLostS*numeric.Clamp(m.RestS, 1, 4) || stuckS > 2 && movedKW > leastBand*e.PowerKW()
	if m.State == OK && stuck || m.State == Suspect && stuckS > 2 || m.State == Missing {
		return Frozen
	}
	return m.State
}

// reading is a fresh reading beside the estimate for the time that it was taken.
type reading struct {
	Sample
	// spanS is the time since the reading before. live is set if there was one, so that the meter has been seen to move.
	spanS float64
	live  bool
	// then is the estimate. watched is false if no leader was making one at that time.
	then    second
	watched bool
	// missKW is what the reading shows beyond work and the floor.
	missKW float64
	// An error in the meter's timing would explain a miss within timing. slopeKW is how far work moved in timingS.
	timing  leeway
	slopeKW float64
}

// takenS is when the meter took a reading that arrived at readS.
func (e *Estimator) takenS(readS float64) float64 { return readS - e.site.MeterDelayS - pollS }

// compare allows that a slow meter may show any moment of its period, or the mean.
func (e *Estimator) compare(read Sample, spanS float64) reading {
	r := reading{Sample: Sample{AtS: e.takenS(read.AtS), KW: read.KW}, spanS: spanS}
	r.then, r.watched = e.history.at(r.AtS)
	workKW := e.workKW(r.then.Work)
	r.missKW = r.KW - workKW - e.Floor.kw()
	fromS, toS := r.AtS-e.Meter.periodS()-timingS, r.AtS+timingS
	first, _ := e.history.at(fromS)
	last, _ := e.history.at(toS)
	r.then.Leeway = r.then.Leeway.widest(last.Leeway) // a machine is found to be silent only a second after it has died
	for _, s := range append(history{first, last}, e.history.since(fromS).before(toS)...) {
		movedKW := e.workKW(s.Work) - workKW
		r.timing = r.timing.widest(leeway{LessKW: -movedKW, MoreKW: movedKW})
	}
	r.slopeKW = e.workKW(last.Work.minus(first.Work)) / 2
	return r
}

// unexplainedKW is the part of the miss that neither silent machines nor timing could account for.
func (r *reading) unexplainedKW() float64 { return r.timing.beyond(r.then.Leeway.beyond(r.missKW)) }

// steady reports whether work moved little enough for the reading to fix the floor.
func (r *reading) steady() bool { return math.Abs(r.slopeKW) < leastBand*r.KW }

// judge believes a fresh reading if the estimate bears it out. It returns "" if it cannot tell.
func (e *Estimator) judge(r *reading) State {
	// The further work has moved since the meter last checked it, the less the model knows.
	const deviations = 3
	m := &e.Meter
	bandKW := m.bandKW(r.KW-r.missKW) + deviations*e.errorKW(r.then.Work.minus(e.Checked))
	if e.SettlingForS > 0 { // the guess at cooling may be out by all that it has followed
		bandKW += e.site.CoolingShare * math.Abs(e.Work.NowKW-e.history[0].Work.NowKW)
	}
	agrees := math.Abs(r.unexplainedKW()) <= bandKW
	goesOn := m.Jump.goesOn(r.missKW - r.then.SilentKW)
	e.noteShown(r)
	switch {
	case !agrees && IsSentinel(r.KW):
		return Invalid
	case !e.Floor.Fixed:
		return e.judgeLevel(r, agrees, bandKW)
	case !r.watched && !agrees && !goesOn:
		return "" // the machines may have moved while nobody led
	case !agrees || goesOn:
		return e.judgeJump(r)
	case m.Jump.mayHide(r):
		m.Jump.HiddenForS += r.spanS
		return Suspect
	case r.live && r.watched:
		e.correct(r)
	}
	return OK
}

// possible reports whether a meter of these machines could give a reading at all. It must cover nearly all that the config
// has, since other load is never negative. It may cover much else, but not so much that a slipped decimal point would pass.
func (e *Estimator) possible(r *reading) bool {
	const mostTimes = 7
	leastShare := min(0.85, 0.98/e.SettledGain()) // the meter may leave out cooling
	floorKW := e.fleetFloorKW()
	if e.Floor.Fixed {
		floorKW = min(floorKW, e.Floor.kw())
	}
	leastKW := (1-e.silentShare())*floorKW + e.workKW(r.then.Work) - r.timing.LessKW - e.SettledGain()*r.then.Leeway.LessKW
	mostKW := e.fleetFloorKW() + e.workKW(r.then.Work) + r.then.Leeway.MoreKW + e.site.OtherLoadKW
	return leastShare*leastKW <= r.KW && r.KW <= mostTimes*mostKW
}

// silentShare is the share of the accelerators whose hosts may be off.
func (e *Estimator) silentShare() float64 {
	return float64(e.draw.SilentAccelerators) / float64(e.draw.Accelerators)
}
