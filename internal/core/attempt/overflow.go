package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A new request that finds no room or no instance in service at its own site, or whose wait has run out, is offered to a peer before it is refused.
// It uses the part of the leases that the plan leaves unused: first those of other areas, and then those of the site's own.

// maxOverflows is the most peers that may decline a request before it is refused.
const maxOverflows = 2

// overflow reports whether a request that would be refused goes to a peer. A router that is short of CPU or bandwidth gains nothing by that.
func (r *Request) overflow() bool {
	full := r.refusal.Overload() && r.refusal != fleet.RefusedBusy && r.refusal != fleet.RefusedNetwork
	if !full && !r.outOfService() && r.refusal != fleet.RefusedExpired || r.Resumed || r.Repeated {
		return false
	}
	r.countUnserved()
	away := r.router.held.Away(r.Class.Pools[0])
	if away == nil || len(r.failedPeers) >= maxOverflows {
		return false
	}
	chosen := r.chooseAnyPeer(away)
	if chosen == nil || !plan.Near(float64(chosen.link.RoundTripS), r.Class.FirstTokenS(r.PromptTokens)-r.waitedS()-r.readingS()) {
		return false
	}
	r.sendTo(chosen)
	return true
}

// outOfService reports whether the last search found no instance in service, and another router would find none either.
func (r *Request) outOfService() bool {
	return (r.refusal == fleet.RefusedDown || r.refusal == fleet.RefusedClosed) && (!r.router.isolated() || r.siteIsSilent())
}

// onlyPeerServes reports whether a request that has not been accepted can be served at a peer, and not here.
func (r *Request) onlyPeerServes() bool {
	away := r.router.held.Away(r.Class.Pools[0])
	return !r.Accepted() && r.guest == nil && r.outOfService() && away != nil && r.chooseAnyPeer(away) != nil
}
