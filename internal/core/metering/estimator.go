// Package metering knows what the site draws, sooner than the facility meter does. Its estimate is
//
//	work + cooling for that work + silent machines + floor
//
// Work is what the accelerators draw above idle, by the gates' reports, and cooling follows it with the config's lag.
// The floor is all the rest: idle accelerators, hosts and other load. It starts from the config (floor.go), and is the
// one figure that the meter corrects (correct.go). A fall in the floor is never claimed as a cut (command.go).
//
// At each tick, call Calibrate for each pool and then Advance. Call Read for each meter sample.
package metering

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// reportAgeS is the mean age of the reports behind an estimate, over the period in which it is shown.
	reportAgeS = plan.PeriodS
	// workError is one standard deviation of the model's error in a change of work: sensors are good to about 5%.
	workError = 0.03
)

// work is what the accelerators draw above idle: as it is now, and as far as the cooling plant has followed it.
type work struct {
	NowKW    float64 `cbor:"1,keyasint"`
	CooledKW float64 `cbor:"2,keyasint"`
}

func (w work) minus(other work) work { return work{w.NowKW - other.NowKW, w.CooledKW - other.CooledKW} }

// learned is what outlasts a leader. It holds no times, only spans.
type learned struct {
	Work work
	// Foreign is the part of that which may count twice, and MeteredForeignKW as much of it as the floor allows for.
	Foreign          work
	MeteredForeignKW float64
	// UnsharedFloorKW is the floor at the last believed reading with no foreign work, or 0.
	UnsharedFloorKW float64
	// GuessingForS is how much longer cooling is taken as settled, for want of a past.
	GuessingForS float64
	FloorKW      float64
	// Covered is the fleet that the floor allows for.
	Covered fleetSize
	// Left has those of it that have left while a command stood, and that no meter has counted since.
	Left []leaver
	// Overlap is as much of it as joined beside gates that look the same and still ran.
	Overlap fleetSize
	// SilentKW is what silent machines draw beyond what is assumed for them.
	SilentKW float64
	// ShownHungKW is how much of the guess at hung engines a working meter has borne out.
	ShownHungKW float64
	// FrozenKW is the floor by a first reading that was dropped for standing still, or 0.
	FrozenKW float64
	// Metered is set once the meter has set the floor.
	Metered bool
	// BorneOut is set for good once two readings in a row have agreed on it.
	BorneOut bool
	// Confirmed is the work when the meter last corrected the floor, or else when the command began.
	Confirmed work
	Meter     meterRecord
	Command   commandRecord
	// Shown is the last of Command.Floors, for as long as their commands stand.
	Shown     []ownFloor
	Incidents incidents
}

// Estimator is one leader's knowledge of facility power.
type Estimator struct {
	learned
	site model.Site

	members []plan.Member
	// followed are those whose address or hardware a later one has too, and twice is what the stopped ones among them add to the fleet.
	followed []*plan.Member
	twice    fleetSize
	// alike is what the others among them add, and wasAlike what they did at the tick before.
	alike, wasAlike fleetSize
	// ordered is set while any command stands, even a ceiling that holds nothing back.
	ordered bool
	order   *plan.Order

	nowS    float64
	draw    Draw
	history history
	// reportedKW is what work drew when the gates last reported.
	reportedKW float64
	// aheadKW is the fall in Work that is still to come at the tick itself, beyond what is lost in noise.
	aheadKW float64

	last    Sample  // the last reading
	changed Sample  // when the reading last changed, and what work drew then
	waiting *Sample // a reading that came before there was a model to check it against
	verdict Verdict
	// believedAtS is when the last believed reading came.
	believedAtS float64
}

// New returns an estimator that has learned nothing yet.
func New(site model.Site) *Estimator {
	e := &Estimator{site: site, believedAtS: math.Inf(-1)}
	e.Meter = meterRecord{State: Missing, Scatter: firstScatter, RestS: meterLostS}
	e.GuessingForS = plan.DefaultBaselineS
	return e
}

// Advance takes the fleet's draw. past is what it drew beyond that while no estimator was watching, or nil.
func (e *Estimator) Advance(nowS, elapsedS float64, now Draw, past []Sample, commanded bool) {
	before := e.draw
	e.nowS, e.draw = nowS, now
	if before.Accelerators == 0 { // a new leader gives the meter a moment to be heard, and has no earlier work to lag behind
		e.last.AtS = max(e.last.AtS, nowS-meterLostS/2)
		e.reportedKW = now.workKW()
	}
	if before.Guessed && len(e.history.known()) == 0 { // nor does power or cooling lag behind a guess
		e.reportedKW, e.GuessingForS = now.workKW(), plan.DefaultBaselineS
	}
	e.followSilence(&before)
	e.followWork(elapsedS)
	e.followFleet(commanded)
	e.record(past)
	if waiting := e.waiting; waiting != nil {
		e.waiting = nil
		e.Read(waiting.AtS, waiting.KW)
	}
	if now.ReturnedAfterS > 0 && e.blind() {
		e.history.backdate(nowS, now.ReturnedAfterS, func(s *second, share float64) { s.SilentKW += share * now.ReturnedW / 1000 })
	}
	e.followCommand(elapsedS, commanded)
	e.Incidents.age(elapsedS, commanded)
	if nowS-e.last.AtS > meterLostS {
		e.Meter.State = Missing
	}
}

// followSilence drops the part of machines that report again.
// A rise that was put down to them, and that they do not bear out, was other load.
func (e *Estimator) followSilence(before *Draw) {
	now := &e.draw
	keptKW := e.SilentKW * now.silent().shareOf(before.silent())
	if now.ReturnedAfterS > 0 && e.Meter.State == OK {
		e.FloorKW += max(e.SilentKW-keptKW-max(now.ReturnedW/1000, 0), 0)
	}
	e.SilentKW = now.silent().clamp(keptKW + now.StrandedW/1000)
}

