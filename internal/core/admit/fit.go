package admit

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// deliveryS is kept from every deadline for the way from the engine to the client.
	deliveryS, leastDeliveryS = 0.15, 0.1
	// An answer that is due within hurriedS, as one that has left a slowed engine is, keeps only hurriedDeliveryS.
	// Otherwise only empty instances would take it, and nothing shows that they have not slowed too.
	hurriedS, hurriedDeliveryS = 0.5, 0.03
	// jitterS is kept from the longest gap, for that way's unevenness.
	jitterS = 0.08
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
	// loadAgeS is the usual age of a Load when a router goes by it.
	loadAgeS = 1.5 * plan.PeriodS
	// A prompt load under noisyShare of the limit comes and goes too fast to steer by.
	noisyShare = 0.3
	// Room is kept for starvedS after a long prompt is refused, if it prefills within fairShare of a first token's time.
	starvedS  = 3.0
	fairShare = 0.55
	// While there may be another instance, a recovery waits behind recoveryQueueS of prefill, or behind
	// as much as leaves it recoveryReserveS, for its own prompt and a second failure. Being pickier wakes closed instances.
	recoveryQueueS   = 0.3
	recoveryReserveS = 2.2
	// A commit that has not come in promptCommitS is waiting for its key's homes, or for the network.
	promptCommitS = 0.02
	// retrySlowS is how long an engine too slow for even one answer rests. Only an answer can show that it has recovered.
	retrySlowS = 10
	// An engine counts as slow from slowFactor times its profile's time.
	slowFactor = 1.1
)

// fit tests the instance with the candidate added.
func (a *Account) fit(nowS float64, candidate *Ticket, lastResort bool) fleet.Refusal {
	if !a.up {
		return fleet.RefusedDown
	}
	a.presume(nowS)
	if a.worker {
		return a.fitWorker(nowS, candidate, lastResort)
	}
	sequences := a.sequences + a.foreign.requests
	if sequences == 0 {
		return a.fitAlone(nowS, candidate, lastResort)
	}
	share := newWorkShare
	if candidate.recovery {
		share = 1
	}
	sequences += int(candidate.sequences)
	pace := pace{account: a, slowdown: a.plannedSlowdown(nowS) * slowdownSlack, owed: a.owed, deliveryS: deliveryS}
	busy := a.promptLoad() > busyPromptLoad
	roomyS := roomyShare * a.classes[candidate.flow.Class()].FirstS
	if lastResort && !busy && !candidate.flow.Waits() && a.observer.backlogS+float64(candidate.likelyS) < roomyS {
		// A half-empty engine does not turn a client away for work that is probably done, unless it can wait.
		// Prompts still count at their longest: chancing their likely lengths made others late in a surge.
		pace.owed, pace.deliveryS = pace.owed.minus(a.prefillFor(a.observer.probablyDoneS())), leastDeliveryS
	}
	padded := pace.padded(nowS, candidate)
	stalling := candidate.owed
	if busy {
		stalling = padded
	}
	if !lastResort {
		ahead, own := a.surprises(candidate)
		pace.owed, stalling = pace.owed.plus(ahead), stalling.plus(own)
	}
	skewS := a.skewS(candidate)
	decodeS := a.profile.DecodeS(float64(sequences)) + skewS
	perTokenS := a.strictestPerTokenS(candidate)
	readS := a.profile.ReadKVS(a.foreign.kvTokens + float64(a.kvTokens+candidate.kvTokens()))
	pace.stepS = pace.slowdown * (decodeS + readS)
	kvLimit := min(share*float64(a.profile.KVTokens), a.usableKVTokens(perTokenS/pace.slowdown-decodeS))
	// New work must also fit the whole of each limit with a lost machine's answers added.
	growth := growthInLoss(candidate, len(a.tickets)+1)
	grownDecodeS := a.profile.DecodeS(growth*float64(sequences)) + skewS
	grownStepS := pace.slowdown * (grownDecodeS + growth*readS)
	kvLimit = min(kvLimit, a.usableKVTokens(perTokenS/pace.slowdown-grownDecodeS)/growth)
	switch {
	case float64(sequences) > math.Ceil(share*float64(a.profile.MaxRunning)), pace.stepS > share*paceShare*perTokenS,
		math.Round(growth*float64(sequences)) > float64(a.profile.MaxRunning), grownStepS > paceShare*perTokenS, a.rankIsFull(candidate, share):
		return fleet.RefusedBatch
	case !a.memoryFits(nowS, candidate, padded.tokens-candidate.owed.tokens, kvLimit, lastResort):
		return fleet.RefusedMemory
	case !pace.allowsPrefill(nowS, candidate, stalling), candidate.choosy && pace.slowdown*a.owed.s > candidate.choosyQueueS(nowS):
		return fleet.RefusedPrefill
	}
	return fleet.Admitted
}

