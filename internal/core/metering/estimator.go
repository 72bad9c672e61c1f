// Package metering says what a set of machines draws, and how much of a cut they have delivered. The set may be a site or a feed,
// and may have a meter. Its power is
//
//	work + cooling for that work + silent machines + floor
//
// Work is what the accelerators draw above idle, by the gates' reports, and cooling follows it with the config's lag.
// The floor is all the rest: idle accelerators, hosts and other load. A meter corrects only the last two terms.
//
// Each purpose has its own figure. PowerKW is to show, and has no margin. NowKW is to steer by. Cut gives the engines' own
// cut and the metered cut, and what the two prove together.
//
// At each tick, call FollowBaselines, Calibrate for each pool, and then Advance. Call Read for each of the meter's samples.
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
	_               struct{} `cbor:",toarray"`
	NowKW, CooledKW float64
}

func (w work) minus(other work) work {
	return work{NowKW: w.NowKW - other.NowKW, CooledKW: w.CooledKW - other.CooledKW}
}

// learned is what outlasts a leader. Its slices are replaced and never edited, since a Memory may share them.
type learned struct {
	Work work
	// Checked is the work at the last believed reading or, if that is later, when the site began to be held back.
	Checked work
	// SettlingForS is how much longer cooling is taken to be settled, for want of a past to work it out from.
	SettlingForS float64
	// SilentKW is what the meter shows silent machines to draw beyond what is assumed for them. It stays within their leeway.
	SilentKW float64
	Rested   rested
	Floor    floor
	Fleet    fleet
	Meter    meter
	// Bases has an entry for each command that stands.
	Bases []basis
	// SensorsWrongForS is how much longer status warns of the accelerators' readings.
	SensorsWrongForS float64
	Outages          []outage `cbor:",omitempty"`
}

// Estimator is one leader's knowledge of the power of a set of machines.
type Estimator struct {
	learned
	site model.Site
	// machines are those of the roster. successors has those of them that have taken the place of one that left.
	machines   []Machine
	rosterSize Size
	successors map[arrival]bool
	// inheritedSize is the largest that a memory or a makeup has given for the fleet. expected has those that are yet to be compared with it.
	inheritedSize Size
	expected      []plan.Makeup
	// oldMakeups are from a memory that was too old to take over, by command. The one for "" is of the site as that memory left it.
	oldMakeups map[string]plan.Makeup
	// uncutWorkKW is what work would add to power with no command, by the last plan.
	uncutWorkKW float64
	// order has the commands that stand. heldBack is false if there are none, or only ceilings that do not bind.
	order    *plan.Order
	heldBack bool

	nowS    float64
	draw    Draw
	history history
	// reportedKW is what work drew when the gates last reported.
	reportedKW float64
	// aheadKW is the part of Work's fall that no report has shown yet, or 0 if that is small enough to be noise.
	aheadKW float64
	// These are the extremes of unconfirmedKW among the commands.
	leastUnconfirmedKW, mostUnconfirmedKW float64
	// waiting is a reading that came before there was a model to check it against.
	waiting *Sample
	verdict Verdict
}

// New returns an estimator that has learned nothing yet.
func New(site model.Site) *Estimator {
	e := &Estimator{site: site}
	e.Meter = meter{State: Missing, Scatter: firstScatter, RestS: meterLostS}
	e.SettlingForS = plan.DefaultBaselineS
	return e
}

// FollowBaselines takes the commands that stand, for the next Advance.
func (e *Estimator) FollowBaselines(order *plan.Order) {
	e.order = order
	for _, each := range order.All() {
		if _, found := e.knownBasis(each); !found && !e.measured(each) {
			e.inherit(e.makeupOf(each))
		}
	}
}

// Advance takes the machines' draw. past is what they drew beyond that while no estimator was watching, or nil.
// heldBack says that commands keep them under what they would draw.
func (e *Estimator) Advance(nowS, elapsedS float64, now Draw, past []Sample, heldBack bool) {
	before := e.draw
	e.nowS, e.draw, e.heldBack = nowS, now, heldBack
	leftKW := e.followLeavers(elapsedS)
	silentBefore := e.followRests(before.silent())
	if before.Accelerators == 0 { // a new leader gives the meter a moment to be heard, and has no earlier work to lag behind
		e.Meter.Last.AtS = max(e.Meter.Last.AtS, nowS-meterLostS/2)
		e.reportedKW = e.draw.workKW()
	}
	if before.Guessed && len(e.history.known()) == 0 { // nor does power or cooling lag behind a guess
		e.reportedKW, e.SettlingForS = e.draw.workKW(), plan.DefaultBaselineS
	}
	e.followSilence(silentBefore, leftKW)
	e.followWork(elapsedS)
	e.followFleet()
	e.record(past)
	if waiting := e.waiting; waiting != nil {
		e.waiting = nil
		e.Read(waiting.AtS, waiting.KW)
	}
	e.endSettling()
	e.keepRebuiltFloors()
	e.followBases(elapsedS)
	e.Meter.age(nowS, elapsedS, heldBack)
	e.tallyUnconfirmed()
	e.SensorsWrongForS = max(e.SensorsWrongForS-elapsedS, 0)
}

// followSilence drops the part of SilentKW that belonged to machines which report again, or which have left with leftKW of work.
// The floor takes over only what the leavers drew. If other load was mistaken for the rest, the next readings show it.
func (e *Estimator) followSilence(before leeway, leftKW float64) {
	now, returnedKW := e.draw.silent(), e.draw.ReturnedW/1000
	keptKW := e.SilentKW * now.shareOf(before)
	if leftKW > 0 {
		e.Floor.DriftKW += max(leftKW+e.SilentKW-keptKW, 0)
	}
	e.SilentKW = now.clamp(keptKW + e.draw.StrandedW/1000)
	e.reportedKW += returnedKW - leftKW // the accelerators themselves did not change just now
	// Their reports replace the guess at them, the more fully the more recent it was.
	e.history.backdate(e.nowS, e.draw.ReturnedAfterS, func(s *second, share float64) {
		if !s.Metered {
			s.Work.NowKW, s.SilentKW = s.Work.NowKW+share*returnedKW, numeric.Between(s.SilentKW, keptKW, share)
		}
	})
}

