package queue

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

const (
	// A wait ends startingS early, or startingShare of its length, so that a request which gets its turn last still starts in time.
	startingS, startingShare = 0.6, 0.07
	// A request counts as an arrival unless it is older than newS. It was then counted at another router.
	newS = 1.0
	// An engine makes a token in no less than about quickestShare of the time that its target allows.
	quickestShare = 0.25
)

// Why says what brings a request to its queue.
type Why uint8

// The reasons.
const (
	// Paced is for a request that has not just had a turn in vain.
	Paced Why = iota
	// NoRoom is for one whose search has failed.
	NoRoom
	// NoSpace is for one that lacked its key's memory at this router, which says nothing of room in the pool.
	NoSpace
)

type place uint8

const (
	outside place = iota
	inLine
	restsForRoom
	restsForSpace
)

// Ticket is the part of a request that can wait.
type Ticket struct {
	job *job.Job
	set *Set
	// expiring is told that the wait is about to run out, perhaps more than once.
	expiring func()
	expiresS float64

	// pool is nil, and size zero, until the request is first to start.
	pool *queue
	size report.Arrivals
	// spentCredit is what the request has taken of the queue's credit. countedS is when it was added to the queue's arrivals, or 0.
	spentCredit, countedS float64

	place place
	// line and linePlace are set while the place is inLine.
	line      *line
	linePlace int
	// vainTries counts the turns in which the request did not start. The last was one of turnRank, which may be a lower priority's.
	vainTries int
	turnRank  uint8
	// countedIn is set from the request's start at this site until its end.
	countedIn *rankRuns
}

// NewTicket is for a request that has just arrived. expiring is called, in WarnExpiring, when its wait is about to run out.
func (s *Set) NewTicket(j *job.Job, expiring func()) *Ticket {
	return &Ticket{job: j, set: s, expiring: expiring, expiresS: j.NowS - j.AgeS + j.MayWaitS - min(startingS, startingShare*j.MayWaitS)}
}

// MayPass reports whether a request that is to start may do so without queueing, and charges it if so.
func (t *Ticket) MayPass() bool {
	if j := t.job; t.pool == nil {
		t.pool, t.size = t.set.queueOf(j.Pool()), j.Size(new(j.Foresee().Profile))
		if j.AgeS < newS {
			t.pool.arriving.add(&t.size, 1/arrivingS)
			t.countedS = t.set.tickedS
		}
	}
	return t.pool.letsPass(t)
}

// HasQueue reports whether MayPass has been asked, which Join needs.
func (t *Ticket) HasQueue() bool { return t.pool != nil }

// Queued reports whether the request is in its queue. It no longer is once Spec.OnTurn has been called.
func (t *Ticket) Queued() bool { return t.place != outside }

// Expired reports whether the request may wait no longer.
func (t *Ticket) Expired() bool { return t.job.NowS >= t.expiresS }

// Join queues the request.
func (t *Ticket) Join(why Why) { t.pool.add(t, why) }

// Leave takes the request out of its queue, if it is there.
func (t *Ticket) Leave() {
	if t.Queued() {
		t.pool.remove(t)
	}
}

// Refund gives back what the request was charged for a turn that it will not use.
func (t *Ticket) Refund() { t.pool.refund(t, 1) }

// FollowClass is for a request that has had its turn, and whose class may have changed during the wait.
// It reports whether the request now belongs to another pool's queue, where it has had no turn.
func (t *Ticket) FollowClass() (moved bool) {
	j := t.job
	if moved = j.Pool() != t.pool.pool; moved || j.Class.Name != t.size.Class {
		t.size.Class, t.countedS = j.Class.Name, 0
	}
	if moved {
		t.Refund()
		t.pool = t.set.queueOf(j.Pool())
	}
	return moved
}

// Started says that the request has started at this site.
func (t *Ticket) Started() {
	if t.pool == nil {
		return
	}
	rank := t.job.Tenant.Rank
	if t.vainTries >= stuckTries {
		rank = onceStuckRank
	}
	t.countedIn = t.pool.gathering.of(rank)
	t.countedIn.running++
}

// Ended gives the queue back the part of the request's work that was never done, so that no other request waits for it.
func (t *Ticket) Ended(outcome wire.Outcome) {
	j, nowS := t.job, t.set.tickedS
	if runs := t.countedIn; runs != nil {
		runs.running, runs.changedS, t.countedIn = runs.running-1, nowS, nil
	}
	if t.pool == nil || outcome != wire.Rejected && outcome != wire.Cancelled {
		return
	}
	undone := 1.0
	if outcome == wire.Cancelled && j.Accepted() { // an answer that is not streamed shows no progress, so only time can tell
		steps := float64(t.size.AnswerTokens) / float64(max(j.Choices, 1))
		leastS := j.ReadingS() + steps*quickestShare*j.Class.PerTokenS()
		undone = numeric.Clamp(numeric.Ratio(j.ArrivedS+j.QueuedS+leastS-nowS, leastS), 0, 1)
	}
	t.pool.refund(t, undone)
	if t.countedS > 0 {
		t.pool.arriving.takeBack(&t.size, undone*numeric.Fade(nowS-t.countedS, arrivingS)/arrivingS)
		t.countedS = 0
	}
}
