// Package queue holds work that can wait, while the plan paces its pool or the pool has no room.
// Waiting is not acceptance: a queued request holds no reservation and no record in the key table, and its client has been sent nothing.
package queue

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt/local"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

const (
	// TickS is how often a shell calls Tick.
	TickS = 0.05
	// burstS is how much of its rate a paced queue may save up.
	burstS = 0.2
	// restS is how long a request that has found no room stands aside, so that one which fits nowhere holds up no other.
	restS = 0.25
	// A request of up to likeFactor times another's size is taken to fit where that one would.
	likeFactor = 1.1
	// arrivingS is the time over which the rate of arrivals is averaged. It counts as none below forgottenPerS.
	arrivingS, forgottenPerS = 3.0, 1e-3
	// A tick in which a request found no room leaves keptWindow of the window.
	keptWindow = 0.7
	// A request that has found no room in stuckTries is stuck. It may fit nowhere, so lower priorities may pass it: see gather.go.
	stuckTries = 3
	// unweighedS is how long a cut's backlog waits for a plan that speaks of it, as from a new leader that has yet to hear of it.
	unweighedS = 5.0
)

// Set has a router's queues: one for each pool that has had a request that can wait.
type Set struct {
	site   *local.Site
	queues []*queue
	// tickedS is when they last moved.
	tickedS float64
}

// New returns a set with no queue yet.
func New(site *local.Site) *Set { return &Set{site: site} }

// queue has the requests that wait for one pool. Higher priorities go first, keys of one priority get equal
// shares of the work that starts, and each key's requests of a priority go in the order in which their time runs out.
//
// Invariants: a queued request is either in its key's line or in resting; and backlog sums all queued requests.
type queue struct {
	pool fleet.Pool
	turns
	resting []*Ticket

	arriving, backlog flowSums
	// reported has the demand in the router's last reports. A plan is made from one of them, so it is applied to the least.
	reported [3]float64
	// plannedDemand is that least as of the last plan, and plannedArriving the rate of arrivals then.
	plannedDemand, plannedArriving float64
	// credit is the plan.Cost that a paced queue may still stas. A large request leaves it in debt.
	credit float64
	// windows has one for each rank, so that requests which fit nowhere use up only their own rank's turns.
	windows   map[uint8]*window
	gathering gathering
	// fromCut is report.Waiting's.
	fromCut bool
	// unplannedS is how long plans have said nothing of the pool's waiting work, with no command in force. catchUpPerS is from the last that did.
	unplannedS, catchUpPerS float64
}

// window bounds the requests that one tick starts, so that a full pool is not asked by all of them at once.
type window struct {
	turns    float64
	metLimit bool
}

// flowSums has an entry for each class and tier.
type flowSums []report.Arrivals

func (s *flowSums) add(size *report.Arrivals, share float32) {
	at := slices.IndexFunc(*s, func(sum report.Arrivals) bool { return sum.Tier == size.Tier && sum.Class == size.Class })
	if at < 0 {
		at, *s = len(*s), append(*s, report.Arrivals{Class: size.Class, Tier: size.Tier, Waits: true})
	}
	if (*s)[at].Add(size, share); (*s)[at].Requests <= 0 {
		*s = slices.Delete(*s, at, at+1)
	}
}

// takeBack undoes an add that has since faded. Rounding must leave no sum below zero.
func (s *flowSums) takeBack(size *report.Arrivals, share float64) {
	s.add(size, -float32(share))
	for at := range *s {
		sum := &(*s)[at]
		for _, part := range []*float32{&sum.PromptTokens, &sum.PrefillTokens, &sum.Positions, &sum.AnswerTokens, &sum.KVReads} {
			*part = max(*part, 0)
		}
	}
}

func (s *flowSums) fade(keep float64) {
	for at := range *s {
		(*s)[at].Add(&(*s)[at], float32(keep-1))
	}
	*s = slices.DeleteFunc(*s, func(sum report.Arrivals) bool { return sum.Requests < forgottenPerS })
}

func (s flowSums) cost() (cost float64) {
	for at := range s {
		cost += s[at].Cost()
	}
	return cost
}

func (s *Set) queueOf(pool fleet.Pool) *queue {
	at := slices.IndexFunc(s.queues, func(q *queue) bool { return q.pool == pool })
	if at < 0 {
		at, s.queues = len(s.queues), append(s.queues, &queue{pool: pool, turns: newTurns(), windows: map[uint8]*window{}, gathering: gathering{}})
	}
	return s.queues[at]
}

