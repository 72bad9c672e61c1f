package admit

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// This file has how a request stands to its conversation's earlier turns, and what the planner needs to price a context here.

// mostSlackS stands for the slack of an empty instance. No context takes longer to read.
const mostSlackS = 60.0

// describeContext says how a new ticket stands to its conversation's earlier turns. Its started must have its lengths.
func (a *Account) describeContext(t *Ticket, proposal *Proposal) {
	passage, estimated := &proposal.Passage, max(proposal.estimatedTokens(), 1)
	likely, cached := int(t.started.PromptTokens), int(min(t.started.CachedTokens, t.started.PromptTokens))
	t.context = report.Context{
		Tied:           passage.Tied,
		Waited:         proposal.Home && a.classes[t.flow.Class()].FirstTokenS(estimated)-proposal.FirstLeftS > tellingS,
		ArrivingTokens: uint32(min(int(narrow(proposal.ArrivingTokens))*likely/estimated, likely-cached)),
	}
	rivalsTokens := 0                                // what a balancer that sends turns back would not have had read
	if passage.Resalted || passage.Fetch.Share > 0 { // it would have them loaded, however old they are
		rivalsTokens = min(int(narrow(proposal.Earlier.CountedTokens())), likely)
	}
	if !passage.Displaced {
		rivalsTokens = max(rivalsTokens, int(t.returnedTokens)*likely/estimated)
	}
	t.started.MissedTokens = uint32(max(rivalsTokens-cached, 0))
}

func (a *Account) reportPrices(nowS float64, state *report.Instance) {
	a.tellOverdueLoads(nowS)
	state.Fetched, a.prefixes.fetched = a.prefixes.fetched, nil
	slackS, tied := mostSlackS, uint32(0)
	for _, t := range a.tickets {
		slackS = min(slackS, t.nextDueS()-nowS)
		if t.context.Tied {
			tied++
		}
	}
	crowding := 0.0
	for rank := range a.prefixes.caches {
		_, kvTokens := a.onRank(int16(rank))
		crowding += a.prefixes.caches[rank].Crowding(nowS, kvTokens) / float64(len(a.prefixes.caches))
	}
	state.Tied, state.Crowding = tied, float32(crowding)
	var riskS float32
	for t := range a.unread {
		riskS += t.loadRiskS()
	}
	state.ReadingS, state.SlackS = float32(a.observer.backlogS), float32(slackS-a.observer.backlogS)-riskS
	if state.LoadingS = 0; a.observer.running == 0 && a.unprefilled > a.reservations {
		state.LoadingS = float32(max(a.observer.loadingS, plan.PeriodS))
	}
}

// lacksContext turns away a request that has come for a context which the engine no longer has, or would have to wait too long for.
func (a *Account) lacksContext(nowS float64, proposal *Proposal, candidate *Ticket, current plan.Held) fleet.Refusal {
	lost := proposal.Home && candidate.reuse.lost()
	switch {
	case lost && a.stillReads(proposal):
		return fleet.RefusedPrefill
	case lost && !candidate.loads(), !proposal.LastResort && a.risksSlowTier(nowS, candidate, current):
		return fleet.RefusedClosed
	}
	return fleet.Admitted
}
