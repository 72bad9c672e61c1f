// Package run is a gate's part in a request: one reservation on one engine, the work, and
// how it ends. It has no clock and does no I/O. The real gate and the virtual
// drill tell an Instance what happens, call Tick, and do what that returns.
package run

import (
	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/health"
)

// State is how far a run has got.
type State uint8

// The states, in order. A run can skip to Ended from any.
const (
	Reserved   State = iota // room is kept for it, and no work has started
	Awaiting                // it has been committed, and a prefill worker is reading its prompt
	Prefilling              // the engine has it, and has given no token
	Decoding
	Diagnosing // its stream broke, and it is not yet known whether it or the engine is at fault
	Holding    // its engine is a prefill worker, which has read the prompt and keeps the context
	Ended
)

// Break is the way in which an engine's stream ended before its answer did.
type Break uint8

// The breaks.
const (
	Cut       Break = iota // it may have worked on the request
	Unreached              // it refused the connection or listed another model, and so never saw the request
	Full                   // it answered at once with a 429 or a 503
	Blank                  // it gave no output, be it with an error or as a whole answer
)

const (
	// TickS is how often Tick must be called.
	TickS = 0.1
	// SweepS is the period at which a gate reads the answers that can wait. It leaves room for scheduling under the promised 50 ms.
	SweepS = 0.048
	// EagerTokens at an answer's start do not wait, unless under pressure. A sweep would double the time of so short an answer.
	EagerTokens = 8
	// Under pressure an answer is read every pressedSweeps. That is well short of what admit and health take for silence.
	pressedSweeps = 3
	// A token must still be this early after its wait. Under pressure its way to the client may be slow.
	marginS, pressedMarginS = 0.1, 0.5
	// orphanS is how long a keyed answer runs on with nobody reading it.
	orphanS = 3.0
	// A reservation that a repeat is waiting behind is revoked after contestedReservationS; any other after longestReservationS.
	contestedReservationS = 2 * admit.ReserveS
	longestReservationS   = 30.0
	// strainGraceS is added to every wait by a gate that is short of CPU: its engines share that CPU, and routers are slow to get through.
	strainGraceS = 10.0
	// It is watchedGraceS for an engine whose server, on that CPU, is prompt while no step is being made.
	watchedGraceS = 0.8
	// slackS is how far past its target a token may be before an engine that shows no other work is hung.
	slackS = 0.4
	// When crowdRuns answers have all stopped, and are all late, it is crowdSlackS: so many take long to read again elsewhere.
	crowdRuns, crowdSlackS = admit.CrowdAnswers, 0.05
	// mediaS is how long an image may stop its whole engine, as llama.cpp does while it encodes one.
	mediaS = 10.0
	// A run that is silent on a working engine must have a reason each reviewS, and ends after longestSilenceS anyway.
	reviewS         = 10.0
	longestSilenceS = 600.0
	// hiddenTokens in reviewS are fewer than any running sequence makes, and more than two counts differ by at rest.
	hiddenTokens = 10
	// maxDoublings bounds the growth of a gate's patience with a request that met silence before.
	maxDoublings = 6
)

// Now is a moment at a gate.
type Now struct {
	// S is the site's time. Others are timed by AwakeS, which stands still while the gate is paused.
	S, AwakeS float64
	// Strained says that the gate is short of CPU, and Crowded that its host is, or lately was.
	Strained, Crowded bool
}

// asleepS grows while the gate is paused.
func (n Now) asleepS() float64 { return n.S - n.AwakeS }

func (n Now) graceS() float64 {
	if n.Strained {
		return strainGraceS
	}
	return 0
}

// Work is what a committed request says about the silences to expect of it.
type Work struct {
	// MayPause is set if the engine may keep output to itself: a tool call, hidden reasoning, a grammar, several choices.
	MayPause bool
	// Unstreamed is set if the engine will give nothing until the answer is whole.
	Unstreamed bool
	// Media is set if the prompt has images, sound or video.
	Media bool
	// VectorBytes is about how long a reply of embeddings will be.
	VectorBytes int
	// StopBytes is the length of its longest stop string, the start of which an engine holds back.
	StopBytes int
	// Silences counts the request's earlier runs that ended in silence and gave nothing. Each doubles the gate's patience.
	Silences int
}

