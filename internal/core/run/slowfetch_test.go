package run_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/run"
)

// fetch starts a run whose engine gives nothing until the test says that its context has come.
func (r *rig) fetch(work run.Work) *job {
	j, refusal := r.proposal(admit.Proposal{Workers: true, PromptTokens: 600})
	require.Equal(r.t, fleet.Admitted, refusal)
	require.True(r.t, r.Commit(r.now, &j.Run, work))
	require.True(r.t, r.Prefilled(r.now, &j.Run, 0))
	j.doing, r.jobs = queueing, append(r.jobs, j)
	return j
}

// greatestSlowdown passes time, and returns the most that the account took its engine to have slowed.
func (r *rig) greatestSlowdown(seconds float64) (most float32) {
	for untilS := r.now.S + seconds; r.now.S < untilS; r.pass(stepS) {
		most = max(most, r.account.Report(r.now.S).Slowdown)
	}
	return most
}

func TestAFetchThatStallsDoesNotMakeItsDecoderSeemSlow(t *testing.T) {
	for name, c := range map[string]struct {
		work   run.Work
		arrive doing
		// The count of tokens is judged only if the engine makes some.
		besideAnswer bool
	}{
		"a stream":              {plain, streaming, false},
		"an unstreamed request": {run.Work{Unstreamed: true}, withholding, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, countsTokens)
			earlier := r.start(plain, streaming)
			r.pass(3)
			if !c.besideAnswer {
				r.End(r.now, &earlier.Run, "")
			}
			before := r.greatestSlowdown(3)
			jobs := []*job{r.fetch(c.work), r.fetch(c.work), r.fetch(c.work)}
			during := r.greatestSlowdown(4)
			for _, j := range jobs {
				r.Fetched(r.now, &j.Run)
				j.doing = c.arrive
			}
			after := r.greatestSlowdown(3)
			assert.Less(t, max(during, after), 1.2*before)
		})
	}
}

// The stream is on trial, since its engine was idle. At some of these times its context comes just as it is about to leave.
func TestAStreamWhoseFetchEndsLateStaysOnItsDecoder(t *testing.T) {
	for steps := range 60 {
		r := newRig(t, countsTokens)
		earlier := r.start(plain, streaming)
		r.pass(3)
		r.End(r.now, &earlier.Run, "")
		before := r.greatestSlowdown(3)
		j := r.fetch(plain)
		j.SetMovable(true)
		r.pass(float64(steps) * stepS)
		left := j.State() == run.Ended
		r.Fetched(r.now, &j.Run)
		j.doing = streaming
		assert.Less(t, r.greatestSlowdown(2), 1.2*before, "after %d steps", steps)
		assert.Equal(t, left, j.State() == run.Ended, "after %d steps", steps)
	}
}

func TestASlowDecoderShowsInTheTokensAfterAFetch(t *testing.T) {
	r := newRig(t, countsTokens)
	r.slowdown = 4
	j := r.fetch(plain)
	require.True(t, r.Fetched(r.now, &j.Run))
	j.doing = streaming
	assert.Greater(t, r.greatestSlowdown(3), float32(4))
}
