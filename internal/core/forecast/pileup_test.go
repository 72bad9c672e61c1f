package forecast_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/forecast/forecasttest"
	"github.com/ebbgate/ebbgate/profiles"
)

func TestOnlyALongPromptNeedsAnInstanceToItself(t *testing.T) {
	large := forecasttest.Site(profiles.Larkspur, 10, 0).Pools[forecasttest.Large]
	assert.Zero(t, large.AloneS(7000))
	assert.InDelta(t, 2.8, large.AloneS(40_000), 1e-9)
}

func TestAPileUpOfLongPromptsHasAPoissonTail(t *testing.T) {
	e := forecasttest.Site(profiles.Larkspur, 2000, 0)
	large := e.Pools[forecasttest.Large]
	readingKW := (large.Profile.PrefillW - large.Profile.IdleW) / 1000
	// Each count is the last that is reached over 8.5 times in a million. A normal tail would end at 2.7 for a mean of 0.3.
	for mean, count := range map[float64]float64{0: 0, 0.3: 5, 3: 13, 99: 145, 101: 147, 1000: 1139} {
		large.LongPrompts = mean
		most := mean + forecaster(e).PileUpKW(forecast.Allocation{Busy: []int{0, 0}})/readingKW
		assert.InDelta(t, count+0.5, most, 0.5, "a mean of %v", mean)
	}
}

func TestAPileUpWakesOnlyWhatIsClosedAndNotKeptForBursts(t *testing.T) {
	e, closed := draining(200), forecast.Allocation{Busy: []int{20, 0}}
	flow := forecasttest.AddFlow(e, forecasttest.Fixed, 1, 20, 1000, 100)
	e.Pools[forecasttest.Large].LongPrompts = 1
	awakeKW := forecaster(e).PileUpKW(forecast.Allocation{Busy: []int{200, 0}})
	assert.Greater(t, forecaster(e).PileUpKW(closed), 2*awakeKW)

	flow.PrefillVariance = 1e10
	assert.InDelta(t, awakeKW, forecaster(e).PileUpKW(closed), 1e-9)
}

func TestALullInLongPromptsDoesNotShrinkThePileUp(t *testing.T) {
	pileUpKW := func(measured, windowS float64) float64 {
		e := forecasttest.Site(profiles.Larkspur, 2000, 0)
		large := e.Pools[forecasttest.Large]
		large.LongPrompts, large.LongWindowS = measured, windowS
		return forecaster(e).PileUpKW(forecast.Allocation{Busy: []int{0, 0}})
	}
	const trueMean, exact = 0.18, 0
	assert.GreaterOrEqual(t, pileUpKW(trueMean/3, 90), pileUpKW(trueMean, exact))
	assert.Less(t, pileUpKW(trueMean, 120), pileUpKW(trueMean, 30), "a longer watch needs less room")
	assert.Zero(t, pileUpKW(0, 90))
}
