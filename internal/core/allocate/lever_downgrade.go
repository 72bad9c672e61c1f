package allocate

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// downgradeLever sends flexible requests to a later pool of their class. Its use is a share of all flexible requests.
// It is let go slowly, so that conversations seldom change model.
func downgradeLever() *lever {
	// The heaviest reserveShare of flexible requests hold nearly all the contexts that a lost rack would have read again.
	const reserveShare = 0.3
	ranking := &flexible{}
	return &lever{
		name: "downgrade", harm: 60, undoS: 50, Traits: Traits{Degrades: true, reserveUse: reserveShare},
		// The first steps are small, since the first few requests are most of the work.
		next:  func(use float64) float64 { return max(0.04, 1.7*use) },
		tell:  func(use float64, routing *Routing) { routing.LaterPool = use },
		weigh: ranking.weigh, pull: ranking.pull,
	}
}

// flexible ranks the flows that may move to another pool by the energy that each of their requests would save there.
type flexible struct {
	ranked []movable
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

func (r *flexible) weigh(e *forecast.Estimate) (most float64) {
	*r = flexible{}
	for class, pools := range e.Classes {
		if len(pools) == 1 {
			continue
		}
		flows := slices.DeleteFunc(slices.Clone(e.Pools[pools[0]].Flows), func(f *forecast.Flow) bool {
			return int(f.ID.Class()) != class || f.ID.Waits() // those are all waiting by the time that this lever is pulled
		})
		for _, f := range flows {
			r.perS += f.Arriving.Requests
		}
		r.ranked = append(r.ranked, bestMove(e, flows, pools)...)
	}
	slices.SortStableFunc(r.ranked, func(a, b movable) int { return cmp.Compare(b.savedJ, a.savedJ) })

	spare := make([]float64, len(e.Pools))
	for id, p := range e.Pools {
		spare[id] = spareInstances(p)
	}
	for at := range r.ranked {
		m := &r.ranked[at]
		m.fits = min(numeric.Ratio(spare[m.to], m.instances), 1)
		spare[m.to] -= m.fits * m.instances
		most += m.fits * numeric.Ratio(m.perS, r.perS)
	}
	return most
}

// pull moves up to a share of flexible requests, from the top of the ranking.
func (r *flexible) pull(_ *forecast.Estimate, share float64, a *forecast.Allocation) {
	leftPerS := share * r.perS
	for _, m := range r.ranked {
		moved := numeric.Clamp(numeric.Ratio(leftPerS, m.perS), 0, m.fits)
		leftPerS -= moved * m.perS
		move := &a.Moves[m.flow.ID]
		// A plan gives the share as a float32.
		move.To, move.Given = m.to, float64(float32(moved))*(1-m.flow.FixedShare)*(1-move.Taken)
		move.Taken += move.Given
	}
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
			fromW, toW := 1000*PackedKW(e.Pools[pools[0]], load), 1000*PackedKW(e.Pools[to], load)
			if fromW > toW {
				instances := e.Pools[to].InstancesFor(load, e.Pools[to].PackedS())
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
