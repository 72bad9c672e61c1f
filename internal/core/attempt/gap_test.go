package attempt_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/profiles"
)

// admitOnLarkspur starts a request on a site of Larkspur's engines.
func admitOnLarkspur(promptTokens int) (*site, *request) {
	return admitOnMachines(5, promptTokens)
}

func admitOnMachines(machines, promptTokens int) (*site, *request) {
	s, roster := newSite(0, 1), plan.Roster{Numbering: 1}
	for i := range machines {
		instance := plan.Instance{Pool: big.Pool, Model: big.Name, Profile: profiles.Larkspur(fleet.Large)}
		roster = roster.Join(plan.Gate{Name: fmt.Sprint("gate-", i), Instances: []plan.Instance{instance}})
	}
	s.SetRoster(roster)
	r := s.begin(attempt.Spec{PromptTokens: promptTokens})
	s.reply(r, fleet.Admitted)
	return s, r
}

// breakOff fails an answer 0.5 s after its 3,000th token.
func breakOff(inCut bool, promptTokens int) (*site, *request) {
	return breakOffOn(5, inCut, promptTokens)
}

func breakOffOn(machines int, inCut bool, promptTokens int) (*site, *request) {
	s, r := admitOnMachines(machines, promptTokens)
	r.Advanced(s.nowS)
	if inCut {
		s.SetPlan(plan.Held{Plan: &plan.Plan{Numbering: 1, Schedule: &plan.Schedule{Stages: []plan.Stage{{CommandID: "cut"}}}}, MadeAtS: s.nowS})
	}
	s.nowS += 0.5
	r.Failed(s.nowS, event.Failure{Cause: fleet.CauseLinkSilent}, event.Progress{Model: &big, Tokens: 3000, PromptTokens: promptTokens + 7})
	return s, r
}

// pausedS wakes a request until it searches, and returns how long that took.
func pausedS(s *site, r *request) (totalS float64) {
	for r.State == pausing {
		totalS += r.Wait.LeastS
		r.Woke(s.nowS + totalS)
	}
	return totalS
}

func TestNoAnswerYieldsOnceMuchOfItsPoolHasFailed(t *testing.T) {
	s, r := breakOffOn(200, true, 100)
	for i := range 80 {
		s.Placer.Avoid(s.nowS, fmt.Sprint("gate-", i))
	}
	assert.InDelta(t, 0.1, pausedS(s, r), 1e-9)
}

func TestNoAnswerYieldsInAPoolThatNeedsAllTheTimeForReading(t *testing.T) {
	assert.Zero(t, pausedS(breakOffOn(8, true, 100)))
}

func TestInACutShortContextsYieldToLongOnes(t *testing.T) {
	waitS := func(inCut bool, promptTokens int) float64 {
		return pausedS(breakOffOn(200, inCut, promptTokens))
	}
	assert.Greater(t, waitS(true, 100), waitS(true, 15_000))
	assert.Positive(t, waitS(true, 15_000))
	assert.Less(t, waitS(true, 100), 0.75)
	assert.Zero(t, waitS(true, 30_000))
	assert.Zero(t, waitS(false, 100))
}

func TestAMovedAnswerIsDueWithinTheGapUntilASearchHasFailed(t *testing.T) {
	s, r := breakOff(true, 30_000)
	assert.InDelta(t, 2.5, r.Proposal.FirstLeftS, 0.05)
	assert.True(t, r.Proposal.Packed)
	assert.Equal(t, 30_007, r.Proposal.CountedTokens)
	for r.State == proposing {
		s.reply(r, fleet.RefusedPrefill)
	}
	r.Woke(s.nowS + r.Wait.LeastS)
	assert.Greater(t, r.Proposal.FirstLeftS, 5.0)
}

func TestAStreamNeedsTimeForItsContextAndForAnyWaitSoFar(t *testing.T) {
	s, r := breakOff(false, 2000)
	s.reply(r, fleet.Admitted)
	need := r.Need
	assert.InDelta(t, 0.65, need.S(s.nowS, 5000), 0.05)
	assert.InDelta(t, 2.9, need.S(s.nowS, 30_000), 0.05, "it has grown")
	assert.InDelta(t, 1.15, need.S(s.nowS, 0), 0.05, "it has had no token for 0.5 s")
	assert.InDelta(t, 0.65, need.S(s.nowS+5, 0), 0.05, "it thinks unseen")
}

