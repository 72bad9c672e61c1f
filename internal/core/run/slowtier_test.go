package run_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
)

// startLoad starts a turn whose context another engine has read. It waits in the engine's queue.
func (r *rig) startLoad() *job {
	const tokens = 60_000
	j, refusal := r.proposal(admit.Proposal{
		PromptTokens: tokens, Chain: make(prefix.Chain, prefix.Blocks(tokens)), Earlier: prefix.Read{Tokens: tokens - 500, Density: 1, Pool: fleet.Large},
		Passage: plan.Passage{Fetch: plan.Fetch{Share: 1, TokenS: 15e-6}},
	})
	require.Equal(r.t, fleet.Admitted, refusal)
	require.True(r.t, r.Commit(r.now, &j.Run, plain))
	j.doing, r.jobs = queueing, append(r.jobs, j)
	return j
}

func TestOnlyARunThatStillWaitsForASlowTierIsGivenUp(t *testing.T) {
	slow := plan.Held{Plan: &plan.Plan{SlowTier: true}}
	for name, c := range map[string]struct {
		meanwhile func(*rig, *job)
		want      fleet.Cause
	}{
		"it waits": {func(*rig, *job) {}, fleet.CauseCacheMissed},
		"it was passed over, and then its load failed": {func(r *rig, j *job) {
			r.Doubt(r.now)
			r.pass(0.5)
			j.doing = reading
		}, ""},
		"its load failed, and a canary waits behind it": {func(r *rig, j *job) {
			j.doing, r.slots, r.showsCanaries = reading, 1, true
			r.Doubt(r.now)
		}, ""},
	} {
		r := newRig(t, countsTokens)
		r.FollowPlan(slow)
		j := r.startLoad()
		r.pass(0.5)
		c.meanwhile(r, j)
		r.pass(5)
		assert.Equal(t, c.want, j.Cause(), name)
	}
}
