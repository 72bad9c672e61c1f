package allocate

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// After a cut's release, its backlog may add 3% to what the site would have drawn with no command. A site that saves power or has
// a commitment serves that much more in its usual lanes. Any other site draws what spreading would, though it has promised nobody
// that readiness. It packs its work, and gives the backlog the power that this frees too.

const (
	// reboundShare leaves a little of the 3% for error in the model of the backlog's power. The promise is for every second,
	// so reboundDeviations of the site's noise come off it too, but no further than to leastReboundShare.
	reboundShare, reboundDeviations, leastReboundShare = 0.029, 3, 0.012
	// The backlog's power rises to that over reboundS, since lanes that have just formed again draw more than they will.
	reboundS = 60.0
	// Instances take a while to empty, so each second the backlog takes up only freedPerS of what packing could still free.
	freedPerS = 0.1
	// usualS is the time over which the site's noise and its usual power are averaged.
	usualS = 30.0
)

// Rebound bounds the power of a cut's backlog.
type Rebound struct {
	// SettlingS is what is left of reboundS.
	SettlingS float64
	// LastingS is how long the bound stays. It outlasts the backlog, whose last answers are still running.
	LastingS float64
	// NoiseKW is the standard deviation of the site's power in normal operation.
	NoiseKW float64
	// CeilingKW, unless 0, is the facility power that the site is packed to. FreedKW is what that leaves the backlog.
	CeilingKW, FreedKW float64

	// The rest is learned only while the site has neither a cut nor a cut's backlog.

	// With no command the backlog would have had UncutKW, for UncutForS more. An overload leaves such a backlog, and serving it is no rebound.
	UncutKW, UncutForS float64
	// UsualKW is the facility's power. A site that saves is held near it until its lanes have settled.
	UsualKW float64
	// ArrivingKW is the packed power of the arrivals that can wait, and Running how many of them were under way at once.
	ArrivingKW, Running float64
	// UnderSpreadShare is how far the pools' power above idle is under the model of spreading, as a share of that.
	UnderSpreadShare float64
}

// followRebound returns the most power that the backlog may have without a rebound.
func (a *Allocator) followRebound(e *forecast.Estimate, cutting *plan.Order) (mostKW float64) {
	r := &a.Backlog.Rebound
	r.UncutForS, r.SettlingS, r.CeilingKW = max(r.UncutForS-e.ElapsedS, 0), max(r.SettlingS-e.ElapsedS, 0), 0
	if r.LastingS = max(r.LastingS-e.ElapsedS, 0); e.BacklogFromCut {
		r.LastingS = forecast.DeadlineS
	}
	if cutting == nil && r.LastingS == 0 {
		a.learnUncut(e)
		return math.Inf(1)
	}
	uncutKW := r.UncutKW*min(r.UncutForS, 1) + a.unsentKW(e)
	if cutting != nil {
		r.SettlingS, r.FreedKW = reboundS, 0
		if e.NowS >= cutting.EndS {
			r.UsualKW = max(r.UsualKW, e.Site.KW-r.addedKW(e, 1)) // traffic may have grown in the cut
			return uncutKW
		}
		return math.Inf(1)
	}
	addedKW := r.addedKW(e, 1-r.SettlingS/reboundS)
	mostKW = uncutKW + addedKW*numeric.Ratio(a.wholeBacklogKW(), a.unpackedBacklogKW(e))
	if a.SavesAll() && r.SettlingS > 0 {
		r.CeilingKW = r.UsualKW + r.addedKW(e, 1)
	}
	if a.ReadyForKW != nil {
		return mostKW
	}
	a.admitBacklog(e, uncutKW)
	drawnW, spreadW := aboveIdleW(e)
	r.CeilingKW = e.Site.KW + ((1-max(r.UnderSpreadShare, 0))*spreadW-drawnW)/1000 + addedKW
	if e.Renewed && a.ladder.options != nil {
		freedKW := a.backlogKWUnder(r.CeilingKW, fineDeviations)
		r.FreedKW = min(numeric.Between(r.FreedKW, freedKW, freedPerS), freedKW)
	}
	return max(r.FreedKW, mostKW)
}

