package score

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// judgeRamp holds the site to its standing limit on how fast power may rise. No 10 s mean may be over an earlier one by more than
// that limit allows for the time between them, with 1% and the traffic's noise to spare. Such a rise breaks a promise,
// unless status reported it within those 10 s. Then it only misses a target.
func (s *Scorer) judgeRamp(r *Report) {
	upKWPerS := s.run.RampUpKWPerS
	if upKWPerS == 0 {
		return
	}
	reported := func(status record.Status) bool { return status.Ramp.ShortfallKW > 0 }
	// footKW is the least that any earlier mean allows, at footS.
	footKW, footS, missed := math.Inf(1), 0.0, false
	for fromS, meanKW := range s.power.movingMeans(settledS(&s.run), s.run.DurationS) {
		footKW, footS = min(footKW+upKWPerS*(fromS-footS), meanKW), fromS
		overKW := meanKW - footKW
		if overKW <= ceilingOver*meanKW+noiseKW(&s.run) {
			continue
		}
		toS := fromS + ceilingWindowS
		if claims := s.statusesIn(fromS, toS); !slices.ContainsFunc(claims, reported) && !s.unanswerable(claims, toS) {
			s.found.add(OverRamp, "power may rise by %.2f kW a second, but the mean from %.1f to %.1f s was %.1f kW over that, and status reported no shortfall",
				upKWPerS, fromS, toS, overKW)
		}
		footKW, missed = meanKW, true // a rise is counted once
	}
	if missed {
		r.miss(RampMissed, "power rose faster than the site's limit of %.2f kW a second", upKWPerS)
	}
}

// markRamping marks the seconds in which power was rising by at least half of what the site's ramp limit allows.
func (s seconds) markRamping(power series, run *record.Run) {
	if run.RampUpKWPerS == 0 {
		return
	}
	for atS := float64(ceilingWindowS); atS+ceilingWindowS <= run.DurationS; atS++ {
		riseKW := power.meanKW(atS, atS+ceilingWindowS) - power.meanKW(atS-ceilingWindowS, atS)
		if riseKW >= run.RampUpKWPerS*ceilingWindowS/2 {
			s.mark(atS-ceilingWindowS, atS+ceilingWindowS)
		}
	}
}
