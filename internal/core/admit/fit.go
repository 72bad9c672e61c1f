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
	// An instance under roomyShare of its limits refuses only what would certainly be unsafe.
	roomyShare = 0.6
	// The same goes for prompts, whose load swings more.
	busyPromptLoad = 0.7
	// A prompt load under noisyShare of the limit comes and goes too fast to steer by.
	noisyShare = 0.3
	// Room is kept for starvedS after a long prompt is refused, if it prefills within fairShare of a first token's time.
	starvedS  = 3.0
	fairShare = 0.55
	// While there may be another instance, a recovery waits behind recoveryQueueS of prefill, or behind
	// as much as leaves it recoveryReserveS, for its own prompt and a second failure. Being pickier wakes closed instances.
	recoveryQueueS   = 0.3
	recoveryReserveS = 2.2
	// retrySlowS is how long an engine too slow for even one answer rests. Only an answer can show that it has recovered.
	retrySlowS = 10
)

// fit tests the instance with the candidate added.
func (l *Ledger) fit(nowS float64, candidate *Ticket, lastResort bool) fleet.Refusal {
	if !l.up {
		return fleet.RefusedDown
	}
	l.observer.advance(nowS)
	sequences := l.sequences + l.foreign.requests
	if sequences == 0 {
		// Nobody can be delayed, and no instance would serve it sooner unless this one is slow.
		tooSlow := l.observer.slowdown*l.profile.DecodeS(1) > candidate.perTokenS
		if tooSlow && !lastResort && !candidate.recovery && nowS < l.observer.busyAtS+retrySlowS {
			return fleet.RefusedBatch
		}
		return fleet.Admitted
	}
	share := newWorkShare
	if candidate.recovery {
		share = 1
	}
	sequences += int(candidate.sequences)
	pace := pace{ledger: l, slowdown: l.observer.slowdown * slowdownSlack, owedTokens: l.owedTokens}
	if lastResort && l.promptLoad() <= busyPromptLoad {
		pace.owedTokens -= l.observer.probablyDoneTokens()
	}
	padded := *candidate
	if !candidate.recovery {
		padded.promptTokens = max(padded.promptTokens, int32(min(l.starved.tokens(nowS), pace.longestFairPrompt(candidate))))
	}
	pace.stepS = pace.slowdown * l.profile.DecodeS(float64(sequences))
	switch {
	case float64(sequences) > math.Ceil(share*float64(l.profile.MaxRunning)),
		pace.stepS > share*paceShare*l.strictestPerTokenS(candidate):
		return fleet.RefusedBatch
	case !l.memoryFits(&padded, share, lastResort):
		return fleet.RefusedMemory
	case !pace.allowsPrefill(nowS, candidate, &padded),
		candidate.recovery && !lastResort && pace.slowdown*l.profile.PrefillS(float64(l.owedTokens)) > max(recoveryQueueS, candidate.firstDueS-nowS-recoveryReserveS):
		return fleet.RefusedPrefill
	}
	return fleet.Admitted
}

func (l *Ledger) strictestPerTokenS(candidate *Ticket) float64 {
	perTokenS := candidate.perTokenS
	for class, count := range l.byClass {
		if count > 0 {
			perTokenS = min(perTokenS, l.targets[class].PerTokenS())
		}
	}
	return perTokenS
}

// Load says how full the instance is, by whichever limit is nearest.
func (l *Ledger) Load() plan.Load {
	sequences := l.sequences + l.foreign.requests
	if sequences == 0 {
		return 0
	}
	target := l.homeTarget()
	paced := (paceShare*target.PerTokenMs/l.observer.slowdown - l.profile.StepMs) / l.profile.PerRequestMs
	batchLimit := max(min(paced, float64(l.profile.MaxRunning)), 1)
	share := max(float64(sequences)/batchLimit, l.roughKVTokens()/float64(l.profile.KVTokens)) / newWorkShare
	if promptLoad := l.promptLoad(); promptLoad > noisyShare {
		share = max(share, promptLoad)
	}
	return plan.Load(min(max(share*float64(plan.FullLoad)+0.5, 1), float64(plan.FullLoad)))
}

func (l *Ledger) homeTarget() *fleet.Target {
	if l.pool == fleet.Small {
		return &l.targets[fleet.ClassSmall]
	}
	return &l.targets[fleet.ClassLarge]
}

// promptLoad is how near prompts are to filling the instance, however few requests it
// has: by the work that it owes now, or by their recent share of the time that steps can spare.
func (l *Ledger) promptLoad() float64 {
	target, slowdown := l.homeTarget(), l.observer.slowdown
	spareShare := 1 - slowdown*l.profile.DecodeS(float64(l.sequences))/target.PerTokenS()
	return max(l.observer.backlogS/target.FirstS, l.observer.prefillShare/max(spareShare, 0.01))
}
