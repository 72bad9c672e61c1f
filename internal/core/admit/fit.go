package admit

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// deliveryS is kept from every deadline for the way from the engine to the client.
	deliveryS = 0.15
	// newWorkShare is how much of each limit new requests may fill. The rest is for recoveries.
	newWorkShare = 0.94
	// paceShare is how much of its time a token may take while nothing is prefilled.
	paceShare = 0.9
	// slowdownSlack covers error in the observed step time.
	slowdownSlack = 1.05
	// unlearnedReserveTokens stands in until a plan brings a learned bound.
	unlearnedReserveTokens = 1024
	// growthReserve: an answer past the learned bound is taken to grow by this factor.
	growthReserve = 1.5
)

// fit tests the instance with the candidate added.
func (l *Ledger) fit(nowS float64, candidate *Ticket) fleet.Refusal {
	if !l.up {
		return fleet.RefusedDown
	}
	use := l.use()
	if use.sequences == 0 {
		// Nobody can be delayed, and no instance would serve it sooner.
		return fleet.Admitted
	}
	share := newWorkShare
	if candidate.offer.Recovery {
		share = 1
	}
	// A short prompt is tested as if it filled a step. Otherwise, under
	// overload, short prompts take each scrap of room and long ones starve.
	promptTokens := max(candidate.prefillTokens(), l.profile.PrefillTokensPerStep)
	sequences := float64(use.sequences + candidate.sequences())
	slowdown := l.observer.slowdown * slowdownSlack
	stepS := slowdown * l.profile.DecodeS(sequences)
	switch {
	case sequences > math.Ceil(share*float64(l.profile.MaxRunning)),
		stepS > share*paceShare*min(use.perTokenS, candidate.target.PerTokenS()):
		return fleet.RefusedBatch
	case use.kvTokens+l.kvReserve(candidate) > share*float64(l.profile.KVTokens):
		return fleet.RefusedMemory
	case !l.prefillFits(nowS, candidate, use.owedTokens, promptTokens, stepS, slowdown):
		return fleet.RefusedPrefill
	}
	return fleet.Admitted
}

// prefillFits checks every deadline against the stall that the owed prompts
// and the candidate's will cause. After the stall, steps outpace every target.
func (l *Ledger) prefillFits(nowS float64, candidate *Ticket, owedTokens, testedTokens int, stepS, slowdown float64) bool {
	perStep := l.profile.PrefillTokensPerStep
	stallEndS := func(tokens int) float64 {
		steps := 1 + math.Ceil(float64(tokens)/float64(perStep)) // with the step under way
		return nowS + slowdown*l.profile.PrefillS(float64(tokens)) + steps*stepS + deliveryS
	}
	if stallEndS(owedTokens+candidate.prefillTokens()) > candidate.firstDueS {
		return false
	}
	endS := stallEndS(owedTokens + testedTokens)
	longestStepS := stepS + slowdown*l.profile.PrefillS(float64(perStep))
	stalledTokens := owedTokens + testedTokens
	for _, t := range l.tickets {
		decodingDuring := owedTokens + testedTokens
		if t.stage != decoding {
			stalledTokens -= t.prefillTokens()
			decodingDuring = stalledTokens
		}
		gainedS := math.Ceil(float64(decodingDuring)/float64(perStep)) * t.target.PerTokenS()
		if endS > t.nextDueS()+gainedS || longestStepS+deliveryS > t.target.MaxGapS {
			return false
		}
	}
	return true
}

// usage sums what the admitted requests hold.
type usage struct {
	sequences  int
	owedTokens int
	kvTokens   float64
	perTokenS  float64 // the strictest target among them
}

func (l *Ledger) use() usage {
	use := usage{sequences: l.foreign.requests, kvTokens: l.foreign.kvTokens, perTokenS: math.Inf(1)}
	use.kvTokens += float64(l.foreign.requests * l.reserveTokens)
	for _, t := range l.tickets {
		use.sequences += t.sequences()
		use.kvTokens += l.kvReserve(t)
		use.perTokenS = min(use.perTokenS, t.target.PerTokenS())
		if t.stage != decoding {
			use.owedTokens += t.prefillTokens()
		}
	}
	return use
}

// kvReserve is the KV memory that a request is taken to need at its end.
func (l *Ledger) kvReserve(t *Ticket) float64 {
	outputTokens := max(float64(l.reserveTokens), growthReserve*float64(t.generated()))
	if t.offer.MaxTokens > 0 {
		outputTokens = min(outputTokens, float64(t.offer.Generated+t.offer.MaxTokens))
	}
	return float64(t.offer.PromptTokens) + outputTokens*float64(t.sequences())
}

// Load says how full the instance is, by whichever limit is nearest.
func (l *Ledger) Load() plan.Load {
	use := l.use()
	if use.sequences == 0 {
		return 0
	}
	perTokenS := l.targets[fleet.ClassLarge].PerTokenS()
	if l.pool == fleet.Small {
		perTokenS = l.targets[fleet.ClassSmall].PerTokenS()
	}
	paced := (paceShare*perTokenS/l.observer.slowdown*1000 - l.profile.StepMs) / l.profile.PerRequestMs
	batchLimit := max(min(paced, float64(l.profile.MaxRunning)), 1)
	share := max(float64(use.sequences)/batchLimit, use.kvTokens/float64(l.profile.KVTokens)) / newWorkShare
	return plan.Load(min(max(math.Round(share*float64(plan.FullLoad)), 1), float64(plan.FullLoad)))
}
