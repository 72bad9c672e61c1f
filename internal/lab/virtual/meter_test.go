//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

func TestAShortSplitDoesNotMakeASoundMeterSuspect(t *testing.T) {
	t.Parallel()
	for _, atS := range []float64{53, 70} {
		for seed := range uint64(3) {
			split := scenario.Event{AtS: atS, Isolate: scenario.Targets{"router/50%", "machine/50%"}, From: scenario.Targets{"all"}, BackAfterS: 3}
			seen := &witness{}
			_, err := virtual.Run(t.Context(), smallCut(t, seed+1, split), virtual.Options{Sink: seen})
			require.NoError(t, err)
			for _, status := range seen.statuses {
				if status.AtS > atS && !assert.Empty(t, status.Warnings, "a split at %v s, seed %d, at %.1f s", atS, seed+1, status.AtS) {
					break
				}
			}
		}
	}
}

// The meter steps down by a sixth of the cut while it gives no number, and comes back as power falls.
func TestAStepThatAnOutageHidesIsNotCreditedToCooling(t *testing.T) {
	t.Parallel()
	s, err := load(t, "conditions/random-faults", 0.04).Schedule(9000596)
	require.NoError(t, err)
	assert.Empty(t, overstatements(play(t, s)))
}
