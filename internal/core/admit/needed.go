package admit

import "github.com/ebbgate/ebbgate/internal/core/numeric"

// A gate errs low on what a cache will supply, so prompts need less prefill than it expects. Credited with the
// expected work, an engine full of conversations would seem a tenth faster than it is, and its answers would be late.

const (
	// The share that was needed covers about the last neededPrompts, and is at least leastNeededShare.
	neededPrompts, leastNeededShare = 64, 0.5
	// A hit of over mostSurplusTokens that nobody expected shows in its first token's time, and is no bias.
	mostSurplusTokens = 2048
)

// neededPrefill has fading sums over the prompts for which the engine has given a count of cached tokens.
type neededPrefill struct {
	// expectedTokens were thought to need reading, and surplusTokens of those were cached after all.
	expectedTokens, surplusTokens float64
}

func (n *neededPrefill) learn(t *Ticket, cachedTokens int) {
	const keep = 1 - 1.0/neededPrompts
	likelyCached := float64(t.started.CachedTokens)
	n.expectedTokens = keep*n.expectedTokens + max(float64(t.promptTokens)-likelyCached, 0)
	n.surplusTokens = keep*n.surplusTokens + numeric.Clamp(float64(cachedTokens)-likelyCached, -mostSurplusTokens, mostSurplusTokens)
}

// share is how much of the expected prefill the engine really does.
func (n *neededPrefill) share() float64 {
	return numeric.Clamp(1-numeric.Ratio(n.surplusTokens, n.expectedTokens), leastNeededShare, 1)
}
