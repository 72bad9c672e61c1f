package allocate

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// flexible ranks the flows that may move to another pool by the energy that each of their requests would save there.
type flexible struct {
	classes int
	ranked  []movable
	// perS counts all flexible requests, whether or not moving them would save anything.
	perS float64
}

type movable struct {
	flow *forecast.Flow
	to   int
	// perS of its requests may move, and each saves savedJ.
	// They would fill so many of the other pool's instances, and fits is the share that can go.
	perS, savedJ, instances, fits float64
}

// guestShare is the most of a pool that may be filled by taking in flexible work, so that its own class keeps room for a burst.
const guestShare = 0.9

func rankFlexible(e *forecast.Estimate) flexible {
	ranking := flexible{classes: len(e.Classes)}
	for class, pools := range e.Classes {
		if len(pools) == 1 {
			continue
		}
		flows := slices.DeleteFunc(slices.Clone(e.Pools[pools[0]].Flows), func(f *forecast.Flow) bool { return int(f.ID.Class()) != class })
		for _, f := range flows {
			ranking.perS += f.Arriving.Requests
		}
		ranking.ranked = append(ranking.ranked, bestMove(e, flows, pools)...)
	}
	slices.SortStableFunc(ranking.ranked, func(a, b movable) int { return cmp.Compare(b.savedJ, a.savedJ) })

	spare := make([]float64, len(e.Pools))
	for id, p := range e.Pools {
		if len(p.Instances) > 0 {
			spare[id] = max(guestShare*float64(len(p.Instances))-p.InstancesFor(p.SteadyLoad(nil), p.PackedS()), 0)
		}
	}
	for at := range ranking.ranked {
		m := &ranking.ranked[at]
		m.fits = min(numeric.Ratio(spare[m.to], m.instances), 1)
		spare[m.to] -= m.fits * m.instances
	}
	return ranking
}

// bestMove finds the one later pool where a class saves most, and returns the flows that save anything there.
func bestMove(e *forecast.Estimate, flows []*forecast.Flow, pools []int) (best []movable) {
	bestW := 0.0
	for _, to := range pools[1:] {
		if len(e.Pools[pools[0]].Instances) == 0 || len(e.Pools[to].Instances) == 0 {
			continue
		}
		var moved []movable
		totalW := 0.0
		for _, f := range flows {
			load := f.Load(math.Inf(1)).Times(1 - f.FixedShare)
			fromW, _ := packedW(e.Pools[pools[0]], load)
			toW, instances := packedW(e.Pools[to], load)
			if fromW > toW {
				moved = append(moved, movable{flow: f, to: to, perS: load.Requests, savedJ: (fromW - toW) / load.Requests, instances: instances})
				totalW += fromW - toW
			}
		}
		if totalW > bestW {
			best, bestW = moved, totalW
		}
	}
	return best
}

// packedW is what a load adds to a pool's power when it is packed, and how many instances it then fills.
func packedW(p *forecast.Pool, load forecast.Load) (watts, instances float64) {
	instances = p.InstancesFor(load, p.PackedS())
	return instances*p.WakeW() + p.WorkW(load, instances, load.Running(&p.Profile, p.PackedS())), instances
}

// moves moves up to a share of flexible requests, from the top of the ranking.
func (r *flexible) moves(share float64) forecast.Moves {
	if share <= 0 || len(r.ranked) == 0 {
		return nil
	}
	moves, leftPerS := make(forecast.Moves, r.classes), share*r.perS
	for _, m := range r.ranked {
		move := &moves[m.flow.ID.Class()]
		moved := numeric.Clamp(numeric.Ratio(leftPerS, m.perS), 0, m.fits)
		move.To, move.ByTier[m.flow.ID.Tier()] = m.to, float32(moved)
		leftPerS -= moved * m.perS
	}
	return moves
}

// most is the greatest share that moves can move.
func (r *flexible) most() (share float64) {
	for _, m := range r.ranked {
		share += m.fits * numeric.Ratio(m.perS, r.perS)
	}
	return share
}
