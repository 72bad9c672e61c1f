package admit

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A prompt on any rank holds up every rank, but prompts on different ranks hold them up only once if they are read in the same steps.
// Left to chance few are, and a group of eight then spends most of its time waiting for one rank. So a group that has many prompts
// reads them in rounds: its gate holds each new request until the next round, and starts them together. See journal/wide-groups.md.

const (
	// Rounds begin once prompts take roundsFromShare of a group's time.
	roundsFromShare = 0.2
	// A round is collected for holdShare of a first token's fixed time, and for at most mostHoldS.
	holdShare, mostHoldS = 0.4, 0.4
	// A long prompt with nowhere else to go may put off a round by restShare of the time that it has left, and by at most mostRestS.
	restShare, mostRestS = 0.25, 2.0
	// The Heavy lane's groups leave to others a prompt that takes under some share of a first token's fixed time. That share is
	// leastLongShare for most, and up to mostLongShare for a few, whose answers then all have the slack for the longest prompts.
	leastLongShare, mostLongShare = 0.25, 1.25
)

// StartS is the time before which the request should not be committed. It is that of its proposal, unless it waits for a round.
func (t *Ticket) StartS() float64 { return t.proposedS + float64(t.holdS) }

func (t *Ticket) held(nowS float64) bool { return t.stage == reserved && t.StartS() > nowS }

// holdS is how long a new request should wait for a round.
func (a *Account) holdS(nowS float64, t *Ticket) float32 {
	a.presume(nowS)
	if len(a.tickets) == 0 || a.observer.prefillShare < roundsFromShare || a.coveredS(nowS, t) == t.likelyS {
		return 0
	}
	if a.lockstep.roundS > nowS {
		return float32(a.lockstep.roundS - nowS)
	}
	return float32(min(holdShare*a.classes[t.flow.Class()].FirstS, mostHoldS))
}

// fitInRound is fit for a proposal, which waits for a round if it should and can. A recovery never waits.
func (a *Account) fitInRound(nowS float64, candidate *Ticket, lastResort bool) fleet.Refusal {
	if a.lockstep == nil || candidate.recovery || candidate.handed || a.worker {
		return a.fit(nowS, candidate, lastResort)
	}
	candidate.holdS = a.holdS(nowS, candidate)
	refusal := a.fit(nowS, candidate, lastResort)
	if refusal == fleet.RefusedPrefill && candidate.holdS > 0 && (lastResort || candidate.started.Home) {
		candidate.holdS = 0
		refusal = a.fit(nowS, candidate, lastResort)
	}
	// While the group only decodes, its answers get far enough ahead to wait for the prompt.
	if refusal == fleet.RefusedPrefill && lastResort && a.lockstep.roundS <= nowS && a.firstShare(candidate) > fairShare {
		candidate.holdS = float32(min(restShare*max(candidate.firstDueS-nowS, 0), mostRestS))
		refusal = a.fit(nowS, candidate, lastResort)
	}
	return refusal
}

// joinRound takes a request that has been admitted.
func (a *Account) joinRound(t *Ticket) {
	if t.holdS > 0 && a.lockstep.roundS <= t.proposedS {
		a.lockstep.roundS = t.StartS()
	}
}

// keptForLong reports whether a group that the plan has set aside for long prompts should leave a request to the others.
// A short prompt's answer has little slack at first, so no long prompt could then start on any rank.
func (a *Account) keptForLong(role plan.Role, proposal *Proposal, candidate *Ticket) bool {
	if a.profile.Ranks <= 1 || role != plan.Heavy || proposal.LastResort || proposal.Recovery || proposal.Home || proposal.Workers {
		return false
	}
	place := float64(proposal.InheritRank) // spreads the pool's groups evenly from 0 to 1
	return a.firstShare(candidate) < leastLongShare+(mostLongShare-leastLongShare)*place*place
}
