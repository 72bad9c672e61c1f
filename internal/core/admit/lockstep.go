package admit

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// lockstep follows the steps in which a group should be reading its prompts, at their likely lengths.
type lockstep struct {
	// queuedS is each rank's prompt work that is in no step yet, by the profile. The step in progress ends at stepEndS.
	queuedS  []float64
	stepEndS float64
	// roundS is when the latest round starts.
	roundS float64
	// promptS and stalledS are sums for the next report.
	promptS, stalledS float32
	// doubted marks the ranks that may have failed while the rest work.
	doubted []bool
	// holdings is scratch space.
	holdings []holding
}

// stepTo runs the steps that should have begun by nowS.
func (a *Account) stepTo(nowS float64) {
	l, o := a.lockstep, &a.observer
	for l.stepEndS <= nowS {
		chunkS := min(slices.Max(l.queuedS), a.fullStepS())
		if chunkS == 0 {
			l.stepEndS = nowS + o.slowedStepS()/2
			return
		}
		for rank := range l.queuedS {
			l.queuedS[rank] = max(l.queuedS[rank]-chunkS, 0)
		}
		l.stepEndS += o.slowdown * (o.stepS + chunkS)
	}
}

// done is the part of a rank's unread prompts that should be in steps which have ended. Not all of that is trusted.
func (a *Account) done(rank int, h *holding) prefill {
	const trustedShare = 0.9
	doneS := trustedShare * max(h.committedS-a.lockstep.queuedS[rank]-a.fullStepS(), 0)
	return prefill{int(float64(h.started.tokens) * numeric.Ratio(doneS, h.started.s)), doneS}
}

// coveredS is how much of a prompt that starts now would be read in time that other ranks' prompts take anyway.
func (a *Account) coveredS(nowS float64, t *Ticket) float32 {
	a.stepTo(nowS)
	return min(float32(slices.Max(a.lockstep.queuedS)-a.lockstep.queuedS[t.rank]), t.likelyS)
}

// queueOnRank takes a prompt that has just been committed.
func (a *Account) queueOnRank(nowS float64, t *Ticket) {
	if a.lockstep != nil {
		t.coveredS = a.coveredS(nowS, t)
		a.lockstep.queuedS[t.rank] += float64(t.likelyS)
		a.lockstep.promptS += t.likelyS
		a.lockstep.stalledS += t.likelyS - t.coveredS
	}
}

// reportOverlap tells the planner how much of a group's time its prompts take.
func (a *Account) reportOverlap(state *report.Instance) {
	state.PromptS, state.StalledS = 0, 0
	if l := a.lockstep; l != nil {
		state.PromptS, state.StalledS = l.promptS, l.stalledS
		l.promptS, l.stalledS = 0, 0
	}
}

// correctQueues allows for prompts that were dropped, or were read sooner than expected.
func (a *Account) correctQueues() {
	if a.lockstep != nil {
		for rank, h := range a.holdings() {
			a.lockstep.queuedS[rank] = min(a.lockstep.queuedS[rank], h.started.s)
		}
	}
}
