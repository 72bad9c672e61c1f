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

func TestASilentRequestNeitherSlowsNorShutsItsInstance(t *testing.T) {
	for name, c := range map[string]struct {
		proposal       admit.Proposal
		before, others int
		gauged         bool
	}{
		"a withheld call among others":        {before: 5, others: 2},
		"a withheld call alone":               {before: 5},
		"silent from the start":               {},
		"silent from the start, with a gauge": {gauged: true},
		"one choice of four is left":          {proposal: admit.Proposal{Choices: 4}, before: 4},
	} {
		r := newRig(plan.Open, 0)
		r.start(c.proposal, c.before)
		if !c.gauged {
			r.running[0].MayWithhold()
		}
		for range c.others {
			r.start(admit.Proposal{}, 1)
		}
		const steps, stepS = 1800, 0.0167
		var slowdown float32
		for step := range steps {
			r.nowS += stepS
			for _, other := range r.running[1:] {
				r.Tokens(r.nowS, other, 1)
			}
			if c.proposal.Choices > 1 {
				r.Tokens(r.nowS, r.running[0], 1)
			}
			if step%12 == 0 {
				r.SetKVGauge(r.nowS, 0, c.gauged)
				slowdown = r.Report(r.nowS).Slowdown
			}
			if step%100 == 99 {
				require.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{PromptTokens: 3000}), "%s, at %.1f s", name, r.nowS)
			}
		}
		assert.InDelta(t, 1, slowdown, 0.03, name)
		assert.InEpsilon(t, steps, r.Report(r.nowS).Running[0].Tokens(), 0.05, "%s: it ages unseen", name)
	}
}

func TestAWithheldCallIsNotCountedTwiceWhenItComes(t *testing.T) {
	r := newRig(plan.Open, 0)
	r.start(admit.Proposal{}, 1)
	for range 50 {
		r.nowS += plan.PeriodS
		r.Report(r.nowS)
	}
	r.Tokens(r.nowS, r.running[0], 610)
	r.Finish(r.nowS, r.running[0])
	state := r.Report(r.nowS)
	assert.InDelta(t, 611, state.Finished[0].Growth.ToTokens, 10)
	assert.InDelta(t, 1, state.Slowdown, 0.03)
}

func TestALargePrefillBudgetRefusesOnlyPromptsThatWouldUseIt(t *testing.T) {
	profile := profiles.Larkspur(fleet.Large)
	profile.PrefillTokensPerStep = 16_384
	r := newRig(plan.Open, 0)
	r.Account = admit.New(profile, fleet.Large, fleet.DefaultClasses())
	r.start(admit.Proposal{PromptTokens: 10}, 500)
	assert.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{PromptTokens: 8000}))
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(admit.Proposal{PromptTokens: 15_000}), "one step would outlast the longest gap")
}

func TestLongPromptsCostMoreWherePrefillSlowsWithPosition(t *testing.T) {
	fits := func(doublesAtTokens float64) bool {
		profile := profiles.Larkspur(fleet.Large)
		profile.PrefillDoublesAtTokens = doublesAtTokens
		r := newRig(plan.Open, 0)
		r.Account = admit.New(profile, fleet.Large, fleet.DefaultClasses())
		r.start(admit.Proposal{PromptTokens: 10}, 40)
		return r.refusal(admit.Proposal{PromptTokens: 40_000}) == fleet.Admitted
	}
	assert.True(t, fits(0))
	assert.False(t, fits(30_000))
}

func TestAStrangersMaxTokensIsReservedAndAKnownKindsIsNot(t *testing.T) {
	proposal := admit.Proposal{PromptTokens: 10, MaxTokens: 9000, LastResort: true}
	stranger := newRig(plan.Open, 0)
	assert.Equal(t, fleet.RefusedMemory, stranger.fill(proposal, 100))
	assert.InDelta(t, 45, stranger.Len(), 4)

	known := newRig(plan.Open, 500)
	known.fill(proposal, 20) // too few for any to be overdue
	assert.Greater(t, known.Len(), 128)
	requireOverHalfFilledWithOldAnswers(t, proposal)
}

func TestDensePromptsStallForWhatTheyReallyAre(t *testing.T) {
	fits := func(tokensEach float32) bool {
		r := newRig(plan.Open, 500)
		r.expect.Profile.Least, r.expect.Profile.Mean, r.expect.Profile.Most = tokensEach, tokensEach, tokensEach
		r.start(admit.Proposal{PromptTokens: 10}, 1)
		return r.refusal(admit.Proposal{PromptTokens: 12_000}) == fleet.Admitted
	}
	assert.True(t, fits(1))
	assert.False(t, fits(1.5))
}
