package prefix

import "slices"

const (
	// A context's chance of being used soon has halved once it has been idle for returnHalfS, and is next to nothing after returnsWithinS.
	returnHalfS, returnsWithinS = 10.0, 600.0
	// One more long context is taken to fill contextShare of a cache.
	contextShare = 1.0 / 6
)

// Crowding is the chance that a token which one more long context pushed out of the cache would be wanted again.
// busyTokens is the KV memory that requests hold.
func (c *Cache) Crowding(nowS float64, busyTokens int) float64 {
	if nowS > c.keptAtS+returnsWithinS {
		return 0
	}
	pushedFrom := (1 - contextShare) * c.reachTokens
	c.keepSafe(int(pushedFrom) - busyTokens)
	depthTokens, wantedTokens := float64(busyTokens+c.safeTokens), 0.0
	for _, context := range slices.Backward(c.idle[:len(c.idle)-c.safeContexts]) {
		if depthTokens >= c.reachTokens {
			break
		}
		from := max(depthTokens, pushedFrom)
		depthTokens += float64(context.ownTokens())
		if context.kept {
			wantedTokens += max(min(depthTokens, c.reachTokens)-from, 0) * returnHalfS / (returnHalfS + max(nowS-context.atS, 0))
		}
	}
	return wantedTokens / max(contextShare*c.reachTokens, 1)
}

// keepSafe makes the safe contexts as many of the latest as have at most so many tokens.
func (c *Cache) keepSafe(tokens int) {
	for c.safeContexts > 0 && c.safeTokens > tokens {
		c.setSafe(c.idle[len(c.idle)-c.safeContexts], false)
	}
	for _, next := range slices.Backward(c.idle[:len(c.idle)-c.safeContexts]) {
		if c.safeTokens+next.ownTokens() > tokens {
			return
		}
		c.setSafe(next, true)
	}
}

func (c *Cache) setSafe(context *Context, safe bool) {
	switch {
	case safe && !context.safe:
		c.safeContexts, c.safeTokens = c.safeContexts+1, c.safeTokens+context.ownTokens()
	case !safe && context.safe:
		c.safeContexts, c.safeTokens = c.safeContexts-1, c.safeTokens-context.ownTokens()
	}
	context.safe = safe
}