// pace is the plan.Cost that may start each second. If paced is false, requests start whenever there is room.
func (q *queue) pace(nowS float64, held plan.Held) (perS float64, paced bool) {
	waiting := held.Waiting(q.pool)
	if !held.Unsteered(nowS) {
		switch {
		case waiting != nil:
			return float64(waiting.Share) * q.plannedDemand, waiting.Paced
		case q.unplannedS < unweighedS:
			return 0, q.fromCut
		default: // no plan will speak of it, as when its class or its pool has gone
			return q.arriving.cost() + q.catchUpPerS, q.fromCut && q.catchUpPerS > 0
		}
	}
	// Arrivals may stop while their clients wait, so a share is of the rate that the schedule was made for.
	if share := held.WaitShare(nowS); share > 0 || held.Cutting(nowS) {
		return (1 - share) * q.plannedArriving, true
	}
	if waiting == nil || len(q.backlog) == 0 {
		return 0, false
	}
	if held.CommandID(nowS) != "" {
		return max(q.arriving.cost(), q.plannedArriving), true
	}
	return q.arriving.cost() + float64(waiting.CatchUpPerS), true
}

// letsPass reports whether a new request may start without queueing, and charges it if so.
func (q *queue) letsPass(t *Ticket) bool {
	if _, paced := q.pace(t.job.NowS, t.job.Site.Plan()); !paced {
		return !q.hasLine(t)
	}
	if q.credit <= 0 || len(q.lines) > 0 {
		return false
	}
	q.charge(t)
	return true
}

func (q *queue) windowOf(rank uint8) *window {
	if q.windows[rank] == nil {
		q.windows[rank] = &window{turns: 1}
	}
	return q.windows[rank]
}

func (q *queue) charge(t *Ticket) {
	t.spentCredit = t.size.Cost()
	q.credit -= t.spentCredit
}

// refund gives back a share of what a request was last charged, and settles the rest.
func (q *queue) refund(t *Ticket, share float64) {
	q.credit += share * t.spentCredit
	t.spentCredit = 0
}

// add queues a request. One that has just had a turn in vain rests first, and gets back what it was charged.
func (q *queue) add(t *Ticket, why Why) {
	q.backlog.add(&t.size, 1)
	if why != Paced {
		t.place = restsForRoom
		if why == NoSpace {
			t.place = restsForSpace
		}
		q.refund(t, 1)
		q.windowOf(max(t.turnRank, t.job.Tenant.Rank)).metLimit = true
		t.vainTries++
		if runs := q.gathering.of(t.job.Tenant.Rank); t.place != restsForSpace {
			runs.full, runs.changedS = true, t.job.NowS
		}
		q.resting = append(q.resting, t)
	} else {
		q.lineUp(t)
	}
}

func (q *queue) remove(t *Ticket) {
	q.backlog.add(&t.size, -1)
	if t.place == inLine {
		q.leaveLine(t)
	} else {
		q.resting = slices.DeleteFunc(q.resting, func(other *Ticket) bool { return other == t })
	}
	t.place = outside
}

// call takes a request out of the queue, and tells its shell.
func (q *queue) call(t *Ticket) {
	q.remove(t)
	t.job.OnTurn()
}

// Tick calls the queued requests whose turn has come, or whose time has run out.
func (s *Set) Tick(nowS float64) {
	elapsedS := max(nowS-s.tickedS, 0)
	s.tickedS = nowS
	for _, q := range s.queues {
		q.arriving.fade(numeric.Fade(elapsedS, arrivingS))
		for len(q.resting) > 0 && (s.site.Leaving || nowS >= min(q.resting[0].job.QueuedAtS+restS, q.resting[0].expiresS)) {
			q.lineUp(q.resting[0])
			q.resting = slices.Delete(q.resting, 0, 1)
		}
		for _, l := range slices.Backward(q.lines) { // a line that empties is deleted
			for l.Len() > 0 && (s.site.Leaving || nowS >= l.tickets[0].expiresS) {
				q.call(l.tickets[0])
			}
		}
		q.unplannedS += elapsedS
		if waiting := s.site.Plan().Waiting(q.pool); waiting != nil {
			q.unplannedS, q.catchUpPerS = 0, float64(waiting.CatchUpPerS)
		} else if s.site.Plan().Unsteered(nowS) || s.site.Plan().CommandID(nowS) != "" {
			q.unplannedS = 0
		}
		q.start(nowS, elapsedS, s.site.Plan())
		q.forgetIdleKeys(len(q.backlog) == 0)
		q.fromCut = len(q.backlog) > 0 && (q.fromCut || q.inCut(nowS, s.site.Plan()))
	}
}

func (q *queue) inCut(nowS float64, held plan.Held) bool {
	if held.Unsteered(nowS) {
		return held.WaitShare(nowS) > 0
	}
	waiting := held.Waiting(q.pool)
	return waiting != nil && waiting.Cut
}

