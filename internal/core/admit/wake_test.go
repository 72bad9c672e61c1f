package admit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/profiles"
)

func TestAWakeExcusesOnlyAnEngineThatIsOtherwiseHealthy(t *testing.T) {
	lagsAfterS := func(idleS float64, tokens int, firstLeftS float64) (waitedS float64) {
		r := newRig(plan.Open, 0)
		r.nowS += idleS
		prompt := r.commit(t, admit.Proposal{PromptTokens: tokens, MaxTokens: 100, FirstLeftS: firstLeftS})
		for waitedS < 10 && !r.Lags(r.nowS+waitedS, prompt) {
			waitedS += 0.01
		}
		return waitedS
	}
	assert.Greater(t, lagsAfterS(5, 100, 0.5), lagsAfterS(0, 100, 0.5)+0.15, "a wake could explain all of a short prompt's delay")
	assert.InDelta(t, lagsAfterS(0, 12_000, 2.5), lagsAfterS(5, 12_000, 2.5), 0.02, "it could not explain a long one's")
}

func TestASlowWakeIsExcusedIfTheProfileHasIt(t *testing.T) {
	lags := func(wakeMs float64) bool {
		r, profile := newRig(plan.Open, 0), profiles.Larkspur(fleet.Large)
		profile.WakeMs = wakeMs
		r.Account, r.nowS = admit.New(profile, fleet.Large, fleet.DefaultClasses()), 6
		return r.Lags(r.nowS+0.6, r.commit(t, admit.Proposal{PromptTokens: 100, MaxTokens: 100, FirstLeftS: 0.5}))
	}
	assert.True(t, lags(0))
	assert.False(t, lags(550))
}
