package metering

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// State says whether the facility meter can be believed.
type State string

// The states of the meter. In all but the first, power figures come from the model.
const (
	OK      State = "ok"
	Missing State = "missing"
	Frozen  State = "frozen"
	Zero    State = "zero"
	// Invalid is a code for "no value", or not a number.
	Invalid State = "invalid"
	// Suspect is a jump that the fleet did not make. It may yet prove to be a step in the site's other load.
	Suspect State = "suspect"
	// Disagrees is a level that no other load explains, as from a wrong unit or scale.
	Disagrees State = "disagrees"
)

// States lists them all.
var States = []State{OK, Missing, Frozen, Zero, Invalid, Suspect, Disagrees}

// Verdict is what was made of a reading. State is empty if there was nothing to check it against. Its JSON form is a stored format.
type Verdict struct {
	State State `json:"state,omitempty"`
	// UnconfirmedKW is the part of the meter's fall since the command began that the accelerators do not bear out.
	UnconfirmedKW float64 `json:"unconfirmed_kw,omitempty"`
	// ByCommand has that figure for each command whose own baseline makes it less.
	ByCommand map[string]float64 `json:"by_command,omitempty"`
	// BaselineOverKW is how much too high the meter has shown a command's baseline to be, if that came from the model.
	BaselineOverKW map[string]float64 `json:"baseline_over_kw,omitempty"`
}

// UnconfirmedFor is the unconfirmed fall since one command's baseline.
func (v Verdict) UnconfirmedFor(commandID string) float64 {
	if kw, own := v.ByCommand[commandID]; own {
		return kw
	}
	return v.UnconfirmedKW
}

const (
	// meterLostS is how long the meter may be silent, or stuck, before it is reported.
	meterLostS = 5.0
	// A meter that refreshes less often than slowS is slow, and one slower than slowestS is stuck.
	slowS, slowestS = 5.0, 300.0
	// A reading agrees with the estimate if it is within bandScatters times the usual miss, or leastBand of it.
	bandScatters, leastBand = 6, 0.01
	// firstScatter is the usual miss until one is learned, over scatterReadings.
	firstScatter, scatterReadings = 0.005, 30
)

// meterRecord is what is known of the meter's habits.
type meterRecord struct {
	State State
	// Scatter is the mean size of a believed reading's miss, as a share of it.
	Scatter float64
	// IntervalsS are the last two times between changes.
	IntervalsS [2]float64
	// RestS is a fading maximum of them.
	RestS float64
	// AsideKW is the last reading that was set aside.
	AsideKW float64
	Jump    jump
	// ExcessKW is what the last reading showed over the estimate, if other load could explain it.
	ExcessKW float64
	// LastingKW is the mean by which the last few were over it, beyond what timing explains.
	LastingKW float64
	// SilentFallKW is the fall that the last one put down to silent machines.
	SilentFallKW float64
}

// periodS is how often a slow meter refreshes, or 0. One long interval among short ones is a freeze.
func (m *meterRecord) periodS() float64 {
	periodS := m.IntervalsS[0]
	if m.IntervalsS[1] > 0 {
		periodS = min(periodS, m.IntervalsS[1])
	}
	if periodS < slowS {
		return 0
	}
	return periodS
}

func (m *meterRecord) bandKW(kw float64) float64 { return max(bandScatters*m.Scatter, leastBand) * kw }

