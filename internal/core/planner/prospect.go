package planner

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Every cut that status foretells is read here from the forecast that steers, and every margin is a quantile of it.
// See journal/status-from-the-forecast.md.

const (
	// The cut that can be delivered is given cautionDeviations under its mean, since too high a
	// figure costs an operator more than too low a one.
	cautionDeviations = 0.5
	// Until its hold, a short cut's figures are within honestShare of the truth even if that is doubtDeviations under its mean.
	honestShare, doubtDeviations = 0.1, 2
	// Of the noise in steered power, secondsNoise is left in the mean of a second, and unreportedNoise has come since the last reports.
	secondsNoise, unreportedNoise = 0.75, 0.35
)

// prospect is what a command's cut will be at some time ahead. It is the lesser of two.
type prospect struct {
	// deepest is the most that there can be. steered is where steering would leave it, were there no such bound.
	deepest, steered forecast.Normal
}

// prospectOf is for a site that is steered to targetKW.
func (p *Planner) prospectOf(order *plan.Order, cut *metering.Cut, aheadS, targetKW float64) prospect {
	noiseKW := p.allocator.NoiseKW()
	ahead := prospect{deepest: p.cutAhead(order, aheadS), steered: forecast.Around(order.BaselineKW-targetKW, secondsNoise*noiseKW)}
	// Nothing steers a site back up to its aim if its traffic has fallen. A leader that has yet to learn the traffic would take it all to have.
	fallenKW := min(order.BaselineKW-p.allocator.UncutKW(), cut.ProvenKW)
	if fallenKW > ahead.steered.Mean && p.latest.Learned && p.latest.WatchedS >= watchedS {
		ahead.steered = forecast.Around(fallenKW, noiseKW)
	}
	if p.contact.cutOff && p.latest.NowS-order.DeadlineFromS() >= forecast.HeldFromS { // the meter is newer than the reports that a forecast starts from
		ahead.deepest = forecast.Normal{Mean: cut.ProvenKW}
	}
	return ahead
}

// expected has no margin.
func (ahead prospect) expected() forecast.Normal {
	if ahead.steered.Mean < ahead.deepest.Mean {
		return ahead.steered
	}
	return ahead.deepest
}

// likelyKW is the cut that can be delivered. An aim has its own margin, so steering leaves no less than askedKW.
func (ahead prospect) likelyKW(askedKW float64) float64 {
	return min(ahead.deepest.Above(-cautionDeviations), max(atMostKW(ahead.steered), askedKW))
}

// cutAhead is the deepest cut that there can be at a time ahead.
func (p *Planner) cutAhead(order *plan.Order, aheadS float64) forecast.Normal {
	if !p.followed(order) {
		return forecast.Normal{Mean: p.cutOf(order).ProvenKW}
	}
	cut := p.trustedCurve().At(aheadS + p.forecaster.AgeS).Times(-1)
	cut.Mean += order.BaselineKW - p.cutOf(order).DoubtKW - p.sharedKW()
	if !order.Ceiling { // power that counts twice only makes a ceiling safer
		cut.Mean -= p.power.UnprovableKW()
	}
	return cut
}

// presentCut is the cut now with its error, where deliveredKW of it is proven.
func (p *Planner) presentCut(cut *metering.Cut, deliveredKW float64) forecast.Normal {
	// The reports' age, by which a steep fall is carried forward, is known to within half.
	const ageError = 0.5 / doubtDeviations
	unreported := forecast.Around(cut.AheadKW, math.Hypot(ageError*cut.AheadKW, unreportedNoise*p.allocator.NoiseKW()))
	return forecast.Normal{Mean: deliveredKW}.Plus(unreported).Plus(p.reportedError(cut))
}

// reportedError is that of the cut as of the last reports, from which every forecast starts.
func (p *Planner) reportedError(cut *metering.Cut) forecast.Normal {
	kw := forecast.Around(0, cut.ProvenErrorKW)
	for _, pool := range p.pools {
		kw = kw.Plus(forecast.Around(0, pool.ReadingErrorW()/1000))
	}
	return kw
}

// surelyKW is what can be promised of the deepest cut. The instance that is awake beyond the fewest does not take back
// what is delivered already, and steady.
func (p *Planner) surelyKW(deepest forecast.Normal, cut *metering.Cut, deliveredKW float64) float64 {
	deepest = deepest.Plus(p.reportedError(cut))
	if p.awaitsClients() {
		deepest.Mean = min(deepest.Mean, deliveredKW-p.allAwakeKW())
	}
	deepest.Mean -= numeric.Clamp(deepest.Above(doubtDeviations)-deliveredKW, 0, p.trustedCurve().SpareKW())
	return atMostKW(deepest)
}

// atMostKW is the figure to give for a cut. Where honestShare of it is less than its error, the rest of that counts against it.
func atMostKW(cut forecast.Normal) float64 {
	lowKW := cut.Above(-doubtDeviations)
	return min(cut.Mean, lowKW+honestShare*math.Abs(lowKW))
}
