package acquire

import (
	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// describe is the one place that tells the placer and the gates about a request.
func (s *Search) describe() (place.Request, admit.Proposal) {
	j := s.job
	request := place.Request{
		Class: j.Class, Adapter: j.Adapter, PromptTokens: s.placedPromptTokens(), Traits: j.Traits, Turns: j.Turns,
		Conversation: j.Conversation, Returning: j.Returning, NeverDowngrade: j.NeverDowngrade, Opening: j.Chain.Opening(), Found: j.Cached,
		Suspect: s.wants.SilentGate, Patient: s.patient(), WaitsForHome: s.mayPause(s.homeWaitS()) || s.needsItsCache(),
		Queues: s.wants.MayQueue, Guest: j.IsGuest(), WaitedS: j.TokenlessS(), SpareS: s.spareS(), RoundTripS: j.Site.Reach.RoundTripS(),
	}
	proposal := admit.Proposal{
		Class: j.Class.Name, PromptTokens: s.leastPromptTokens(), CountedTokens: j.Progress.PromptTokens, Choices: j.Choices,
		Generated: j.Progress.Tokens, Recovery: j.Standing() >= job.Committed, Chain: j.Chain, Guest: j.IsGuest(),
		Media: j.Traits.Media, Tenant: j.Tenant, Batch: j.Batch, ArrivingTokens: max(j.KnownTokens-j.Cached.Tokens, 0),
	}
	if j.Batch {
		proposal.Prompts = j.Prompts
	}
	if j.PromptTokens > proposal.PromptTokens {
		proposal.WholeTokens = j.PromptTokens
	}
	if j.MaxTokens > 0 {
		proposal.MaxTokens = max(j.MaxTokens-j.Progress.Tokens, 1)
	}
	if begun := j.Progress.Model; begun != nil {
		request.Recovery = &place.Recovery{
			Pool: begun.Pool, Model: begun.Name, Revision: begun.Revision, Tokens: j.Progress.Tokens, Pressed: j.Pressed(), Unproven: !j.Accepted(),
			InSurge: s.wants.InSurge,
		}
	}
	if s.phase == seekingWorker {
		served := s.grant.Run.Model
		request.Decoder = &place.Decoder{Pool: served.Pool, Model: served.Name, Revision: served.Revision}
		proposal.Prefill, proposal.MaxTokens = true, 1
	}
	return request, proposal
}

// placedPromptTokens is the length to place the request by: past any context that has proved too short, and within the longest.
func (s *Search) placedPromptTokens() int {
	j := s.job
	tokens := max(j.PromptTokens, s.wants.TooShortTokens-j.Progress.Tokens)
	if longest := j.LongestContext(); longest > 0 {
		return min(tokens, max(longest-j.Progress.Tokens-1, 1))
	}
	return tokens
}

// leastPromptTokens is the least that the prompt can be, by its estimate and by the contexts that it and its cap did not fit.
func (s *Search) leastPromptTokens() int {
	j := s.job
	return min(s.placedPromptTokens(), max(j.PromptTokens, s.wants.TooShortTokens-max(j.MaxTokens, j.Progress.Tokens)))
}

// propose opens a proposal, in a round that ends at dueS. The result is valid until the open proposals change.
func (s *Search) propose(candidate place.Candidate, dueS float64) *ask {
	s.candidate, s.open = candidate, append(s.open, ask{candidate: candidate, dueS: dueS})
	a := &s.open[len(s.open)-1]
	s.send(a)
	return a
}

// send gives an open proposal a new id, and fills in the part of its message that depends on the candidate and the time.
func (s *Search) send(a *ask) {
	s.lastID++
	s.sending = append(s.sending, action.Propose{ID: s.lastID, Gate: a.gate(), Proposal: s.pass.proposal})
	j, candidate, proposal := s.job, &a.candidate, &s.sending[len(s.sending)-1].Proposal
	proposal.Index = candidate.Index
	proposal.Only, proposal.AnyRevision = j.Progress.Model, !j.Begun() && !j.IsGuest()
	proposal.Workers = s.mayHandOver(candidate)
	proposal.FirstLeftS = s.nextTokenLeftS()
	if proposal.Prefill {
		proposal.Only, proposal.AnyRevision = nil, false
		proposal.FirstLeftS -= s.decoder.handoverS + j.NetworkS()
	}
	if proposal.Only == nil {
		listed := &candidate.Member.Instances[candidate.Index]
		proposal.Only = &wire.Model{Pool: listed.Pool, Name: listed.Model, Revision: listed.RevisionFor(proposal.Adapter)}
	}
	proposal.Overflow, proposal.LastResort = candidate.Overflow, candidate.LastResort
	proposal.Solo, proposal.Keep = candidate.Solo, candidate.Keep
	proposal.Home, proposal.Grouped, proposal.Passage = candidate.Home, candidate.Grouped, candidate.Passage
	proposal.Expect, proposal.Earlier = candidate.Expect, j.Cached.Read.In(candidate.Member.Instances[candidate.Index].Pool)
	proposal.Overloaded = candidate.Overloaded || proposal.Recovery && s.wants.FoundNoRoom
	proposal.Stalled = proposal.Recovery && (s.wants.Evicted || j.TokenlessS() > fleet.RecoveryGapS)
	proposal.Further = proposal.Stalled && (candidate.Further || s.wants.InSurge) // the other answers would take any slack that was kept
	proposal.Peers = j.Site.Overdue.OfPeers(j.NowS, candidate)
	proposal.PlanVersion = j.Site.Plan().Version()
	proposal.Packed = j.Packs() || proposal.Recovery && j.IsGuest() // a guest has only one search, so it cannot be choosy
	proposal.NeverDowngrade = j.NeverDowngrade
	if !j.Accepted() && !proposal.Prefill { // a repeat that waits for room is owed the recovery gap too
		proposal.InheritShare, proposal.InheritRank = candidate.InheritShare, candidate.InheritRank
		proposal.Braced = candidate.Braced
	}
	wait, awakeS := s.wait(a), j.Site.Senses.AwakeS()
	a.id, a.sentS, a.sentAwakeS, a.firstLeftS = s.lastID, j.NowS, awakeS, proposal.FirstLeftS
	a.leastS, a.mostS = awakeS+wait.LeastS, awakeS+max(wait.LeastS, wait.MostS)
}

// wait says when a proposal's gate counts as failed. Until then the search may ask others, but it cannot begin its last resorts, or end.
func (s *Search) wait(a *ask) reach.Wait {
	j, gates := s.job, s.job.Site.Reach
	wait := reach.Wait{LeastS: max(s.pass.leastWaitS, reach.PromptS), MostS: gates.WaitS()}
	// Gates fail together, so a request that has met a failure keeps time for more, unless it has plenty and few gates to ask.
	if (s.pass.pressed || s.pass.timedOut) && s.pass.leastWaitS == 0 {
		wait = reach.Wait{LeastS: gates.ShortestWaitS(), MostS: gates.ShortestWaitS()}
	}
	if j.Standing() >= job.Committed && gates.Slow(a.gate()) { // it gets through in the end, even if every gate is slow
		wait.LeastS = max(wait.LeastS, min(j.NowS-j.ProgressS, reach.SlowWaitS))
	}
	return wait
}

// nextTokenLeftS is the time until the client is due its next token.
func (s *Search) nextTokenLeftS() float64 {
	j := s.job
	if !j.InGap() {
		return j.FirstLeftS()
	}
	tokens := j.PromptTokens
	if density := j.Cached.Read.Density; density > 0 && density < 1 { // the target goes by the engine's count, and no gate corrects a recovery's
		tokens = int(density * float32(tokens))
	}
	dueS := j.ArrivedS + j.QueuedS + j.Class.FirstTokenS(tokens) + float64(j.Progress.Tokens)*j.Class.PerTokenS()
	if leftS := dueS - j.NowS - job.TransitS - j.Site.Senses.DelayS(); s.wants.OnTime && leftS > 0 {
		return leftS
	}
	gapLeftS := fleet.RecoveryGapS - j.TokenlessS()
	if gapLeftS > 0 && !s.wants.FoundNoRoom && j.Begun() { // an empty instance takes it even if that is too little
		return gapLeftS
	}
	// An answer that can no longer make the gap must still be finished.
	return max(gapLeftS, j.Class.FirstTokenS(j.PromptTokens+j.Progress.Tokens))
}
