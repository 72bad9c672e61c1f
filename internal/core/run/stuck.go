package run

import "slices"

// An engine that counts its tokens can show, long before a run's review, that it makes none for that run: it goes on stepping,
// and its count stays equal to what the streams have shown. Anything else that could explain the silence leaves it to the review.

const (
	// stuckSteps would add several times hiddenTokens to the count, if the run's output were only withheld.
	stuckSteps = 4 * hiddenTokens
	// stuckS is the least time for those, since tokens that lay unread come at once.
	stuckS = 1.0
	// An engine evicts nothing while under roomyKVShare of its memory is in use.
	roomyKVShare = 0.8
)

// noteSteps takes the fewest tokens that any flowing run has had since the last call.
func (in *Instance) noteSteps() {
	var least int32
	for _, r := range in.runs {
		if steps := (r.tokens - r.ticked) / r.sequences; r.working() && steps > 0 && (least == 0 || steps < least) {
			least = steps
		}
	}
	in.steps += int(least)
}

// stuck reports whether the engine has shown that it makes nothing for a silent run.
func (in *Instance) stuck(now Now, r *Run) bool {
	if !r.mayBeStuck {
		return false
	}
	unseen, counted := in.engine.Unseen()
	// On an engine with several ranks, a prompt can hold up one of them alone.
	holdsUp := func(other *Run) bool { return other.state == Prefilling && other.committedS < r.sinceS+r.gapS }
	foreign, _, _ := in.engine.Foreign()
	r.mayBeStuck = counted && !r.hides(unseen) && in.engine.HoldsUnder(roomyKVShare) && in.engine.Watched(now.AwakeS) &&
		foreign == 0 && !now.Strained && !now.Crowded && !r.mayBeQueued(now) && !slices.ContainsFunc(in.runs, holdsUp)
	return r.mayBeStuck && in.steps-r.steps >= stuckSteps && now.AwakeS-r.sinceS >= (r.gapS+stuckS)*r.patience()
}

// hides reports whether the engine's count of unseen tokens has moved since the run's last review.
func (r *Run) hides(unseen int) bool { return max(unseen-r.unseen, r.unseen-unseen) > hiddenTokens }
