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
	// A prompt load under noisyShare of the limit comes and goes too fast to steer by.
	noisyShare = 0.3
	// Room is kept for starvedS after a long prompt is refused, if it prefills within fairShare of a first token's time.
	starvedS  = 3.0
	fairShare = 0.55
	// recoveryQueueS is the most prefill that a recovery waits behind while there may be
	// another instance. Its router cannot know how long the client has already waited.
	recoveryQueueS = 0.3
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
	pace := pace{ledger: l, slowdown: l.observer.slowdown * slowdownSlack}
	pace.stepS = pace.slowdown * l.profile.DecodeS(float64(sequences))
	switch {
	case float64(sequences) > math.Ceil(share*float64(l.profile.MaxRunning)),
		pace.stepS > share*paceShare*l.strictestPerTokenS(candidate):
		return fleet.RefusedBatch
	case !l.memoryFits(candidate, share, lastResort):
		return fleet.RefusedMemory
	case !pace.allowsPrefill(nowS, candidate),
		candidate.recovery && !lastResort && pace.slowdown*l.profile.PrefillS(float64(l.owedTokens)) > recoveryQueueS:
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

func (l *Ledger) memoryFits(candidate *Ticket, share float64, lastResort bool) bool {
	return l.kvTokens(candidate) <= share*float64(l.profile.KVTokens) && (candidate.recovery || l.withstandsSurprise(candidate, lastResort))
}

// expectedTokens counts one extra answer, of age 0, so that one old straggler does not speak for all.
func (l *Ledger) expectedTokens() float64 {
	return l.memory.expectedTokens(float64(l.generated) / float64(l.sequences+1))
}

// roughKVTokens is kvTokens from the totals alone, which is good enough to steer by.
func (l *Ledger) roughKVTokens() float64 {
	answerTokens := l.expectedTokens()
	bounded := min(float64(l.boundTokens), float64(l.bounded)*answerTokens)
	return l.foreign.kvTokens + float64(l.promptTokens) + bounded + float64(l.sequences-l.bounded+l.foreign.requests)*answerTokens
}

// kvTokens is the memory that the admitted requests and the candidate will need.
func (l *Ledger) kvTokens(candidate *Ticket) float64 {
	answerTokens := l.expectedTokens()
	total := l.foreign.kvTokens + float64(l.foreign.requests)*answerTokens + candidate.kvTokens(answerTokens)
	for _, t := range l.tickets {
		total += t.kvTokens(answerTokens)
	}
	return total
}

// withstandsSurprise leaves out the requests that are vouched for: they will be gone before the rest have grown.
func (l *Ledger) withstandsSurprise(candidate *Ticket, lastResort bool) bool {
	answerTokens := l.memory.surpriseTokens(float64(l.profile.KVTokens))
	total, usualTotal, oldestTokens := candidate.kvTokens(answerTokens), 0.0, 0
	for _, t := range l.tickets {
		if !l.memory.vouchedFor(t) {
			total += t.kvTokens(answerTokens)
			usualTotal += t.kvTokens(l.memory.usualTokens)
			oldestTokens = max(oldestTokens, t.generated())
		}
	}
	// With no sign of a change, its mere possibility is no reason to turn a client away from a half-empty engine.
	unsuspecting := !l.memory.unusual(float64(oldestTokens)) && !l.memory.warned()
	kvTokens := float64(l.profile.KVTokens)
	roomy := float64(l.sequences) < roomyShare*float64(l.profile.MaxRunning) && usualTotal < roomyShare*kvTokens
	return total <= kvTokens || lastResort && unsuspecting && roomy
}

// pace is how fast an engine would run with the candidate added.
type pace struct {
	ledger          *Ledger
	stepS, slowdown float64
}

func (p pace) steps(promptTokens int) float64 {
	perStep := p.ledger.profile.PrefillTokensPerStep
	return float64((promptTokens + perStep - 1) / perStep)
}

// stallS is the time until the client has the token that follows a prefill.
func (p pace) stallS(promptTokens int) float64 {
	return p.slowdown*p.ledger.profile.PrefillS(float64(promptTokens)) + (1+p.steps(promptTokens))*p.stepS + deliveryS
}

// allowsPrefill checks every deadline against the stall that the owed prompts
// and the candidate's will cause. After the stall, steps outpace every target.
func (p pace) allowsPrefill(nowS float64, candidate *Ticket) bool {
	l := p.ledger
	if nowS+p.stallS(l.owedTokens+candidate.prefillTokens()) > candidate.firstDueS {
		return false
	}
	longestStepS := p.stepS + p.slowdown*l.profile.PrefillS(float64(l.profile.PrefillTokensPerStep))
	for class, count := range l.byClass {
		if count > 0 && longestStepS+deliveryS > l.targets[class].MaxGapS {
			return false
		}
	}
	stalledTokens := l.owedTokens + candidate.prefillTokens()
	if !candidate.recovery && l.promptLoad() > roomyShare {
		stalledTokens = max(stalledTokens, l.owedTokens+min(l.starved.tokens(nowS), p.longestFairPrompt(candidate)))
	}
	endS, allSteps := nowS+p.stallS(stalledTokens), p.steps(stalledTokens)
	for _, t := range l.tickets {
		steps := allSteps
		if t.stage != decoding {
			stalledTokens -= t.prefillTokens()
			steps = p.steps(stalledTokens)
		}
		if endS > t.nextDueS()+steps*t.perTokenS {
			return false
		}
	}
	return true
}

// longestFairPrompt is the longest prompt for which room is kept. Room for a
// longer one could be had only by leaving the engine without new work.
func (p pace) longestFairPrompt(candidate *Ticket) int {
	return int(fairShare * p.ledger.targets[candidate.class].FirstS / (p.slowdown * p.ledger.profile.PrefillS(1)))
}

// starved remembers the longest prompt refused lately. Shorter ones are tested as
// if they were as long. Otherwise, under overload, they take each scrap of room as it appears.
type starved struct {
	promptTokens int
	untilS       float64
}

func (s *starved) note(nowS float64, promptTokens int) {
	if promptTokens >= s.tokens(nowS) {
		*s = starved{promptTokens, nowS + starvedS}
	}
}

func (s *starved) tokens(nowS float64) int {
	if nowS > s.untilS {
		return 0
	}
	return s.promptTokens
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
