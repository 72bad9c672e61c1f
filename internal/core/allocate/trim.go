package allocate

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// Most of a cut's noise lasts a second or two: prompts come unevenly, and keepers wake. Closing an instance is too slow for that.
// But a prompt draws its power as soon as it starts, so a site that sends work away can offset the noise with the share that it sends.
// See journal/trimming-a-cut.md.

const (
	// The trim asks for trimGain times the present miss. A report, a plan and the accelerators' lag would make about twice that swing.
	trimGain = 1.5
	// A site that trims leases trimRoom more than its lever's use, so that it can trim both ways.
	trimRoom = 0.3
	// A trimmed cut's noise is measured over half of its hold so far, within these bounds. With a short memory, each burst would be followed by a cut too deep.
	leastTrimMemoryS, mostTrimMemoryS = 15.0, 300.0
	// That noise counts as at least leastNoiseShare of the forecast's, which follows a change in traffic sooner.
	leastNoiseShare = 0.5
)

// Trim is the fast correction to the Away lever during a cut.
type Trim struct {
	// Share is added to the lever's use for one plan. It is negative while the site draws less than its target.
	Share float64
	// MissMoment is the mean fourth power of the site's recent distance from its target, in kW. It is 0 until the cut sends work away.
	MissMoment float64
	// AgeS is how long that has been measured.
	AgeS float64
}

// trimShare is the next plan's Trim.Share, for the allocation that steering has chosen. It never brings home work that a standing limit needs away.
func (a *Allocator) trimShare(chosen forecast.Allocation, missKW float64) float64 {
	uses := a.Steering.Uses
	powerKW := func(use float64) float64 {
		tried := uses
		tried[Away] = use
		chosen.Moves = a.moves(tried)
		return a.f.Power(chosen, forecast.Soon).Mean
	}
	usePerKW := numeric.Ratio(a.most[Away], powerKW(0)-powerKW(a.most[Away]))
	return numeric.Clamp(uses[Away]+trimGain*usePerKW*missKW, a.Standing.Uses[Away], a.most[Away]) - uses[Away]
}

// followNoise returns the standard deviation of a trimmed cut's power. The forecast's figure knows nothing of the trim, whose effect
// depends on the room that the lever has either way. So the cut goes by its own misses, starting from that figure and never passing it.
func (t *Trim) followNoise(missKW, forecastKW, elapsedS float64) float64 {
	const normalMoment = 3 // a standard normal distribution's fourth
	untrimmed := normalMoment * math.Pow(forecastKW, 4)
	if t.MissMoment == 0 {
		t.MissMoment = untrimmed
	}
	t.AgeS += elapsedS
	numeric.Approach(&t.MissMoment, math.Pow(missKW, 4), elapsedS, numeric.Clamp(t.AgeS/2, leastTrimMemoryS, mostTrimMemoryS))
	t.MissMoment = min(t.MissMoment, untrimmed)
	return max(math.Pow(t.MissMoment/normalMoment, 0.25), leastNoiseShare*forecastKW)
}
