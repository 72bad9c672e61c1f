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
