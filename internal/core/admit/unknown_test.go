package admit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestAnswersOfUnknownLengthAreSpreadWhileThereIsRoomElsewhere(t *testing.T) {
	r := newRig(plan.Open, 0)
	proposal := admit.Proposal{PromptTokens: 300}
	assert.Equal(t, fleet.RefusedMemory, r.fill(proposal, 100))
	assert.LessOrEqual(t, r.Len()*32_000, 450_000, "each could run to a quarter of the context")
	assert.Greater(t, r.Len(), 10)

	assert.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{PromptTokens: 300, Expect: learn(500)}), "a known kind ends first")
	assert.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{PromptTokens: 300, LastResort: true}))
	assert.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{PromptTokens: 300, Recovery: true}))
}
