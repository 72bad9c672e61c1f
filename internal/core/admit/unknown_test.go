package admit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestAnswersOfUnknownLengthAreSpreadWhileThereIsRoomElsewhere(t *testing.T) {
	r := newRig(plan.Open, 0)
	proposal := admit.Proposal{PromptTokens: 300}
	assert.Equal(t, fleet.RefusedMemory, r.fill(proposal, 100))
	assert.LessOrEqual(t, r.Len()*32_000, 450_000, "each could run to a quarter of the context")
	assert.Greater(t, r.Len(), 10)

	assert.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{PromptTokens: 300, Expect: learn(500)}), "a known kind ends first")
	assert.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{PromptTokens: 300, LastResort: true}))
	assert.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{PromptTokens: 300, Recovery: true}))
}

func TestAnswersThatFailToEndAreASignOfLongerOnes(t *testing.T) {
	lastResort := admit.Proposal{PromptTokens: 600, LastResort: true}
	r := newRig(plan.Open, 500)
	assert.Equal(t, fleet.RefusedMemory, r.fill(lastResort, 100), "a fifth should have ended")
	assert.LessOrEqual(t, r.Len()*(600+10*r.expect.Profile.Usual()), 450_000)

	r.Finish(r.nowS, r.running[r.Len()-1])
	r.nowS += 0.2
	assert.Equal(t, fleet.Admitted, r.start(lastResort, 1))
	assert.Equal(t, fleet.Admitted, r.start(lastResort, 1))
}

func TestAnswersThatFailToEndOnSeveralInstancesAreASignSooner(t *testing.T) {
	held := func(peers admit.Overdue) int {
		r := newRig(plan.Open, 500)
		r.fill(admit.Proposal{PromptTokens: 600, LastResort: true, Peers: peers}, 1)
		return r.Len()
	}
	assert.Greater(t, held(admit.Overdue{}), 128)
	assert.Greater(t, held(admit.Overdue{Answers: 24, Usual: 16}), 128, "that may be chance")
	usual := learn(500).Profile
	assert.LessOrEqual(t, held(admit.Overdue{Answers: 40, Usual: 16})*(600+10*usual.Usual()), 450_000, "though each has too few to tell")
}

func TestAGuessAtAStrangersEndIsNotPassedOn(t *testing.T) {
	for longestTokens, told := range map[int]bool{0: false, 500: true} {
		r := newRig(plan.Open, longestTokens)
		r.fill(admit.Proposal{PromptTokens: 600, LastResort: true}, 300)
		r.nowS += 0.2
		require.Equal(t, fleet.RefusedMemory, r.refusal(admit.Proposal{PromptTokens: 600, LastResort: true}))
		assert.Equal(t, told, r.Overdue(r.nowS).Answers > 1)
	}
}

func TestOlderAnswersThatEndAsUsualLeaveALastResortItsRoom(t *testing.T) {
	lastResort := admit.Proposal{PromptTokens: 600, LastResort: true}
	r := newRig(plan.Open, 500)
	for r.Len() < 128 {
		for range 8 {
			if !assert.Equal(t, fleet.Admitted, r.start(lastResort, 100), "with %d running", r.Len()) {
				return
			}
		}
		last := len(r.running) - 1
		r.Finish(r.nowS, r.running[last])
		r.running, r.nowS = r.running[:last], r.nowS+0.01
	}
}
