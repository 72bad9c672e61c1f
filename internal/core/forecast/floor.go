package forecast

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// How tightly a site really packs shows only in a cut that needs the fewest instances. Slow hosts or a slow network make gates
// decline more, and what overflows keeps closed instances awake. A drain takes those for work that is about to end, so the errors
// at Soon hardly show them. See journal/learning-the-floor.md.

const (
	// An error is learned over floorS, and forgotten over forgetFloorS.
	floorS, forgetFloorS = 20.0, 3600.0
	// A pool is at its floor if over tightShare of the last few seconds' plans have given it no more than its fewest instances.
	tightShare = 0.5
	// A forecast is checked only if those have since stayed within sameWorkShare, or by one, since its work is then the same.
	sameWorkShare = 0.05
)

// Floor compares what a pool in a cut was forecast to draw a deadline later, on its fewest instances, with what it then drew.
type Floor struct {
	// LooseShare is how many more instances it has kept awake than were forecast, as a share of its fewest.
	LooseShare float64

	pending []floorExpectation
	tight   float64
}

type floorExpectation struct {
	expectation
	busy float64
}

// CheckFloor follows each Expect in a cut. The pool has been given busy instances.
func (f *Forecaster) CheckFloor(p *Pool, fewest Allocation, busy int) {
	floor, least, w := &f.Errors.Floors[p.ID], float64(fewest.Busy[p.ID]), &f.Errors.pools[p.ID]
	if !w.cutting {
		floor.pending, floor.tight = nil, 0
	}
	w.cut = true
	numeric.Approach(&floor.tight, min(max(least+1-float64(busy), 0), 1), f.ElapsedS, DeadlineS/2)
	for ; len(floor.pending) > 0 && floor.pending[0].dueS <= f.NowS; floor.pending = floor.pending[1:] { // one comes due each second
		made := &floor.pending[0]
		// The part of an error that the forecast's own margins cover is not learned.
		errorW := w.drawnW - made.watts.Mean - max(made.watts.Deviation(), p.WakeW())
		if math.Abs(least-made.busy) <= max(sameWorkShare*least, 1) && (floor.tight > tightShare || errorW < 0) {
			loose := floor.LooseShare*least + numeric.Ratio(errorW, p.WakeW())/floorS
			floor.LooseShare = numeric.Ratio(numeric.Clamp(loose, 0, float64(len(p.Instances))), least)
		}
	}
	if f.Fresh {
		fewest.Deepest = true
		floor.pending = append(floor.pending, floorExpectation{expectation{f.NowS + DeadlineS, f.PoolW(p, fewest, HorizonAt(DeadlineS))}, least})
	}
}

// looseW is the power of those instances at a horizon, in the deepest cut.
func (floor *Floor) looseW(p *Pool, a Allocation, h Horizon) float64 {
	if !a.Deepest {
		return 0
	}
	return min(floor.LooseShare*float64(a.Busy[p.ID]), float64(max(a.Idle(p), 0))) * min(HorizonsS[h]/DeadlineS, 1) * p.WakeW()
}