// Run is one request on one engine. Its shell embeds it, and changes it only through its Instance.
type Run struct {
	// Those that each token touches come first.
	Ticket *admit.Ticket
	tokens int32
	// ahead is 1 while the account takes it to have made a first token that the engine withholds.
	ahead int8
	state State
	// silent is set from a gap longer than the target until the next token.
	silent               bool
	opened, keyed        bool
	sequences            int32
	firstDueS, perTokenS float64
	// heardS is when its last token was read.
	heardS float64

	// Owner is for the shell to find its own record of a run that Tick has ended.
	Owner any
	work  Work
	// buffered is set if it is Unstreamed only for a buffer on its way. Its heldTokens count at its end. arrivals counts its first reads.
	buffered   bool
	arrivals   int8
	heldTokens int
	// movable is set if another engine could carry on unnoticed. The first token came at begunS.
	movable bool
	begunS  float64
	// unsent is set while its client has had none of its output.
	unsent bool
	// recovery is set if its request can no longer be refused.
	recovery bool
	// lagged is set if its first token was slow to come.
	lagged bool
	// worker is set if its engine only reads the prompt, for a decoder.
	worker bool
	// It began Awaiting at awaitedS, and trusts its worker's context until fetchByS. Both are in the site's time, or 0.
	awaitedS, fetchByS float64
	// neverRead is set unless an earlier engine has shown, with a token, that its prompt can be read.
	neverRead bool
	// asleepS is the gate's at committedS.
	asleepS, committedS float64
	// ticked is tokens at the last Tick.
	ticked, readers int32
	// gapS and firstS are the waits that the targets allow. lengthS is the time that the longest answer may take.
	gapS, firstS, lengthS float64
	// rereadS is what the target allows for reading one of its tokens again. The runs that it may be queued behind last worked at eldersWorkedS.
	rereadS, eldersWorkedS float64
	// Until queuedUntilS it may be in its engine's queue. At unqueuedS it was silent while that was empty.
	queuedUntilS, unqueuedS float64
	// It has been in that queue for lack of memory since evictedS, if that is after sinceS.
	evictedS float64
	// sinceS is when it entered its state or last had a token, and leftS when its last reader left.
	sinceS, leftS float64
	// leftCongested is set if that reader was on a congested router.
	leftCongested bool
	// A silent run is next reviewed at reviewAtS. unseen is the engine's count at its last review.
	reviewAtS float64
	unseen    int
	// mayBeStuck is set from when a run falls silent until anything could explain that.
	mayBeStuck bool
	shown      evidence
	// countedExactly is set from then, at its engine's steps, for as long as the engine's count matches the streams.
	countedExactly bool
	steps          int
	// Until heldUntilS a prompt that has left may still hold it up.
	heldUntilS float64
	// mostTokens is the longest that all its sequences can be.
	mostTokens int
	// awaitsCall is set from the end of one call to its engine until a token of the next.
	awaitsCall bool
	// metStopped is set if its engine had stopped before it came.
	metStopped bool
	broke      Break
	cause      fleet.Cause
}

// State returns how far the run has got.
func (r *Run) State() State { return r.state }

// Cause says why a run has Ended. It is empty for a whole answer.
func (r *Run) Cause() fleet.Cause { return r.cause }

// Unstarted reports whether there is proof that nothing was done for the run: its engine never saw it, or turned it down and lives.
// An error from an engine that is now dead is no proof, since that is also how a request that crashed it ends.
func (r *Run) Unstarted() bool {
	return r.cause == fleet.CauseOverloaded || r.cause == fleet.CauseEngineFailed && r.broke == Unreached
}

// SetMovable says whether another engine could carry on the answer with nothing done twice.
func (r *Run) SetMovable(movable bool) { r.movable = movable }

// SetUnsent says whether all the answer's output has been held back, so that another engine could write it anew.
func (r *Run) SetUnsent(unsent bool) { r.unsent = unsent }

// behind reports whether the run could move, and has had no token, waited long for the first, or gets them more slowly than their target.
// A token may lie unread for a sweep, and an engine may send several at once.
func (r *Run) behind(nowS float64) bool {
	if r.mayPause() {
		return false
	}
	if r.state == Prefilling {
		return !r.work.Media
	}
	return r.state == Decoding && r.movable && (r.slowTokens(nowS) || r.lagged && nowS-r.begunS < 2*TickS)
}

func (r *Run) slowTokens(nowS float64) bool {
	return nowS-r.begunS > float64(r.tokens)*r.perTokenS+SweepS+marginS
}

// tokenDueS is when token k, from 0, must be with the client.
func (r *Run) tokenDueS(k int) float64 { return r.firstDueS + float64(k/int(r.sequences))*r.perTokenS }

// Sweeps says for how many sweeps the run's next token may lie unread, so that it shares a write with others.
// 0 is not at all. pressed says that its router or its gate is short of CPU or packets.
func (r *Run) Sweeps(nowS float64, pressed bool) int {
	return r.SweepsFor(int(r.tokens), r.heardS, nowS, pressed)
}

// SweepsFor is Sweeps for token k, from 0, when the one before was read at heardS.
func (r *Run) SweepsFor(k int, heardS, nowS float64, pressed bool) int {
	slackS := min(r.tokenDueS(k), heardS+r.gapS) - nowS
	switch {
	case k == 0 || k < EagerTokens && !pressed || slackS < SweepS+marginS:
		return 0
	case !pressed || slackS < pressedSweeps*SweepS+pressedMarginS:
		return 1
	}
	return pressedSweeps
}

// Eager reports whether the run's next token must be read at once only because it is among the EagerTokens.
// It may then be sent with the next sweep, unless it is the last.
func (r *Run) Eager(nowS float64) bool { return r.tokens < EagerTokens && r.Sweeps(nowS, true) > 0 }

// NextCall says that the answer needs another call to its engine, which will read its prompt again.
func (r *Run) NextCall() { r.awaitsCall = true }

