package admit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestALastResortIsNotTakenWithTooLittleTimeForItsOwnPrompt(t *testing.T) {
	r := newRig(plan.Open, 500)
	r.start(admit.Proposal{PromptTokens: 10}, 1)
	r.expect.Profile.Most = 2
	proposal := admit.Proposal{PromptTokens: 7000, LastResort: true, FirstLeftS: 0.4} // it takes 0.5 s to read
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(proposal))
	proposal.FirstLeftS = 0.9
	assert.Equal(t, fleet.Admitted, r.refusal(proposal))
}
