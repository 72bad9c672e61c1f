package attempt

import (
	"fmt"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

const (
	// A wait ends startingS early, or startingShare of its length, so that a request which gets its turn last still starts in time.
	startingS, startingShare = 0.6, 0.07
	// A request counts as an arrival unless it is older than newS. It was then counted at another router.
	newS = 1.0
	// An engine makes a token in no less than about quickestShare of the time that its target allows.
	quickestShare = 0.25
	// A waiting request looks its caller's key up each lookAgainS. A finished answer is kept for two such looks, since one may fail.
	lookAgainS = 0.4 * keytable.KeepS
)

// queueing is the part of a request that can wait.
type queueing struct {
	// pool is nil until the request is first to start, and for one that cannot wait.
	pool *queue
	size report.Arrivals
	// spentCredit is what it has taken of the queue's credit. countedS is when it was added to the queue's arrivals, or 0.
	spentCredit, countedS float64
	// expiresS is when its time runs out, and queuedS when it last joined the queue.
	expiresS, queuedS float64
	// queued is set while it is in the queue. line is nil while it rests there.
	queued    bool
	line      *line
	linePlace int
	// vainTries counts those that found no room. The last was in a turn of turnRank, which may be a lower priority's.
	vainTries int
	turnRank  uint8
	// countedIn is set from its start to its end.
	countedIn *rankRuns
	// lacksSpace is set if it rests for want of its key's memory at this router, which says nothing of room in the pool.
	lacksSpace bool
	// lookedUp is set once the key table has been asked whether it is a repeat.
	lookedUp bool
	// keyFreeS is when the table last showed that its key had no answer.
	keyFreeS float64
}

// Waited reports whether the request has been queued at this router.
func (r *Request) Waited() bool { return r.queuedS > 0 }

// believedShare is the most of a first token's fixed time that a new request can say it has spent at other routers. With less
// time left, only an empty instance would take it, so a header could wake one for each request.
const believedShare = 0.3

// beginWaiting is for every new request.
func (r *Request) beginWaiting() {
	if r.MayWaitS == 0 {
		r.MayWaitS = r.Class.MayWaitS
	}
	if r.Resumed {
		r.MayWaitS = 0
	}
	if !r.Resumed && !r.Repeated {
		believedS := min(r.WaitedS, believedShare*r.Class.FirstS)
		r.WaitedS, r.UnreadS = believedS, r.UnreadS+r.WaitedS-believedS // the rest counts only toward its being late
	}
	r.Traits.Waits = r.MayWaitS > 0
	if r.Traits.Waits { // it has no first-token target, so time at other routers counts only against its wait
		r.WaitedS = 0
		r.Tenant.Rank++ // so that gates keep the room that comes free for requests that cannot wait
		r.expiresS = r.nowS - r.AgeS + r.MayWaitS - min(startingS, startingShare*r.MayWaitS)
	}
}

// canWait reports whether the request may be queued. It may not while the table could hold a claimed run for its key.
func (r *Request) canWait() bool { return r.Traits.Waits && r.standing == fresh && r.claimed == 0 }

// waitsFirst queues a request that is to start, unless it may start now.
func (r *Request) waitsFirst() bool {
	if !r.canWait() {
		return false
	}
	if r.pool == nil {
		r.pool, r.size = r.router.queueOf(r.Class.Pools[0]), r.sizeBy(new(r.foresee().Profile))
		if r.AgeS < newS {
			r.pool.arriving.add(&r.size, 1/arrivingS)
			r.countedS = r.router.tickedS
		}
	}
	if r.pool.letsPass(r) {
		return false
	}
	r.enqueue(false)
	return true
}

// sizeBy is the request's expected size, given its kind's profile.
func (r *Request) sizeBy(profile *estimate.Profile) report.Arrivals {
	_, likely, _ := profile.PromptTokens(r.PromptTokens)
	if longest := r.longestContext() * max(r.Prompts, 1); longest > 0 && (!r.Batch || r.Prompts > 1) { // no engine reads more
		likely = min(likely, longest)
	}
	prompt, tokens := float32(likely), float32(max(r.Choices, 1))*profile.Means.Tokens
	prefill := prompt * (1 - profile.Returned*profile.CachedShare)
	return report.Arrivals{
		Class: r.Class.Name, Tier: profile.Tier, Waits: r.Traits.Waits, Requests: 1, PromptTokens: prompt, PrefillTokens: prefill,
		Positions: prefill * (prompt - prefill/2), AnswerTokens: tokens, KVReads: tokens * (prompt + profile.Means.AgeTokens),
	}
}

// waitsForRoom queues a request whose search has failed. A new one learns at once of a dead pool, but a backlog outlasts its restart.
func (r *Request) waitsForRoom(refusal fleet.Refusal) bool {
	passing := refusal.Overload() || refusal == fleet.RefusedDown && r.Waited()
	if r.pool == nil || !r.canWait() || !passing || r.router.isolated() {
		return false
	}
	r.lacksSpace = false
	r.enqueue(true)
	return true
}

func (r *Request) enqueue(foundNoRoom bool) {
	r.goal = starting
	switch {
	case r.router.Leaving:
		r.refuseStopping()
	case r.nowS >= r.expiresS:
		r.expire()
	case r.recorded() && !r.lookedUp && !r.Repeated, r.lookIsDue(): // a repeat must get its key's answer, and not wait for another
		r.lookedUp = true
		r.lookUp(queuing)
	default:
		if r.unservedS == 0 {
			r.keyFreeS = r.consultedS
		}
		r.State, r.queuedS = Queued, r.nowS
		r.failedPeers, r.fullPeers = nil, nil // a peer that is full now may have room when the wait runs out
		r.pool.add(r, foundNoRoom)
	}
}

// Called says that OnTurn has been called.
func (r *Request) Called(nowS float64) {
	r.wake(nowS)
	switch {
	case r.router.Leaving:
		r.refuseStopping()
	case r.keyInDoubt():
		r.refuseKeyInDoubt()
	case nowS >= r.expiresS:
		r.expire()
	default:
		r.start(starting)
	}
}

// CalledAs is Called for a request whose model may have changed its class during the wait. class is nil if the site no longer serves it.
// Gates take new work only in the classes that they now have.
func (r *Request) CalledAs(nowS float64, class *fleet.Class, adapter string) {
	if class == nil {
		r.wake(nowS)
		r.pool.refund(r, 1)
		r.refuseWith(End{
			Outcome: Unavailable, Refusal: fleet.RefusedModel, RetryAfterS: r.retryAfterS(),
			Reason: "the site stopped serving this model while the request waited",
		})
		return
	}
	if class.Name != r.size.Class || class.Pools[0] != r.pool.pool {
		r.size.Class, r.countedS = class.Name, 0
	}
	r.Class, r.Adapter = class, adapter
	if class.Pools[0] == r.pool.pool {
		r.Called(nowS)
		return
	}
	r.wake(nowS)
	r.pool.refund(r, 1)
	r.pool = r.router.queueOf(class.Pools[0])
	r.enqueue(false)
}

// wake keeps the wait so far from counting against the request's latency targets.
func (r *Request) wake(nowS float64) {
	r.nowS, r.QueuedS, r.progressS, r.Deadlines.sentS = nowS, nowS-r.ArrivedS, nowS, nowS
}

// StillWaiting is for a Queued request with a caller's key, every few seconds. Another request of that key may have
// had its turn, and that answer would lapse before this one's came. If there is none, the request gets its place back.
func (r *Request) StillWaiting(nowS float64) {
	r.nowS = nowS
	switch {
	case !r.queued: // its turn has just come
	case r.keyInDoubt():
		r.refuseKeyInDoubt()
	case r.lookIsDue():
		r.LookUpKey(nowS)
	}
}

// LookUpKey takes a Queued request out of the queue, to ask for its key's record. A shell that has seen one calls it before that is due.
func (r *Request) LookUpKey(nowS float64) {
	if r.queued { // otherwise its turn has just come
		r.wake(nowS)
		r.leaveQueue()
		r.lookUp(queuing)
	}
}

func (r *Request) lookIsDue() bool { return r.recorded() && r.nowS >= r.consultedS+lookAgainS }

// keyInDoubt reports whether an answer to the request's key could have come and lapsed unseen.
func (r *Request) keyInDoubt() bool { return r.recorded() && r.nowS > r.keyFreeS+keytable.KeepS }

func (r *Request) refuseKeyInDoubt() {
	r.leaveQueue()
	r.refuseWith(End{
		Outcome: Unavailable, Refusal: fleet.RefusedDown, RetryAfterS: r.retryAfterS(),
		Reason: "the table of idempotency keys has not answered for 2 minutes of this request's wait, so its key may have had an answer",
	})
}

// NoSpaceYet says that OnTurn has been called, but that the shell's memory for the answer is in use.
func (r *Request) NoSpaceYet(nowS float64) {
	r.wake(nowS)
	r.lacksSpace = true
	r.enqueue(true)
}

// NoSpace says that the shell has no memory in which to keep the request waiting.
func (r *Request) NoSpace(nowS float64) {
	r.nowS = nowS
	r.leaveQueue()
	r.refuseWith(End{
		Outcome: Busy, Refusal: fleet.RefusedBacklog, RetryAfterS: r.retryAfterS(),
		Reason: "this API key has no room left among the requests that wait at this router: send fewer at once, or use another router",
	})
}

func (r *Request) leaveQueue() {
	if r.queued {
		r.pool.remove(r)
	}
}

// settleWait gives the queue back the part of an ended request's work that was never done, so that no other request waits for it.
func (r *Request) settleWait(outcome Outcome) {
	r.leaveGathering()
	if r.pool == nil || outcome != Rejected && outcome != Cancelled {
		return
	}
	nowS, undone := r.router.tickedS, 1.0
	if outcome == Cancelled && r.Accepted() { // an answer that is not streamed shows no progress, so only time can tell
		steps := float64(r.size.AnswerTokens) / float64(max(r.Choices, 1))
		leastS := r.readingS() + steps*quickestShare*r.Class.PerTokenS()
		undone = numeric.Clamp(numeric.Ratio(r.ArrivedS+r.QueuedS+leastS-nowS, leastS), 0, 1)
	}
	r.pool.refund(r, undone)
	if r.countedS > 0 {
		r.pool.arriving.takeBack(&r.size, undone*numeric.Fade(nowS-r.countedS, arrivingS)/arrivingS)
		r.countedS = 0
	}
}

// expire ends a wait. A refusal says that no work has started, which a client that has lost a router cannot rule out. So its request starts.
func (r *Request) expire() {
	if !r.Repeated {
		r.noRoom(fleet.RefusedExpired)
		return
	}
	r.raise(doubted)
	r.admit()
}

// startAtHome goes on once a peer has declined a request. One whose wait has run out still has no power here.
func (r *Request) startAtHome() {
	if r.refusal == fleet.RefusedExpired && !r.Accepted() {
		r.noRoom(fleet.RefusedExpired)
	} else {
		r.start(r.goal)
	}
}

func (r *Request) expiredReason() string {
	return fmt.Sprintf("the site had no power or room for this request in the %g s that it may wait (may_wait_s)", r.MayWaitS)
}
