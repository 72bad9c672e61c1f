package run

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/health"
)

// With separate prefill a request has two runs. The decoder's is committed first, and is Awaiting while the worker's reads the prompt.
// The worker's is then Holding its context, until the decoder has fetched that.
//
// An engine that fetches a context which has been freed gets another request's, and does not notice. So a worker keeps a context for
// longer than any decoder will trust one. They need no common clock: the worker says how long it took to reply, and began after the decoder's commit.

const (
	// FetchS is how soon after the worker's reply a decoder's engine must give its first event, for the context to be trusted.
	FetchS = 8.0
	// HoldS is how long the worker keeps the context.
	HoldS = 10.0
)

// Prefilled says that a worker has read the prompt of an Awaiting run. readS is what Hold returned there.
// If it returns false the run has Ended; otherwise the caller starts the engine, which fetches the context.
func (in *Instance) Prefilled(now Now, r *Run, readS float64) bool {
	r.fetchByS = min(r.awaitedS+readS, now.S) + FetchS
	if r.state != Awaiting || r.fetchOverdue(now.S) {
		in.End(now, r, fleet.CausePrefillFailed)
		return false
	}
	return in.start(now, r)
}

// Fetched says that the engine has shown that it has the context, and reports whether that was soon enough to trust.
func (in *Instance) Fetched(now Now, r *Run) bool {
	if r.fetchOverdue(now.S) {
		return false
	}
	r.fetchByS = 0
	return true
}

// fetching reports whether the run's engine has yet to show that it has its worker's context.
// Only Fetched or a token shows that. An unstreamed run counts as opened when its first token is merely due.
func (r *Run) fetching() bool { return r.fetchByS > 0 && r.tokens == 0 && r.state != Diagnosing }

// fetchOverdue reports whether the worker may have freed a context that the run is still fetching.
func (r *Run) fetchOverdue(nowS float64) bool { return r.fetching() && nowS > r.fetchByS }

// noteFetches keeps a slow fetch from passing for a slow engine. The account presumes tokens for a run whose first is overdue,
// and the engine's count lacks those while the run is still fetching.
func (in *Instance) noteFetches() {
	if slices.ContainsFunc(in.runs, func(r *Run) bool { return r.fetching() && r.Ticket.Decodes() }) {
		in.account.RestartCount()
	}
}

// Hold takes the place of End for a worker's run whose engine has replied, and now keeps the context. It returns the time since the commit.
// The caller ends it with no cause once a decoder has fetched that. If it ends with any cause, the caller must have the engine free it.
func (in *Instance) Hold(now Now, r *Run) (readS float64) {
	if !r.working() {
		return 0
	}
	in.leave(now, r, Holding, true)
	in.account.Hold(r.Ticket)
	r.ticked, r.sinceS = r.tokens, now.AwakeS
	in.engine.Worked(now.AwakeS)
	in.applyHealth()
	return now.AwakeS - r.committedS
}

// MayRelease reports whether a worker's engine has just been seen to work, so that a decoder may be asked to fetch a context from it
// that nobody wants. It asks for a canary in good time, since an idle engine shows nothing.
func (in *Instance) MayRelease(now Now) bool {
	const freshS = 1.0
	quietS := now.AwakeS - in.engine.WorkedS()
	if quietS > freshS/2 {
		in.Doubt(now)
	}
	return in.engine.State() == health.Up && quietS <= freshS
}

// Taint says that a transfer may write to any of the engine's memory. The instance takes no work until Untaint.
// It returns the runs that it has ended, since their next tokens could come from another request's prompt.
func (in *Instance) Taint(now Now) (ended []*Run) {
	in.tainted = true
	in.applyHealth()
	ended = slices.DeleteFunc(slices.Clone(in.runs), func(r *Run) bool { return r.state == Diagnosing })
	for _, r := range ended {
		if r.working() {
			in.End(now, r, fleet.CauseEngineFailed)
		} else {
			in.End(now, r, fleet.CauseReservationLost)
		}
	}
	return ended
}

// Untaint says that every such transfer has ended.
func (in *Instance) Untaint() {
	in.tainted = false
	in.applyHealth()
}

// handoverVerdict is verdict for a run that is Awaiting or Holding, and so asks nothing of its engine.
func (r *Run) handoverVerdict(now Now) fleet.Cause {
	switch {
	case r.state == Holding && now.AwakeS > r.sinceS+HoldS:
		return fleet.CauseUnfetched
	case r.state == Awaiting && now.S > r.awaitedS+longestSilenceS: // the worker's gate and the router notice a failure long before
		return fleet.CausePrefillFailed
	}
	return ""
}
