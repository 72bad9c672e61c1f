package forecast

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/trial"
)

// A turn is tied to its home if moving its context costs more than waking that instance. Tied turns land on instances as if at
// random, whatever the plan says. Other work rides on the instances that they keep busy, and needs few of its own.

var (
	// pricedFill is the share of KV memory that a packed instance uses when each context takes about a sixth of it.
	// That is two thirds, of which a tenth is held by prompts that are being loaded or read.
	pricedFill  = trial.Knob("PRICED_FILL", 0.6)
	fewestShare = trial.Knob("FEWEST", 1)
)

// Tied describes a pool's tied turns. It is zero where a tier lets every context move.
type Tied struct {
	// Exposure is -ln of the share of instances that have none. It was measured while the pool's answers held HeldTokens.
	Exposure, HeldTokens float64
	// WorkShare is their share of the pool's work.
	WorkShare float64
}

// HeldTokens is the KV memory that the pool's answers take with some moves, on so many busy instances.
func (p *Pool) HeldTokens(moves Moves, busy float64) float64 {
	load := p.SteadyLoad(moves)
	return load.KVReads * min(load.TokenS(&p.Profile, busy), p.PerTokenS)
}

// withTied is the fewest busy instances, if so many would have the room for all the work.
func (p *Pool) withTied(roomy int, moves Moves) int {
	if !p.HasContexts {
		return roomy
	}
	all, busy := float64(len(p.Instances)), float64(max(p.Busy, roomy))
	for range 3 { // packing slows the tied turns, so that more of them run at once
		tiedShare := p.tiedShare(moves, busy)
		busy = max(tiedShare*all+(1-tiedShare)*(1-p.Tied.WorkShare)*float64(roomy), float64(roomy))
	}
	return int(math.Round(fewestShare * busy))
}

// fill is the share of its KV memory that a packed instance uses.
func (p *Pool) fill() float64 {
	if p.Priced {
		return pricedFill
	}
	return packedFill
}

// tiedShare of the instances have a tied turn, with so many busy.
func (p *Pool) tiedShare(moves Moves, busy float64) float64 {
	return -math.Expm1(-p.Tied.Exposure * numeric.Ratio(p.HeldTokens(moves, busy), p.Tied.HeldTokens))
}

// tiedVariance is that of the power of the instances that only tied turns keep awake. The deepest cut cannot offset it.
func (p *Pool) tiedVariance(a Allocation) float64 {
	if !p.HasContexts || a.Busy[p.ID] == 0 {
		return 0
	}
	share, busy := p.tiedShare(a.Moves, float64(a.Busy[p.ID])), float64(a.Busy[p.ID])
	return (float64(len(p.Instances)) - busy) * share * p.WakeW() * p.WakeW()
}

// LooseFactor is the power of the pool's work in its deepest cut, over what that would be if every context could move.
func (p *Pool) LooseFactor() float64 {
	roomy := p.SteadyFewest(nil)
	if !p.Priced || roomy < 1 {
		return 1
	}
	load := p.SteadyLoad(nil)
	watts := func(busy float64) float64 {
		return busy*p.WakeW() + p.WorkW(load, busy, load.Running(&p.Profile, p.PackedS()))
	}
	return watts(float64(p.withTied(int(roomy), nil))) / watts(roomy)
}

// tiedWakesW is what tied turns add by a horizon, by waking instances beyond those of an allocation and those that have yet to empty.
func (p *Pool) tiedWakesW(all, awake *remains, a Allocation, horizonS float64, soon bool) float64 {
	count, busy := float64(len(p.Instances)), float64(a.Busy[p.ID])
	if !p.HasContexts || p.Tied.Exposure == 0 || soon { // past errors correct steering's horizon
		return 0
	}
	steady := p.SteadyLoad(a.Moves)
	tokenS := min(steady.TokenS(&p.Profile, max(busy, all.busy)), p.PerTokenS)
	heldTokens := p.Coming(a.Moves, horizonS/tokenS).KVReads * tokenS
	share := -math.Expm1(-p.Tied.Exposure * numeric.Ratio(heldTokens, p.Tied.HeldTokens))
	return max(all.busy+share*(count-all.busy)-(busy+all.busy-awake.busy), 0) * p.WakeW()
}
