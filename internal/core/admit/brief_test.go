package admit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestABriefRequestJoinsOnlyAnswersThatItsPromptHardlySlows(t *testing.T) {
	r, brief := newRig(plan.Closed, 500), admit.Proposal{PromptTokens: 2000, Solo: true, Overflow: true}
	brief.PlanVersion = r.plan.Version
	require.Equal(t, fleet.Admitted, r.start(brief, 2))
	assert.Equal(t, fleet.RefusedClosed, r.refusal(brief))
	r.nowS++
	r.Tokens(r.nowS, r.running[0], 60)
	assert.Equal(t, fleet.Admitted, r.refusal(brief))
	r.plan.Roles[0] = plan.Solo
	assert.Equal(t, fleet.RefusedClosed, r.refusal(brief), "that lane is meant to keep one instance awake for each answer")
}
