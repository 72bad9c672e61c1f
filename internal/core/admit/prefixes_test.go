package admit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
)

// turn is a prompt of a session, each of whose turns begins with the last.
func turn(session uint64, tokens int) admit.Proposal {
	chain := make(prefix.Chain, prefix.Blocks(tokens))
	for at := range chain {
		chain[at] = session<<32 + uint64(at)
	}
	return admit.Proposal{PromptTokens: tokens, Chain: chain}
}

const untold = -1

// answer runs a request whose first token takes firstS, and whose engine reports so many cached tokens.
func (r *rig) answer(t *testing.T, proposal admit.Proposal, firstS float64, cachedTokens int) {
	t.Helper()
	ticket, refusal := r.proposal(proposal)
	require.Equal(t, fleet.Admitted, refusal)
	r.Commit(r.nowS, ticket)
	r.nowS += firstS
	r.Counted(ticket, proposal.PromptTokens)
	r.Tokens(r.nowS, ticket, 1)
	if cachedTokens != untold {
		r.Cached(r.nowS, ticket, cachedTokens)
	}
	r.Finish(r.nowS, ticket)
}

// fitsBesideANewAnswer reports whether a prompt is admitted next to an answer that can wait for only a second.
func (r *rig) fitsBesideANewAnswer(proposal admit.Proposal) bool { return r.fitsBeside(1, proposal) }

// noticeTokens give an answer the slack that a gate keeps to notice the miss of a sure hit.
const noticeTokens = 9

// fitsBeside is the same for an answer that has had so many tokens at once.
func (r *rig) fitsBeside(tokens int, proposal admit.Proposal) bool {
	r.start(admit.Proposal{PromptTokens: 10}, tokens)
	defer r.Abandon(r.nowS, r.running[len(r.running)-1])
	return r.refusal(proposal) == fleet.Admitted
}

func TestACachedContextIsOwedOnlyOnceTheEngineHasShownItsCache(t *testing.T) {
	r := newRig(plan.Open, 500)
	r.answer(t, turn(1, 60_000), 4.5, 0)
	assert.False(t, r.fitsBesideANewAnswer(turn(1, 61_000)), "the cache may be off")
	r.answer(t, turn(1, 61_000), 0.1, 60_000)
	assert.True(t, r.fitsBeside(noticeTokens, turn(1, 62_000)))
	assert.False(t, r.fitsBeside(noticeTokens, turn(2, 62_000)), "the same length is not the same text")

	r.answer(t, turn(1, 62_000), 4.5, 0)
	assert.False(t, r.fitsBeside(noticeTokens, turn(1, 63_000)), "the engine has just missed")
}

func TestAnEngineThatGivesNoCountsIsAllowedOneMiss(t *testing.T) {
	queued := func(secondFirstS float64) (count int) {
		r := newRig(plan.Open, 500)
		r.answer(t, turn(1, 6000), 0.45, untold)
		r.answer(t, turn(1, 6000), secondFirstS, untold)
		assert.False(t, r.fitsBesideANewAnswer(turn(1, 20_000)))
		for ticket, _ := r.proposal(turn(1, 6000)); ticket != nil; ticket, _ = r.proposal(turn(1, 6000)) {
			count++
		}
		return count
	}
	assert.Less(t, queued(0.45), 5)
	assert.Greater(t, queued(0.04), 15)
}

func TestAHomeTakesOnlyATurnThatItStillHolds(t *testing.T) {
	r := newRig(plan.Quick, 500)
	kept := func(session uint64, home bool) admit.Proposal {
		proposal := turn(session, 100_000)
		proposal.Keep, proposal.Home = true, home
		return proposal
	}
	for session := range uint64(6) {
		r.answer(t, kept(session, false), 8, 0)
	}
	assert.Equal(t, fleet.RefusedClosed, r.refusal(kept(0, true)))
	assert.Equal(t, fleet.Admitted, r.refusal(kept(2, true)))

	r.SetUp(false)
	r.SetUp(true)
	assert.Equal(t, fleet.RefusedClosed, r.refusal(kept(5, true)), "the engine may have restarted")
}

func TestATurnMayWaitAtItsHomeForAPromptThatIsNearlyRead(t *testing.T) {
	r := newRig(plan.Open, 500)
	r.answer(t, turn(1, 30_000), 2.2, 0)
	r.answer(t, turn(1, 31_000), 0.1, 30_000)
	r.expect.Profile.Least, r.expect.Profile.Mean, r.expect.Profile.Most = 0.8, 4.0/3, 2
	miss, _ := r.proposal(turn(2, 60_000)) // 48,000 to 120,000 tokens, and likely 80,000
	r.expect.Profile.Least, r.expect.Profile.Mean, r.expect.Profile.Most = 0.6, 1, 1.5
	r.Commit(r.nowS, miss)
	next := turn(1, 32_000)
	next.Home = true
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(next))
	r.nowS += 5.5
	assert.Equal(t, fleet.Admitted, r.refusal(next))
}

func TestReportsSetTheEnginesCountsBesideTheEstimate(t *testing.T) {
	r := newRig(plan.Open, 500)
	r.answer(t, turn(1, 1024), 0.1, 0)
	r.expect.ReturnedTokens = 1024
	r.start(turn(1, 1200), 1)
	r.Counted(r.running[0], 1300)
	r.Cached(r.nowS, r.running[0], 990)
	r.Finish(r.nowS, r.running[0])
	want := estimate.PromptCount{Estimated: 1200, Counted: 1300, Warm: 960, Cached: 990, Returned: 1024, Repeat: true}
	assert.Equal(t, want, r.Report(r.nowS).Finished[1].Growth.Prompt)
}

