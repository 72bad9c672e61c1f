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
	// A forecast is checked only if the fewest instances have since stayed within sameWorkShare, or within one, so that the work is the same.
	sameWorkShare = 0.05
)

// floorChecks has what a pool in a cut was forecast to draw a deadline later, on its fewest instances.
type floorChecks struct {
	// pending has one for each second.
	pending []floorCheck
}

type floorCheck struct {
	expectation
	fewest float64
	// spare is the most instances that any plan since has opened beyond its need.
	spare int
}

// CheckFloor follows Expect in a cut, and turns the pool's LooseShare loop. spare is how many instances the plan opens beyond its need.
func (f *Forecaster) CheckFloor(p *Pool, fewest Allocation, spare int) {
	w, loose, count := &f.Errors.pools[p.ID], &f.Errors.LooseShare[p.ID], float64(fewest.Busy[p.ID])
	checks := &w.floor
	for i := range checks.pending {
		checks.pending[i].spare = max(checks.pending[i].spare, spare)
	}
	for ; len(checks.pending) > 0 && checks.pending[0].dueS <= f.NowS; checks.pending = checks.pending[1:] {
		made := &checks.pending[0]
		if made.dueS < f.NowS-1 || math.Abs(count-made.fewest) > max(sameWorkShare*count, 1) {
			continue
		}
		// The part of an error that the forecast's own margins cover is not learned.
		errorW := w.drawnW - made.watts.Mean - max(made.watts.Deviation(), p.WakeW())
		if errorW > 0 { // Nor is the part that steering asked for. One plan with spare instances can keep them awake for a whole deadline.
			errorW = max(errorW-float64(made.spare)*p.WakeW(), 0)
		}
		instances := *loose*count + numeric.Ratio(errorW, p.WakeW())/floorS
		*loose = numeric.Ratio(numeric.Clamp(instances, 0, float64(max(fewest.Idle(p), 0))), count)
	}
	if f.Fresh {
		fewest.Deepest = true
		checks.pending = append(checks.pending, floorCheck{expectation{f.NowS + DeadlineS, f.PoolW(p, fewest, HorizonAt(DeadlineS))}, count, max(spare, 0)})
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
