package admit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

var longRecovery = admit.Proposal{PromptTokens: 50, Generated: 50_000, FirstLeftS: 9, Recovery: true, LastResort: true, Overloaded: true}

func TestAStalledAnswerTakesMemoryThatMayNotLast(t *testing.T) {
	for elders, refusal := range map[int]fleet.Refusal{5: fleet.Admitted, 8: fleet.RefusedMemory} {
		r, moved := newRig(plan.Open, 500), longRecovery
		for range elders {
			require.Equal(t, fleet.Admitted, r.start(admit.Proposal{PromptTokens: 50}, 1))
		}
		for _, ticket := range r.running {
			r.Tokens(r.nowS, ticket, 50_000)
		}
		assert.Equal(t, fleet.RefusedMemory, r.refusal(moved), "if each doubled, it would be evicted")
		moved.Stalled = true
		assert.Equal(t, refusal, r.refusal(moved), "beside %d", elders)
	}
}

func TestNewAnswersDoNotKeepAStalledOneFromTheSlackThatItNeeds(t *testing.T) {
	for stalled, refusal := range map[bool]fleet.Refusal{false: fleet.Admitted, true: fleet.RefusedPrefill} {
		r, moved, short := newRig(plan.Open, 500), longRecovery, admit.Proposal{PromptTokens: 50, LastResort: true}
		require.Equal(t, fleet.Admitted, r.start(short, 1))
		moved.Stalled = stalled
		require.Equal(t, fleet.RefusedPrefill, r.refusal(moved))
		assert.Equal(t, refusal, r.refusal(short))
	}
}
