package allocate

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
)

// wakingLimits keeps work away while a pool has less than its reserve awake and machines to wake, since they take minutes to return.
// The work that stays must fit on the instances that are awake, with room for a burst.
func (a *Allocator) wakingLimits() []Limit {
	const burstShare = 1.1
	short := func(p *forecast.Pool) bool { return p.Rest.Out > 0 && p.Rest.Lacking > 0 }
	if !slices.ContainsFunc(a.f.Pools, short) {
		return nil
	}
	d := &a.ladder
	may := func(l *lever) bool { return firm(l) && !l.Degrades }
	deepest := d.pull(d.only(d.most, may)).Moves
	fits := func(tried forecast.Allocation) bool {
		return !slices.ContainsFunc(a.f.Pools, func(p *forecast.Pool) bool {
			if !short(p) || len(p.Instances) == 0 {
				return false
			}
			needed := p.SteadyFewest(tried.Moves)
			return burstShare*needed > float64(len(p.Instances)) && needed > p.SteadyFewest(deepest)
		})
	}
	return []Limit{{ID: "waking machines", Feed: wholeSite, KW: steady(unboundedKW), may: may, fits: fits}}
}
