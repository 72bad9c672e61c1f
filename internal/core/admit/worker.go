package admit

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// A prefill worker reads prompts in order, and gives each one token. So it has no pace to keep, and only first tokens to bring in on time.
// It then holds the context in KV memory until a decoder has fetched it.

// A new request that has other workers to ask waits behind at most workerQueueShare of a first token's fixed time.
const workerQueueShare = 0.25

// fitWorker is fit for a prefill worker.
func (a *Account) fitWorker(nowS float64, candidate *Ticket, lastResort bool) fleet.Refusal {
	share := newWorkShare
	if candidate.recovery {
		share = 1
	}
	usedTokens := a.foreign.kvTokens + float64(a.kvTokens+a.heldTokens)
	sequences := a.sequences + a.foreign.requests
	switch {
	case usedTokens > 0 && usedTokens+float64(candidate.kvTokens()) > share*float64(a.profile.KVTokens):
		return fleet.RefusedMemory
	case sequences == 0:
		return a.fitAlone(nowS, candidate, lastResort)
	case float64(sequences+int(candidate.sequences)) > math.Ceil(share*float64(a.profile.MaxRunning)):
		return fleet.RefusedBatch
	case !lastResort && !candidate.started.Home && a.observer.backlogS > workerQueueShare*a.home.FirstS,
		!a.readsInTime(nowS, candidate, lastResort):
		return fleet.RefusedPrefill
	}
	return fleet.Admitted
}

// readsInTime reports whether the candidate's prompt, and each that is ahead of it, would be read by its deadline.
func (a *Account) readsInTime(nowS float64, candidate *Ticket, lastResort bool) bool {
	p := pace{account: a, slowdown: a.observer.slowdown * slowdownSlack, deliveryS: deliveryS}
	p.stepS = p.slowdown * (a.profile.DecodeS(1) + a.profile.ReadKVS(float64(a.kvTokens+candidate.kvTokens())))
	workOf := func(timeS float64) prefill { return prefill{int(timeS / a.profile.PrefillS(1)), timeS} }
	p.owed = prefill{}.minus(workOf(a.observer.probablyDoneS()))
	// Prompts are seldom all at their longest. A half-empty worker does not turn a client away for that.
	// It chances no more on any one prompt than a deadline has to spare.
	roomy := lastResort && a.observer.backlogS+float64(candidate.likelyS) < roomyShare*a.home.FirstS
	behind, riskS := a.owed.plus(candidate.owed), float32(0)
	for _, t := range a.tickets {
		if t.stage == decoding {
			continue
		}
		behind, riskS = behind.minus(t.owed), max(riskS, t.riskS)
		// Later prompts share the step that ends a prompt, and the step that gives its token.
		sharedS := min(behind.s, 2*a.fullStepS())
		if t.stage == reserved { // its commit may come after theirs
			sharedS = behind.s
		}
		own := p
		own.owed = p.owed.plus(workOf(float64(riskS))).plus(prefill{s: sharedS})
		if delayed := sharedS > behind.s-candidate.owed.s; delayed && !own.meetsOwnDeadline(nowS, t) {
			return false
		}
		if p.owed = p.owed.plus(t.owed); roomy {
			p.owed = p.owed.minus(workOf(t.doubtedS()))
		}
	}
	if !lastResort {
		ahead, _ := a.surprises(candidate)
		p.owed = p.owed.plus(ahead)
	}
	if !p.outlastsAnyMiss(nowS, candidate) {
		return false
	}
	p.owed = p.owed.plus(workOf(float64(max(riskS, candidate.riskS))))
	return p.meetsOwnDeadline(nowS, candidate)
}

// Hold counts the memory of a finished request, whose context a prefill worker keeps for a decoder, until LetGo.
func (a *Account) Hold(t *Ticket) { a.heldTokens += t.kvTokens() }

// LetGo undoes Hold.
func (a *Account) LetGo(t *Ticket) { a.heldTokens -= t.kvTokens() }
