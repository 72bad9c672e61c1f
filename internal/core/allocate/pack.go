package allocate

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// Packing keeps the same work on fewer instances. It costs only time a token, within the targets, so it is tried before any lever.
// It is also the fine control: the levers are pulled until the tightest packing would do, and packing then gives back what is to spare.

// pack is the roomiest allocation between two that draws at most mostKW at a horizon, or the tightest if none does.
func (a *Allocator) pack(least, most forecast.Allocation, h forecast.Horizon, mostKW float64) forecast.Allocation {
	return roomiest(least, most, func(tried forecast.Allocation) bool { return a.f.Power(tried, h).Mean <= mostKW })
}

// roomiest is the allocation between two that has most instances, of those for which within holds.
func roomiest(least, most forecast.Allocation, within func(forecast.Allocation) bool) forecast.Allocation {
	steps := 1
	for id := range least.Busy {
		steps += max(most.Busy[id]-least.Busy[id], 0)
	}
	return between(least, most, numeric.MostShare(steps, func(share float64) bool { return within(between(least, most, share)) }))
}

// between gives each pool the same share of the instances that it has in one allocation beyond another.
func between(least, most forecast.Allocation, share float64) forecast.Allocation {
	least.Busy = slices.Clone(least.Busy)
	for id := range least.Busy {
		least.Busy[id] += int(share * float64(max(most.Busy[id]-least.Busy[id], 0)))
	}
	return least
}

// each keeps a count of every pool's instances busy, and pulls no lever.
func (a *Allocator) each(count func(*forecast.Pool) int) forecast.Allocation {
	all := forecast.Allocation{Busy: make([]int, len(a.f.Pools))}
	for id, p := range a.f.Pools {
		all.Busy[id] = count(p)
	}
	return all
}

func (a *Allocator) everything() forecast.Allocation {
	return a.each(func(p *forecast.Pool) int { return len(p.Instances) })
}

// packedW is what a load adds to a pool's power when it is packed, and how many instances it then fills.
func packedW(p *forecast.Pool, load forecast.Load) (watts, instances float64) {
	return pacedW(p, load, p.PackedS())
}

// pacedW is the same on as many instances as keep a time a token.
func pacedW(p *forecast.Pool, load forecast.Load, tokenS float64) (watts, instances float64) {
	instances = p.InstancesFor(load, tokenS)
	return instances*p.WakeW() + p.WorkW(load, instances, load.Running(&p.Profile, tokenS)), instances
}