func (e *Estimator) followWork(elapsedS float64) {
	numeric.Approach(&e.reportedKW, e.draw.recentKW(), elapsedS, model.PowerLagS)
	e.Work.NowKW = numeric.Between(e.reportedKW, e.draw.workKW(), weight(reportAgeS, model.PowerLagS))
	const steepShare = 0.75 * noiseShare
	if e.aheadKW = e.reportedKW - e.Work.NowKW; !e.heldBack || e.aheadKW < steepShare*e.PowerKW() {
		e.aheadKW = 0
	}
	if len(e.history) > 0 { // cooling went on while nobody led
		elapsedS = max(e.nowS-e.history[len(e.history)-1].AtS, 0)
	}
	numeric.Approach(&e.Work.CooledKW, e.draw.recentKW()-e.unsettledKW(), elapsedS, e.site.CoolingLagS)
	if e.SettlingForS > 0 && elapsedS < plan.DefaultBaselineS {
		e.Work.CooledKW = e.Work.NowKW - e.unsettledKW()
	}
	e.SettlingForS = max(e.SettlingForS-elapsedS, 0)
}

// endSettling stops taking cooling as settled once power is held back. In a cut that began before this estimator,
// cooling has yet to follow part of the fall.
func (e *Estimator) endSettling() {
	if !e.heldBack || e.SettlingForS == 0 {
		return
	}
	e.SettlingForS, e.Checked = 0, e.Work
	cut := e.order
	if cut == nil || cut.Ceiling || e.nowS >= cut.EndS || e.watched(cut) {
		return
	}
	uncooledKW := numeric.Clamp(cut.BaselineKW-e.PowerKW(), 0, 2*cut.CutKW) * numeric.Fade(e.nowS-cut.StartS, e.site.CoolingLagS)
	e.Work.CooledKW += uncooledKW
	for at := range e.history {
		e.history[at].Work.CooledKW += uncooledKW
	}
	if e.Meter.Believed != nil { // the reading included that cooling
		e.Floor.LevelKW -= e.site.CoolingShare * uncooledKW
	}
	e.Checked = e.Work
}

// workKW is what some work, or a change in it, adds to power.
func (e *Estimator) workKW(w work) float64 { return w.NowKW + e.site.CoolingShare*w.CooledKW }

// errorKW is one standard deviation of workKW for a change. A cooling plant that does not follow load at all is two away.
func (e *Estimator) errorKW(change work) float64 {
	return math.Hypot(workError*change.NowKW, e.site.CoolingShare/2*change.CooledKW)
}

// PowerKW is the best estimate of power now.
func (e *Estimator) PowerKW() float64 { return e.workKW(e.Work) + e.SilentKW + e.Floor.kw() }

// IdleKW is what the machines would draw with no work at all, once cooling had followed. It includes other load,
// and leaves out the machines that rest.
func (e *Estimator) IdleKW() float64 {
	return e.Floor.kw() - e.SettledGain()*(e.Rested.KW+e.unsettledKW())
}

// NowKW is the power to steer by: PowerKW, and what no cut may count on. BaselineLacksKW adjusts it for each command.
func (e *Estimator) NowKW() float64 {
	return e.PowerKW() + e.mostUnconfirmedKW + e.uncheckedKW() + e.riseKW()
}

// KWIf is where NowKW would head at once, before cooling moves, were the accelerators
// to draw changeKW more. KWIf(0) is where it is heading for the present load.
func (e *Estimator) KWIf(changeKW float64) float64 {
	return e.NowKW() + e.draw.workKW() - e.Work.NowKW + changeKW
}

// MarginKW is how much deeper than a cut to aim, for what no meter has confirmed.
// With a slow meter, the baseline and the floor each rest on one reading, noise and all.
func (e *Estimator) MarginKW() float64 {
	const readingError = 0.003
	if e.Meter.periodS() > 0 {
		return e.uncheckedKW() + readingError*e.PowerKW()
	}
	return e.uncheckedKW()
}

// Credit is the share of a forecast cut that can be offered. Part of one that no meter confirms goes on margins.
func (e *Estimator) Credit() float64 {
	if e.Blind() {
		return 1 - workError
	}
	return 1
}

// SettledGain is the change in power for each kW of the accelerators', once cooling has followed.
func (e *Estimator) SettledGain() float64 { return 1 + e.site.CoolingShare }

// AddCooling adds the cooling plant's slow response to a curve of KWIf values. horizonsS starts at 0.
func (e *Estimator) AddCooling(horizonsS, curveKW []float64) {
	nowKW, beforeKW, cooledKW := curveKW[0], curveKW[0], e.Work.CooledKW
	for at := 1; at < len(curveKW); at++ {
		workKW := e.draw.workKW() - e.unsettledKW() + (beforeKW+curveKW[at])/2 - nowKW
		numeric.Approach(&cooledKW, workKW, horizonsS[at]-horizonsS[at-1], e.site.CoolingLagS)
		beforeKW = curveKW[at]
		curveKW[at] += e.site.CoolingShare * (cooledKW - e.Work.CooledKW)
	}
}

// weight is how far an exponential average moves toward a value in elapsedS.
func weight(elapsedS, memoryS float64) float64 { return 1 - numeric.Fade(elapsedS, memoryS) }
