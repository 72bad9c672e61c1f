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

// sureHit commits a long turn that the gate is sure of, beside so many new answers.
func sureHit(t *testing.T, answers int) (*rig, *admit.Ticket) {
	r := newRig(plan.Open, 500)
	r.answer(t, turn(2, 60_000), 4.5, 0)
	r.answer(t, turn(1, 60_000), 4.5, 0)
	r.answer(t, turn(1, 61_000), 0.1, 60_000)
	for range answers {
		r.start(admit.Proposal{PromptTokens: 10}, 1)
	}
	return r, r.commit(t, turn(1, 62_000))
}

// stepsUntilMissed gives the answers a token each stepS, and returns when the prompt has to leave, or 0 if it may stay for 2 s.
func (r *rig) stepsUntilMissed(prompt *admit.Ticket, stepS float64) float64 {
	for waitedS := stepS; waitedS < 2; waitedS += stepS {
		r.nowS += stepS
		for _, ticket := range r.running {
			r.Tokens(r.nowS, ticket, 1)
		}
		if r.Missed(r.nowS, prompt) {
			return waitedS
		}
	}
	return 0
}

const readingStepS, decodingStepS = 0.16, 0.017

func TestAPromptThatMissesLeavesBeforeAnAnswerIsLate(t *testing.T) {
	r, prompt := sureHit(t, 1)
	assert.InDelta(t, 0.5, r.stepsUntilMissed(prompt, readingStepS), 0.25)
}

func TestAPromptThatIsSlowToReachItsEngineHasNotMissed(t *testing.T) {
	r, prompt := sureHit(t, 1)
	assert.Zero(t, r.stepsUntilMissed(prompt, decodingStepS))
}

func TestAPromptThatWakesItsEngineHasNotMissed(t *testing.T) {
	r, first := sureHit(t, 0)
	r.Abandon(r.nowS, first)
	r.nowS += 5
	prompt := r.commit(t, turn(1, 62_000))
	profile := profiles.Larkspur(fleet.Large)
	const wakeS, unreadS = 0.15, 0.19
	r.nowS += wakeS + profile.PrefillSpanS(61_000, 62_000) + decodingStepS + unreadS
	assert.False(t, r.Missed(r.nowS, prompt))
	assert.True(t, prompt.ReliesOnHit())
}

func TestAPromptThatMissesAloneStaysAndIsOwedWhole(t *testing.T) {
	r, prompt := sureHit(t, 0)
	assert.Zero(t, r.stepsUntilMissed(prompt, readingStepS))
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(admit.Proposal{PromptTokens: 10, LastResort: true}))
}

func TestAfterAMissNoOlderContextIsCountedOnUntilOneHits(t *testing.T) {
	r, prompt := sureHit(t, 0)
	r.stepsUntilMissed(prompt, readingStepS)
	r.Abandon(r.nowS, prompt)
	assert.False(t, r.fitsBeside(noticeTokens, turn(1, 62_000)))
	r.answer(t, turn(2, 61_000), 0.1, 60_000)
	assert.True(t, r.fitsBeside(noticeTokens, turn(1, 62_000)))
}

func (r *rig) commit(t *testing.T, proposal admit.Proposal) *admit.Ticket {
	t.Helper()
	ticket, refusal := r.proposal(proposal)
	require.Equal(t, fleet.Admitted, refusal)
	r.Commit(r.nowS, ticket)
	return ticket
}

func TestAMissThatWasAllowedForMovesNoSureHitBehindIt(t *testing.T) {
	r := newRig(plan.Open, 500)
	r.answer(t, turn(2, 30_000), 2.2, untold)
	r.answer(t, turn(1, 60_000), 4.5, untold)
	r.answer(t, turn(1, 61_000), 0.1, untold)
	counted := r.commit(t, turn(1, 62_000))
	r.nowS += 0.1
	r.Counted(counted, 62_000)
	r.Tokens(r.nowS, counted, 1)
	r.start(admit.Proposal{PromptTokens: 10}, 50)
	doubted := r.commit(t, turn(2, 31_000))
	r.Cached(r.nowS, counted, 61_000) // the engine's first count makes later hits sure
	r.Finish(r.nowS, counted)
	sure := r.commit(t, turn(1, 63_000))
	for range 13 { // the doubted prompt is read whole
		r.nowS += readingStepS
		r.Tokens(r.nowS, r.running[0], 1)
		require.False(t, r.Missed(r.nowS, doubted))
		require.False(t, r.Missed(r.nowS, sure))
	}
	assert.Positive(t, r.stepsUntilMissed(sure, readingStepS), "a longer wait is its own miss")
}

func TestALongPromptReadAtTheProfilesSpeedHasNotMissed(t *testing.T) {
	r, first := sureHit(t, 0)
	r.Abandon(r.nowS, first)
	r.start(admit.Proposal{PromptTokens: 10}, 1)
	profile := profiles.Larkspur(fleet.Large)
	for range 2000 {
		r.nowS += 0.8 * profile.DecodeS(1)
		r.Tokens(r.nowS, r.running[0], 1)
		r.Report(r.nowS)
	}
	require.Less(t, r.Report(r.nowS).Slowdown, float32(0.85))
	prompt := r.commit(t, turn(1, 120_000))
	r.nowS += profile.PrefillSpanS(61_000, 120_000)
	assert.False(t, r.Missed(r.nowS, prompt))
	assert.True(t, prompt.ReliesOnHit())
}

func TestAMissThatWasAllowedForStaysBesideTheLeastSlackThatAdmitsIt(t *testing.T) {
	r := newRig(plan.Open, 500)
	r.answer(t, turn(1, 60_000), 4.5, untold)
	r.answer(t, turn(1, 61_000), 0.1, untold)
	r.start(admit.Proposal{PromptTokens: 10}, 1)
	for tokens := 1; tokens < 400 && r.refusal(turn(1, 62_000)) != fleet.Admitted; tokens++ {
		r.Tokens(r.nowS, r.running[0], 1)
	}
	assert.Zero(t, r.stepsUntilMissed(r.commit(t, turn(1, 62_000)), readingStepS))
}

// No stream shows the steps in which the long prompt is read, since the only answer is in a tool call.
func TestASureHitBehindALongPromptHasNotMissedThoughNoStepsAreShown(t *testing.T) {
	r, first := sureHit(t, 0)
	r.Abandon(r.nowS, first)
	r.start(admit.Proposal{PromptTokens: 100_000}, 400)
	const longTokens = 90_000
	r.commit(t, admit.Proposal{PromptTokens: longTokens})
	hit := r.commit(t, turn(1, 62_000))
	profile := profiles.Larkspur(fleet.Large)
	steps := float64(longTokens / profile.PrefillTokensPerStep)
	r.nowS += 1.04 * (profile.PrefillSpanS(0, longTokens) + steps*(profile.DecodeS(1)+profile.ReadKVS(100_000)))
	assert.False(t, r.Missed(r.nowS, hit))
	assert.True(t, hit.ReliesOnHit())
}
