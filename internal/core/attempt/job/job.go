// Package job has the few facts about a request that all of its parts share, and what follows from those facts alone.
// Anything that only one part needs belongs to that part.
package job

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/attempt/local"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// Standing is what a request has been promised. It only rises.
type Standing uint8

// The standings.
const (
	// Fresh is for a request that may be refused.
	Fresh Standing = iota
	// Doubted is for one whose client says that an earlier try may have started. It waits for room instead of being refused,
	// but that is only its client's word, so it is placed as new work.
	Doubted
	// Committed is for one for which any router may have sent a commit.
	Committed
	// Worked is for one that an engine may have started.
	Worked
)

// Origin is who has sent a request.
type Origin uint8

// The origins. A request that another site has forwarded is a guest.
const (
	FromClient Origin = iota
	FromOtherArea
	FromOwnArea
)

// Job is one request at one router.
type Job struct {
	*Spec
	Site *local.Site
	Outbox

	// Only package attempt writes the following, after the request has begun.
	Origin Origin
	// NowS is the time of the present step.
	NowS float64
	// ArrivedS is when the request came. FirstS is when its client first got any of the answer here, or 0.
	ArrivedS, FirstS float64
	// QueuedAtS is when the request last joined a queue, or 0. QueuedS is how long after its arrival it last had its turn.
	QueuedAtS, QueuedS float64
	// Progress is as of the start of the request, or of the last end or hold of a relay.
	Progress event.Progress
	// ProgressS is when the client last got anything, or when the request came or had its turn.
	ProgressS float64
	// Resumed is set if the answer began under an earlier request.
	Resumed bool
	// ClientRetries is set if the client has shown that it repeats a request which a router gives up.
	ClientRetries bool

	// Source is the run that the request reads, or last read or asked to join.
	Source wire.Pointer
	// Cached says where the start of the prompt was last sent. It has no Tokens if that is unknown, or of no use to the next run.
	Cached prefix.Found
	// KnownTokens is a guest's wire.Forward.KnownTokens.
	KnownTokens int

	standing Standing
}

// Standing never falls.
func (j *Job) Standing() Standing { return j.standing }

// Raise lifts the standing to at least that.
func (j *Job) Raise(to Standing) { j.standing = max(j.standing, to) }

// Accepted reports whether the request will wait for room instead of being refused.
func (j *Job) Accepted() bool { return j.standing > Fresh }

// IsGuest reports whether another site has forwarded the request.
func (j *Job) IsGuest() bool { return j.Origin != FromClient }

// Begun reports whether the client has any of the answer.
func (j *Job) Begun() bool { return j.Progress.Model != nil }

// ClaimsEarlierTry reports whether the answer may have been started for an earlier request.
func (j *Job) ClaimsEarlierTry() bool { return j.Resumed || j.Repeated }

// Waited reports whether the request has been queued at this router.
func (j *Job) Waited() bool { return j.QueuedAtS > 0 }

// MayWait reports whether the request is work that can wait, and has been promised nothing yet.
func (j *Job) MayWait() bool { return j.Traits.Waits && j.standing == Fresh }

// Pool is the first that the request's class names.
func (j *Job) Pool() fleet.Pool { return j.Class.Pools[0] }

// Arrive takes a client's request, and settles what its Spec leaves open.
func (j *Job) Arrive(progress event.Progress) {
	j.ArrivedS, j.ProgressS, j.Progress, j.Resumed = j.NowS, j.NowS, progress, progress.Model != nil
	j.ClientRetries = j.ClaimsEarlierTry() || j.Try.Call != 0
	j.narrow()
	if j.MayWaitS == 0 {
		j.MayWaitS = j.Class.MayWaitS
	}
	if j.Resumed {
		j.MayWaitS = 0
	}
	if !j.ClaimsEarlierTry() {
		believedS := min(j.WaitedS, believedShare*j.Class.FirstS)
		j.WaitedS, j.UnreadS = believedS, j.UnreadS+j.WaitedS-believedS // the rest counts only toward its being late
	}
	j.Traits.Waits = j.MayWaitS > 0
	if j.Traits.Waits { // it has no first-token target, so time at other routers counts only against its wait
		j.WaitedS = 0
		j.Tenant.Rank++ // so that gates keep the room that comes free for requests that cannot wait
	}
}

// Refusal is the End of a request for which no work has started. It draws the time to come back, since clients add no jitter
// of their own and would all return together.
func (j *Job) Refusal(outcome wire.Outcome, limit fleet.Refusal, reason wire.Reason, message string) wire.End {
	return wire.End{Outcome: outcome, Refusal: limit, Reason: reason, Message: message, RetryAfterS: 1 + 2*j.Site.Random.Float64()}
}

// narrow reads the residency that is in force. A request may wait for a day, or move long after it came.
func (j *Job) narrow() {
	if j.MayRunInNow != nil && j.MayRunIn.Leaves() {
		j.MayRunIn = j.MayRunIn.Within(j.MayRunInNow())
	}
}

// Residency says where the prompt may be sent now.
func (j *Job) Residency() fleet.Residency {
	j.narrow()
	return j.MayRunIn
}

// Purpose is why a request needs a run. It decides what follows if there is no room.
type Purpose uint8

// The purposes.
const (
	// Undecided holds until the first search, and again from when a repeat has found no earlier run to join.
	Undecided Purpose = iota
	// FirstRun is for a request that may still be queued, sent to a peer or refused.
	FirstRun
	// OtherEngine is for one whose engines have all started nothing. A refusal is still true if its client has been sent nothing.
	OtherEngine
	// Replacement is for an accepted request, which waits for room.
	Replacement
)

// Lessons are what a request's failed runs mean for the search for its next.
type Lessons struct {
	// Avoid, if set, is the instance that last failed the request in a way that it would repeat.
	Avoid *plan.Instance
	// Full lists the instances whose engines have said that they are full.
	Full []*plan.Instance
	// SilentGate names the gate at which an engine last fell silent under the answer.
	SilentGate string
	// TooShortTokens is the longest context that an engine has found too short for the request.
	TooShortTokens int
	// Recoveries counts the failed runs, and FailedFetches those whose decoder could not fetch the context from its worker.
	Recoveries, FailedFetches int
	// OnTime says that the answer's own targets still hold, in place of the recovery gap.
	OnTime bool
	// Evicted says that the answer has had no token since it left an engine that had no memory for it.
	Evicted bool
	// FoundNoRoom says that a search has failed since the last run did.
	FoundNoRoom bool
}

// JoinTerms say how a request stands to any other that reads the same run. They are wire.Attach's.
type JoinTerms struct {
	Yields bool
	GraceS float64
	Reader uint64
}
