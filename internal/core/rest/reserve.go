package rest

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// A wrong reserve costs a whole wake's time of refusals, so no setting makes it thinner.
const (
	// aloneShare of all the site's own work must fit, as if every peer were lost.
	aloneShare = 1.1
	// burstShare of the work that is here must fit besides a lost rack, and alwaysShare of its recent peak at a site that always rests.
	burstShare, alwaysShare = 1.2, 1.7
	// leastInstances lets a pool with no work take a long prompt beside a short one.
	leastInstances = 2
	// needS is how long a need is averaged over. Admission's own room covers shorter bursts.
	needS = 30.0
	// peakMinutes is about the time of a wake, within which the reserve must cover any rise.
	peakMinutes = 10
	// A limit rests machines as far as the peak of ampleMinutes allows.
	ampleMinutes = 5
	// With no limit, machines rest only down to calmShare of what the peak of calmMinutes needs. Every wake may fail, and a need wanders
	// for longer than a wake takes.
	calmMinutes, calmShare = 20, 1.05
	// A rise counts for riseMemoryS, and as at most mostRise. A greater one is traffic that has begun, which no reserve covers.
	riseMemoryS, mostRise = 6 * 3600.0, 2.5
)

// Need counts the instances that a pool's work fills when it is packed.
type Need struct {
	// Own is all of the site's own work wherever it runs, less what can wait. Here is the work that runs here,
	// and Cut what would in the deepest cut.
	Own, Here, Cut float64
	// Paced is what keeps the latency allowances outside a cut. It leaves out readiness, for which no machine wakes.
	Paced float64
	// Cached are needed for the idle contexts that they hold. No machine rests past that, but none wakes for it under a limit.
	Cached float64
}

func (n Need) greater(other Need) Need {
	return Need{max(n.Own, other.Own), max(n.Here, other.Here), max(n.Cut, other.Cut), max(n.Paced, other.Paced), max(n.Cached, other.Cached)}
}

// Reserve follows one pool's need. A successor takes it over, so its fields keep their names.
type Reserve struct {
	Mean Need
	// Peaks has the highest Mean of each recent minute, the latest first.
	Peaks [calmMinutes]Need
	// Rise is the most by which the site's own work has lately passed its peak of a wake's time before, as a factor.
	Rise     float64
	WatchedS float64
}

// Follow takes the present need.
func (r *Reserve) Follow(elapsedS float64, now Need) {
	if math.Floor((r.WatchedS+elapsedS)/60) > math.Floor(r.WatchedS/60) {
		copy(r.Peaks[1:], r.Peaks[:])
		r.Peaks[0] = Need{}
	}
	r.WatchedS += elapsedS
	memoryS := min(needS, r.WatchedS/2)
	numeric.Approach(&r.Mean.Own, now.Own, elapsedS, memoryS)
	numeric.Approach(&r.Mean.Here, now.Here, elapsedS, memoryS)
	numeric.Approach(&r.Mean.Cut, now.Cut, elapsedS, memoryS)
	numeric.Approach(&r.Mean.Paced, now.Paced, elapsedS, memoryS)
	numeric.Approach(&r.Mean.Cached, now.Cached, elapsedS, memoryS)
	if r.WatchedS > needS {
		r.Peaks[0] = r.Peaks[0].greater(r.Mean)
	}
	numeric.Approach(&r.Rise, 1, elapsedS, riseMemoryS)
	if r.WatchedS > 2*60*peakMinutes {
		before := peakOf(r.Peaks[peakMinutes : 2*peakMinutes]).Own
		r.Rise = max(r.Rise, min((r.Mean.Own+leastInstances)/(before+leastInstances), mostRise))
	}
}

func peakOf(needs []Need) (peak Need) {
	for need := range slices.Values(needs) {
		peak = peak.greater(need)
	}
	return peak
}

// Keep is how many of a pool's instances stay awake. Machines wake under one figure and rest only down to a higher, so that noise switches none.
type Keep struct {
	// Least is the reserve, under which machines wake whatever the limits. A limit rests machines down to Ample.
	Least, Ample float64
	// Wanted are awake as far as the limits leave room, and machines rest down to Calm with no limit. Only Always makes these finite.
	Wanted, Calm float64
}

// Keep is the pool's reserve if losing a rack would take so many instances. pressed is set while a limit needs more machines to rest.
// Otherwise Ample is what it would be in the deepest cut, for the offer.
func (r *Reserve) Keep(mode Mode, pressed bool, rackInstances int) Keep {
	const ampleShare = 1.02
	recent := peakOf(r.Peaks[:peakMinutes]).greater(r.Mean)
	reserve := func(own, here, burst float64) float64 {
		return max(aloneShare*own, max(max(burst, r.Rise)*here, leastInstances)+float64(rackInstances))
	}
	// The work that is here falls as a cut begins, so its peak says nothing of the hold.
	here := r.Mean.Here
	if !pressed {
		here = min(here, r.Mean.Cut)
	}
	keep := Keep{Least: reserve(r.Mean.Own, r.Mean.Here, burstShare), Ample: max(ampleShare*reserve(max(peakOf(r.Peaks[:ampleMinutes]).Own, r.Mean.Own), here, burstShare), r.Mean.Cached)}
	keep.Wanted, keep.Calm = math.Inf(1), math.Inf(1)
	if r.WatchedS < 2*needS {
		keep.Ample = math.Inf(1)
	}
	if mode == Always {
		wanted := func(peak Need) float64 {
			return max(reserve(peak.Own, max(peak.Own, peak.Here), alwaysShare), peak.Paced, peak.Cached)
		}
		keep.Wanted = wanted(recent)
		if r.WatchedS >= 60*peakMinutes {
			keep.Calm = calmShare * wanted(peakOf(r.Peaks[:]).greater(recent))
		}
	}
	return keep
}
