package admit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

var goodTier = plan.Fetch{Share: 1, TokenS: 15e-6}

// readElsewhere is a turn of which another engine has read all but 500 tokens.
func readElsewhere(session uint64, tokens int, tier plan.Fetch) admit.Proposal {
	proposal := turn(session, tokens)
	proposal.Earlier, proposal.Passage.Fetch = prefix.Read{Tokens: tokens - 500, Density: 1, Pool: fleet.Large}, tier
	return proposal
}

// tierShown sums a report's entries as the planner does.
func tierShown(entries []report.Fetched) plan.Fetch {
	var wanted, found, timed, waitS float32
	for _, entry := range entries {
		if entry.Counted {
			wanted, found = wanted+float32(entry.WantedTokens), found+float32(entry.FoundTokens)
		} else {
			timed, waitS = timed+float32(entry.WantedTokens), waitS+entry.WaitS
		}
	}
	return plan.Fetch{Share: found / max(wanted, 1), TokenS: waitS / max(timed, 1)}
}

func TestAGateReportsWhatItsEngineDidNotHaveToRead(t *testing.T) {
	for name, c := range map[string]struct {
		firstS       float64
		cachedTokens int
		want         plan.Fetch
	}{
		"a load":               {1, 59_500, goodTier},
		"a load with no count": {1, untold, goodTier},
		"half of one":          {2.6, 29_750, plan.Fetch{Share: 0.5, TokenS: 42e-6}},
		"a slow load":          {9, 59_500, plan.Fetch{Share: 1, TokenS: 150e-6}},
		"a miss":               {4.8, 0, plan.Fetch{}},
		"a miss with no count": {4.8, untold, plan.Fetch{}},
	} {
		r := newRig(plan.Open, 500)
		r.answer(t, readElsewhere(1, 60_000, plan.Fetch{}), c.firstS, c.cachedTokens)
		fetched := r.Report(r.nowS).Fetched
		require.NotEmpty(t, fetched, name)
		assert.InDelta(t, c.want.Share, tierShown(fetched).Share, 0.01, name)
		assert.InDelta(t, c.want.TokenS, tierShown(fetched).TokenS, 1e-6, name)
	}
}

func TestAHitInKVMemoryAndANewSaltSayNothingOfATier(t *testing.T) {
	r := newRig(plan.Open, 500)
	r.answer(t, turn(1, 60_000), 4.8, 0)
	r.answer(t, readElsewhere(1, 60_500, goodTier), 0.1, 60_000)
	resalted := readElsewhere(1, 61_000, goodTier)
	resalted.Passage.Salt, resalted.Passage.Resalted = 5<<48, true
	r.answer(t, resalted, 4.8, 0)
	state := r.Report(r.nowS)
	assert.Empty(t, state.Fetched)
	assert.Zero(t, state.Started[2].CachedTokens, "the engine has it only under another salt")
	assert.InDelta(t, 60_500, state.Started[2].MissedTokens, 1)
}

func TestALoadThatDoesNotEndIsReportedAndCanLeaveInTime(t *testing.T) {
	r := newRig(plan.Open, 500)
	ticket, _ := r.proposal(readElsewhere(1, 60_000, goodTier))
	r.Commit(r.nowS, ticket)
	sentS := r.nowS
	var fetched []report.Fetched
	for !r.OutOfTimeToLoad(r.nowS, ticket) {
		r.nowS += 0.1
		fetched = append(fetched, r.Report(r.nowS).Fetched...)
		require.False(t, r.Lags(r.nowS, ticket) || r.Missed(r.nowS, ticket), "a queue on a link is no fault of the engine's")
		require.Less(t, r.nowS-sentS, 10-4.8-0.5, "its target is 10 s, and reading it takes 4.8")
	}
	assert.Greater(t, r.nowS-sentS, 3.0)
	assert.Equal(t, []report.Fetched{{Overdue: true}}, fetched)
}

func TestALoadIsNotGivenUpWhereANewSaltWouldNotHelp(t *testing.T) {
	r := newRig(plan.Open, 500)
	proposal := readElsewhere(1, 60_000, goodTier)
	proposal.Passage = proposal.Passage.Unsalted()
	ticket, _ := r.proposal(proposal)
	r.Commit(r.nowS, ticket)
	assert.False(t, r.OutOfTimeToLoad(r.nowS+8, ticket))
}

