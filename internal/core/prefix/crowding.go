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
	pushedFrom, depthTokens, wantedTokens := (1-contextShare)*c.reachTokens, float64(busyTokens), 0.0
	for _, context := range slices.Backward(c.idle) {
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