func (m *meterRecord) noteMiss(share, weight float64) {
	m.Scatter += weight * (share - m.Scatter) / scatterReadings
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

// Verdict is what was made of the last reading.
func (e *Estimator) Verdict() Verdict { return e.verdict }

// Read takes a reading of the facility meter, whatever its value.
func (e *Estimator) Read(nowS, kw float64) {
	e.verdict = Verdict{}
	if e.draw.Accelerators == 0 {
		e.waiting = &Sample{AtS: nowS, KW: kw}
		return
	}
	invalid := math.IsNaN(kw) || math.IsInf(kw, 0)
	if invalid {
		kw = 0
	}
	previous := e.last
	e.last = Sample{AtS: nowS, KW: kw}
	var state State
	switch {
	case invalid || kw < 0 && IsSentinel(kw):
		state = Invalid
	case kw <= 0:
		state = Zero
	case kw == previous.KW:
		state = e.judgeRepeat(nowS)
	default:
		spanS := min(nowS-e.changed.AtS, slowestS)
		if previous.KW != 0 {
			e.Meter.IntervalsS = [2]float64{spanS, e.Meter.IntervalsS[0]}
			e.Meter.RestS = max(spanS, e.Meter.RestS*(1-1.0/scatterReadings))
		}
		c := e.check(nowS, kw, spanS)
		e.Meter.ExcessKW = 0
		e.changed = Sample{AtS: nowS, KW: e.workKW(c.then.Work)}
		state = e.judge(&c, previous.KW != 0)
	}
	if state == "" {
		return
	}
	if state != OK && state != Frozen {
		e.Incidents.SetAside, e.Incidents.SetAsideForS = state, incidentS
		e.Meter.AsideKW = kw
	}
	if e.believedAtS == nowS { // the meter has counted the machines itself
		e.Covered, e.Left, e.Overlap = e.draw.size(), nil, fleetSize{}
	}
	e.dropLoneReading(state)
	e.Meter.State, e.verdict = state, e.verdictOf(state)
}

func (e *Estimator) verdictOf(state State) Verdict {
	since := func(floorKW float64) float64 { return math.Round(e.unconfirmedKW(floorKW)*1000) / 1000 }
	verdict := Verdict{State: state, UnconfirmedKW: since(e.Command.FloorKW)}
	for _, own := range e.Command.Floors {
		if kw := since(e.countedFromKW(own)); kw < verdict.UnconfirmedKW {
			if verdict.ByCommand == nil {
				verdict.ByCommand = map[string]float64{}
			}
			verdict.ByCommand[own.CommandID] = kw
		}
	}
	for _, own := range e.shown() {
		if overKW := e.unfoundedKW(own) - own.MissedKW; overKW > e.Meter.bandKW(e.PowerKW()) {
			if verdict.BaselineOverKW == nil {
				verdict.BaselineOverKW = map[string]float64{}
			}
			verdict.BaselineOverKW[own.CommandID] = math.Round(overKW*1000) / 1000
		}
	}
	return verdict
}

// judgeRepeat allows for a coarse meter on a quiet site, which repeats too, but seldom for much longer than it has before.
func (e *Estimator) judgeRepeat(nowS float64) State {
	stuckS := nowS - e.changed.AtS - 1.25*e.Meter.periodS()
	then, _ := e.history.at(e.takenS(nowS))
	movedKW := math.Abs(e.workKW(then.Work) - e.changed.KW)
	stuck := stuckS > meterLostS*numeric.Clamp(e.Meter.RestS, 1, 4) || stuckS > 2 && movedKW > leastBand*e.PowerKW()
	if e.Meter.State == OK && stuck || e.Meter.State == Suspect && stuckS > 2 || e.Meter.State == Missing {
		return Frozen
	}
	return e.Meter.State
}

// judge believes a fresh reading if the estimate bears it out. live says that the meter has been seen to move.
func (e *Estimator) judge(c *check, live bool) State {
	// The further the fleet has moved since the meter last confirmed it, the less the model knows.
	const deviations = 3
	bandKW := e.Meter.bandKW(c.KW-c.missKW) + deviations*e.errorKW(c.then.Work.minus(e.Confirmed))
	agrees := math.Abs(c.unexplainedKW()) <= bandKW
	goesOn := e.Meter.Jump.goesOn(c.missKW - c.then.SilentKW)
	switch {
	case !agrees && IsSentinel(c.KW):
		return Invalid
	case !e.Metered:
		return e.judgeLevel(c, live, agrees, bandKW)
	case !c.watched && !agrees && !goesOn:
		if e.possible(c) && e.likelyStep(c) {
			e.Meter.ExcessKW = max(c.unexplainedKW(), 0)
		}
		return "" // the fleet may have moved while nobody led
	case !agrees, goesOn:
		return e.judgeJump(c)
	case e.Meter.Jump.mayHide(c):
		e.Meter.Jump.HiddenForS += c.spanS
		return Suspect
	case live && c.watched:
		e.correct(c)
	}
	return OK
}
