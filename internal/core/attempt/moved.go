package attempt

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt/gap"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A failure of a whole site, or of the link to one, moves more answers than one site can read again within the recovery gap.
// An accepted answer outranks the cut, so it may use the reserve of any lease that stands, whatever share of new requests the plan sends away.

// forwardMoved reports whether an accepted request that has found no room here goes to a peer, instead of waiting.
func (r *Request) forwardMoved() bool {
	r.retryFullPeers()
	r.retryEveryPeer()
	away := r.router.held.Away(r.Class.Pools[0])
	if away == nil || r.guest != nil || len(r.failedPeers) >= maxForwards {
		return false
	}
	if begun := r.progress.Model; begun != nil && begun.Pool != r.Class.Pools[0] { // a peer takes no downgraded answer
		return false
	}
	chosen := r.chooseAnyPeer(away)
	if chosen != nil {
		r.sendTo(chosen)
	}
	return chosen != nil
}

// retryFullPeers lets an answer that can still make the gap ask again where there was no room. An instance takes only as much
// reading at once as its youngest answer can wait for, and has room for more a moment later.
func (r *Request) retryFullPeers() {
	const afterS = 0.15
	if r.nowS >= r.declinedS+afterS && r.waitedS() < fleet.RecoveryGapS {
		r.failedPeers = slices.DeleteFunc(r.failedPeers, func(p *peer) bool { return slices.Contains(r.fullPeers, p) })
		r.fullPeers = nil
	}
}

// retryEveryPeer lets an answer whose pool is out of service here ask again where it was declined or has failed, since nothing else
// can finish it. A run that fails begins its wait anew, so it gets only maxForwards of those with no token.
func (r *Request) retryEveryPeer() {
	const afterS = 0.5
	harmless := r.peerSetbacks < maxForwards && max(r.strikes, r.leftDead()) < maxStrikes
	if r.outOfService() && harmless && r.nowS >= r.leftPeerS+afterS {
		r.failedPeers, r.fullPeers = nil, nil
	}
}

// chooseAnyPeer prefers those of other areas.
func (r *Request) chooseAnyPeer(away *plan.Away) *peer {
	chosen, _ := r.choosePeer(away)
	if chosen == nil && away.Nearby != nil {
		chosen, _ = r.choosePeer(away.Nearby)
	}
	return chosen
}

// couldComeBack reports whether this site could read the request's prompt within the recovery gap, if its peer fell silent.
// A conversation that could not leaves last. Once it has run here, its later turns have a cache to come back to.
func (r *Request) couldComeBack() bool { return LeastPeerSilenceS+r.readingS() < fleet.RecoveryGapS }

// readingS is how long it takes to find an empty instance of this site, and have it read the prompt.
func (r *Request) readingS() float64 {
	return gap.Need{Profile: r.router.profileOf(r.Class.Pools[0])}.RestartS(r.PromptTokens)
}

// profileOf is that of an instance of a pool, or nil if it has none.
func (rt *Router) profileOf(pool fleet.Pool) *model.Profile {
	for _, known := range rt.contexts {
		if known.Pool == pool {
			return known.profile
		}
	}
	return nil
}

// needsItsCache reports whether a moved answer can be on time only at the instance that caches it, and has time to ask that again.
func (r *Request) needsItsCache() bool {
	const cachedS = 0.5 // to read the turns that it lacks
	return r.progress.Model != nil && r.readingS() > gap.HopelessS && r.waitedS()+slackPauseS+cachedS < fleet.RecoveryGapS
}
