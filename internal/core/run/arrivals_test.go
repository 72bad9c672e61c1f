package run_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/run"
)

func TestOnlyRequestsThatTheEngineTakesAreReportedAsArrivals(t *testing.T) {
	reject := func(r *rig, j *job) { r.End(r.now, &j.Run, fleet.CauseRejected) }
	for name, c := range map[string]struct {
		promptTokens, reportsFirst int
		then                       func(*rig, *job)
		want                       int
	}{
		"a short one, rejected at once":    {100, 0, reject, 0},
		"a short one, rejected in a while": {100, 1, reject, 0},
		"a short one that is answered":     {100, 1, func(r *rig, j *job) { r.Heard(r.now.S, &j.Run, 1) }, 1},
		"a long one, rejected in a while":  {100_000, 5, reject, 0},
		"a long one that is answered":      {100_000, 1, func(r *rig, j *job) { r.Heard(r.now.S, &j.Run, 1) }, 1},
		"a long one whose client leaves":   {100_000, 1, func(r *rig, j *job) { r.End(r.now, &j.Run, fleet.CauseAbandoned) }, 1},
		"a long one that is still read":    {100_000, 12, func(*rig, *job) {}, 1},
	} {
		r, arrivals := newRig(t, countsTokens), 0
		report := func() {
			r.now.S += 0.2
			arrivals += len(r.account.Report(r.now.S).Started)
		}
		j, refusal := r.proposal(admit.Proposal{PromptTokens: c.promptTokens})
		require.Equal(t, fleet.Admitted, refusal, name)
		require.True(t, r.Commit(r.now, &j.Run, run.Work{}), name)
		for range c.reportsFirst {
			report()
		}
		c.then(r, j)
		report()
		assert.Equal(t, c.want, arrivals, name)
	}
}
