package admit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/profiles"
)

// The engine slows while it is idle. The next measurement is mostly of the work before that.
func TestWorkFromBeforeAnIdleSpellEndsNoTrial(t *testing.T) {
	r, profile := newRig(plan.Open, 0), profiles.Larkspur(fleet.Large)
	run := func(slowdown float64, steps int) {
		for range steps {
			r.nowS += slowdown * profile.DecodeS(1)
			for _, ticket := range r.running {
				r.Tokens(r.nowS, ticket, 1)
			}
		}
	}
	short := admit.Proposal{PromptTokens: 10}
	r.start(short, 1)
	run(1, 50)
	r.Finish(r.nowS, r.running[0])
	r.running, r.nowS = nil, r.nowS+60

	r.start(short, 1)
	run(5, 1)
	assert.Less(t, r.Report(r.nowS).Slowdown, float32(1.1))
	r.start(short, 1)
	run(5, 25)
	assert.True(t, r.Lags(r.nowS, r.running[1]), "the second answer may leave too")
}

// Half of the long prompt's credit is the short one's, which books it only with its own first token.
func TestAShortPromptBehindALongOneDoesNotMakeAnEngineSeemSlow(t *testing.T) {
	r, profile := newRig(plan.Open, 0), profiles.Larkspur(fleet.Large)
	commit := func(promptTokens int) *admit.Ticket {
		ticket, refusal := r.proposal(admit.Proposal{PromptTokens: promptTokens})
		require.Equal(t, fleet.Admitted, refusal)
		r.Commit(r.nowS, ticket)
		return ticket
	}
	const longTokens, shortTokens = 8000, 200
	long, readS := commit(longTokens), profile.PrefillSpanS(0, longTokens)
	r.nowS += 0.95 * readS
	short := commit(shortTokens)
	r.nowS += 0.05*readS + profile.DecodeS(1)
	r.Tokens(r.nowS, long, 1)
	assert.Less(t, r.Report(r.nowS).Slowdown, float32(1.1))

	r.nowS += profile.PrefillSpanS(0, shortTokens) + profile.DecodeS(2)
	r.Tokens(r.nowS, short, 1)
	r.Tokens(r.nowS, long, 1)
	assert.InDelta(t, 1, r.Report(r.nowS).Slowdown, 0.1, "nor once all the credit is booked")
}
