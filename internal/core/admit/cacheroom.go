package admit

// An engine caches only in the KV memory that its answers leave free. In an overload, misses slow the steps, so answers
// hold more memory, which leaves less for the cache and causes more misses. A pool can lose half of its output that way.
// Refusing the requests that miss, while the cache still has room, breaks that circle.

// An instance depends on its cache if that has supplied over reliantShare of its running requests' prompts.
const reliantShare = 1.0 / 3

// keepsForCache reports whether an overloaded pool does better without a request that the cache would mostly not supply.
// A context that is to be kept has its own instances, and a higher priority does not give way to a lower one's hits.
func (a *Account) keepsForCache(proposal *Proposal, candidate *Ticket) bool {
	misses := 2*candidate.started.CachedTokens < candidate.started.PromptTokens && candidate.likelyS > tellingS
	roomy := float64(a.kvTokens) <= roomyShare*float64(a.profile.KVTokens)
	if !proposal.Overloaded || !misses || roomy || proposal.Recovery || proposal.Home || proposal.Keep {
		return false
	}
	var cachedTokens, promptTokens float64
	for _, t := range a.tickets {
		if t.tenant.Rank > candidate.tenant.Rank {
			return false
		}
		cachedTokens += float64(t.started.CachedTokens)
		promptTokens += float64(t.started.PromptTokens)
	}
	return cachedTokens > reliantShare*promptTokens
}
