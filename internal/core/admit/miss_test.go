package admit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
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
	ticket, refusal := r.proposal(turn(1, 62_000))
	require.Equal(t, fleet.Admitted, refusal)
	r.Commit(r.nowS, ticket)
	return r, ticket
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
