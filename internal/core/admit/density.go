package admit

// Tenants share keys, so however many of a kind's prompts have been counted, the next may be another tenant's, and denser.
// Deadlines therefore allow for all text that the engine has not counted to be as dense as a stranger's, whatever its kind.
// Memory goes by the kind's own bound, since it is shared by many prompts, whose errors cancel. journal/unforeseen-work.md has the price.

// absorbedS of prompt work beyond the bound is covered by the margin that every deadline keeps, so a short prompt needs no allowance.
const absorbedS = deliveryS

// promptSize is what an engine may count for a prompt. most is by its kind's record, and densest is what deadlines allow for.
type promptSize struct{ least, likely, most, densest int }

// sizeOf bounds the engine's count of a prompt. What any engine of the pool has counted in an earlier turn needs no guess.
func (a *Account) sizeOf(proposal *Proposal, r *reuse) promptSize {
	added, counted := proposal.estimatedTokens(), int(narrow(proposal.CountedTokens))
	knownEstimate, knownCount := countedStart(proposal, r)
	if counted > 0 {
		added = 0
	} else if knownEstimate > 0 {
		added, counted = max(added-knownEstimate, 1), knownCount
	}
	least, likely, most := proposal.Expect.Profile.PromptTokens(added)
	densest := 0
	if least < most { // a prediction with no range trusts the estimate
		densest = densestTokens(&a.profile, added)
	}
	if 2*knownEstimate > proposal.estimatedTokens() { // the rest is likely to be as dense as that was, even if its kind's text seldom is
		likely = added * knownCount / knownEstimate
		least, most = min(least, likely), max(most, likely)
	}
	whole := func(tokens int) int {
		if proposal.Batch {
			return counted + tokens
		}
		return min(counted+tokens, a.profile.ContextTokens)
	}
	return promptSize{whole(least), whole(likely), whole(most), whole(max(most, densest))}
}

// countedStart is the longest start of a prompt that has been counted, here or elsewhere, by the router's estimate and by that count.
func countedStart(proposal *Proposal, r *reuse) (estimatedTokens, countedTokens int) {
	if count := narrow(proposal.Earlier.CountedTokens()); count > 0 {
		estimatedTokens, countedTokens = int(narrow(proposal.Earlier.Tokens)), int(count)
	}
	if r != nil && r.match.Counted && r.match.EstimatedTokens >= estimatedTokens {
		return r.match.EstimatedTokens, r.match.Tokens
	}
	return estimatedTokens, countedTokens
}