func TestANewRequestNeedsTimeForItsPromptBeforeItsFirstToken(t *testing.T) {
	s, r := admitOnLarkspur(30_000)
	assert.InDelta(t, 2.9, r.Need.S(s.nowS, 0), 0.05)
}

func TestAContextThatNoMoveCouldSaveWaitsForItsLink(t *testing.T) {
	s, r := admitOnLarkspur(40_000)
	assert.Zero(t, r.Need.S(s.nowS, 0))
	assert.Greater(t, r.Need.S(s.nowS, 33_000), 3.0, "it is on time if it hurries")
}

func TestAStreamInAnOverloadedPoolNeedsTimeToFindRoom(t *testing.T) {
	s, r := breakOff(false, 2000)
	refused := s.begin(attempt.Spec{PromptTokens: 100})
	for refused.State == proposing {
		s.reply(refused, fleet.RefusedBatch)
	}
	s.reply(r, fleet.RefusedBatch)
	s.reply(r, fleet.Admitted)
	assert.InDelta(t, 1.9, r.Need.S(s.nowS, 5000), 0.05)
}

func TestASearchTurnsToTheEmptiestOnceItsTimeIsNeededForReading(t *testing.T) {
	s, r := breakOff(false, 15_000)
	assert.False(t, r.Proposal.LastResort)
	s.nowS += 0.8
	s.reply(r, fleet.RefusedPrefill)
	assert.True(t, r.Proposal.LastResort)
}

func TestAContextWithNoTimeToSpareWaitsLittleForAGate(t *testing.T) {
	s, r := breakOff(false, 30_000)
	assert.True(t, r.Proposal.LastResort)
	assert.Less(t, r.outwait(&s.nowS), reach.PromptS)
}

// brokenOnAnIsland returns a request whose run has just been lost, with most gates.
func brokenOnAnIsland(t *testing.T, spec attempt.Spec) (*site, *request) {
	t.Helper()
	k := newSite(5, 1)
	r := k.begin(spec)
	k.reply(r, fleet.Admitted)
	for i := range 5 {
		if gate := (reach.Gate{Name: fmt.Sprint("gate-", i)}); gate == r.Gate || k.Reach.Down() < 3 {
			k.Avoid(k.nowS, gate, reach.NoReply)
		}
	}
	k.Reach.Tick()
	require.Equal(t, reach.Island, k.Reach.Position())
	r.Failed(k.nowS, event.Failure{Cause: fleet.CauseLinkSilent}, event.Progress{})
	return k, r
}

func TestAnIsolatedRouterMovesAPlainClientsKeyedAnswerOnlyOnceItHearsThatClient(t *testing.T) {
	k, r := brokenOnAnIsland(t, attempt.Spec{Key: wire.Key{2}.WithPrivate(true)})
	require.Equal(t, checkingClient, r.State)
	r.ClientChecked(k.nowS, false)
	require.Equal(t, pausing, r.State)
	r.Woke(k.nowS)
	require.Equal(t, checkingClient, r.State)
	r.ClientChecked(k.nowS, true)
	k.reply(r, fleet.Admitted)
	assert.Equal(t, streaming, r.State)
}

func TestAnIsolatedRouterRunsAKeyedAnswerAgainOnlyForAClientThatAsks(t *testing.T) {
	key := wire.Key{2}.WithPrivate(true)
	k, r := brokenOnAnIsland(t, attempt.Spec{Key: key, Try: wire.Try{Call: 1, Number: 1}})
	assert.Equal(t, wire.Interrupted, r.End.Outcome)

	repeat := k.begin(attempt.Spec{Key: key, Repeated: true})
	k.reply(repeat, fleet.Admitted)
	assert.Equal(t, streaming, repeat.State)
}

func TestARouterThatReachesNoGateSendsAnyKeyedClientOnInTime(t *testing.T) {
	k, r := brokenOnAnIsland(t, attempt.Spec{Key: wire.Key{2}.WithPrivate(true)})
	brokeS := k.nowS
	for steps := 0; r.State != ended; steps++ {
		require.Less(t, steps, 10_000)
		switch r.State {
		case checkingClient:
			r.ClientChecked(k.nowS, true)
		case pausing:
			k.nowS += 0.25
			r.Woke(k.nowS)
		default:
			r.Unanswered(k.nowS, reach.NoReply)
		}
	}
	assert.Equal(t, wire.Interrupted, r.End.Outcome)
	assert.Less(t, k.nowS-brokeS, float64(fleet.RecoveryGapS))
}
