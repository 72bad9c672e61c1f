package admit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// recoverAll admits short recoveries until one is refused, and counts them.
func (r *rig) recoverAll() (count int) {
	for ; ; count++ {
		ticket, _ := r.proposal(admit.Proposal{PromptTokens: 500, Recovery: true, LastResort: true, Overloaded: true, FirstLeftS: fleet.RecoveryGapS})
		if ticket == nil {
			return count
		}
		r.Commit(r.nowS, ticket)
	}
}

func TestRecoveriesThatOvertakeAHoldLeaveItOnTime(t *testing.T) {
	r := newRig(plan.Open, 200)
	hold, _ := r.proposal(admit.Proposal{PromptTokens: 100})
	require.NotNil(t, hold)
	ahead := r.recoverAll()
	assert.Greater(t, ahead, 10)
	assert.Less(t, float64(ahead)*500*0.07e-3, 0.8, "its first token is due in 1 s")
	r.Commit(r.nowS, hold)
	assert.LessOrEqual(t, r.recoverAll(), 2, "it is behind them now, so their steps give it no tokens")
}

func TestAPauseIsNotTakenForASlowEngine(t *testing.T) {
	r := newRig(plan.Open, 1000)
	for range 20 {
		r.start(admit.Proposal{PromptTokens: 10}, 1)
	}
	for step := range 200 {
		if r.nowS += 0.018; step == 150 {
			r.nowS += 4
		}
		for _, ticket := range r.running {
			r.Tokens(r.nowS, ticket, 1)
		}
		if step%10 == 0 {
			require.Less(t, r.Report(r.nowS).Slowdown, float32(1.2), "at step %d", step)
		}
	}
}

func TestSurvivorsCanHoldAllOfALostMachinesAnswers(t *testing.T) {
	for _, machines := range []int{3, 4, 8, 20, 100} {
		for _, answerTokens := range []int{100, 3000, 20_000, 100_000} { // places limit the first, and memory the others
			r := newRig(plan.Open, 0)
			proposal := admit.Proposal{PromptTokens: 10, MaxTokens: answerTokens, LastResort: true, InheritShare: 1 / float32(machines-1)}
			r.fill(proposal, 50)
			own := r.Len()
			proposal.Recovery = true
			r.fill(proposal, 50)
			inherited := r.Len() - own
			assert.GreaterOrEqual(t, inherited*(machines-1), own, "%d machines, %d tokens", machines, answerTokens)
			assert.GreaterOrEqual(t, own, r.Len()/2, "%d machines, %d tokens: half of it is used", machines, answerTokens)
		}
	}
}

func TestAPoolOfTwoMachinesKeepsNoRoomForALoss(t *testing.T) {
	held := func(share float32) int {
		r := newRig(plan.Open, 0)
		r.fill(admit.Proposal{PromptTokens: 10, MaxTokens: 20_000, InheritShare: share}, 50)
		return r.Len()
	}
	assert.Equal(t, held(0), held(1))
}

func TestAnUnevenPoolOfThreeMachinesKeepsAsMuchRoomAsItMay(t *testing.T) {
	const places = 256
	held := func(share float32) int {
		r := newRig(plan.Open, 0)
		r.fill(admit.Proposal{PromptTokens: 10, MaxTokens: 100, LastResort: true, InheritShare: share}, 50)
		return r.Len()
	}
	for _, share := range []float32{2.0 / 3, 4.0 / 5} { // machines of 2, 2 and 1 engines, and of 4, 4 and 1
		assert.InDelta(t, 0.6*places, held(share), 1, "share %v", share)
	}
}

func TestAPauseInAPromptIsNotTakenForASlowEngine(t *testing.T) {
	r := newRig(plan.Open, 1000)
	r.Report(r.nowS)
	ticket, _ := r.proposal(admit.Proposal{PromptTokens: 1000})
	r.Commit(r.nowS, ticket)
	r.nowS += 4
	for step := range 100 {
		r.nowS += 0.017
		r.Tokens(r.nowS, ticket, 1)
		require.Less(t, r.Report(r.nowS).Slowdown, float32(1.2), "at step %d", step)
	}
}

