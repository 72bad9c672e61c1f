package offer

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// countRevisions counts a pool's instances of one profile by their revisions.
func countRevisions(machines []alike, pool fleet.Pool, profile string) map[string]int {
	counts := map[string]int{}
	for _, m := range machines {
		for _, engine := range m.Engines {
			if engine.Pool == pool && engine.Profile == profile && engine.Revision != "" {
				counts[engine.Revision] += m.count
			}
		}
	}
	return counts
}

// addCanaries gives one of the part's pools its weights, since only the heaviest revision can be cut. A revision has the instances
// that the config gives it. With none, its gates must name it, and it is taken to have its weight's share.
func (p *Part) addCanaries(pool larkspur.Pool, shares map[string]float64, revisions map[string]int) {
	weights := fleet.NewWeights(shares)
	if weights == nil {
		return
	}
	if p.revisions == nil {
		p.revisions, p.Settings.Canaries = map[record.Instance]string{}, map[fleet.Pool]map[string]float64{}
	}
	p.Settings.Canaries[pool.Name()] = shares
	counts := make([]int, len(weights))
	for revision, count := range revisions {
		counts[weights.Of(revision)] += count
	}
	size, next := p.Fleet.Instances(pool), 0
	for at, weight := range weights[:len(weights)-1] {
		if counts[at] == 0 {
			counts[at] = int(math.Ceil(weight.Share * float64(size)))
		}
		for end := min(next+counts[at], size); next < end; next++ {
			p.revisions[record.Instance{Pool: pool, Index: next}] = weight.Name
		}
	}
}
