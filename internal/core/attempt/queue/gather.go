package queue

import "math"

// A stuck request may fit nowhere, or only need more room than lower priorities ever leave free at once. The only way to tell is to let
// theirs end. So once the pool has been too full for a lower request, none passes the stuck ones until those that it runs have ended.

const (
	// stalledGatherS with no end shows that those which still run are too long to wait for. Later waits leave them out.
	stalledGatherS = 30.0
	// The stuck requests have lastTriesS to take the room that the last end has freed.
	lastTriesS = 2 * restS
	// A request that was stuck and has started makes room for the next when it ends, so it counts as of the lowest rank.
	onceStuckRank = math.MaxUint8
)

// gathering counts, by rank, the requests that a queue has started since it last let lower priorities pass.
type gathering map[uint8]*rankRuns

type rankRuns struct {
	running int
	// full is set once one has found no room. changedS is the last time of that, or of an end.
	full     bool
	changedS float64
}

func (g gathering) of(rank uint8) *rankRuns {
	if g[rank] == nil {
		g[rank] = new(rankRuns)
	}
	return g[rank]
}

// holdsBelow reports whether the priorities under a rank must let room gather for its stuck requests.
func (g gathering) holdsBelow(nowS float64, rank uint8) bool {
	var all rankRuns
	for lower, runs := range g {
		if lower > rank {
			all = rankRuns{all.running + runs.running, all.full || runs.full, max(all.changedS, runs.changedS)}
		}
	}
	if !all.full {
		return false
	}
	if nowS < all.changedS+lastTriesS || all.running > 0 && nowS < all.changedS+stalledGatherS {
		return true
	}
	clear(g)
	return false
}
