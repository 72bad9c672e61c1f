package admit

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/profiles"
)

func TestLeastTargetIsWhereASecondRequestBeginsToFit(t *testing.T) {
	profile, err := profiles.Load("larkspur-large")
	require.NoError(t, err)
	firstS, perTokenS := LeastTarget(&profile)
	admitsSecond := func(firstS, perTokenS float64) bool {
		classes := fleet.DefaultClasses()
		classes[0].PerTokenMs = 1000 * perTokenS
		account := New(profile, fleet.Large, classes)
		proposal := Proposal{Class: "large", PromptTokens: 1, FirstLeftS: 1, Overflow: true}
		_, refusal := account.Propose(0, proposal, plan.Held{}, plan.Seat{}, 0)
		require.Equal(t, fleet.Admitted, refusal)
		proposal.FirstLeftS = firstS
		_, refusal = account.Propose(0, proposal, plan.Held{}, plan.Seat{}, 0)
		return refusal == fleet.Admitted
	}
	assert.True(t, admitsSecond(1.05*firstS, 1.05*perTokenS))
	assert.False(t, admitsSecond(0.95*firstS, 1.05*perTokenS))
	assert.False(t, admitsSecond(1.05*firstS, 0.95*perTokenS))
}
