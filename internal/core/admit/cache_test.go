package admit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestCacheHitsDoNotPassForAFastEngine(t *testing.T) {
	const stepS = 0.0165
	r := newRig(plan.Open, 0)
	for range 20 {
		ticket, refusal := r.proposal(admit.Proposal{PromptTokens: 10_000})
		require.Equal(t, fleet.Admitted, refusal)
		r.Commit(r.nowS, ticket)
		r.nowS += stepS // for a prompt that would take 0.7 s
		for range 100 {
			r.nowS += stepS
			r.Tokens(r.nowS, ticket, 1)
		}
		r.Finish(r.nowS, ticket)
		r.Report(r.nowS)
	}
	assert.InDelta(t, 1, r.Report(r.nowS).Slowdown, 0.02)
}
