package forecast

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// Requests that come in a clump overflow onto idle instances, which then stay awake for their answers.
// The largest clump of a hold is too rare for past errors to show, and too far out for a normal distribution.

const (
	// clumpRisk is the chance that a hold meets a larger clump than is allowed for.
	clumpRisk = 0.005
	// Clumps count from when both requests and prefill are clumpedTimes as uneven as independent arrivals, and in full from 1 more.
	// A few long prompts wake few instances, and clumps of short ones fit where there is room.
	clumpedTimes = 2
	// A gate keeps room for a new key's text to have a token a byte, which is strangerTimes the usual.
	strangerTimes = 4
)

// clumpW is what the largest clump of a hold would wake, with so many instances kept busy. Sizes are taken to be geometric.
func (p *Pool) clumpW(busy int, moves Moves) float64 {
	spread := p.requestsSpread()
	counted := min(min(math.Sqrt(spread), p.Burstiness())-clumpedTimes, 1)
	if counted <= 0 {
		return 0
	}
	load, size := p.Present(moves), (spread+1)/2
	largest := size * math.Log1p(HeldForS*load.Requests/size/clumpRisk)
	woken := numeric.Ratio(largest*strangerTimes*load.PrefillS(&p.Profile), load.Requests*p.FirstS)
	return counted * min(woken, float64(max(len(p.Instances)-busy, 0))) * p.WakeW()
}

// requestsSpread is the variance of one second's requests over their mean, which is 1 if they come independently.
func (p *Pool) requestsSpread() float64 {
	var variance, requests float64
	for _, f := range p.Flows {
		share := p.Share(f, nil)
		variance, requests = variance+share*f.RequestsVariance, requests+share*f.Arriving.Requests
	}
	return numeric.Ratio(variance, requests)
}

// clumpKW is clumpW for the site. One clump goes to one pool.
func (f *Forecaster) clumpKW(a Allocation) (kw float64) {
	for id, p := range f.Pools {
		kw = max(kw, p.clumpW(a.Busy[id], a.Moves)/1000)
	}
	return kw
}