// start calls as many requests as the plan and the windows allow. A rank has turns once those above it have only stuck requests to try.
func (q *queue) start(nowS, elapsedS float64, held plan.Held) {
	perS, paced := q.pace(nowS, held)
	q.credit = min(q.credit+perS*elapsedS, perS*burstS)
	if !paced {
		q.credit = 0
	}
	for _, w := range q.windows {
		if w.metLimit {
			w.turns, w.metLimit = max(keptWindow*w.turns, 1), false
		}
	}
	// stuckCredit was charged to requests that will probably give it back.
	stuckCredit := 0.0
	for _, rank := range q.ranks() {
		w, allStuck := q.windowOf(rank), true
		for started := 1.0; q.hasRank(rank) && (!paced || q.credit+stuckCredit > 0); started++ {
			if started > w.turns {
				w.turns++
				break
			}
			t := q.firstLike(q.next(rank))
			t.turnRank, allStuck = rank, allStuck && t.vainTries >= stuckTries
			if paced {
				q.charge(t)
			}
			if t.vainTries >= stuckTries {
				stuckCredit += t.spentCredit
			}
			q.call(t)
		}
		if q.hasRank(rank) && (!allStuck || q.gathering.holdsBelow(nowS, rank)) {
			return
		}
	}
}

// firstLike returns the request that should have next's turn. A rest only lets requests pass that might fit where the resting one did not.
// Lower priorities are taken not to while one of theirs rests too, or they would win the room that comes free by asking more often.
func (q *queue) firstLike(next *Ticket) *Ticket {
	first, full := next, slices.ContainsFunc(q.resting, func(t *Ticket) bool { return t.job.Tenant.Rank >= next.job.Tenant.Rank && t.place != restsForSpace })
	for _, t := range q.resting {
		before := cmp.Or(cmp.Compare(t.job.Tenant.Rank, first.job.Tenant.Rank), cmp.Compare(t.expiresS, first.expiresS)) < 0
		if before && (full && t.job.Tenant.Rank < next.job.Tenant.Rank && t.place != restsForSpace || t.fitsLike(next)) {
			first = t
		}
	}
	return first
}

// fitsLike reports whether a request is likely to find room wherever another would.
func (t *Ticket) fitsLike(other *Ticket) bool {
	return t.job.Traits.Key == other.job.Traits.Key && t.job.Class.Name == other.job.Class.Name && t.job.Adapter == other.job.Adapter &&
		t.job.Choices <= other.job.Choices && t.size.PromptTokens <= likeFactor*other.size.PromptTokens && t.size.Cost() <= likeFactor*other.size.Cost()
}

// ChargeMove has a cut's waiting work stand aside for an answer whose context must be read again. The loss of a rack would otherwise
// add all its contexts to the usual prompts, before any plan could react. No debt outlasts the recovery gap, by which those are read.
func (s *Set) ChargeMove(nowS float64, pool fleet.Pool, contextTokens int) {
	for _, q := range s.queues {
		if held := s.site.Plan(); q.pool == pool && q.inCut(nowS, held) {
			perS, _ := q.pace(nowS, held)
			q.credit = max(q.credit-plan.Cost(float64(contextTokens), 0), min(q.credit, -perS*fleet.RecoveryGapS))
		}
	}
}

// NotePlan fixes the demand that a new plan's share applies to.
func (s *Set) NotePlan() {
	for _, q := range s.queues {
		q.plannedDemand, q.plannedArriving = slices.Min(q.reported[:]), q.arriving.cost()
	}
}

// WarnExpiring calls the expiring function of each request in a line whose wait runs out within that time.
func (s *Set) WarnExpiring(withinS float64) {
	for _, q := range s.queues {
		for _, l := range q.lines {
			l.warnExpiring(0, s.tickedS+withinS)
		}
	}
}

// Report returns nil if no request that can wait has come lately.
func (s *Set) Report() *report.Waiting {
	var told report.Waiting
	for _, q := range s.queues {
		copy(q.reported[1:], q.reported[:])
		q.reported[0] = q.arriving.cost() + q.backlog.cost()/plan.BacklogS
		told.Arriving, told.Backlog = append(told.Arriving, q.arriving...), append(told.Backlog, q.backlog...)
		told.FromCut = told.FromCut || q.fromCut
		for _, l := range q.lines {
			told.LongestS = max(told.LongestS, float32(s.tickedS-l.tickets[0].job.ArrivedS+l.tickets[0].job.AgeS))
		}
	}
	if len(told.Arriving)+len(told.Backlog) == 0 {
		return nil
	}
	return new(told)
}

// Backlog counts the requests that are queued.
func (s *Set) Backlog() (requests int) {
	for _, q := range s.queues {
		for _, sum := range q.backlog {
			requests += int(sum.Requests)
		}
	}
	return requests
}