func TestOnlyAnHeirWithMuchToReadStopsForAnEngineThatMayHaveHung(t *testing.T) {
	r := newRig(plan.Open, 1000)
	for range 16 {
		r.start(admit.Proposal{PromptTokens: 10}, 2500)
	}
	proposal := admit.Proposal{PromptTokens: 100, MaxTokens: 100, LastResort: true, InheritShare: 1.0 / 3}
	assert.Equal(t, fleet.Admitted, r.refusal(proposal))
	proposal.Braced = true
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(proposal))
	assert.True(t, r.Awaits(r.nowS, &proposal, fleet.RefusedPrefill))
	proposal.InheritShare = 1.0 / 20
	assert.Equal(t, fleet.Admitted, r.refusal(proposal))
}

func TestOneRoutersWordOfAHangHoldsForAllAndForAnHeirThatEmpties(t *testing.T) {
	r := newRig(plan.Open, 1000)
	for range 16 {
		r.start(admit.Proposal{PromptTokens: 10}, 2500)
	}
	unaware := admit.Proposal{PromptTokens: 100, MaxTokens: 100, LastResort: true, InheritShare: 1.0 / 3}
	braced := unaware
	braced.Braced = true
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(braced))
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(unaware))
	for _, ticket := range r.running[2:] {
		r.Finish(r.nowS, ticket)
	}
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(braced))
	r.nowS += 0.5
	assert.Equal(t, fleet.Admitted, r.refusal(unaware))
}

func TestAPauseBesideALongPromptIsNotTakenForASlowEngine(t *testing.T) {
	r := newRig(plan.Open, 1000)
	for range 10 {
		r.start(admit.Proposal{PromptTokens: 10}, 1)
	}
	long, _ := r.proposal(admit.Proposal{PromptTokens: 8000})
	r.Commit(r.nowS, long)
	r.Report(r.nowS)
	r.nowS += 3
	for step := range 10 {
		r.nowS += 0.2
		for _, ticket := range append(r.running, long) {
			r.Tokens(r.nowS, ticket, 11)
		}
		require.Less(t, r.Report(r.nowS).Slowdown, float32(1.2), "at step %d", step)
	}
}

// A prompt of 4,000 tokens takes two steps of 0.16 s.
func TestAPromptThatIsReadJustBeforeOrAfterAPauseIsNotTakenForASlowEngine(t *testing.T) {
	for name, stepsBefore := range map[string]int{"just before": 2, "just after": 0} {
		r := newRig(plan.Open, 1000)
		for range 10 {
			r.start(admit.Proposal{PromptTokens: 10}, 1)
		}
		r.Report(r.nowS)
		prompt, _ := r.proposal(admit.Proposal{PromptTokens: 4000})
		r.Commit(r.nowS, prompt)
		step := func(tookS float64) {
			r.nowS += tookS
			r.SetKVGauge(r.nowS, 0, true)
			for _, ticket := range r.running {
				r.Tokens(r.nowS, ticket, 1)
			}
		}
		for at := range 20 {
			if at == stepsBefore {
				step(4)
			}
			if at < 2 {
				step(0.16)
			} else {
				step(0.018)
			}
			if at == 1 {
				r.Tokens(r.nowS, prompt, 1)
				r.running = append(r.running, prompt)
			}
			require.Less(t, r.Report(r.nowS).Slowdown, float32(1.2), "%s, at step %d", name, at)
		}
	}
}

func TestAClosedInstanceTakesALastResortFromARouterThatHasJustLostItsPlans(t *testing.T) {
	r := newRig(plan.Closed, 0)
	proposal := admit.Proposal{Overflow: true, PlanVersion: plan.Version{Term: 1, Seq: 95}}
	assert.Equal(t, fleet.RefusedClosed, r.refusal(proposal))
	proposal.LastResort = true
	assert.Equal(t, fleet.Admitted, r.refusal(proposal))
	proposal.PlanVersion.Seq = 50
	assert.Equal(t, fleet.RefusedClosed, r.refusal(proposal))
}
