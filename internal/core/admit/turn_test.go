package admit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

var (
	shortPrompt    = admit.Proposal{PromptTokens: 500}
	middlingPrompt = admit.Proposal{PromptTokens: 10_000}
	hugePrompt     = admit.Proposal{PromptTokens: 90_000}
)

func asLastResort(proposal admit.Proposal) admit.Proposal {
	proposal.LastResort, proposal.Overloaded = true, true
	return proposal
}

// busyWithPrompts has just spent a second on prompts, and has a young request with a second of slack.
func busyWithPrompts() *rig {
	r := newRig(plan.Open, 0)
	for range 20 {
		ticket, _ := r.proposal(admit.Proposal{PromptTokens: 1000, MaxTokens: 1000})
		r.Commit(r.nowS, ticket)
		r.nowS += 0.07
		r.Tokens(r.nowS, ticket, 400)
	}
	r.start(shortPrompt, 1)
	return r
}

// decode lets time pass with no new prompt.
func (r *rig) decode(forS float64) {
	r.nowS += forS
	r.Tokens(r.nowS, r.running[0], int(forS/0.018))
}

func TestAnOverloadedInstanceSavesUpForAHugePrompt(t *testing.T) {
	r := busyWithPrompts()
	require.Equal(t, fleet.RefusedPrefill, r.refusal(asLastResort(hugePrompt)))
	r.decode(3.5)
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(shortPrompt))
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(asLastResort(middlingPrompt)))
	assert.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{PromptTokens: 500, Recovery: true}))
	assert.Equal(t, fleet.Admitted, r.refusal(hugePrompt))
	assert.Equal(t, fleet.Admitted, r.refusal(middlingPrompt), "the turn is over")
}

func TestShortPromptsWithNowhereElseToGoComeFirst(t *testing.T) {
	r := busyWithPrompts()
	r.refusal(asLastResort(hugePrompt))
	r.decode(3.5)
	assert.Equal(t, fleet.Admitted, r.refusal(asLastResort(shortPrompt)))
	r.decode(4)
	assert.Equal(t, fleet.Admitted, r.refusal(shortPrompt), "no huge prompt came in time")
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(middlingPrompt))
	r.decode(4)
	assert.Equal(t, fleet.Admitted, r.refusal(middlingPrompt))
}

func TestNothingIsSavedWithoutAnOverload(t *testing.T) {
	busy := busyWithPrompts()
	require.Equal(t, fleet.RefusedPrefill, busy.refusal(hugePrompt), "its router has other instances to try")
	coping := busyWithPrompts()
	require.Equal(t, fleet.RefusedPrefill, coping.refusal(admit.Proposal{PromptTokens: 90_000, LastResort: true}), "nobody has been refused")
	calm := newRig(plan.Open, 0)
	calm.start(shortPrompt, 1)
	require.Equal(t, fleet.RefusedPrefill, calm.refusal(asLastResort(hugePrompt)))
	for _, r := range []*rig{busy, coping, calm} {
		r.decode(3.5)
		assert.Equal(t, fleet.Admitted, r.refusal(shortPrompt))
		assert.Equal(t, fleet.Admitted, r.refusal(middlingPrompt))
	}
}

func TestATurnRefusesNoLastResortThatIsProbablyShort(t *testing.T) {
	r := busyWithPrompts()
	r.refusal(asLastResort(hugePrompt))
	r.decode(3.5)
	uneven := admit.Proposal{PromptTokens: 5000, Expect: r.expect}
	uneven.Expect.Profile.Most = 2
	assert.Equal(t, fleet.Admitted, r.refusal(asLastResort(uneven)))
}

func TestAHalfEmptyInstanceWithNoSlackIsWorthAskingAgain(t *testing.T) {
	r := newRig(plan.Open, 500)
	for {
		ticket, _ := r.proposal(asLastResort(shortPrompt))
		if ticket == nil {
			break
		}
		r.Commit(r.nowS, ticket)
	}
	next := asLastResort(admit.Proposal{Class: "large", PromptTokens: 2000, FirstLeftS: 1.25})
	assert.False(t, r.Awaits(r.nowS, &next, r.refusal(next)), "it is full of prompts")
	r.nowS += 0.35
	require.Equal(t, fleet.RefusedPrefill, r.refusal(next))
	assert.True(t, r.Awaits(r.nowS, &next, fleet.RefusedPrefill))
	next.FirstLeftS /= 2
	assert.False(t, r.Awaits(r.nowS, &next, fleet.RefusedPrefill), "it has waited for long enough")
}
