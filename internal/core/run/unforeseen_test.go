package run_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/run"
)

// provenRig has an engine that has kept pace, and so can be found slow.
func provenRig(t *testing.T, m meter) *rig {
	r := newRig(t, m)
	first := r.start(plain, streaming)
	r.pass(3)
	r.End(r.now, &first.Run, "")
	return r
}

func TestAPromptFarPastItsEstimateIsNoSlowOrHungEngine(t *testing.T) {
	const tokens, readS = 100_000, 7
	for name, c := range map[string]struct {
		meter          meter
		reservesTokens int
	}{
		"memory is taken step by step": {meter: countsTokens},
		"memory is taken at once":      {meter: countsTokens, reservesTokens: tokens},
		"only steps are counted":       {meter: countsSteps},
	} {
		r := provenRig(t, c.meter)
		r.slots, r.reservesTokens = 1, c.reservesTokens // so a canary waits behind it
		long, behind := r.start(plain, reading), r.start(plain, queueing)
		behind.SetMovable(true)
		r.pass(1)
		_, refusal := r.proposal(admit.Proposal{})
		assert.Equal(t, fleet.RefusedPrefill, refusal, "%s: nothing more may queue behind it", name)

		r.pass(readS - 1)
		r.account.Counted(long.Ticket, tokens)
		long.doing, behind.doing = streaming, streaming
		r.pass(5)
		assert.Equal(t, run.Decoding, long.State(), "%s: %s", name, long.Cause())
		assert.Equal(t, run.Decoding, behind.State(), "%s: %s", name, behind.Cause())
		assert.False(t, r.wasOut, name)
	}
}

func TestAnAnswerStaysWhileAnUnforeseenPromptSlowsItsSteps(t *testing.T) {
	for name, c := range map[string]struct {
		media  bool
		tokens int
	}{
		"text":                               {tokens: 40_000},
		"an image that its count leaves out": {media: true, tokens: 20},
	} {
		r := provenRig(t, countsSteps)
		answer := r.start(plain, streaming)
		answer.SetMovable(true)
		long, _ := r.proposal(admit.Proposal{Media: c.media, LastResort: true})
		require.True(t, r.Commit(r.now, &long.Run, run.Work{Media: c.media}))
		long.doing, r.jobs, r.slowdown = reading, append(r.jobs, long), 7
		r.pass(3)
		r.account.Counted(long.Ticket, c.tokens)
		long.doing, r.slowdown = streaming, 0
		r.pass(stepS)
		if !c.media {
			assert.InDelta(t, 1.4, r.account.Report(r.now.S).Slowdown, 0.2, "the rig's own, once the prompt is counted")
		}
		r.pass(5)
		assert.Equal(t, run.Decoding, answer.State(), "%s: %s", name, answer.Cause())
	}
}

func TestTheDensestTextIsNoHungEngineThatShowsNothing(t *testing.T) {
	const estimate, readS = 20_000, 4 * 20_000 * 0.00007
	r := newRig(t, noMetrics)
	dense, _ := r.proposal(admit.Proposal{PromptTokens: estimate})
	require.True(t, r.Commit(r.now, &dense.Run, plain))
	r.frozen = true
	assert.Greater(t, r.endsWithin(8, dense, fleet.CauseEngineSilent), readS)
}

func TestAnothersWorkIsNoSlowEngine(t *testing.T) {
	r := provenRig(t, countsTokens)
	r.jobs = append(r.jobs, &job{doing: withholding}, &job{doing: withholding})
	r.pass(4)
	r.slowdown = 4
	j := r.start(plain, streaming)
	j.SetMovable(true)
	r.pass(5)
	assert.Equal(t, run.Decoding, j.State(), j.Cause())
}

func TestRoomIsKeptForARareDoubtfulPromptToBeLong(t *testing.T) {
	stranger := (*estimate.Table)(nil).Predict("large", &estimate.Traits{}, 20)
	for name, doubtful := range map[string]admit.Proposal{"an image": {Media: true}, "a new sender's": {Expect: stranger}} {
		r := newRig(t, countsTokens)
		kept := 0
		for range 20 {
			first, _ := r.proposal(doubtful)
			second, _ := r.proposal(admit.Proposal{})
			if second == nil {
				kept++
				second, _ = r.proposal(admit.Proposal{LastResort: true})
			}
			require.NotNil(t, second, "%s: nobody is refused for it", name)
			require.True(t, r.Commit(r.now, &first.Run, plain)) // one that is never committed does not count
			r.End(r.now, &first.Run, fleet.CauseAbandoned)
			r.End(r.now, &second.Run, fleet.CauseReservationLost)
		}
		assert.Equal(t, 3, kept, name)
	}
}

func TestABatchIsAdmittedByItsWholeLength(t *testing.T) {
	r := newRig(t, countsTokens)
	batch, _ := r.proposal(admit.Proposal{PromptTokens: 131_000, WholeTokens: 400_000, Batch: true})
	require.True(t, r.Commit(r.now, &batch.Run, tools))
	batch.doing, r.jobs = reading, append(r.jobs, batch)
	r.pass(25)
	_, refusal := r.proposal(admit.Proposal{LastResort: true})
	assert.True(t, refusal.Overload())
	assert.Equal(t, run.Prefilling, batch.State(), batch.Cause())
}

func TestAMovedAnswerLeavesASecondHungEngineAsSoonAsTheFirst(t *testing.T) {
	for silences, wantS := range map[int]float64{1: 1.4, 2: 2.8} {
		r := newRig(t, countsTokens)
		r.frozen = true
		assert.InDelta(t, wantS, r.endsWithin(4, r.start(run.Work{Silences: silences}, nothing), fleet.CauseEngineSilent), 0.2)
	}
}

// An idle accelerator may drop its clock, and then takes about 150 ms to wake. That is once for each idle spell, and says nothing of its speed.
func TestASlowWakeIsNoSlowEngine(t *testing.T) {
	for _, firstLeftS := range []float64{0.55, 0.65, 0.75} {
		r := provenRig(t, countsTokens)
		r.pass(5)
		j, _ := r.proposal(admit.Proposal{FirstLeftS: firstLeftS})
		require.True(t, r.Commit(r.now, &j.Run, plain))
		j.SetMovable(true)
		r.jobs, r.frozen = append(r.jobs, j), true
		r.pass(0.15)
		r.frozen = false
		r.pass(0.5)
		assert.InDelta(t, 1.5, r.account.Report(r.now.S).Slowdown, 0.1, "the rig's own")
		r.pass(3)
		assert.Equal(t, run.Decoding, j.State(), "%s, with %v s left", j.Cause(), firstLeftS)
	}
}
