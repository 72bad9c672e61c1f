package admit

import (
	"math"
	"slices"
)

// stall is the most that some prompts can hold up a group.
type stall struct {
	// longest is the most work on any rank, which is rank's. secondS is the most on any other.
	longest prefill
	rank    int16
	secondS float64
}

func (s *stall) add(rank int, work prefill) {
	if work.s > s.longest.s {
		s.longest, s.rank, work = work, int16(rank), s.longest
	}
	s.secondS = max(s.secondS, work.s)
}

// span is a stall's steps, and its time. The rank with most work may just miss a step in which another reads.
func (p pace) span(s *stall) (steps, timeS float64) {
	if s.longest.tokens <= 0 {
		return 0, 0
	}
	return p.steps(s.longest), p.stallS(s.longest) - p.stepS - p.deliveryS + p.slowdown*min(s.secondS, p.account.fullStepS())
}

// earnedIn is earnedS in a group. If the prompt proves short, the stall ends sooner only until another rank's work is the longest.
// But the answer begins some steps sooner in any case, each of which is worth stepWorthS.
func (p pace) earnedIn(s *stall, t *Ticket, stepWorthS float64) float64 {
	sureS := stepWorthS * float64(int(t.densestTokens-t.dueTokens)/p.account.profile.PrefillTokensPerStep)
	if t.rank == s.rank {
		sureS = max(sureS, p.slowdown*(s.longest.s-s.secondS))
	}
	return min(sureS, p.earnedS(t))
}

// allowsOnRanks is allowsPrefill's test of deadlines, for a group whose ranks can be named.
// The group first reads the prompts that have started, then only decodes until its next round, and then reads that.
func (p pace) allowsOnRanks(nowS float64, candidate *Ticket, padded prefill) bool {
	a := p.account
	a.stepTo(nowS)
	holdings := a.holdings()
	started, held := a.stalls(holdings)
	_, startedWithoutS := p.span(&started)
	_, heldWithoutS := p.span(&held)
	holdings[candidate.rank].owe(padded, candidate.held(nowS))
	started, held = a.stalls(holdings)
	for rank, h := range holdings { // from here on they count what is ahead of each prompt
		holdings[rank] = holding{started: prefill{}.minus(a.done(rank, &h))}
	}
	startedSteps, startedS := p.span(&started)
	heldSteps, heldS := p.span(&held)
	// A prompt that is read while another rank reads a longer one, or by a worker, holds up nobody.
	harmless := candidate.handed || startedS+heldS <= startedWithoutS+heldWithoutS && candidate.riskS == 0
	startedS += p.slowdown * max(p.owed.s-a.owed.s, 0) // what a miss or a surprise would add
	restS := max(max(a.lockstep.roundS, candidate.StartS())-nowS-startedS, 0)
	allSteps := startedSteps + math.Floor(restS/p.stepS) + heldSteps
	startedEndS := nowS + startedS + p.stepS + p.deliveryS
	heldEndS := startedEndS + restS + heldS

	// Steps in a stall are the slowest, so a request that is on time at the end of each is on time throughout.
	onTime := func(t *Ticket) bool {
		dueS := t.nextDueS()
		if t.stage == decoding {
			return startedEndS <= dueS+startedSteps*t.perTokenS && heldEndS <= dueS+allSteps*t.perTokenS
		}
		if t.handed && t.stage == reserved { // its context may come at any time, so no step of the stall is sure to be its own
			return heldEndS+p.stepS <= dueS
		}
		ahead := &holdings[t.rank]
		ahead.owe(t.owed, t.held(nowS))
		stepWorthS := min(t.perTokenS, p.stepS+a.fullStepS()) // a later token's time must not excuse the first
		if t.held(nowS) {
			return heldEndS <= dueS+p.earnedIn(&held, t, stepWorthS)+(heldSteps-p.steps(ahead.held))*stepWorthS
		}
		dueS += p.earnedIn(&started, t, stepWorthS)
		ownSteps := p.steps(ahead.started)
		return startedEndS <= dueS+(startedSteps-ownSteps)*stepWorthS && heldEndS <= dueS+(allSteps-ownSteps)*t.perTokenS
	}
	madeLate := func(t *Ticket) bool { return !onTime(t) && !harmless } // onTime also counts what is ahead of the candidate
	return !slices.ContainsFunc(a.tickets, madeLate) && onTime(candidate)
}

// stalls returns those of the prompts that have started, and of those that wait for a round.
func (a *Account) stalls(holdings []holding) (started, held stall) {
	for rank := range holdings {
		h := &holdings[rank]
		started.add(rank, h.started.minus(a.done(rank, h)))
		held.add(rank, h.held)
	}
	return started, held
}
