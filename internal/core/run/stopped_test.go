package run_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/run"
)

func TestAnEngineWhoseAnswersHaveAllStoppedTakesNothingUntilTheyGoOn(t *testing.T) {
	eachMeter(t, func(t *testing.T, r *rig) {
		for range 8 {
			r.start(plain, streaming)
		}
		r.pass(2)
		assert.False(t, r.Stopped())

		r.frozen = true
		r.pass(0.5)
		assert.True(t, r.Stopped())
		_, refusal := r.proposal(admit.Proposal{})
		assert.Equal(t, fleet.RefusedPrefill, refusal)

		r.frozen = false
		r.pass(2 * run.TickS)
		assert.False(t, r.Stopped())
		assert.Len(t, r.Runs(), 8)
	})
}

func TestAnswersThatAreLeftUnreadHaveNotStopped(t *testing.T) {
	r := newRig(t, noMetrics)
	for range 8 {
		r.start(plain, streaming)
	}
	r.pass(2)
	for _, j := range r.jobs {
		j.doing = withholding
		require.Greater(t, j.WholeSweeps(r.now.S), 3)
	}
	r.pass(0.4)
	assert.False(t, r.Stopped())
}
