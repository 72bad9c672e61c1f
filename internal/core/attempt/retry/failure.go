package retry

import (
	"fmt"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

const (
	// maxTurnDowns is how often working engines may answer a request with an error. The first may have been chance.
	maxTurnDowns = 2
	// A new request goes on past engines that say they are full for fullShare of its first token's time, and past one in any case.
	fullShare = 0.5
	// maxStrikes stops a request that crashes engines or gates from going round the fleet. A strike is a run that it may have
	// brought down. A run that gives stubTokens clears the earlier ones, but those that left something dead only if it lasts soundRunS.
	maxStrikes, stubTokens, soundRunS = 6, 4, 60.0
	// maxQuickBreaks, each within quickBreakS of the last, stop a request that itself breaks the link, which others share.
	maxQuickBreaks, quickBreakS = 32, 0.1
	// maxDeadEngines in a row are taken for a dead pool. Finding each of a large pool's would outlast the first heartbeat.
	maxDeadEngines = 12
)

// Streamed credits a stream that has just failed, here or at a peer, with the tokens that it gave over forS.
func (h *History) Streamed(tokens int, forS float64) {
	if tokens < stubTokens {
		return
	}
	h.strikes = 0
	if forS >= soundRunS {
		h.deadEngines, h.lostGates = 0, nil
	}
}

// LinkFailed reports whether a cause is the link's, so that the run itself may be sound.
func LinkFailed(cause fleet.Cause) bool {
	return cause == fleet.CauseLinkBroken || cause == fleet.CauseLinkSilent
}

// Failed judges a run at this site whose stream gave so many tokens. onlyRun says that no other run could finish the answer.
func (h *History) Failed(failure event.Failure, tokens int, onlyRun bool) Result {
	j := h.job
	failure = h.blame(failure, tokens)
	cause := failure.Cause
	h.onFirstStream, h.lessons.OnTime, h.wait.clientPresent, h.wait.refusable = false, false, false, false
	if h.turnedDown(&failure) {
		return Result{Next: GiveUp, End: wire.End{Outcome: wire.Rejected}}
	}
	h.lessons.Recoveries++
	if failure.Unstarted || !LinkFailed(cause) {
		h.failedRun = j.Source.Run
	}
	if failure.Unstarted {
		return h.unstarted(cause)
	}
	j.Raise(job.Worked)
	h.setbacks++
	switch {
	case !failure.AtWorker && (cause == fleet.CauseLinkBroken || cause == fleet.CauseLinkSilent && onlyRun):
		return h.reconnect()
	case cause == fleet.CauseEngineFailed, cause == fleet.CauseEngineSilent:
		h.deadEngines++
		return h.Strike(cause)
	case cause == fleet.CauseStalled, cause == fleet.CauseErrored && tokens < stubTokens:
		return h.Strike(cause)
	}
	return h.Replace(cause) // slow nodes and networks do these to any request
}

// blame sorts out the failure of a run that has a prefill worker.
func (h *History) blame(failure event.Failure, tokens int) event.Failure {
	j := h.job
	mayBeFetch := failure.Cause == fleet.CauseErrored || failure.Cause == fleet.CausePrefillFailed
	switch {
	case failure.AtWorker: // Source becomes the decoder's run at the worker's gate, so that the right run is given up and the right gate is blamed
		j.Source.Gate, j.Cached, h.suspect = wire.GateOf(h.run.Worker.Member), prefix.Found{}, instanceOf(h.run.Worker)
	case !h.onFirstStream || h.run.Worker == nil:
	case mayBeFetch && !failure.Worked && tokens <= 0: // as when the worker has died since its reply
		h.lessons.FailedFetches++
		j.Cached = prefix.Found{}
		return event.Failure{Cause: fleet.CausePrefillFailed}
	default: // the worker may have read the prompt, whatever the decoder did
		j.Raise(job.Worked)
	}
	return failure
}

// turnedDown counts an engine's error, and reports whether every engine would give the same.
func (h *History) turnedDown(failure *event.Failure) bool {
	switch {
	case failure.Cause == fleet.CauseRejected:
		return !h.mayFitElsewhere(failure.PastContext)
	case failure.Cause != fleet.CauseErrored:
		return false
	case failure.Explained:
		h.errors++
	case !failure.Worked:
		h.drops++
	}
	return max(h.errors, h.drops) >= maxTurnDowns || h.job.Progress.CannotContinue && failure.Explained
}

// mayFitElsewhere reports whether the last engine may have rejected the request for its context, and another has a longer one.
// Engines have many ways to say so, and no code for it. So it is enough that the prompt and the cap could have been too long.
func (h *History) mayFitElsewhere(pastContext bool) bool {
	j := h.job
	if h.suspect != nil {
		contextTokens := h.suspect.Profile.ContextTokens
		if !pastContext && job.DensestFactor*j.PromptTokens+max(j.MaxTokens, j.Progress.Tokens) < contextTokens {
			return false
		}
		h.lessons.TooShortTokens = max(h.lessons.TooShortTokens, contextTokens)
	} else if !pastContext {
		return false
	}
	return h.lessons.TooShortTokens < j.LongestContext()
}

// reconnect is for a broken link. A connection can break between two healthy nodes, and a keyed run outlives it.
func (h *History) reconnect() Result {
	if h.job.NowS-h.brokeS > quickBreakS {
		h.quickBreaks = 0
	}
	h.quickBreaks, h.brokeS = h.quickBreaks+1, h.job.NowS
	if h.quickBreaks > maxQuickBreaks {
		message := fmt.Sprintf("the connection to the request's gate broke %d times in a row", h.quickBreaks)
		return Result{Next: GiveUp, End: wire.Interruption(wire.LinkKeepsFailing, message)}
	}
	h.setbacks = 1
	return Result{Next: Reconnect}
}

// Strike is Replace for the failure of an engine or a gate, which the request itself may have caused.
func (h *History) Strike(cause fleet.Cause) Result {
	if h.strikes++; h.strikes < maxStrikes {
		return h.Replace(cause)
	}
	message := fmt.Sprintf("the request failed on %d instances in a row (the last: %s)", h.strikes, cause)
	return Result{Next: GiveUp, End: wire.Failure(wire.BreaksInstances, message)}
}

// Replace gives up the run for another.
func (h *History) Replace(cause fleet.Cause) Result {
	j, gate := h.job, h.job.Source.Gate
	afterS := h.learn(cause)
	if LinkFailed(cause) && !slices.Contains(h.lostGates, gate) {
		h.lostGates = append(h.lostGates, gate)
	}
	if dead := h.Harm().Dead; dead >= maxStrikes {
		message := fmt.Sprintf("%d instances in a row died under the request (the last: %s)", dead, cause)
		return Result{Next: GiveUp, End: wire.Failure(wire.BreaksInstances, message), LeavesRun: true}
	}
	h.wait.yieldUntilS = j.NowS + h.yieldS()
	return Result{Next: Restart, AfterS: max(afterS, h.turnS(), min(h.wait.yieldUntilS-j.NowS, surveyS)), LeavesRun: true}
}

// learn notes what a cause means for the next search, and returns the least pause before that.
func (h *History) learn(cause fleet.Cause) (afterS float64) {
	j, lessons, gate := h.job, &h.lessons, h.job.Source.Gate
	switch cause {
	case fleet.CauseErrored:
		lessons.Avoid = h.suspect
	case fleet.CauseCacheMissed: // the same instance may take it at its whole length, once it has the slack
		if place := h.run.Place; place != nil && place.Passage.Fetch.Share > 0 { // its load was given up, and no next run may wait for another
			j.Cached = prefix.Found{Read: j.Cached.Read, Salt: j.Site.Random.Uint64() | 1, Resalted: true}
		}
		lessons.OnTime = !j.ClaimsEarlierTry()
	case fleet.CauseEngineSlow:
		lessons.Avoid, lessons.OnTime = h.suspect, !j.ClaimsEarlierTry()
	case fleet.CauseEvicted:
		lessons.Avoid, lessons.Evicted = h.suspect, true
	case fleet.CauseStalled:
		h.silences++
		lessons.Avoid = h.suspect
	case fleet.CauseEngineSilent:
		h.silences++
		lessons.SilentGate = gate.Name
		j.Site.Placer.Suspect(j.NowS, gate.Name) // a rack's engines can hang together, and idle ones do not show it
	case fleet.CauseLinkBroken:
		j.Site.Avoid(j.NowS, gate, reach.LinkBroken)
	case fleet.CauseLinkSilent:
		j.Site.Avoid(j.NowS, gate, reach.NoReply)
	default: // so that one broken engine does not use up every run while its gate probes it, and lost reservations do not spin
		return firstPauseS * float64(int(1)<<min(h.setbacks-1, maxStrikes)-1) // 0 after the first, and then it doubles
	}
	return 0
}

// unstarted goes on from an engine that started nothing.
func (h *History) unstarted(cause fleet.Cause) Result {
	j := h.job
	h.lessons.Avoid = h.suspect
	if cause == fleet.CauseOverloaded {
		h.overloads++
		h.lessons.Full = append(h.lessons.Full, h.suspect)
	}
	owed, stalledS := j.Standing() == job.Worked || j.Begun(), j.NowS-j.ProgressS
	hasTime := h.overloads <= 1 || j.TokenlessS() < fullShare*j.Class.FirstTokenS(j.PromptTokens)
	switch {
	case owed && cause == fleet.CauseOverloaded && h.overloads > maxTurnDowns && h.searchedTooLong(stalledS):
		message := fmt.Sprintf("the instance serving the request failed, and the others were full for %.0f s", stalledS)
		return Result{Next: GiveUp, End: wire.Interruption(wire.ReplacementsFull, message), LeavesRun: true}
	case owed:
		return Result{Next: Restart, LeavesRun: true}
	case hasTime && h.lessons.Recoveries-h.overloads < maxDeadEngines:
		h.lessons.OnTime = h.overloads > 0 && !j.ClaimsEarlierTry()
		return Result{Next: OtherEngine, LeavesRun: true}
	}
	return Result{Next: Withdraw, LeavesRun: true}
}
