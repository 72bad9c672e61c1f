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
	if !p.Priced {
		return roomy
	}
	all, busy := float64(len(p.Instances)), float64(max(p.Busy, roomy))
	for range 3 { // packing slows the tied turns, so that more of them run at once
		tiedShare := -math.Expm1(-p.Tied.Exposure * numeric.Ratio(p.HeldTokens(moves, busy), p.Tied.HeldTokens))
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
