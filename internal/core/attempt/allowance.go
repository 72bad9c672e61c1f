package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// Both ends of a lease charge it with each request that crosses. The plan gives every router an allowance for one plan.PeriodS,
// and the router reports what it has used. lease.Budget is the leader's half.

// leaseUse is one router's use of one lease.
type leaseUse struct {
	// Charge is for the next report.
	report.Charge
	// used counts against the allowance until untilS.
	used   plan.Work
	untilS float64
	kinds  leasedKinds
}

// useOf is for the lease that a peer has granted in the request's pool or, for a guest, that it holds there.
func (r *Request) useOf(p *peer) *leaseUse {
	name := report.Lease{Site: p.Site, Pool: r.Class.Pools[0], Granted: r.guest != nil}
	for _, use := range p.uses {
		if use.Lease == name {
			return use
		}
	}
	p.uses = append(p.uses, &leaseUse{Charge: report.Charge{Lease: name}})
	return p.uses[len(p.uses)-1]
}

// fitsLease reports whether any of the allowance is left. So a request of any size can start, and later ones pay for it.
func (r *Request) fitsLease(p *peer, allowance plan.Allowance, moved bool) bool {
	u := r.useOf(p)
	if r.nowS >= u.untilS {
		u.used, u.untilS = plan.Work{}, r.nowS+plan.PeriodS
	}
	if moved {
		return u.used.MovedS < allowance.MovedS
	}
	return u.used.NewS < allowance.NewS || allowance.LongTurns && r.longTurn()
}

func (r *Request) longTurn() bool {
	profile := r.router.profileOf(r.Class.Pools[0])
	return r.Returning && profile != nil && prefix.Long(profile, r.PromptTokens)
}

// charge is what a request has cost a lease.
type charge struct {
	use  *leaseUse
	work plan.Work
}

func (c charge) apply(times float32) {
	c.use.used.Add(c.work, times)
	c.use.Work.Add(c.work, times)
}

// chargeLease weighs a forward's load by this site's engines, as its leader weighs the lease.
func (r *Request) chargeLease(p *peer, f *Forward) {
	workS := float32(1e-6) // nothing is free
	if profile := r.router.profileOf(r.Class.Pools[0]); profile != nil {
		workS = max(workS, float32(f.Load.WorkS(profile)))
	}
	r.charged = charge{r.useOf(p), plan.Work{NewS: workS}}
	if f.Owed() {
		r.charged.work = plan.Work{MovedS: workS}
	}
	r.charged.apply(1)
}

// refundLease is for a forward that was declined.
func (r *Request) refundLease() {
	if r.charged.use != nil {
		r.charged.apply(-1)
	}
	r.charged = charge{}
}

// expectedLoad is the request's at a peer. A moved answer has nothing cached there.
func (r *Request) expectedLoad() forecast.Load {
	profile := r.foresee().Profile
	if r.progress.Model != nil {
		profile.CachedShare = 0
	}
	load := forecast.LoadOf(new(r.sizeBy(&profile)))
	load.PrefillTokens += float64(r.progress.Tokens)
	return load
}

// takeCharges returns those since the last report.
func (p *peer) takeCharges() (charges []report.Charge) {
	for _, use := range p.uses {
		if use.Work != (plan.Work{}) {
			charges, use.Work = append(charges, use.Charge), plan.Work{}
		}
	}
	return charges
}