func (a *Allocator) learnUncut(e *forecast.Estimate) {
	r := &a.Backlog.Rebound
	r.UncutKW, r.UncutForS, r.FreedKW = a.Backlog.KW, numeric.Ratio(plan.BacklogS*a.wholeBacklogKW(), a.Backlog.KW), 0
	arrivingKW, running, _ := a.demand(e)
	numeric.Approach(&r.ArrivingKW, arrivingKW, e.ElapsedS, forecast.DeadlineS)
	numeric.Approach(&r.UsualKW, e.Site.KW, e.ElapsedS, forecast.DeadlineS)
	numeric.Approach(&r.Running, running, e.ElapsedS, forecast.DeadlineS)
	if a.ReadyForKW == nil && hasDemand(e) {
		a.admitBacklog(e, r.UncutKW)
		drawnW, spreadW := aboveIdleW(e)
		numeric.Approach(&r.UnderSpreadShare, max(numeric.Ratio(spreadW-drawnW, spreadW), -1), e.ElapsedS, usualS)
	}
}

// unsentKW is the power of the arrivals that have stopped only because their clients are waiting for answers. Such clients keep
// a fixed number of requests open, so their backlog is never much more than was running. Giving that power back is no rebound.
func (a *Allocator) unsentKW(e *forecast.Estimate) float64 {
	const mostTimesRunning = 1.5
	r := &a.Backlog.Rebound
	arrivingKW, _, waiting := a.demand(e)
	if waiting > mostTimesRunning*r.Running {
		r.ArrivingKW = 0
	}
	return max(r.ArrivingKW-arrivingKW, 0)
}

// demand sums the pools': the packed power of the arrivals, how many of them would be running, and how many requests wait.
func (a *Allocator) demand(e *forecast.Estimate) (arrivingKW, running, waiting float64) {
	for id, p := range e.Pools {
		in := &a.admitted[id]
		arrivingKW += in.arrivingW / 1000
		running += in.arriving.Running(&p.Profile, p.PackedS())
		waiting += in.backlog.Requests * plan.BacklogS
	}
	return arrivingKW, running, waiting
}

// aboveIdleW is what the pools draw beyond their idle power, and what they would if their flows were spread.
func aboveIdleW(e *forecast.Estimate) (drawnW, spreadW float64) {
	for _, p := range e.Pools {
		idleW := float64(len(p.Instances)) * p.IdleGain * p.Profile.IdleW
		drawnW, spreadW = drawnW+p.NowW-idleW, spreadW+p.Spread().W-idleW
	}
	return drawnW, spreadW
}

// addedKW is a share of what a backlog may add to the accelerators' power.
// On a small site that would not wake one instance, and the backlog would never start.
func (r *Rebound) addedKW(e *forecast.Estimate, share float64) float64 {
	uncutKW := e.Site.KW / (1 + reboundShare)
	kw := share * max(reboundShare*uncutKW-reboundDeviations*r.NoiseKW, leastReboundShare*uncutKW) / e.Site.SettledGain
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
			watts, _ := pacedW(p, backlog, min(allowedPaces(p, a.Allowances).MedianS, heavyPace*p.PerTokenS))
			kw += (watts + (1-max(a.Readiness.Ease, 0))*p.WokenW(backlog)) / 1000
		}
	}
	return kw
}

// reboundLimits has the ceiling that normal operation is packed to while a cut's backlog is served. It pulls no lever,
// since Admit already gives the backlog only the power that packing frees.
func (a *Allocator) reboundLimits() []Limit {
	ceilingKW := a.Backlog.Rebound.CeilingKW
	if ceilingKW == 0 {
		return nil
	}
	return []Limit{{ID: "rebound", Feed: wholeSite, KW: steady(ceilingKW), may: noLever}}
}

// followBacklogNoise averages the noise of normal operation, which comes off what a backlog may add.
func (a *Allocator) followBacklogNoise() {
	if a.hadDemand {
		numeric.Approach(&a.Backlog.Rebound.NoiseKW, a.f.NoiseKW(a.normal.Allocation), a.f.ElapsedS, usualS)
	}
}

// lanePaces are the allowed ones. While work waits, spreading would be faster, and that is remembered for a while.
// Lanes that were sized by it as the work returns would be a rebound, so they keep the paces that they had before the cut.
func (a *Allocator) lanePaces(p *forecast.Pool) forecast.Paces {
	l, allowed, settlingS := &a.Lanes[p.ID], allowedPaces(p, a.Allowances), a.Backlog.Rebound.SettlingS
	switch {
	case settlingS == 0:
		l.Uncut = allowed
	case a.Save && a.hadDemand && (settlingS < reboundS || a.Command.releasing()):
		allowed.MedianS, allowed.LongS = max(allowed.MedianS, l.Uncut.MedianS), max(allowed.LongS, l.Uncut.LongS)
		allowed.TailS = max(allowed.TailS, l.Uncut.TailS)
	}
	return allowed
}