func (e *Estimator) followWork(elapsedS float64) {
	e.reportedKW += e.draw.ReturnedW / 1000 // that change is old news to the accelerators
	numeric.Approach(&e.reportedKW, e.draw.recentKW(), elapsedS, model.PowerLagS)
	e.Work.NowKW = e.reportedKW
	numeric.Approach(&e.Work.NowKW, e.draw.workKW(), reportAgeS, model.PowerLagS)
	atTickKW := e.reportedKW
	numeric.Approach(&atTickKW, e.draw.workKW(), reportAgeS/2, model.PowerLagS)
	e.aheadKW = max(atTickKW-e.Work.NowKW-noiseShare/2*e.PowerKW(), 0)
	if len(e.history) > 0 { // cooling went on while nobody led
		elapsedS = max(e.nowS-e.history[len(e.history)-1].AtS, 0)
	}
	e.followForeign(elapsedS)
	numeric.Approach(&e.Work.CooledKW, e.draw.recentKW(), elapsedS, e.site.CoolingLagS)
	if e.GuessingForS > 0 {
		if e.Work.CooledKW = e.Work.NowKW; e.Command.InForce {
			e.Work.CooledKW += e.uncooledKW()
		}
		// If work has moved, the guess may be wrong by all of its cooling. So the meter sets the floor again.
		e.Metered = e.Metered && math.Abs(e.site.CoolingShare*(e.Work.NowKW-e.Confirmed.NowKW)) < noiseShare*e.PowerKW()
	}
	e.GuessingForS = max(e.GuessingForS-elapsedS, 0)
}

// uncooledKW is how much of a cut's fall in work cooling has yet to follow, if the cut was found in force with no past to go by.
func (e *Estimator) uncooledKW() float64 {
	o := e.order
	if o == nil || o.Ceiling || e.nowS >= o.EndS || e.Command.Watched || e.Command.Idle {
		return 0
	}
	fallKW := numeric.Clamp(o.BaselineKW-e.PowerKW(), 0, 2*o.CutKW)
	return fallKW * numeric.Fade(e.nowS-o.StartS, e.site.CoolingLagS)
}

// addUncooled puts that into cooling as its guess ends. A floor that a reading has set held it until now.
func (e *Estimator) addUncooled() {
	kw, floorKW := e.uncooledKW(), 0.0
	if !math.IsInf(e.believedAtS, -1) {
		floorKW = e.site.CoolingShare * kw
	}
	e.Work.CooledKW, e.FloorKW = e.Work.CooledKW+kw, e.FloorKW-floorKW
	for i := range e.history {
		e.history[i].Work.CooledKW += kw
		e.history[i].FloorKW -= floorKW
	}
}

// workKW is what some work, or a change in it, adds to facility power.
func (e *Estimator) workKW(w work) float64 { return w.NowKW + e.site.CoolingShare*w.CooledKW }

// errorKW is one standard deviation of that. A plant that does not follow load at all is two away.
func (e *Estimator) errorKW(change work) float64 {
	return math.Hypot(workError*change.NowKW, e.site.CoolingShare/2*change.CooledKW)
}

// PowerKW is facility power now, to show.
func (e *Estimator) PowerKW() float64 { return e.workKW(e.Work) + e.SilentKW + e.FloorKW }

// NowKW is facility power now, to steer by: PowerKW, and any fall that is not confirmed.
func (e *Estimator) NowKW() float64 { return e.PowerKW() + e.Command.unprovenKW() }

// KWIf is where facility power would head at once, before cooling moves, were the accelerators
// to draw changeKW more. KWIf(0) is where it is heading for the present load.
func (e *Estimator) KWIf(changeKW float64) float64 {
	return e.NowKW() + e.draw.workKW() - e.Work.NowKW + changeKW
}

// MarginKW is how much deeper than a cut to aim, for what no meter has confirmed.
// With a slow meter, the baseline and the floor each rest on one reading, noise and all.
func (e *Estimator) MarginKW() float64 {
	const noiseShare = 0.003
	if e.Meter.periodS() > 0 {
		return e.Command.BlindKW + noiseShare*e.PowerKW()
	}
	return e.Command.BlindKW
}

// Credit is the share of a forecast cut that can be offered. Part of one that no meter confirms goes on margins.
func (e *Estimator) Credit() float64 {
	if e.blind() {
		return 1 - workError
	}
	return 1
}

// SettledGain is the facility's change for each kW of the accelerators', once cooling has followed.
func (e *Estimator) SettledGain() float64 { return 1 + e.site.CoolingShare }

// AddCooling adds the cooling plant's slow response to a curve of KWIf values. horizonsS starts at 0.
func (e *Estimator) AddCooling(horizonsS, curveKW []float64) {
	nowKW, beforeKW, cooledKW := curveKW[0], curveKW[0], e.Work.CooledKW
	for at := 1; at < len(curveKW); at++ {
		workKW := e.draw.workKW() + (beforeKW+curveKW[at])/2 - nowKW
		numeric.Approach(&cooledKW, workKW, horizonsS[at]-horizonsS[at-1], e.site.CoolingLagS)
		beforeKW = curveKW[at]
		curveKW[at] += e.site.CoolingShare * (cooledKW - e.Work.CooledKW)
	}
}

// weight is how far an exponential average moves toward a value in elapsedS.
func weight(elapsedS, memoryS float64) float64 { return 1 - numeric.Fade(elapsedS, memoryS) }
