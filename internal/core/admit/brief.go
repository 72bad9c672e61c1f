package admit

import "slices"

const (
	// An instance with over quietAnswers is too slow for a request that is meant to run alone.
	quietAnswers = 30
	// That request's prompt may add stalledShare to the time that any answer there has taken so far.
	stalledShare = 0.5
)

// quietFor reports whether a brief request would run about as fast as alone, and leave the instance's answers as fast too.
func (a *Account) quietFor(proposal *Proposal) bool {
	leastSteps := a.profile.PrefillS(float64(proposal.PromptTokens)) / (stalledShare * a.profile.DecodeS(1))
	disturbed := func(t *Ticket) bool { return t.stage != decoding || float64(t.steps()) < leastSteps }
	return len(a.tickets) <= quietAnswers && !slices.ContainsFunc(a.tickets, disturbed)
}
