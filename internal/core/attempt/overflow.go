package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A new request that finds no room at its own site, or whose wait has run out, is offered to a peer before it is refused.
// It uses the part of the leases that the plan leaves unused: first those of other areas, and then those of the site's own.

const (
	// overflowRequests is how many recent requests the share that has overflowed is taken over.
	overflowRequests = 200
	// maxOverflows is the most peers that may decline a request before it is refused.
	maxOverflows = 2
)

// overflowCount has fading counts of the new requests that may use some leases, and of those that overflowed to them.
type overflowCount struct{ eligible, overflowed float64 }

// countEligible is called once for each new request.
func (r *Request) countEligible() {
	rt := r.router
	if rt.overflows == nil {
		rt.overflows = map[leaseScope]overflowCount{}
	}
	for _, nearby := range []bool{false, true} {
		if key := (leaseScope{r.Class.Pools[0], nearby}); r.mayUseScope(nearby) {
			const keep = 1 - 1.0/overflowRequests
			count := rt.overflows[key]
			rt.overflows[key] = overflowCount{keep*count.eligible + 1, keep * count.overflowed}
		}
	}
}

// overflow reports whether a request that would be refused goes to a peer. A router that is short of CPU or bandwidth gains nothing by that.
func (r *Request) overflow() bool {
	away := r.router.held.Away(r.Class.Pools[0])
	full := r.refusal.Overload() && r.refusal != fleet.RefusedBusy && r.refusal != fleet.RefusedNetwork
	if away == nil || !full && r.refusal != fleet.RefusedExpired || r.Resumed || r.Repeated || len(r.failedPeers) >= maxOverflows {
		return false
	}
	return r.overflowTo(away, false) || away.Nearby != nil && r.overflowTo(away.Nearby, true)
}

func (r *Request) overflowTo(away *plan.Away, nearby bool) bool {
	key := leaseScope{r.Class.Pools[0], nearby}
	count := r.router.overflows[key]
	chosen, leasedShare := r.choosePeer(away)
	if count.overflowed >= (leasedShare-float64(away.Share))*count.eligible ||
		!plan.Near(float64(chosen.link.RoundTripS), r.Class.FirstTokenS(r.PromptTokens)-r.waitedS()-r.readingS()) {
		return false
	}
	count.overflowed++
	r.router.overflows[key] = count
	r.sendTo(chosen)
	return true
}
