package planner

import (
	"cmp"
	"slices"
	"sort"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// class is a latency target, and the pools that may serve it in order of preference.
type class struct {
	pools  []int
	target fleet.Target
}

// move sends a share of a class's requests to a pool other than its first.
type move struct {
	To    int
	Share float64
}

// moves has one entry a class, or none.
type moves []move

func (m moves) times(share float64) moves {
	m = slices.Clone(m)
	for class := range m {
		m[class].Share *= share
	}
	return m
}

// named is how a plan gives moves.
func (p *Planner) named(m moves) (named plan.Moves) {
	for class, moved := range m {
		if moved.Share > 0 {
			if named == nil {
				named = plan.Moves{}
			}
			named[p.settings.Classes[class].Name] = plan.Move{To: p.pools[moved.To].name, Share: moved.Share, ByTier: p.byTier(class, moved.Share)}
		}
	}
	return named
}

// most is the greatest share that any class moves.
func (m moves) most() (share float64) {
	for _, moved := range m {
		share = max(share, moved.Share)
	}
	return share
}

// allocation is how many instances of each pool take work, and where flexible work goes.
type allocation struct {
	count []int
	moves moves
}

func (p *Planner) demand(id int, m moves) demand {
	d := make(demand, len(p.classes)*estimate.TierCount)
	for at, c := range p.classes {
		var moved move
		if at < len(m) {
			moved = m[at]
		}
		if c.pools[0] != id && moved.To != id {
			continue
		}
		for tier, share := range p.byTier(at, moved.Share) {
			if c.pools[0] == id {
				share = 1 - share
			}
			d[at*estimate.TierCount+tier] = float64(share)
		}
	}
	return d
}

// byTier divides a share of a class's requests among its tiers, those that run longest first.
func (p *Planner) byTier(class int, share float64) []float32 {
	shares := make([]float32, estimate.TierCount)
	if share <= 0 {
		return shares
	}
	var requests [estimate.TierCount]float64
	left := 0.0
	for _, f := range p.traffic.Flows {
		if int(f.ID.Class()) == class {
			requests[f.ID.Tier()] = f.Requests
			left += share * f.Requests
		}
	}
	for tier := estimate.TierCount - 1; tier >= 0 && left > 0; tier-- {
		shares[tier] = float32(min(left/requests[tier], 1))
		left -= requests[tier]
	}
	return shares
}

func (p *Planner) allocate(m moves, count func(*pool) int) allocation {
	a := allocation{count: make([]int, len(p.pools)), moves: m}
	for id, pool := range p.pools {
		a.count[id] = count(pool)
	}
	return a
}

func (p *Planner) everything() allocation {
	return p.allocate(nil, func(pool *pool) int { return len(pool.usable) })
}

// aheadS is how far ahead the awake instances have room. Work on them takes about that long to give way.
const aheadS = 2 * deadlineS

// fewest packs work as tightly as latency targets allow.
func (p *Planner) fewest(m moves) allocation { return p.fewestAt(aheadS, m) }

// fewestAt does so for the work that there will be at one of the outlook's horizons.
func (p *Planner) fewestAt(horizonS float64, m moves) allocation {
	drains := p.outlook.drainsAt(max(horizonS, aheadS))
	return p.allocate(m, func(pool *pool) int { return pool.fewest(&drains[pool.id], p.demand(pool.id, m)) })
}

// finestFirst orders the pools by what it costs to wake an instance.
func (p *Planner) finestFirst() []*pool {
	return slices.SortedStableFunc(slices.Values(p.pools), func(a, b *pool) int { return cmp.Compare(a.wakeW(), b.wakeW()) })
}

// between gives each pool the same share of the instances that it has beyond the least.
func (p *Planner) between(least allocation, share float64) allocation {
	return p.allocate(least.moves, func(pool *pool) int {
		return least.count[pool.id] + int(share*float64(len(pool.usable)-least.count[pool.id]))
	})
}

// forecastKW is facility power under an allocation, before cooling moves, at the horizon of drains, which has one a pool.
func (p *Planner) forecastKW(drains []drain, a allocation) float64 {
	watts := 0.0
	for id, pool := range p.pools {
		// Instances that were lost or gained since the drain was made keep their power.
		watts += pool.forecastW(&drains[id], a.count[id], p.demand(pool.id, a.moves)) - pool.usableW + pool.keepers.changeW() + float64(len(pool.usable)-drains[id].count)*pool.MeanW
	}
	if p.contact.cutOff {
		watts -= 1000 * p.power.SilentKW // the drains start from the last reports, and so does usableW
	}
	return p.power.KWIf(watts / 1000)
}

// drainsAt forecasts every pool's present work at one horizon. The result is valid until the next call.
func (p *Planner) drainsAt(horizonS float64) []drain {
	for id, pool := range p.pools {
		p.drains[id].horizonS = horizonS
		pool.forecastDrains(p.stepAtS, &p.drains[id])
	}
	return p.drains
}

// roomiest returns the allocation with most instances for which within holds.
func (p *Planner) roomiest(least allocation, within func(allocation) bool) allocation {
	const steps = 1 << 12
	step := mostWithin(0, steps, func(step int) bool { return within(p.between(least, float64(step)/steps)) })
	return p.between(least, float64(step)/steps)
}

// bestMoves chooses, class by class, the pool and the share with which the packed site draws least.
func (p *Planner) bestMoves() moves {
	cost := func(m moves) (kw float64, fits bool) {
		var least allocation
		for _, horizonS := range []float64{deadlineS, heldFromS, heldForS} {
			least = p.fewestAt(horizonS, m)
			kw += p.forecastKW(p.outlook.drainsAt(horizonS), least)
		}
		return kw, !slices.ContainsFunc(m, func(moved move) bool {
			return moved.Share > 0 && least.count[moved.To] >= len(p.pools[moved.To].usable)
		})
	}
	best := make(moves, len(p.classes))
	bestKW, _ := cost(best)
	for at, c := range p.classes {
		for _, to := range c.pools[1:] {
			for tenth := 1; tenth <= 10; tenth++ {
				tried := slices.Clone(best)
				tried[at] = move{to, float64(tenth) / 10}
				kw, fits := cost(tried)
				if !fits {
					break
				}
				if kw < bestKW {
					best, bestKW = tried, kw
				}
			}
		}
	}
	return best
}

// mostWithin is the largest n from low to high for which within holds, or low if there is none.
func mostWithin(low, high int, within func(n int) bool) int {
	return low + sort.Search(high-low, func(above int) bool { return !within(low + above + 1) })
}
