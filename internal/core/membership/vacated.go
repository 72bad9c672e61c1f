package membership

import (
	"maps"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// contexts has an entry for each pool that has instances, in order of name. Prefill workers end no answer, so they do not count.
func (r *Record) contexts() (contexts []plan.PoolContext) {
	longest := map[fleet.Pool]int{}
	for i := range r.Gates {
		for index := range r.Gates[i].Instances {
			if in := &r.Gates[i].Instances[index]; !in.Pool.Prefills() {
				longest[in.Pool] = max(longest[in.Pool], in.Profile.ContextTokens)
			}
		}
	}
	for _, pool := range slices.Sorted(maps.Keys(longest)) {
		contexts = append(contexts, plan.PoolContext{Pool: pool, Tokens: longest[pool]})
	}
	return contexts
}

// noteVacated adds the pools that a change has emptied, and forgets those that have instances again. Past fleet.MaxPools it forgets the oldest.
func (r *Record) noteVacated(before []plan.PoolContext) {
	if len(r.Vacated)+len(before) == 0 {
		return
	}
	without := func(contexts, others []plan.PoolContext) []plan.PoolContext {
		return slices.DeleteFunc(slices.Clone(contexts), func(c plan.PoolContext) bool {
			return slices.ContainsFunc(others, func(other plan.PoolContext) bool { return other.Pool == c.Pool })
		})
	}
	vacated := without(append(without(r.Vacated, before), before...), r.contexts())
	// An empty list is nil, as it is once it has been read from a snapshot.
	r.Vacated = append([]plan.PoolContext(nil), vacated[max(len(vacated)-fleet.MaxPools, 0):]...)
}
