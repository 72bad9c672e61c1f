package allocate

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// After a cut's release, its backlog may add reboundShare to what the site would have drawn with no command. That is a ceiling,
// and as under any other the site packs its work before it makes any wait: the backlog gets the power that packing frees too.
// Packing would take a commitment off the offer, so a site that has one serves only the added share, in its usual lanes.

const (
	// reboundShare is promised for every second. The ceiling is lower by reboundDeviations of the error in knowing
	// the uncut site's power, but always leaves leastReboundShare.
	reboundShare, reboundDeviations, leastReboundShare = 0.03, forecast.HoldDeviations, 0.01
	// The ceiling rises to that over reboundS, since the model of the uncut site goes by paces that were measured in the cut.
	reboundS = 60.0
	// uncutS is how long that model's errors are averaged over.
	uncutS = 60.0
)

// Rebound bounds the power of a cut's backlog.
type Rebound struct {
	// SettlingS is what is left of reboundS.
	SettlingS float64
	// CeilingKW, unless 0, is the facility power that the site is packed to. FreedKW is what that leaves the backlog.
	CeilingKW, FreedKW float64

	// The rest is learned only while the site has neither a cut nor a cut's backlog.

	// With no command the backlog would have had UncutKW, for UncutForS more. An overload leaves such a backlog, and serving it is no rebound.
	UncutKW, UncutForS float64
	// These are fading means of the pools' power above idle, of uncutW, and of the square of its error once it is scaled by
	// their ratio. They start from 0, so each is short by Weight.
	DrawnW, ModelledW, Variance, Weight float64
}

// followRebound returns the most power that the backlog may have without a rebound.
func (a *Allocator) followRebound(e *forecast.Estimate, cutting *plan.Order) (mostKW float64) {
	r := &a.Backlog.Rebound
	r.UncutForS, r.SettlingS, r.CeilingKW = max(r.UncutForS-e.ElapsedS, 0), max(r.SettlingS-e.ElapsedS, 0), 0
	uncutKW := r.UncutKW * min(r.UncutForS, 1)
	switch {
	case cutting != nil:
		r.SettlingS, r.FreedKW = reboundS, 0
		if e.NowS >= cutting.EndS {
			return uncutKW
		}
		return math.Inf(1)
	case !e.BacklogFromCut:
		r.UncutKW, r.UncutForS, r.FreedKW = a.Backlog.KW, numeric.Ratio(plan.BacklogS*a.wholeBacklogKW(), a.Backlog.KW), 0
		if e.Learned && !a.committed() {
			a.admitBacklog(e, r.UncutKW)
			r.learn(drawnW(e), a.uncutW(e), e.ElapsedS)
		}
		return math.Inf(1)
	}
	addedKW := r.addedKW(e, 1-r.SettlingS/reboundS)
	mostKW = uncutKW + addedKW*numeric.Ratio(a.wholeBacklogKW(), a.unpackedBacklogKW(e))
	if a.committed() {
		return mostKW
	}
	a.admitBacklog(e, uncutKW)
	r.CeilingKW = e.Site.KW + (r.gain()*a.uncutW(e)-drawnW(e))/1000 + addedKW
	if e.Renewed && a.options != nil {
		r.FreedKW = a.backlogKWUnder(r.CeilingKW, waitDeviations)
	}
	return max(r.FreedKW, mostKW)
}

// committed reports whether the site must keep some cut on offer.
func (a *Allocator) committed() bool {
	return a.ReadyForKW != nil && *a.ReadyForKW > 0 || a.NoticeKW > 0
}

func (r *Rebound) learn(drawnW, modelledW, elapsedS float64) {
	numeric.Approach(&r.DrawnW, drawnW, elapsedS, uncutS)
	numeric.Approach(&r.ModelledW, modelledW, elapsedS, uncutS)
	// A rebound comes of the seconds in which the uncut site would have drawn less, so only that half of the errors counts.
	lessW := max(r.gain()*modelledW-drawnW, 0)
	numeric.Approach(&r.Variance, 2*lessW*lessW, elapsedS, uncutS)
	numeric.Approach(&r.Weight, 1, elapsedS, uncutS)
}

// gain scales uncutW to what the site has drawn.
func (r *Rebound) gain() float64 {
	if r.ModelledW == 0 {
		return 1
	}
	return r.DrawnW / r.ModelledW
}

// drawnW is what the pools draw above their idle power.
func drawnW(e *forecast.Estimate) (watts float64) {
	for _, p := range e.Pools {
		watts += p.NowW - p.IdleW()
	}
	return watts
}

// uncutW models drawnW for the flows as they stand, at a site with no limit and no commitment.
func (a *Allocator) uncutW(e *forecast.Estimate) (watts float64) {
	for _, p := range e.Pools {
		if a.ReadyForKW == nil {
			watts += p.Spread().W - p.IdleW()
		} else if len(p.Instances) > 0 {
			watts += a.inLanesW(p, p.Present(nil))
		}
	}
	return watts
}

// inLanesW is what a load adds to a pool's power, in a lane that keeps the latency allowances.
func (a *Allocator) inLanesW(p *forecast.Pool, load forecast.Load) float64 {
	watts, _ := pacedW(p, load, min(allowedPaces(p, a.Allowances).MedianS, heavyPace*p.PerTokenS))
	return watts
}

// addedKW is a share of what a backlog may add to the accelerators' power.
// On a small site that would not wake one instance, and the backlog would never start.
func (r *Rebound) addedKW(e *forecast.Estimate, share float64) float64 {
	uncutKW := e.Site.KW / (1 + reboundShare)
	marginKW := reboundDeviations * math.Sqrt(numeric.Ratio(r.Variance, r.Weight)*min(numeric.Ratio(drawnW(e)*r.Weight, r.DrawnW), 1)) / 1000
	kw := share * max(reboundShare*uncutKW-marginKW, leastReboundShare*uncutKW) / e.Site.SettledGain
	for _, p := range e.Pools {
		kw = max(kw, p.WakeW()/1000)
	}
	return kw
}

// unpackedBacklogKW is wholeBacklogKW in the site's usual lanes, which keep its latency allowances and its readiness.
func (a *Allocator) unpackedBacklogKW(e *forecast.Estimate) (kw float64) {
	for id, p := range e.Pools {
		if a.admitted[id].backlogW > 0 {
			backlog := start(p, 0, 1)
			kw += (a.inLanesW(p, backlog) + (1-max(a.Readiness.Ease, 0))*p.WokenW(backlog)) / 1000
		}
	}
	return kw
}

// underRebound packs normal operation as far as a cut's backlog needs.
func (a *Allocator) underRebound(normal forecast.Allocation) forecast.Allocation {
	ceilingKW := a.Backlog.Rebound.CeilingKW
	if ceilingKW == 0 {
		return normal
	}
	a.fewest = a.f.Fewest(normal.Moves, 0)
	return a.pack(a.fewest, normal, forecast.Soon, ceilingKW)
}
