package admit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/profiles"
)

const groupRanks = 4

// groupProfile is of large instances as ranks, each with so much KV memory. Its power is not used.
func groupProfile(rankKVTokens int) model.Profile {
	p := profiles.Larkspur(fleet.Large)
	p.Ranks, p.MaxRunning, p.KVTokens = groupRanks, groupRanks*p.MaxRunning, groupRanks*rankKVTokens
	p.PerRequestMs, p.Per100kKVTokensMs = p.PerRequestMs/groupRanks, p.Per100kKVTokensMs/groupRanks
	return p
}

func newGroupRig(t *testing.T, role plan.Role, profile model.Profile) *rig {
	r := newRig(role, 500)
	require.True(t, r.Regroup(profile))
	return r
}

func TestEachRankHoldsOnlyWhatFitsItsOwnMemory(t *testing.T) {
	// Three fit a rank, with most of a fourth to spare. The sum has room for fourteen.
	profile, request := groupProfile(20_000), admit.Proposal{PromptTokens: 5000, MaxTokens: 200}
	named := newGroupRig(t, plan.Open, profile)
	assert.Equal(t, fleet.RefusedMemory, named.fill(request, 50))
	byRank := make([]int, groupRanks)
	for _, ticket := range named.running {
		byRank[ticket.Rank()]++
	}
	assert.Equal(t, []int{3, 3, 3, 3}, byRank)
	assert.False(t, named.Regroup(profile.OnAnyRank()), "its tickets have ranks")

	freed := named.running[6]
	named.Finish(named.nowS, freed)
	named.nowS++
	ticket, refusal := named.proposal(request)
	require.Equal(t, fleet.Admitted, refusal)
	assert.Equal(t, freed.Rank(), ticket.Rank())

	unnamed := newGroupRig(t, plan.Open, profile.OnAnyRank())
	assert.Equal(t, fleet.RefusedMemory, unnamed.fill(request, 50))
	assert.Equal(t, 3, unnamed.Len())
}

func TestAPromptOnAnEmptyRankMustLeaveOtherRanksAnswersOnTime(t *testing.T) {
	long := admit.Proposal{PromptTokens: 30_000}
	r := newGroupRig(t, plan.Open, groupProfile(450_000))
	r.start(admit.Proposal{PromptTokens: 100}, 1)
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(long))
	r.Tokens(r.nowS, r.running[0], 50)
	assert.Equal(t, fleet.Admitted, r.refusal(long), "the answer is now ahead")
}

func TestPromptsOnDifferentRanksShareTheirTime(t *testing.T) {
	reserved := func(profile model.Profile) int {
		r := newGroupRig(t, plan.Open, profile)
		for refusal := fleet.Admitted; refusal == fleet.Admitted; {
			_, refusal = r.proposal(admit.Proposal{PromptTokens: 30_000})
		}
		return r.Len()
	}
	profile := groupProfile(450_000)
	assert.Equal(t, groupRanks*reserved(profile.OnAnyRank()), reserved(profile))
}

func TestAGroupWithManyPromptsStartsThemInRounds(t *testing.T) {
	r := newGroupRig(t, plan.Open, groupProfile(450_000))
	waitS := func(proposal admit.Proposal) float64 {
		ticket, refusal := r.proposal(proposal)
		require.Equal(t, fleet.Admitted, refusal)
		return ticket.StartS() - r.nowS
	}
	request := admit.Proposal{PromptTokens: 2000}
	r.start(request, 100)
	r.nowS += 0.2
	r.start(request, 100)
	assert.LessOrEqual(t, r.running[1].StartS(), r.nowS, "with few prompts none waits")
	r.answer(t, admit.Proposal{PromptTokens: 10_000}, 0.8, 0)
	firstS := waitS(request)
	assert.Greater(t, firstS, 0.1)
	r.nowS += 0.1
	assert.InDelta(t, firstS-0.1, waitS(request), 1e-6)
	assert.Zero(t, waitS(admit.Proposal{PromptTokens: 100, Recovery: true}))
}

func TestATurnReturnsToTheRankThatHasItsContext(t *testing.T) {
	r := newGroupRig(t, plan.Open, groupProfile(450_000))
	for session := range uint64(groupRanks) {
		r.start(turn(session, 5000), 100)
	}
	for _, ticket := range r.running {
		r.Finish(r.nowS, ticket)
	}
	for _, session := range []uint64{2, 0, 3, 1} {
		next := turn(session, 5500)
		next.Home = session%2 == 0
		require.Equal(t, fleet.Admitted, r.start(next, 100))
		assert.Equal(t, int(session), r.running[len(r.running)-1].Rank())
	}
}

func TestAGroupInTheHeavyLaneTakesAShortPromptOnlyAsALastResort(t *testing.T) {
	r := newGroupRig(t, plan.Heavy, groupProfile(450_000))
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(admit.Proposal{PromptTokens: 500}))
	assert.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{PromptTokens: 500, LastResort: true}))
	assert.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{PromptTokens: 10_000}))
}

func TestALapsedReservationCannotStartOnARankThatHasGone(t *testing.T) {
	profile := groupProfile(450_000)
	r := newGroupRig(t, plan.Open, profile)
	r.proposal(admit.Proposal{PromptTokens: 100})
	second, _ := r.proposal(admit.Proposal{PromptTokens: 100})
	r.nowS += 2 * admit.ReserveS
	r.Report(r.nowS)
	require.True(t, r.Regroup(profile.OnAnyRank()))
	assert.False(t, r.Commit(r.nowS, second))
}
