package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// A request that other routers have turned away for their load takes this many times the queue to refuse:
// the trouble may be everyone's, and pass.
const secondChanceFactor = 2

// queue is the wait in the router's own network, on the way to the gates or to this client.
func (r *Request) queue() reach.Queue { return max(r.router.Reach.Queue(), r.ClientQueue) }

// congested draws whether that queue turns a new request away, so that accepted answers do not wait behind it.
func (r *Request) congested() bool {
	queue := max(r.router.Reach.RefusingQueue(), r.ClientQueue)
	if r.WaitedS > 0 {
		queue /= secondChanceFactor
	}
	share := queue.RefusedShare()
	return share > 0 && r.router.random.Float64() < share
}

// networkS is what the network adds to a first token from the moment of a proposal: a round trip each for the proposal,
// a caller's key's claim, and the commit with its token, and the router's queue once more for the client's two hops.
func (r *Request) networkS() float64 {
	trips := 2.0
	if r.Key.Shared() {
		trips++
	}
	return max(transitS, trips*r.router.Reach.RoundTripS()+r.router.Reach.SiteS(r.queue()))
}

// outOfTime reports whether a slow path has left a new request less than leastS for its first token.
func (r *Request) outOfTime(leastS float64) bool {
	return !r.Accepted() && !r.Repeated && r.slowPath() && r.firstLeftS() < leastS
}

// slowPath reports whether the network takes so much of a first token's time that another router may find room where this one has not.
func (r *Request) slowPath() bool { return r.queue().Advises() || r.router.Reach.Far() }

// maxLossyGates are passed over by one request, as each costs a round trip.
const maxLossyGates = 3

// lossyGates counts the gates whose room a request has passed over, because they lose packets or are slow to reach.
type lossyGates struct {
	passed  int
	settled bool
}

// passesOver reports whether to drop a reply's reservation for one at another gate. A commit or a token that is lost twice
// is late, and so is one on a path that is much slower than admission allowed for.
func (r *Request) passesOver(reply *Reply) bool {
	worse := r.router.Reach.Told(r.Gate, reply.Loss) || r.router.Reach.Lags(r.nowS-r.proposedS)
	if !worse || bearsSlowHomes && r.candidate.Home && r.candidate.Keep || reply.Refusal != fleet.Admitted || r.Accepted() || r.lossy.settled || r.lossy.passed == maxLossyGates {
		return false
	}
	r.lossy.passed++
	return true
}

// settle is for a search that found no other room. It reports whether to search again, and take theirs.
func (l *lossyGates) settle() bool {
	again := l.passed > 0 && !l.settled
	l.settled = l.settled || again
	return again
}
