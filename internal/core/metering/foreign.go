package metering

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Work that reached an engine around its gate may be a second gate's, and is then in the estimate twice.
// Only a meter can tell. So a fall in foreign work that no meter has checked counts toward no command.

// foreignBaseline is a baseline's foreign work: what the meter's floor allowed for, and the mean beyond that in unmetered seconds.
type foreignBaseline struct{ MeteredKW, UnmeteredKW float64 }

// followForeign keeps Foreign beside Work. It has no lag, so that its fall is never seen after Work's.
func (e *Estimator) followForeign(elapsedS float64) {
	if kw := e.draw.ForeignW / 1000; !e.draw.Guessed || kw > e.Foreign.NowKW { // the guess at unheard machines still has theirs
		e.Foreign.NowKW = kw
	}
	numeric.Approach(&e.Foreign.CooledKW, e.Foreign.NowKW, elapsedS, e.site.CoolingLagS)
	if e.GuessingForS > 0 {
		e.Foreign.CooledKW = e.Foreign.NowKW
	}
}

// meterForeign takes a believed reading, which says nothing of a rise that came too near it.
// A fall is followed slowly, since readings that agree only by timing leave the floor where it was.
func (e *Estimator) meterForeign(c *check) {
	const followedS, fallS = 3, 30
	leastKW := c.then.ForeignKW
	for _, s := range e.history.since(c.AtS - e.Meter.periodS() - timingS - followedS) {
		leastKW = min(leastKW, s.ForeignKW)
	}
	numeric.Approach(&e.MeteredForeignKW, min(c.then.ForeignKW, e.MeteredForeignKW), c.spanS, fallS)
	e.MeteredForeignKW = max(e.MeteredForeignKW, leastKW)
	if e.Foreign.NowKW <= leastBand*c.KW {
		e.UnsharedFloorKW = e.FloorKW
	}
}

// foreignInBaseline is that of a baseline that ends now.
func (e *Estimator) foreignInBaseline(windowS float64) foreignBaseline {
	return foreignBaseline{MeteredKW: e.MeteredForeignKW, UnmeteredKW: e.inBaseline(windowS, func(s *second) float64 {
		if s.Metered {
			return 0
		}
		return s.ForeignKW - e.MeteredForeignKW
	})}
}

// paddingKW is as much of a baseline as may have counted twice, and has left the estimate since.
func (e *Estimator) paddingKW(f foreignBaseline) float64 {
	return max(f.UnmeteredKW-max(e.workKW(e.Foreign)-f.MeteredKW, 0), 0)
}

// clearForeign ends the doubt in what is left of a baseline's foreign work, if a returning meter has left the floor where it was.
func (e *Estimator) clearForeign(own *ownFloor) {
	forS := e.Command.MeteredForS - own.MeteredFromS
	if 2*stepS < forS && forS < 4*stepS && e.Meter.State == OK && math.Abs(e.FloorKW-own.KW) <= e.Meter.bandKW(e.PowerKW()) {
		own.UnfoundedKW, own.Foreign = e.unfoundedKW(*own), foreignBaseline{}
	}
}

// overshotKW is how much too low the estimate may be, if the meter set the floor beside work that counted twice.
// A cut whose baseline is as low loses nothing by that.
func (e *Estimator) overshotKW(own ownFloor) float64 {
	if e.Meter.State == Suspect || e.Meter.State == OK && !e.blind() { // the meter then shows it, as a rise
		return 0
	}
	kw := e.MeteredForeignKW - e.workKW(e.Foreign)
	if !own.Ceiling && own.SiteKW == 0 {
		kw += min(own.Foreign.UnmeteredKW, 0)
	}
	// Such work pushes the floor under the config's, or under where it was before. Real work leaves it.
	return max(min(kw, max(e.guessedFloorKW(), e.UnsharedFloorKW)-e.FloorKW), 0)
}

// NextPaddingKW is what a baseline that ends now would lose at once. It is 0 while a command holds the site back.
func (e *Estimator) NextPaddingKW() float64 {
	if e.Command.InForce {
		return 0
	}
	return e.paddingKW(e.foreignInBaseline(plan.DefaultBaselineS))
}
