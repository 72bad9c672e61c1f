package admit

import (
	"math"
	"slices"
)

// pace is how fast an engine would run with the candidate added.
type pace struct {
	account         *Account
	stepS, slowdown float64
	deliveryS       float64
	owed            prefill
}

func (p pace) steps(work prefill) float64 {
	perStep := p.account.profile.PrefillTokensPerStep
	return float64((max(work.tokens, 1) + perStep - 1) / perStep)
}

// stallS is the time until the client has the token that follows a prefill.
func (p pace) stallS(work prefill) float64 {
	stallS := p.slowdown*work.s + (1+p.steps(work))*p.stepS
	// A few long prompts measure an engine's speed to only a tenth, which over a long stall is more than any margin.
	// So it counts as faster than its profile for no longer than one measurement.
	if stallS > sampleS && p.slowdown < slowdownSlack {
		stallS += (stallS - sampleS) * (slowdownSlack/p.slowdown - 1)
	}
	return stallS + p.deliveryS
}

// longestStepS is the time of the fullest step that the work can make. A prompt's last tokens are its slowest.
func (p pace) longestStepS(work prefill, longestPrompt int) float64 {
	profile := &p.account.profile
	longestPrompt = min(longestPrompt, profile.ContextTokens) // a batch is several prompts
	full := prefillOf(profile, max(longestPrompt-profile.PrefillTokensPerStep, 0), max(longestPrompt, profile.PrefillTokensPerStep))
	return p.stepS + p.slowdown*min(work.s, full.s)
}

// allowsPrefill checks every deadline against the stall that the owed prompts and the candidate's will
// cause, if any one that is not sure of the engine's cache misses it, or every load fails. After the stall, steps outpace every target.
// Against others' deadlines the candidate's work counts as padded.
func (p pace) allowsPrefill(nowS float64, candidate *Ticket, padded prefill) bool {
	a := p.account
	missS, longestPrompt := a.unreadRisks(candidate.loadRiskS())
	missS, longestPrompt = max(missS, candidate.riskS), max(longestPrompt, candidate.densestTokens)
	if candidate.started.Home { // turned away, it would be read again whole, so it is not for work that is probably done
		doneS := a.observer.probablyDoneS()
		p.owed = p.owed.minus(a.prefillFor(doneS))
	}
	if !p.outlastsAnyMiss(nowS, candidate) {
		return false
	}
	p.owed.s += float64(missS)
	stalled := p.owed.plus(candidate.owed)
	own := p
	if candidate.chancesLoad() {
		own.owed.s -= float64(candidate.riskS)
	}
	if a.lockstep == nil && !own.meetsOwnDeadline(nowS, candidate) {
		return false
	}
	longestStepS := p.longestStepS(stalled, int(longestPrompt))
	for class, count := range a.byClass {
		if count > 0 && longestStepS+jitterS > a.classes[class].MaxGapS {
			return false
		}
	}
	if a.lockstep != nil {
		return p.allowsOnRanks(nowS, candidate, padded)
	}
	return p.slackS(nowS, padded, candidate.recovery) >= 0
}

// unreadRisks returns the longest that the owed prompts could grow by, and the longest that any could be. Any one may miss the cache,
// or all loads from a tier may fail together, beside others that would add loadsS.
func (a *Account) unreadRisks(loadsS float32) (missS float32, longestPrompt int32) {
	for t := range a.unread {
		loadsS += t.loadRiskS()
		missS, longestPrompt = max(missS, t.riskS, loadsS), max(longestPrompt, t.densestTokens)
	}
	return missS, longestPrompt
}

