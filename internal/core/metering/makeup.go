package metering

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// An estimator that did not see a command start, and has no memory of its basis, must not take the present floor for the baseline's.
// It rebuilds the basis from the baseline's makeup. If that is unknown too, it takes for cut only what is being held back.

// judgedForS is how long an estimator learns the traffic before it fixes the floor of a baseline with no makeup.
const judgedForS = plan.DefaultBaselineS

// Makeup is that of BaselineKW.
func (e *Estimator) Makeup(toS, windowS float64) plan.Makeup {
	kw, measured := e.BaselineKW(toS, windowS)
	if kw == 0 {
		return plan.Makeup{}
	}
	b := e.basisOver(toS, windowS)
	floorKW := e.Floor.LevelKW + b.DriftKW
	if !measured { // the model takes resting machines to be idle until a meter shows their fall, which must then pass for no cut
		floorKW += e.unseenRestKW()
	}
	return plan.Makeup{
		FloorKW: floorKW, WorkKW: kw - floorKW, UnidentifiedKW: b.Unidentified.FromKW, Metered: e.Meter.Believed != nil, Fleet: e.countedSize(),
	}
}

// makeupOf prefers the ledger's to what an old memory has.
func (e *Estimator) makeupOf(order *plan.Order) plan.Makeup {
	if order.Makeup.Lost { // a memory that lacks the command may be from long before it
		return e.oldMakeups[order.CommandID]
	}
	return cmp.Or(order.Makeup, e.oldMakeups[order.CommandID], e.oldMakeups[""])
}

// rebuiltBasis is for a command that began before the history, or that keeps the baseline of one that is over.
func (e *Estimator) rebuiltBasis(order *plan.Order) basis {
	b := basis{Rebuilt: true, LevelKW: e.Floor.LevelKW, DriftKW: e.Floor.DriftKW}
	makeup := e.makeupOf(order)
	if makeup == (plan.Makeup{}) {
		b.Guessed, b.JudgedForS = !order.Ceiling, judgedForS
		return b
	}
	if !makeup.Metered {
		b.LevelKW, b.Modelled, b.Unidentified.FromKW = e.configuredLevelKW(), true, makeup.UnidentifiedKW
	}
	b.DriftKW = makeup.FloorKW - b.LevelKW
	return b
}

// keepRebuiltFloors follows a change of the level, which says nothing of a floor that a meter gave before this estimator began.
func (e *Estimator) keepRebuiltFloors() {
	moved := func(b basis) bool { return b.Rebuilt && !b.Modelled && b.LevelKW != e.Floor.LevelKW }
	if !slices.ContainsFunc(e.Bases, moved) {
		return
	}
	e.Bases = slices.Clone(e.Bases)
	for at := range e.Bases {
		if b := &e.Bases[at]; moved(*b) {
			b.LevelKW, b.DriftKW = e.Floor.LevelKW, b.DriftKW+b.LevelKW-e.Floor.LevelKW
		}
	}
}

// FollowUncut takes the forecast of NowKW for the present traffic with no command, for the next Advance.
func (e *Estimator) FollowUncut(kw float64) { e.uncutWorkKW = kw - e.NowKW() + e.workKW(e.Work) }

// guessFloor puts into a baseline's floor all that the present traffic would not explain with no command.
func (e *Estimator) guessFloor(b *basis, elapsedS float64) {
	if !b.Guessed || b.JudgedForS <= 0 {
		return
	}
	explainedKW := max(e.uncutWorkKW, e.workKW(e.Work))
	if e.UnprovableKW() > 0 { // the forecast gives each engine accelerators of its own
		explainedKW, b.Unidentified = e.workKW(e.Work), unidentified{FromKW: e.unidentifiedKW()}
	}
	floorKW := max(b.SiteKW-explainedKW-e.SilentKW, e.Floor.kw())
	// The forecast is averaged over a longer time as it ages, so that the floor does not keep one moment's noise.
	numeric.Approach(&b.DriftKW, floorKW-e.Floor.LevelKW, elapsedS, (judgedForS-b.JudgedForS+plan.PeriodS/10)/4)
	if !e.draw.Guessed {
		b.JudgedForS -= elapsedS
	}
}