// EventDueS is when a call that had an event at eventS, and may make silentTokens with none, must have had another.
func (r *Run) EventDueS(now Now, eventS float64, silentTokens int) float64 {
	return eventS + r.gapS + float64(silentTokens)*r.perTokenS + now.graceS()
}

// mayPause reports whether the engine may keep the run's output to itself.
func (r *Run) mayPause() bool { return r.work.MayPause || r.work.Unstreamed }

func (r *Run) working() bool { return r.state == Prefilling || r.state == Decoding }

func (r *Run) patience() float64 {
	return float64(int(1) << min(max(r.work.Silences, 0), maxDoublings))
}

// silenceS is how long the run lets its engine show no work.
func (r *Run) silenceS() float64 { return (r.gapS + slackS) * r.patience() }

// dueS is when the run can no longer explain its engine's silence since workedS, at a gate that is not strained.
func (r *Run) dueS(workedS float64) float64 {
	dueS := max(r.sinceS, workedS) + r.silenceS()
	if r.state == Prefilling {
		dueS = max(dueS, r.sinceS+(r.firstS+slackS)*r.patience())
	}
	return dueS
}

// verdict returns the cause for which the run must end now, if there is one.
func (r *Run) verdict(now Now, in *Instance) fleet.Cause {
	engine := &in.engine
	if r.state == Reserved {
		waitS := now.AwakeS - r.sinceS
		if waitS > longestReservationS || r.readers > 0 && waitS > contestedReservationS+now.graceS() {
			return fleet.CauseReservationLost
		}
		return ""
	}
	if r.state == Awaiting || r.state == Holding {
		return r.handoverVerdict(now)
	}
	// A run that may itself be what stops the engine would stop the next one too.
	suspect := r.work.Silences > 0 || r.work.Media && r.state == Prefilling && (!r.metStopped || engine.WorkedS() >= r.committedS)
	switch {
	case r.fetchOverdue(now.S):
		return fleet.CausePrefillFailed
	case r.readers == 0 && !r.worker && now.AwakeS-r.leftS > now.orphanS(r.leftCongested):
		return fleet.CauseAbandoned
	case engine.Silent() && (!suspect || now.AwakeS > in.dueS(now, r)):
		return fleet.CauseEngineSilent
	case r.state == Diagnosing:
		return r.blame(engine)
	case in.leavesQueue(now, r):
		return fleet.CauseEvicted
	case r.stalled(now, in), in.stuck(now, r):
		return fleet.CauseStalled
	}
	return ""
}

// blame says whose fault a broken stream was, once that is known.
func (r *Run) blame(engine *health.Engine) fleet.Cause {
	probed := engine.ProbedSince(r.sinceS)
	switch {
	case engine.State() == health.Broken, probed && (engine.State() == health.Down || r.broke == Unreached):
		return fleet.CauseEngineFailed
	case r.broke == Full && (probed || engine.Survived(r.sinceS)):
		return fleet.CauseOverloaded
	case r.broke == Cut && engine.Survived(r.sinceS), r.broke == Blank && engine.Survived(r.sinceS) && engine.ClearedSince(r.sinceS):
		return fleet.CauseErrored
	}
	return ""
}

// stalled reviews the run's own silence, and reports whether nothing explains it.
func (r *Run) stalled(now Now, in *Instance) bool {
	quietS := now.AwakeS - r.sinceS
	if quietS < r.gapS || r.silent && now.AwakeS < r.reviewAtS+now.graceS() {
		return false
	}
	unseen, counted := in.engine.Unseen()
	hidden := r.hides(unseen)
	first := !r.silent
	r.silent, r.unseen, r.reviewAtS = true, unseen, max(now.AwakeS, r.dueS(r.sinceS))+reviewS*r.patience()
	longestS := longestSilenceS * r.patience()
	if r.work.Unstreamed { // all of its time is silence
		longestS = max(longestS, r.lengthS)
	} else if r.state == Decoding && !r.awaitsCall && !counted && !r.mayBeQueued(now) {
		longestS = min(longestS, r.withheldS()*r.patience())
	}
	switch {
	case first:
		r.mayBeStuck, r.countedExactly, r.steps = r.state == Decoding, true, in.steps
		return false
	case hidden && r.mayPause() && quietS <= r.lengthS:
		return false
	case r.mayBeQueued(now):
		in.waitForElders(r)
		return now.AwakeS > max(r.sinceS, r.eldersWorkedS)+longestS
	case hidden && (r.mayPause() || in.pausedS < now.AwakeS-reviewS), // no other run accounts for them, so its server hides its output
		r.mayPause() && !counted,
		!r.opened && (r.mayPause() || r.work.Media): // a grammar or an image is being prepared
		return quietS > longestS
	}
	return true
}

// withheldS is the longest that an engine could take to make all that the run's cap allows, even at a fraction of its pace so far or of the target's.
func (r *Run) withheldS() float64 {
	const slowdown = 2
	ownPerTokenS := (r.heardS - r.begunS) / float64(max(r.tokens/r.sequences-1, 1))
	return slowdown * r.lengthS * max(ownPerTokenS/r.perTokenS, 1)
}
