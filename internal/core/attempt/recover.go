package attempt

import (
	"fmt"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

const (
	// giveUpS is how long an accepted request looks for an instance when none can be reached. While
	// there are some, but full or slow, it waits on, up to longestSearchS: it may be one that can never fit.
	giveUpS        = 20.0
	longestSearchS = 600.0
	// The pause between those searches grows from firstPauseS to longestPauseS. It is stretched while more than
	// maxSearches of a class are pausing, so that the cost of waiting does not grow with the number that wait.
	// It stops at urgentPauseS while the answer can still make the recovery gap.
	firstPauseS   = 0.05
	urgentPauseS  = 0.1
	longestPauseS = 0.4
	maxSearches   = 32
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

// recovery is what a request's failed runs have taught it.
type recovery struct {
	// setbacks counts the runs since the last token.
	setbacks int
	// strikes and deadEngines count toward maxStrikes.
	strikes, deadEngines int
	// failedRun is the last run that was replaced for a failure which its gate or peer told of.
	failedRun RunID
	// lostGates are those whose links failed under it. Only one that is still down counts: a network does the same to any request.
	lostGates []reach.Gate
	// errors and overloads count the runs that working engines turned down, and drops those since the
	// last token that they broke off with no word and no work. Any other that they broke off is a strike.
	errors, overloads, drops int
	// quickBreaks counts the times in a row that its link broke at once. The last was at brokeS.
	quickBreaks int
	brokeS      float64
	// passOver keeps one search from the instance of the last such run.
	passOver bool
	// refusable is set while it waits for room after engines that started nothing. If the pool then proves dead, a refusal is still true.
	refusable bool
	// full lists the instances whose engines have said that they are full, since a search last found no room. Searches leave them out.
	full []*plan.Instance
	// onTime is set from leaving a slowed engine until the next failure. The answer's own targets then still hold.
	onTime bool
	// evicted is set from leaving an engine that had no memory for it until its next token. It has fitted before, and would
	// have gone on there in the end, so longestSearchS does not bound its wait for room.
	evicted bool
	// hailed is set once the client has been heard from since the last failure.
	hailed bool
	// silentGate is where an engine last fell silent under this answer.
	silentGate string
	// tooShortTokens is the longest context that an engine has found too short for the request.
	tooShortTokens int
	// On the awake clock: when the wait for room began, and when there was last reason to expect some.
	restartS, hopeS float64
	pauseS          float64
	// yieldUntilS is when it has yielded to other answers for long enough.
	yieldUntilS float64
}

func (r *Request) harm() Harm { return Harm{Strikes: r.strikes, Dead: r.leftDead()} }

// Advanced says that the client has got more of its answer.
func (r *Request) Advanced(nowS float64) {
	r.stalledS = max(r.stalledS, nowS-r.progressS)
	r.setbacks, r.peerSetbacks, r.drops, r.progressS, r.evicted = 0, 0, 0, nowS, false
	if r.FirstS == 0 {
		r.FirstS = nowS
	}
}

// Failed says that the stream has ended early, with so much of the answer sent. The shell also ends a stream that has had no token
// once its gate is Beyond the island, as a broken link: the commit was probably lost, which the link could take 2 s to show.
func (r *Request) Failed(nowS float64, failure event.Failure, progress event.Progress) {
	stub := progress.Tokens-r.progress.Tokens < stubTokens
	if !stub {
		r.strikes = 0
	}
	if !stub && nowS-r.nowS >= soundRunS {
		r.deadEngines, r.lostGates = 0, nil
	}
	if r.peer != nil {
		r.moveFromPeer(nowS, progress, true)
		return
	}
	if r.rejoinedFailedRun() && !linkFailed(failure.Cause) {
		r.failedAgain(nowS, progress)
		return
	}
	switch {
	case failure.AtWorker:
		r.workerFailed()
	case r.fetchFailed(&failure, &progress):
		r.failedFetches++
		r.forgetReader()
		failure = event.Failure{Cause: fleet.CausePrefillFailed}
	case r.WorkerReserved(): // the worker may have read the prompt, whatever the decoder did
		r.raise(worked)
	}
	cause := failure.Cause
	engineDied := cause == fleet.CauseEngineFailed || cause == fleet.CauseEngineSilent
	r.nowS, r.progress, r.reservation, r.onTime, r.hailed = nowS, progress, nil, false, false
	r.refusable = false
	if cause == fleet.CauseErrored && failure.Explained {
		r.errors++
	} else if cause == fleet.CauseErrored && !failure.Worked {
		r.drops++
	}
	switch {
	case cause == fleet.CauseRejected && !r.mayFitElsewhere(failure.PastContext),
		cause == fleet.CauseErrored && (max(r.errors, r.drops) >= maxTurnDowns || progress.CannotContinue && failure.Explained):
		r.end(Rejected, "")
		return
	case failure.Unstarted:
		r.Recoveries++
		r.failedRun = r.Source.Run
		r.leave(cause)
		return
	}
	r.raise(worked)
	r.Recoveries++
	r.setbacks++
	if !linkFailed(cause) {
		r.failedRun = r.Source.Run
	}
	switch {
	case (cause == fleet.CauseLinkBroken || cause == fleet.CauseLinkSilent && r.needsSource()) && !failure.AtWorker:
		r.reconnect()
	case engineDied:
		r.deadEngines++
		r.brokeDown(cause)
	case cause == fleet.CauseStalled, cause == fleet.CauseErrored && stub:
		r.brokeDown(cause)
	default: // slow nodes and networks do these to any request
		r.replace(cause)
	}
}

func linkFailed(cause fleet.Cause) bool {
	return cause == fleet.CauseLinkBroken || cause == fleet.CauseLinkSilent
}

func (r *Request) rejoinedFailedRun() bool {
	return r.recorded() && !r.Reserved() && r.Source.Run == r.failedRun
}

// failedAgain is for a run whose failure the request has had before. A key's clients take such a run over from each other while
// they wait for room. That is no new failure, and their wait does not begin again.
func (r *Request) failedAgain(nowS float64, progress event.Progress) {
	r.nowS, r.progress = nowS, progress
	r.leaveSource()
	if r.restartS == 0 { // the run had started nothing, and no wait has begun
		r.restart(0)
	} else {
		r.start(recovering)
	}
}

// reconnect asks the run's gate for the rest. A connection can break between two healthy nodes, and a keyed run outlives it.
func (r *Request) reconnect() {
	if r.nowS-r.brokeS > quickBreakS {
		r.quickBreaks = 0
	}
	r.quickBreaks, r.brokeS = r.quickBreaks+1, r.nowS
	if r.quickBreaks > maxQuickBreaks {
		r.end(Interrupted, fmt.Sprintf("the connection to the request's gate broke %d times in a row", r.quickBreaks))
		return
	}
	r.goal, r.setbacks = reattaching, 1
	r.attach(r.Source)
}

// brokeDown goes on from the failure of an engine or a gate, which the request itself may have caused.
func (r *Request) brokeDown(cause fleet.Cause) {
	r.strikes++
	if r.strikes < maxStrikes {
		r.replace(cause)
	} else {
		r.end(Failed, fmt.Sprintf("the request failed on %d instances in a row (the last: %s)", r.strikes, cause))
	}
}

// replace gives up the run for another.
func (r *Request) replace(cause fleet.Cause) {
	r.leaveSource()
	afterS := 0.0
	switch cause {
	case fleet.CauseErrored:
		r.passOver = true
	case fleet.CauseCacheMissed: // the same instance may take it at its whole length, once it has the slack
		r.onTime = !r.Resumed && !r.Repeated
	case fleet.CauseEngineSlow:
		r.passOver, r.onTime = true, !r.Resumed && !r.Repeated
	case fleet.CauseEvicted:
		r.passOver, r.evicted = true, true
	case fleet.CauseStalled:
		r.Silences++
		r.passOver = true
	case fleet.CauseEngineSilent:
		r.Silences++
		r.silentGate = r.Source.Gate.Name
		r.router.Placer.Suspect(r.nowS, r.silentGate) // a rack's engines can hang together, and idle ones do not show it
	case fleet.CauseLinkBroken:
		r.router.Avoid(r.nowS, r.Source.Gate, reach.LinkBroken)
	case fleet.CauseLinkSilent:
		r.router.Avoid(r.nowS, r.Source.Gate, reach.NoReply)
	default: // so that one broken engine does not use up every run while its gate probes it, and lost reservations do not spin
		afterS = backOffS(r.setbacks)
	}
	if linkFailed(cause) && !slices.Contains(r.lostGates, r.Source.Gate) {
		r.lostGates = append(r.lostGates, r.Source.Gate)
	}
	if dead := r.leftDead(); dead >= maxStrikes {
		r.end(Failed, fmt.Sprintf("%d instances in a row died under the request (the last: %s)", dead, cause))
		return
	}
	r.yieldUntilS = r.nowS + r.yieldS()
	r.restart(max(afterS, r.turnS(), min(r.yieldUntilS-r.nowS, surveyS)))
}

// leftDead counts the engines and machines that have died under the request.
func (r *Request) leftDead() int {
	dead := r.deadEngines
	for _, gate := range r.lostGates {
		if r.router.Reach.IsDown(gate) {
			dead++
		}
	}
	return dead
}

// backOffS is 0 after the first try, and then doubles.
func backOffS(tries int) float64 {
	return firstPauseS * float64(int(1)<<min(tries-1, maxStrikes)-1)
}

// leave goes on from an engine that started nothing. If all do so, and the client has been sent nothing, a refusal is still true.
func (r *Request) leave(cause fleet.Cause) {
	r.leaveSource()
	r.passOver = true
	if cause == fleet.CauseOverloaded {
		r.overloads++
		r.full = append(r.full, r.ranOn)
	}
	owed := r.standing == worked || r.progress.Model != nil
	switch {
	case owed && cause == fleet.CauseOverloaded && r.overloads > maxTurnDowns && r.searchedTooLong(r.nowS-r.progressS):
		r.end(Interrupted, fmt.Sprintf("the instance serving the request failed, and the others were full for %.0f s", r.nowS-r.progressS))
	case owed:
		r.restart(0)
	case r.Recoveries-r.overloads < maxDeadEngines && (r.overloads <= 1 || r.waitedS() < fullShare*r.Class.FirstTokenS(r.PromptTokens)):
		r.onTime = r.overloads > 0 && !r.Resumed && !r.Repeated
		r.start(leaving)
	default:
		r.State = Withdrawing
	}
}

// Withdrawn says whether the client had been sent nothing, and will be sent nothing more.
func (r *Request) Withdrawn(nowS float64, unsent bool) {
	r.nowS, r.refusal, r.refusable = nowS, fleet.RefusedDown, false
	if r.overloads > 0 {
		r.refusal = fleet.RefusedBatch
	}
	if unsent {
		r.refuse()
	} else {
		r.restart(0)
	}
}

// restart runs an accepted request anew, from what its client has. It waits for room if it must.
func (r *Request) restart(afterS float64) {
	r.restartS, r.pauseS = r.router.Senses.AwakeS()+afterS, firstPauseS
	r.hopeS = r.restartS
	if afterS > 0 {
		r.sleep(afterS)
	} else {
		r.start(recovering)
	}
}

// NoHeirReason begins what a router says when no instance of its site can take an answer over. Its other routers would say the same.
const NoHeirReason = "the instance serving the request failed, and no other could take it over"

// pause waits before the next search, unless there is no point in one.
func (r *Request) pause() {
	rt := r.router
	awakeS := rt.Senses.AwakeS()
	if r.refusal.Overload() || rt.Senses.Strained() {
		r.hopeS = awakeS
	}
	hopeless := awakeS > r.hopeS+giveUpS || r.searchedTooLong(awakeS-r.restartS)
	switch {
	case r.siteIsSilent() && r.forwardMoved(), r.handBack(), r.forwardMoved(), hopeless && r.interrupt():
	case hopeless && r.deadEngines > 1: // a repeat would bring a small pool down again
		r.end(Failed, fmt.Sprintf("%d engines in a row died under the request, and no other could take it over", r.deadEngines))
	case hopeless:
		r.end(Interrupted, fmt.Sprintf("%s in %.0f s", NoHeirReason, awakeS-r.restartS))
	case r.Resumed && r.Recoveries == 0 && r.Try.Call != 0 && r.rolledOut(): // its client goes on trying, here or at a fallback
		r.end(Interrupted, NoHeirReason+": this site runs another revision")
	default:
		r.sleep(r.pauseS * (0.5 + rt.random.Float64()) * max(1, float64(rt.pausing[r.Class.Name])/maxSearches))
		r.pauseS = min(2*r.pauseS, longestPauseS)
		if r.waitedS() < fleet.RecoveryGapS {
			r.pauseS = min(r.pauseS, urgentPauseS)
		}
	}
}

func (r *Request) searchedTooLong(forS float64) bool { return forS > longestSearchS && !r.evicted }

func (r *Request) sleep(forS float64) {
	if r.overstays(forS) {
		return
	}
	r.router.pausing[r.Class.Name]++
	r.State, r.Wait = Pausing, reach.Wait{LeastS: forS}
}

// endPause undoes sleep. A request that waits for its key's record searches nothing, and was not counted.
func (r *Request) endPause() {
	if r.goal != waiting {
		r.router.pausing[r.Class.Name]--
	}
}

// Woke says that the pause is over.
func (r *Request) Woke(nowS float64) {
	r.endPause()
	r.nowS = nowS
	switch {
	case r.rejoins:
		r.rejoins = false
		r.attach(r.Source)
	case r.goal == waiting:
		r.lookAgain()
	case r.goal == starting && r.canWait() && r.Waited() && nowS >= r.expiresS:
		r.expire()
	case r.goal == starting && r.standing < committed:
		r.start(starting)
	case r.yields():
		r.sleep(r.yieldUntilS - nowS)
		r.yieldUntilS = 0
	default:
		r.start(recovering)
	}
}
