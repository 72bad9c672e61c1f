package forecast

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// How tightly a pool really packs shows only in a cut that needs its fewest instances. Slow hosts or a slow network make gates
// decline more, and what overflows keeps closed instances awake. A drain takes those for work that is about to end, so the errors
// at Soon hardly show them. See journal/learning-the-floor.md.

const (
	// An error is learned over floorS, and forgotten over forgetFloorS.
	floorS, forgetFloorS = 20.0, 3600.0
	// A pool is at its floor if over tightShare of the last few seconds' plans have had no instance to spare for it.
	tightShare = 0.5
	// A forecast is checked only if the fewest instances have since stayed within sameWorkShare, or within one, so that the work is the same.
	sameWorkShare = 0.05
)

// floorChecks has what a pool in a cut was forecast to draw a deadline later, on its fewest instances.
type floorChecks struct {
	// pending has one for each second.
	pending []floorCheck
	tight   float64
}

type floorCheck struct {
	expectation
	fewest float64
}

// CheckFloor follows Expect in a cut, and turns the pool's LooseShare loop. tight is set if the plan has no instance to spare for it.
func (f *Forecaster) CheckFloor(p *Pool, fewest Allocation, tight bool) {
	w, loose, count := &f.Errors.pools[p.ID], &f.Errors.LooseShare[p.ID], float64(fewest.Busy[p.ID])
	checks, share := &w.floor, 0.0
	if tight {
		share = 1
	}
	numeric.Approach(&checks.tight, share, f.ElapsedS, DeadlineS/2)
	for ; len(checks.pending) > 0 && checks.pending[0].dueS <= f.NowS; checks.pending = checks.pending[1:] {
		made := &checks.pending[0]
		if made.dueS < f.NowS-1 || math.Abs(count-made.fewest) > max(sameWorkShare*count, 1) {
			continue
		}
		// The part of an error that the forecast's own margins cover is not learned.
		errorW := w.drawnW - made.watts.Mean - max(made.watts.Deviation(), p.WakeW())
		if checks.tight > tightShare || errorW < 0 { // a pool with instances to spare draws more because steering wants it to
			instances := *loose*count + numeric.Ratio(errorW, p.WakeW())/floorS
			*loose = numeric.Ratio(numeric.Clamp(instances, 0, float64(max(fewest.Idle(p), 0))), count)
		}
	}
	if f.Fresh {
		fewest.Deepest = true
		checks.pending = append(checks.pending, floorCheck{expectation{f.NowS + DeadlineS, f.PoolW(p, fewest, HorizonAt(DeadlineS))}, count})
	}
}

// looseW is the power of the instances that LooseShare counts, at any horizon but Soon.
func (past *PastErrors) looseW(p *Pool, a Allocation, h Horizon) float64 {
	if !a.Deepest {
		return 0
	}
	loose := min(past.LooseShare[p.ID]*float64(a.Busy[p.ID]), float64(max(a.Idle(p), 0)))
	return loose * min(HorizonsS[h]/DeadlineS, 1) * p.WakeW()
}
