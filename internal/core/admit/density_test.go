package admit_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/profiles"
)

func TestANewSessionMayBeDenserThanItsKindsOthers(t *testing.T) {
	fits := func(keep bool) bool {
		r := newRig(plan.Open, 500)
		r.expect.Profile.Least, r.expect.Profile.Mean, r.expect.Profile.Most = 0.9, 1, 1.1
		proposal := turn(1, 9000)
		proposal.Keep = keep
		return r.fitsBesideANewAnswer(proposal)
	}
	assert.False(t, fits(true))
	knownbug.Expect(t, "T3", func(t knownbug.T) { assert.True(t, fits(false)) })
}

// sendersPrompt is of a kind whose record has from 0.7 to 1.1 tokens for each that a router estimates.
type sendersPrompt struct {
	pool           fleet.Pool
	tokens         int
	returnedTokens uint32
	lastResort     bool
	kindsPrompts   float32
}

// slackNeeded is the fewest tokens by which an answer must be ahead for the prompt to be admitted beside it.
// The instance is as slow as a large one, in either pool.
// Unless countedFactor is 0, an engine has already found the prompt to be so many times its estimate.
func (p sendersPrompt) slackNeeded(t *testing.T, countedFactor float64) int {
	t.Helper()
	const mostTokens = 200
	class, expect := string(p.pool), learn(500)
	proposal := admit.Proposal{Class: class, PromptTokens: p.tokens, CountedTokens: int(countedFactor * float64(p.tokens)), LastResort: p.lastResort, Expect: expect}
	kind := &proposal.Expect.Profile
	kind.Least, kind.Mean, kind.Most, kind.Prompts = 0.7, 0.9, 1.1, p.kindsPrompts
	proposal.Expect.ReturnedTokens = p.returnedTokens
	for ahead := 1; ahead < mostTokens; ahead++ {
		r := newRig(plan.Open, 0)
		r.Account, r.expect = admit.New(profiles.Larkspur(fleet.Large), p.pool, fleet.DefaultClasses()), expect
		require.Equal(t, fleet.Admitted, r.start(admit.Proposal{Class: class, PromptTokens: 10}, ahead))
		if r.refusal(proposal) == fleet.Admitted {
			return ahead
		}
	}
	require.Fail(t, "the prompt is never admitted")
	return 0
}

// An allowance that is missing makes other answers late. One that is not needed refuses the prompt, which is the lesser harm.
func TestAYoungKindsAllowanceIsOnlyForLongUnseenTextThatHasAChoice(t *testing.T) {
	const marginS = 0.15 // which every deadline has to spare
	for name, c := range map[string]struct {
		prompt  sendersPrompt
		allowed bool
	}{
		"long and unseen":    {sendersPrompt{pool: fleet.Large, tokens: 40_000, kindsPrompts: 47}, true},
		"long for its class": {sendersPrompt{pool: fleet.Small, tokens: 11_000, kindsPrompts: 47}, true},
		"short":              {sendersPrompt{pool: fleet.Large, tokens: 11_000, kindsPrompts: 47}, false},
		"mostly seen":        {sendersPrompt{pool: fleet.Large, tokens: 40_000, returnedTokens: 36_000, kindsPrompts: 47}, false},
		"a last resort":      {sendersPrompt{pool: fleet.Large, tokens: 40_000, lastResort: true, kindsPrompts: 47}, false},
		"a well-known kind":  {sendersPrompt{pool: fleet.Large, tokens: 40_000, kindsPrompts: 200}, false},
	} {
		t.Run(name, func(t *testing.T) {
			needed, byRecord, ifDense := c.prompt.slackNeeded(t, 0), c.prompt.slackNeeded(t, 1.1), c.prompt.slackNeeded(t, 2)
			marginTokens := int(math.Round(marginS / fleet.DefaultClasses().Named(string(c.prompt.pool)).PerTokenS()))
			require.Greater(t, ifDense-marginTokens, byRecord)
			assert.LessOrEqual(t, needed, ifDense)
			assert.GreaterOrEqual(t, needed, ifDense-marginTokens)
			if !c.allowed {
				knownbug.Expect(t, "T3", func(t knownbug.T) { assert.LessOrEqual(t, needed, byRecord) })
			}
		})
	}
}