func TestNoLoadFromASlowTierBeginsWithoutTheTimeToGiveItUp(t *testing.T) {
	r := newRig(plan.Open, 500)
	fresh, waited := readElsewhere(1, 60_000, goodTier), readElsewhere(1, 60_000, goodTier)
	waited.FirstLeftS = 7
	assert.Equal(t, fleet.Admitted, r.refusal(waited))
	r.plan.SlowTier = true
	assert.Equal(t, fleet.RefusedClosed, r.refusal(waited))
	assert.Equal(t, fleet.Admitted, r.refusal(fresh))
}

func TestDeadlinesSurviveTheFailureOfEveryLoad(t *testing.T) {
	r := newRig(plan.Open, 500)
	r.start(admit.Proposal{PromptTokens: 10}, 100) // it has time for one context to be read, and not for two
	first, refusal := r.proposal(readElsewhere(1, 60_000, goodTier))
	require.Equal(t, fleet.Admitted, refusal)
	r.Commit(r.nowS, first)
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(readElsewhere(2, 60_000, goodTier)))
	r.nowS++
	r.Tokens(r.nowS, r.running[0], 30)
	r.Tokens(r.nowS, first, 1)
	assert.Equal(t, fleet.Admitted, r.refusal(readElsewhere(2, 60_000, goodTier)))
}

func TestAHomeThatHasLostAContextTakesItFromAGoodTier(t *testing.T) {
	refusal := func(tier plan.Fetch) fleet.Refusal {
		proposal := readElsewhere(1, 60_000, tier)
		proposal.Home = true
		return newRig(plan.Open, 500).refusal(proposal)
	}
	assert.Equal(t, fleet.Admitted, refusal(goodTier))
	assert.Equal(t, fleet.RefusedClosed, refusal(plan.Fetch{Share: 0.5, TokenS: goodTier.TokenS}))
	assert.Equal(t, fleet.RefusedPrefill, refusal(plan.Fetch{Share: 1, TokenS: 300e-6}), "its engine would wait for the load")
}

func TestAMovedAnswerCountsOnItsLoadButPutsNoOtherAtRisk(t *testing.T) {
	fits := func(otherTokens int, tier plan.Fetch) bool {
		moved := readElsewhere(1, 60_000, tier)
		moved.Recovery, moved.CountedTokens, moved.Generated, moved.FirstLeftS = true, 60_000, 100, 2.5
		return newRig(plan.Open, 500).fitsBeside(otherTokens, moved)
	}
	assert.True(t, fits(200, goodTier))
	assert.False(t, fits(200, plan.Fetch{}))
	assert.False(t, fits(1, goodTier))
}

func TestReportsHaveWhatAPriceNeeds(t *testing.T) {
	r := newRig(plan.Open, 500)
	for session := range uint64(5) {
		kept := turn(session, 100_000)
		kept.Keep = true
		assert.Equal(t, session == 4, r.Report(r.nowS).Crowding > 0, "until then there is room for one more")
		r.answer(t, kept, 1, 0)
	}
	full := r.Report(r.nowS)
	assert.Greater(t, full.Crowding, float32(0.6))
	assert.Greater(t, full.SlackS, float32(30))
	r.nowS += 90
	assert.Less(t, r.Report(r.nowS).Crowding, float32(0.11))

	r.start(admit.Proposal{PromptTokens: 10}, 100)
	guest := turn(9, 30_000)
	guest.ArrivingTokens, guest.Passage.Tied = 28_000, true
	ticket, _ := r.proposal(guest)
	r.Commit(r.nowS, ticket)
	reading := r.Report(r.nowS)
	assert.InDelta(t, 2.1, reading.ReadingS, 0.2)
	assert.InDelta(t, 5.5-2.1, reading.SlackS, 0.2)
	assert.EqualValues(t, 1, reading.Tied)
	r.Tokens(r.nowS+2.4, ticket, 1)
	assert.Equal(t, report.Context{Tied: true, ArrivingTokens: 28_000}, r.Report(r.nowS+2.4).StartedContexts.Of(0))
}

func TestAReportHasTheSlackThatALoadKeepsAndSaysWhenNothingElseRuns(t *testing.T) {
	r := newRig(plan.Open, 500)
	ticket, _ := r.proposal(readElsewhere(1, 60_000, goodTier))
	assert.Zero(t, r.Report(r.nowS).LoadingS, "it is only reserved")
	r.Commit(r.nowS, ticket)
	loading := r.Report(r.nowS)
	assert.InDelta(t, 0.9, loading.LoadingS, 0.1)
	assert.InDelta(t, 10-4.2, loading.SlackS, 0.3, "its target, less the reading if the load fails")
	assert.Positive(t, r.Report(r.nowS+2).LoadingS, "it is overdue")
	r.Tokens(r.nowS+2.1, ticket, 1)
	assert.Zero(t, r.Report(r.nowS+2.1).LoadingS)
}
