package allocate

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Most of a cut's noise lasts a second or two: prompts come unevenly, and long contexts wake their homes. Closing an instance is too slow for that.
// But a prompt draws its power as soon as it starts, so a site that sends work away can offset the noise with the share that it sends.
// See journal/trimming-a-cut.md.

const (
	// The trim asks for trimGain times the present miss. A report, a plan and the accelerators' lag would make about twice that swing.
	trimGain = 1.5
	// The worst misses are several long conversations that begin together. From overDeviations over the target, further ones begin elsewhere.
	overDeviations = 1.5
	// A site that trims leases trimRoom more than its lever's use, so that it can trim both ways.
	trimRoom = 0.3
	// A trimmed cut's noise is measured over half of its hold so far, within these bounds. With a short memory, each burst would be followed by a cut too deep.
	leastTrimMemoryS, mostTrimMemoryS = 15.0, 300.0
	// That noise counts as at least leastNoiseShare of the forecast's, which follows a change in traffic sooner.
	leastNoiseShare = 0.5
)

// trim corrects a lever's use for the next plan, given the allocation that steering has chosen. It never goes under floor,
// since that would bring home work that an earlier tier needs away.
func (a *Allocator) trim(trimmer *lever, s *Steering, chosen forecast.Allocation, floor Uses, aimKW float64) plan.Trim {
	powerKW := func(use float64) float64 {
		chosen.Moves = a.ladder.pull(s.Uses.with(trimmer, use)).Moves
		return a.f.Power(chosen, forecast.Soon).Mean
	}
	use, most := s.Uses.of(trimmer), a.ladder.most.of(trimmer)
	usePerKW := numeric.Ratio(most, powerKW(0)-powerKW(most))
	trimmed := numeric.Clamp(use+trimGain*usePerKW*(a.f.Site.NowKW-aimKW), floor.of(trimmer), most)
	return plan.Trim{Share: float32(trimmed - use), Over: s.Arrived && a.f.Site.KW > aimKW+overDeviations*s.Noise.KW}
}

// Misses is how far a cut has lately been from its target. It is zero until the cut sends work away.
type Misses struct {
	// Moment is the mean fourth power of that distance in kW, which has been measured for AgeS.
	Moment, AgeS float64
}

// followNoise returns the standard deviation of a trimmed cut's power. The forecast's figure knows nothing of the trim, whose effect
// depends on the room that the lever has either way. So the cut goes by its own misses, starting from that figure and never passing it.
// No trim offsets an instance that a long prompt wakes, which is too rare to measure in a short hold. So wakeKW is a floor too.
func (m *Misses) followNoise(missKW, forecastKW, wakeKW, elapsedS float64) float64 {
	const normalMoment = 3 // a standard normal distribution's fourth
	untrimmed := normalMoment * math.Pow(forecastKW, 4)
	if m.Moment == 0 {
		m.Moment = untrimmed
	}
	m.AgeS += elapsedS
	numeric.Approach(&m.Moment, math.Pow(missKW, 4), elapsedS, numeric.Clamp(m.AgeS/2, leastTrimMemoryS, mostTrimMemoryS))
	m.Moment = min(m.Moment, untrimmed)
	return max(math.Pow(m.Moment/normalMoment, 0.25), leastNoiseShare*forecastKW, min(wakeKW, forecastKW))
}

// largestWakeKW is the most that one request can add by waking an instance.
func (a *Allocator) largestWakeKW() (kw float64) {
	for _, p := range a.f.Pools {
		kw = max(kw, p.WakeW()/1000)
	}
	return kw
}