// slackS is the least time that any request could still spare, once the owed prompts and the added one had been read.
// If one could spare none, the result is only sure to be negative. A recovery overtakes the reservations.
func (p pace) slackS(nowS float64, added prefill, recovery bool) float64 {
	a, stalled := p.account, p.owed.plus(added)
	endS := nowS + p.stallS(stalled)
	allSteps := p.steps(stalled)
	later, slackS := added, math.Inf(1)
	for _, t := range slices.Backward(a.tickets) {
		steps, dueS := allSteps, t.nextDueS()
		if t.stage != decoding {
			// The stall has its prompt at its longest, and its deadline at its shortest. It cannot be both.
			dueS += p.earnedS(t)
			steps, later = min(p.steps(later), allSteps), later.plus(t.owed)
		}
		if t.stage != decoding && t.loads() {
			steps = 0 // later prompts pass it while it loads
		}
		if t.stage == reserved && (recovery || t.handed || nowS > t.proposedS+promptCommitS) {
			steps = 0 // its commit may come after the candidate's
		}
		if slackS = min(slackS, dueS+steps*t.perTokenS-endS); slackS < 0 {
			break
		}
	}
	return slackS
}

// outlastsAnyMiss reports whether a new request would be on time if any one prompt ahead of it missed the cache, however sure its hit seems.
// Only a first token proves a hit. That comes within a few steps, so a request that has a choice loses little by this.
func (p pace) outlastsAnyMiss(nowS float64, candidate *Ticket) bool {
	if candidate.reuse == nil || !candidate.reuse.wary || candidate.recovery {
		return true
	}
	var missS float64
	for t := range p.account.unread {
		missS = max(missS, float64(t.missS))
	}
	p.owed = p.owed.plus(p.account.prefillFor(missS))
	if p.account.lockstep != nil {
		return missS == 0 || p.allowsOnRanks(nowS, candidate, candidate.owed)
	}
	return p.meetsOwnDeadline(nowS, candidate)
}

// extra is the work that a stall has for a prompt, beyond the length on which its deadline rests.
func (p pace) extra(t *Ticket) prefill {
	return prefillOf(&p.account.profile, int(t.dueTokens), int(t.densestTokens))
}

// earnedS is the part of a waiting prompt's work that, if it is needed at all, moves its deadline by as much.
func (p pace) earnedS(t *Ticket) float64 {
	if t.recovery {
		return 0
	}
	extra := p.extra(t)
	target := &p.account.classes[t.flow.Class()]
	extraStepsS := float64(min(extra.tokens, t.owed.tokens)/p.account.profile.PrefillTokensPerStep) * p.stepS
	return min(p.slowdown*min(extra.s, t.owed.s)+extraStepsS, target.FirstTokenS(extra.tokens)-target.FirstS)
}

// meetsOwnDeadline tries both ends of what the prompt may be, since its deadline moves with its length.
func (p pace) meetsOwnDeadline(nowS float64, t *Ticket) bool {
	extra := p.extra(t)
	target := &p.account.classes[t.flow.Class()]
	most := p.owed.plus(t.owed)
	if t.handed { // its length is the worker's concern
		extra = prefill{}
	} else {
		nowS += float64(t.fetchS)
	}
	if t.recovery && t.firstDueS < t.proposedS+hurriedS {
		p.deliveryS = hurriedDeliveryS
	}
	return nowS+p.stallS(most.minus(extra)) <= t.firstDueS &&
		nowS+p.stallS(most) <= t.firstDueS+target.FirstTokenS(extra.tokens)-target.FirstS
}

// padded is the candidate's work, or that of a starved prompt if it is longer. Room for
// one over fairShare could be had only by leaving the engine without new work.
// A turn at its home is never padded: turned away, it would itself become a long prompt.
func (p pace) padded(nowS float64, candidate *Ticket) prefill {
	if candidate.handed {
		return candidate.owed
	}
	a := p.account
	fairTokens := int(fairShare * a.classes[candidate.flow.Class()].FirstS / (p.slowdown * a.profile.PrefillS(1)))
	if tokens := min(a.starved.tokens(nowS), fairTokens); tokens > candidate.owed.tokens && !candidate.recovery && !candidate.started.Home {
		return prefillOf(&a.profile, 0, tokens)
	}
	return candidate.owed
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

// LongestStepS is how long the engine's step may take, with the prompts that it owes.
func (a *Account) LongestStepS() float64 {
	_, longestPrompt := a.unreadRisks(0)
	return pace{account: a, slowdown: a.observer.slowdown, stepS: a.observer.slowedStepS()}.longestStepS(a.owed, int(longestPrompt))
}
