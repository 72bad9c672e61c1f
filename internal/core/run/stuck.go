package run

import "slices"

// Long before a silent run's review, its engine can show that it makes nothing for that run. Either it goes on stepping for
// others, for longer than the run's output could be held back, or it shows no work while it is quick to answer canaries.
// Anything else that could explain the silence leaves it to the review.

const (
	// stuckSteps are several times what a parser holds back of plain text.
	stuckSteps = 4 * hiddenTokens
	// A step that guesses ahead can give another answer mostTokensAStep for each of this one's.
	mostTokensAStep = 4
	// stuckLulls is more than one, since a canary may come just as a hiccup ends.
	stuckLulls = 2
	// stuckS is the least time for either, since tokens that lay unread come at once.
	stuckS = 1.0
	// unreadTokens of each stream can be in an engine's count before the gate has read them.
	unreadTokens = 3
	// An engine evicts nothing while under roomyKVShare of its memory is in use.
	roomyKVShare = 0.8
)

// evidence is what an engine has shown so far. A run keeps that of its last token.
type evidence struct {
	// steps were shown by streams. The rest are the engine's Lulls and Unseen.
	steps, lulls, idles, unseen int
}

// noteEvidence takes for steps the tokens of one run at a time, since different runs' may come in different ticks.
// None counts while a prompt is read, since on an engine with several ranks that can hold up one of them alone.
func (in *Instance) noteEvidence(now Now) {
	w := in.witness
	switch {
	case w == nil || w.tokens == w.ticked && now.AwakeS-w.sinceS > stoppedS:
		if at := slices.IndexFunc(in.runs, func(r *Run) bool { return r.working() && r.tokens > r.ticked }); at >= 0 {
			in.witness = in.runs[at]
		}
	case !slices.ContainsFunc(in.runs, (*Run).reads):
		in.shown.steps += int((w.tokens - w.ticked) / w.sequences)
	}
	in.shown.lulls, in.shown.idles = in.engine.Lulls()
	in.shown.unseen, _ = in.engine.Unseen()
}

// stuck reports whether the engine has shown that it makes nothing for a silent run.
func (in *Instance) stuck(now Now, r *Run) bool {
	r.mayBeStuck = r.mayBeStuck && !in.explains(now, r)
	if !r.mayBeStuck || now.AwakeS-r.sinceS < (r.gapS+stuckS)*r.patience() {
		return false
	}
	heldSteps := r.work.StopBytes
	if r.mayPause() {
		heldSteps = mostTokensAStep * r.mostTokens
	}
	lulls := in.shown.idles - r.shown.idles
	if heldSteps == 0 && !slices.ContainsFunc(in.runs, (*Run).reads) { // its own stream would have shown any step
		lulls = in.shown.lulls - r.shown.lulls
	}
	return in.shown.steps-r.shown.steps >= stuckSteps+heldSteps || lulls >= stuckLulls
}

// explains reports whether the engine, its host or the run's own work could be why the run is silent.
func (in *Instance) explains(now Now, r *Run) bool {
	foreign, _, _ := in.engine.Foreign()
	hidden := in.shown.unseen-r.shown.unseen > hiddenTokens+unreadTokens*(len(in.runs)-1)
	sendsInBursts := in.resumedS > r.heardS-reviewS
	return hidden || sendsInBursts || r.awaitsCall || foreign > 0 || in.engine.Holds(roomyKVShare) || r.mayBeQueued(now) ||
		now.Strained || now.Crowded || in.engine.Pressed(now.AwakeS)
}

// reads reports whether the engine may be reading a prompt for the run.
func (r *Run) reads() bool {
	return r.state == Prefilling && r.ahead == 0 || r.state == Decoding && r.awaitsCall
}
