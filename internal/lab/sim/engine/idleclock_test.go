package engine

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

func TestALowIdleClockSavesPowerAndTakes150msToWake(t *testing.T) {
	for _, pool := range larkspur.Pools {
		truth := physics.Variant{IdleClock: "low"}.Of(physics.Larkspur())[pool]
		low, high, each := New(0, Config{Physics: truth}), New(0, Config{Physics: physics.Larkspur()[pool]}), float64(truth.Accelerators)
		delayS := func(atS float64) float64 {
			slow, quick := &Request{PromptTokens: 100, OutputTokens: 1}, &Request{PromptTokens: 100, OutputTokens: 1}
			require.NoError(t, low.Submit(atS, slow))
			require.NoError(t, high.Submit(atS, quick))
			low.AdvanceTo(atS + 0.5)
			high.AdvanceTo(atS + 0.5)
			return slow.FirstTokenS - quick.FirstTokenS
		}
		assert.InDelta(t, 72, low.PowerW(10)/each, 1e-9)
		assert.InDelta(t, 0.15, delayS(10), 1e-9)
		assert.InDelta(t, 124, low.PowerW(12.1)/each, 1)
		assert.InDelta(t, 0, delayS(12.1), 1e-9, "its clock is still up")
		assert.InDelta(t, 0.15, delayS(14.2), 1e-9)
		assert.InDelta(t, 72, low.PowerW(20)/each, 0.01)
	}
}
