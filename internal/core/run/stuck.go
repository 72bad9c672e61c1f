package run

import "slices"

// Long before a silent run's review, its engine's counters can show that it makes nothing for that run. Either it goes on stepping
// for others, for so long that hidden tokens would show in its count, or it stands still while it is quick to answer canaries.
// Without counters a stall looks like hidden output. That, and anything else that could explain the silence, leaves it to the review.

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
	// steps were shown by streams. lulls and unseen are the engine's, and others counts the runs beside any one.
	steps, lulls, unseen, others int
	// blindScrapes counts those that could not add to unseen.
	blindScrapes int
}

// noteEvidence takes for steps the tokens of one run at a time, since different runs' may come in different ticks.
// No step or lull counts while a prompt is read, since on an engine with several ranks that can hold up one of them alone.
func (in *Instance) noteEvidence(now Now) {
	w, steps := in.witness, 0
	if w != nil && (w.tokens != w.ticked || now.AwakeS-w.sinceS <= stoppedS) {
		steps = int((w.tokens - w.ticked) / w.sequences)
	} else if at := slices.IndexFunc(in.runs, func(r *Run) bool { return r.working() && r.tokens > r.ticked }); at >= 0 {
		in.witness = in.runs[at]
	}
	in.steps += steps
	if !slices.ContainsFunc(in.runs, (*Run).reads) {
		in.shown.steps += steps
		in.shown.lulls += in.engine.Lulls() - in.lulls
	}
	in.lulls, in.shown.others = in.engine.Lulls(), len(in.runs)-1
	in.shown.unseen, _ = in.engine.Unseen()
}

// stuck reports whether the engine has shown that it makes nothing for a silent run.
func (in *Instance) stuck(now Now, r *Run) bool {
	r.mayBeStuck = r.mayBeStuck && !in.explains(now, r)
	r.countedExactly = r.countedExactly && in.countsExactly(r)
	quietS := (now.AwakeS - r.sinceS) / r.patience()
	if !r.mayBeStuck || quietS < r.gapS+stuckS || now.AwakeS < r.heldUntilS {
		return false
	}
	if r.countedExactly && in.steps-r.steps >= stuckSteps {
		return true
	}
	// Unread tokens can take as much from the count's growth as is allowed for them.
	steps := stuckSteps + 2*in.unread(r) + r.work.StopBytes
	if r.mayPause() {
		steps += mostTokensAStep * r.mostTokens
	}
	counted := in.countsTokens() && in.shown.blindScrapes == r.shown.blindScrapes
	stepsTell := counted || r.mayPause() && quietS > r.gapS+reviewS // no call outlasts its cap
	return stepsTell && in.scrapedSteps-r.shown.steps >= steps || in.shown.lulls-r.shown.lulls >= stuckLulls
}

// countsTokens reports whether the engine's last scrape gave a current count of its tokens.
func (in *Instance) countsTokens() bool {
	_, counted := in.engine.Unseen()
	return counted && in.engine.Counts()
}

// countsExactly reports whether the count needs no allowance for other streams, and no prompt came in time to have silenced the run.
func (in *Instance) countsExactly(r *Run) bool {
	unseen, _ := in.engine.Unseen()
	return in.countsTokens() && !r.hides(unseen) && !r.mayPause() && in.engine.HoldsUnder(roomyKVShare) &&
		!slices.ContainsFunc(in.runs, func(other *Run) bool { return other.state == Prefilling && other.cameBeforeSilenceOf(r) })
}

// noteDropped gives a prompt that leaves unread the rest of its time, since an engine does not stop in the middle of an image or a chunk.
func (in *Instance) noteDropped(prompt *Run) {
	for _, r := range in.runs {
		if prompt.cameBeforeSilenceOf(r) {
			r.heldUntilS = max(r.heldUntilS, prompt.sinceS+prompt.firstS+slackS)
		}
	}
}

func (r *Run) cameBeforeSilenceOf(other *Run) bool { return r.committedS < other.sinceS+other.gapS }

// hides reports whether the engine's count of unseen tokens has moved since the run's last review.
func (r *Run) hides(unseen int) bool { return max(unseen-r.unseen, r.unseen-unseen) > hiddenTokens }

// unread is how far the other streams can put the engine's count of unseen tokens out, now or at a run's last token.
func (in *Instance) unread(r *Run) int { return unreadTokens * max(in.shown.others, r.shown.others) }

// explains reports whether the engine, its host or the run's own work could be why the run is silent.
func (in *Instance) explains(now Now, r *Run) bool {
	foreign, _, _ := in.engine.Foreign()
	// A count that falls behind the streams is not theirs.
	hidden := max(in.shown.unseen-r.shown.unseen, r.shown.unseen-in.shown.unseen) > hiddenTokens+in.unread(r)
	sendsInBursts := in.resumedS > r.heardS-reviewS && !in.countsTokens()
	return hidden || sendsInBursts || r.awaitsCall || foreign > 0 || in.engine.Holds(roomyKVShare) || r.mayBeQueued(now) ||
		now.Strained || now.Crowded || in.engine.Pressed(now.AwakeS)
}

// reads reports whether the engine may be reading a prompt for the run.
func (r *Run) reads() bool {
	return r.state == Prefilling && (r.ahead == 0 || r.work.Unstreamed && r.work.Media) || r.working() && r.awaitsCall
}
