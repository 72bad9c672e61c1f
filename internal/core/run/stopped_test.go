package run_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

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

func TestACrowdLeavesAHungEngineAtTheFirstTickPastItsGap(t *testing.T) {
	for steps := range 4 { // wherever its last token falls between two ticks
		r := newRig(t, noMetrics)
		for range 8 {
			r.start(plain, streaming)
		}
		r.pass(2 + float64(steps)*stepS)
		r.frozen = true
		tookS := r.endsWithin(2, r.jobs[0], fleet.CauseEngineSilent)
		assert.InDelta(t, 1.1, tookS, 0.051)
	}
}

func TestNoAnswerLeavesAStoppedEngineAheadOfTheRest(t *testing.T) {
	r := newRig(t, countsTokens)
	first := r.start(plain, streaming)
	r.pass(3)
	r.End(r.now, &first.Run, "")
	r.pass(60)
	var jobs []*job
	for range 4 {
		for range 2 {
			jobs = append(jobs, r.start(plain, streaming))
			jobs[len(jobs)-1].SetMovable(true)
		}
		r.pass(stepS)
	}
	r.frozen = true
	for _, j := range jobs {
		r.endsWithin(1.3, j, fleet.CauseEngineSilent)
	}
}
