package admit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestANewSendersTextSharesTheInstanceThatItWakes(t *testing.T) {
	second := func(key string, media bool) fleet.Refusal {
		r := newRig(plan.Closed, 0)
		from := func(key string) admit.Proposal {
			expect := (*estimate.Table)(nil).Predict("large", &estimate.Traits{Key: key, Media: media}, 500)
			return admit.Proposal{PromptTokens: 500, MaxTokens: 500, Media: media, Overflow: true, PlanVersion: r.plan.Version, Expect: expect}
		}
		_, refusal := r.proposal(from("new"))
		assert.Equal(t, fleet.Admitted, refusal)
		return r.refusal(from(key))
	}
	assert.Equal(t, fleet.Admitted, second("new", false))
	assert.Equal(t, fleet.RefusedPrefill, second("other", false), "another key must not wait behind a surprise")
	assert.Equal(t, fleet.RefusedPrefill, second("new", true), "bytes do not bound an image")
}