func TestATurnsNewTextMayBeAsDenseAsItsEarlierText(t *testing.T) {
	fits := func(countedTokens int) bool {
		r := newRig(plan.Open, 500)
		r.expect.Profile.CachedShare = 1
		r.start(turn(1, 40_000), 1)
		r.Counted(r.running[0], countedTokens)
		r.Finish(r.nowS, r.running[0])
		return r.fitsBeside(noticeTokens, turn(1, 50_000))
	}
	assert.True(t, fits(40_000))
	assert.False(t, fits(80_000))
}

func TestATurnIsAskedToWaitWhileItsHomeReadsTheOneBefore(t *testing.T) {
	r := newRig(plan.Open, 500)
	earlier, _ := r.proposal(turn(1, 60_000))
	r.Commit(r.nowS, earlier)
	next, other := turn(1, 61_000), turn(2, 61_000)
	next.Home, other.Home = true, true
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(next))
	assert.Equal(t, fleet.RefusedClosed, r.refusal(other))
}

func TestAPromptThatIsEstimatedPastTheContextStillHasNewText(t *testing.T) {
	fits := func(estimatedTokens int) bool {
		r := newRig(plan.Open, 500)
		r.expect.Profile.CachedShare = 1
		sparse := func(tokens int) admit.Proposal {
			proposal := turn(1, tokens)
			proposal.PromptTokens, proposal.WholeTokens = 131_000, tokens
			return proposal
		}
		r.start(sparse(135_000), 1)
		r.Counted(r.running[0], 90_000)
		r.Finish(r.nowS, r.running[0])
		return r.fitsBesideANewAnswer(sparse(estimatedTokens))
	}
	assert.True(t, fits(136_000))
	assert.False(t, fits(170_000))
}

func TestAnyLongPromptMayBeDenserThanItsKindsOthers(t *testing.T) {
	fits := func(proposal admit.Proposal) bool {
		r := newRig(plan.Open, 500)
		r.expect.Profile.Least, r.expect.Profile.Mean, r.expect.Profile.Most = 0.9, 1, 1.1
		return r.fitsBesideANewAnswer(proposal)
	}
	assert.False(t, fits(admit.Proposal{PromptTokens: 9000}))
	assert.False(t, fits(admit.Proposal{PromptTokens: 9000, Keep: true}))
	assert.True(t, fits(admit.Proposal{PromptTokens: 9000, CountedTokens: 9900}), "a count needs no allowance")
	assert.True(t, fits(admit.Proposal{PromptTokens: 5000}))
}

func TestACachedTurnDoesNotQueueBehindALongOneWhoseHitIsUnproven(t *testing.T) {
	r := newRig(plan.Open, 500)
	r.answer(t, turn(1, 74_000), 5.5, 0)
	r.answer(t, turn(1, 74_500), 0.1, 74_000)
	r.answer(t, turn(2, 13_500), 1, 0)
	long, _ := r.proposal(turn(1, 75_000))
	r.Commit(r.nowS, long)
	short := turn(2, 14_000)
	short.Home = true
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(short), "a miss would take 5 s, and it is due in 3")

	r.nowS += 0.1
	r.Tokens(r.nowS, long, 1)
	assert.Equal(t, fleet.Admitted, r.refusal(short))
}

func TestATurnAtItsHomeIsNotTestedAsALongPromptThatWasRefused(t *testing.T) {
	r := newRig(plan.Open, 500)
	r.answer(t, turn(1, 3000), 0.3, 0)
	r.answer(t, turn(1, 3300), 0.05, 3000)
	r.start(admit.Proposal{PromptTokens: 10}, 1)
	ahead, _ := r.proposal(turn(2, 10_500))
	r.Commit(r.nowS, ahead)
	require.Equal(t, fleet.RefusedPrefill, r.refusal(turn(3, 7000)))
	next := turn(1, 3600)
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(next))
	next.Home = true
	assert.Equal(t, fleet.Admitted, r.refusal(next))
}

func TestNoTimeIsKeptForHeirsToReadASystemPromptThatTheyHave(t *testing.T) {
	held := func(sharedTokens int) int {
		r := newRig(plan.Open, 500)
		r.expect.Profile.CachedShare = 1
		for session := uint64(1); ; session++ {
			proposal := turn(session, 3000)
			copy(proposal.Chain, turn(0, sharedTokens).Chain)
			proposal.InheritShare, proposal.MaxTokens = 1.0/15, 100
			if r.start(proposal, 50) != fleet.Admitted {
				return r.Len()
			}
			r.nowS += 0.05
			for _, ticket := range r.running {
				r.Tokens(r.nowS, ticket, 1)
			}
		}
	}
	assert.Greater(t, float64(held(2100)), 1.2*float64(held(0)))
}

func TestACountFromAnotherEngineSizesATurn(t *testing.T) {
	fits := func(density float32) bool {
		r := newRig(plan.Open, 500)
		r.expect.Profile.Least, r.expect.Profile.Mean, r.expect.Profile.Most = 0.8, 1, 1.5
		next := turn(1, 20_000)
		if density > 0 {
			next.Earlier = prefix.Read{Tokens: 19_000, Density: density, Pool: fleet.Large}
		}
		return r.fitsBeside(30, next)
	}
	assert.False(t, fits(0), "text that nobody has counted may be twice as long")
	assert.True(t, fits(1))
	assert.False(t, fits(2))
}