// prefillFor is the prompt work that takes so long.
func (a *Account) prefillFor(workS float64) prefill {
	return prefill{int(workS / a.profile.PrefillS(1)), workS}
}

// choosyQueueS is the most prompt work that a recovery waits behind while it has a choice.
func (t *Ticket) choosyQueueS(nowS float64) float64 {
	return max(recoveryQueueS, min(t.firstDueS-nowS, fleet.RecoveryGapS-t.owed.s)-recoveryReserveS)
}

// usableKVTokens is the memory that a step can read in the time.
// Steps slow down as memory fills, which may end its use before its size does.
func (a *Account) usableKVTokens(timeS float64) float64 {
	return min(float64(a.profile.KVTokens), timeS/a.profile.ReadKVS(1))
}

// fitAlone tests an empty instance. Nobody can be delayed, and no instance would serve the request sooner unless this one is slow, or its tier is.
func (a *Account) fitAlone(nowS float64, candidate *Ticket, lastResort bool) fleet.Refusal {
	slowdown := a.observer.slowdown
	loadsLate := candidate.loads() && !candidate.recovery && nowS+float64(candidate.fetchS) > candidate.firstDueS
	if slowdown < slowFactor && !loadsLate || lastResort {
		return fleet.Admitted
	}
	pace := pace{account: a, slowdown: slowdown * slowdownSlack, deliveryS: deliveryS}
	pace.stepS = pace.slowdown * (a.profile.DecodeS(float64(candidate.sequences)) + a.profile.ReadKVS(float64(candidate.kvTokens())))
	switch {
	case pace.stepS > candidate.perTokenS && (candidate.recovery || nowS < a.observer.busyAtS+retrySlowS):
		return fleet.RefusedBatch
	case !pace.meetsOwnDeadline(nowS, candidate):
		return fleet.RefusedPrefill
	}
	return fleet.Admitted
}

func (a *Account) strictestPerTokenS(candidate *Ticket) float64 {
	perTokenS := candidate.perTokenS
	for class, count := range a.byClass {
		if count > 0 {
			perTokenS = min(perTokenS, a.classes[class].PerTokenS())
		}
	}
	return perTokenS
}

// Load says how full the instance is, by whichever limit is nearest.
func (a *Account) Load() plan.Load {
	sequences := float64(a.sequences + a.foreign.requests)
	if sequences == 0 {
		return 0
	}
	emptyS := a.profile.DecodeS(0)
	addedS := a.profile.DecodeS(sequences) - emptyS + a.profile.ReadKVS(a.foreign.kvTokens+float64(a.kvTokens))
	spareS := max(paceShare*a.home.PerTokenS()/a.observer.slowdown-emptyS, addedS)
	share := max(addedS/spareS, sequences/float64(a.profile.MaxRunning), a.memoryTokens()/float64(a.profile.KVTokens)) / newWorkShare
	if promptLoad := a.promptLoadIn(loadAgeS); promptLoad > noisyShare {
		share = max(share, promptLoad)
	}
	return plan.Load(min(max(share*float64(plan.FullLoad)+0.5, 1), float64(plan.FullLoad)))
}

// promptLoad is how near prompts are to filling the instance, however few requests it
// has: by the work that it owes now, or by their recent share of the time that steps can spare.
func (a *Account) promptLoad() float64 { return a.promptLoadIn(0) }

// promptLoadIn is what that will be after a time with no new prompt.
func (a *Account) promptLoadIn(aheadS float64) float64 {
	backlogS, prefillShare := a.observer.promptsAfter(aheadS)
	target, slowdown := a.home, a.observer.slowdown
	if a.worker { // all of its time is for prompts
		return backlogS / target.FirstS
	}
	spareShare := 1 - slowdown*a.observer.stepS/target.PerTokenS()
	return max(backlogS/target.FirstS, prefillShare/max(spareShare, 0.01))
}
