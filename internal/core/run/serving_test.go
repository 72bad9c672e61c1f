package run_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/core/run"
)

func TestOlderAnswersDoNotVouchForAnEngineThatEndsNewOnes(t *testing.T) {
	for draining, want := range map[bool]fleet.Cause{true: fleet.CauseEngineFailed, false: fleet.CauseErrored} {
		r := newRig(t, countsTokens)
		r.start(plain, streaming)
		r.broken = draining
		j := r.start(plain, nothing)
		r.breaks(j, run.Blank)
		assert.True(t, r.open.Strict)
		r.endsWithin(0.2, j, want)
		assert.Equal(t, !draining, r.Up())
	}
}

func TestAnEngineThatRefusesEverythingIsOutUnlessItIsBusy(t *testing.T) {
	for busy, want := range map[bool]health.State{true: health.Up, false: health.Broken} {
		r := newRig(t, countsTokens)
		if busy {
			r.start(run.Work{Unstreamed: true}, withholding)
		}
		r.refuses = true
		for range 3 {
			r.breaks(r.start(plain, nothing), run.Full)
			r.pass(0.5)
		}
		r.pass(6)
		assert.Equal(t, want, r.Health())
		r.refuses = false
		r.pass(1.2)
		assert.True(t, r.Up())
	}
}

func TestABufferOnTheWayFromAnEngineCostsNoRequest(t *testing.T) {
	const blockS, blockTokens = 1.75, 70
	eachMeter(t, func(t *testing.T, r *rig) {
		if r.meter == countsSteps { // only the first block can show the buffer, and until then the prompt seems overdue
			j := r.start(plain, withholding)
			r.pass(blockS)
			r.Heard(r.now.S, &j.Run, blockTokens)
			r.End(r.now, &j.Run, "")
		}
		for range 4 {
			first := r.start(plain, withholding)
			r.pass(blockS / 2)
			second := r.start(plain, withholding)
			for _, j := range []*job{first, second, first, second} {
				r.pass(blockS / 2)
				r.Heard(r.now.S, &j.Run, blockTokens)
			}
			for _, j := range []*job{first, second} {
				require.NotEqual(t, run.Ended, j.State(), j.Cause())
				r.End(r.now, &j.Run, "")
			}
		}
		assert.True(t, r.Buffered())
		assert.False(t, r.wasOut)

		r.start(plain, streaming)
		r.pass(0.2)
		assert.False(t, r.Buffered(), "the buffer has gone")
	})
}
