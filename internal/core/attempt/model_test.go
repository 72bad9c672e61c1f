package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A machine may have been given another model since the router's roster was made.
func TestAProposalSuitsOnlyTheModelThatTheRouterChose(t *testing.T) {
	s := newSite(3, 1)
	r := s.begin(attempt.Spec{PromptTokens: 100})
	require.Equal(t, proposing, r.State)
	upgraded := &plan.Instance{Pool: big.Pool, Model: big.Name, Revision: "next"}
	assert.True(t, r.Proposal.Suits(upgraded), "a new answer may have any revision")
	assert.False(t, r.Proposal.Suits(&plan.Instance{Pool: fleet.Small, Model: big.Name}))
	assert.False(t, r.Proposal.Suits(&plan.Instance{Pool: big.Pool, Model: "other"}))

	s.reply(r, fleet.Admitted)
	r.Advanced(s.nowS)
	r.Failed(s.nowS, event.Failure{Cause: fleet.CauseEngineFailed}, event.Progress{Model: &big, Tokens: 10})
	if r.State == pausing {
		r.Woke(s.nowS + r.Wait.LeastS)
	}
	require.Equal(t, proposing, r.State)
	assert.True(t, r.Proposal.Suits(&plan.Instance{Pool: big.Pool, Model: big.Name}))
	assert.False(t, r.Proposal.Suits(upgraded))
}
