package attempt

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/profiles"
)

func TestAYoungKindsAllowanceIsOnlyForLongUnseenTextThatHasAChoice(t *testing.T) {
	var member plan.Member
	member.Instances = []plan.Instance{{Profile: profiles.Larkspur(fleet.Large)}}
	for name, c := range map[string]struct {
		class          string
		promptTokens   int
		returnedTokens uint32
		lastResort     bool
		prompts, want  float32
	}{
		"long and unseen":    {promptTokens: 40_000, prompts: 47, want: 2},
		"long for its class": {class: "small", promptTokens: 11_000, prompts: 47, want: 2},
		"short":              {promptTokens: 11_000, prompts: 47, want: 1.1},
		"mostly seen":        {promptTokens: 40_000, returnedTokens: 36_000, prompts: 47, want: 1.1},
		"a last resort":      {promptTokens: 40_000, lastResort: true, prompts: 47, want: 1.1},
		"a well-known kind":  {promptTokens: 40_000, prompts: 200, want: 1.1},
	} {
		var request Request
		request.PromptTokens, request.Class = c.promptTokens, fleet.DefaultClasses().Named(cmp.Or(c.class, "large"))
		candidate := place.Candidate{Member: &member, LastResort: c.lastResort, Expect: estimate.Prediction{
			Profile: estimate.Profile{Least: 0.7, Mean: 0.9, Most: 1.1, Prompts: c.prompts}, ReturnedTokens: c.returnedTokens,
		}}
		assert.InDelta(t, c.want, request.expectAt(&candidate).Profile.Most, 1e-6, name)
	}
}
