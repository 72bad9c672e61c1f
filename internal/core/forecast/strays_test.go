package forecast_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/forecast/forecasttest"
)

func TestContextsBesideLanesKeepClosedInstancesAwakeInTheDeepestCut(t *testing.T) {
	awake := func(open int, tiedShare, longContexts float64) float64 {
		f := withTiedTurns(tiedShare)
		p := f.Pools[forecasttest.Large]
		p.LongContexts = longContexts
		return 1000 * f.Power(forecast.Allocation{Busy: []int{open, 0}, Deepest: true}, forecast.Settled).Mean / p.WakeW()
	}
	assert.InDelta(t, 12, awake(100, 0, 12)-awake(100, 0, 0), 0.01, "each that is being read wakes one")
	assert.InDelta(t, 0.2*200*0.35, awake(100, 0.2, 0)-awake(100, 0, 0), 1)
	assert.InDelta(t, 5, awake(195, 0, 12)-awake(195, 0, 0), 0.01, "no more than are closed")
}

func TestTheFewestInstancesKeepNoRoomForBurstsOfContextsThatAreReadApart(t *testing.T) {
	fewest := func(hasContexts bool, restVariance, contextsVariance float64) int {
		f := withTiedTurns(0)
		p := f.Pools[forecasttest.Large]
		p.HasContexts = hasContexts
		p.Flows[0].PrefillVariance, p.Flows[0].ContextsVariance = restVariance+contextsVariance, contextsVariance
		return f.Fewest(forecast.Allocation{}, 0).Busy[p.ID]
	}
	const usual, bursty = 1e8, 1e10
	assert.Equal(t, fewest(true, usual, 0), fewest(true, usual, bursty))
	assert.Greater(t, fewest(true, bursty, 0), fewest(true, usual, 0)+10)
	assert.Equal(t, fewest(false, usual+bursty, 0), fewest(false, usual, bursty), "with no prices, the lanes take those prompts too")
}
