package admit_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/profiles"
)

// rig is a large instance's account, under a plan that is always fresh.
type rig struct {
	*admit.Account
	nowS    float64
	plan    plan.Plan
	running []*admit.Ticket
	expect  estimate.Prediction
}

// newRig expects answers to be spread evenly up to longestTokens, or knows nothing of them if that is 0.
func newRig(role plan.Role, longestTokens int) *rig {
	r := &rig{Account: admit.New(profiles.Larkspur(fleet.Large), fleet.Large, fleet.DefaultClasses()), nowS: 1}
	r.plan = plan.Plan{Version: plan.Version{Term: 1, Seq: 100}, Roles: []plan.Role{role}}
	if longestTokens > 0 {
		r.expect = learn(longestTokens)
	}
	return r
}

func learn(longestTokens int) estimate.Prediction { return learnBetween(0, longestTokens) }

func learnBetween(shortestTokens, longestTokens int) estimate.Prediction {
	var learner estimate.Learner
	var table *estimate.Table
	lineage := table.Predict("large", &estimate.Traits{}, 0).Lineage
	for range 6 {
		for at := range 200 {
			learner.End(&estimate.Growth{Lineage: lineage, ToTokens: uint32(shortestTokens + (at+1)*(longestTokens-shortestTokens)/200)})
		}
		table = learner.Table(1, []float32{500}, func(estimate.Known) {})
	}
	expect := table.Predict("large", &estimate.Traits{}, 0)
	expect.Profile.Least, expect.Profile.Most = 1, 1
	return expect
}

func (r *rig) proposal(proposal admit.Proposal) (*admit.Ticket, fleet.Refusal) {
	proposal.Class = cmp.Or(proposal.Class, "large")
	if proposal.Expect.Lineage[0] == 0 {
		proposal.Expect = r.expect
	}
	if proposal.FirstLeftS == 0 {
		proposal.FirstLeftS = fleet.DefaultClasses().Named("large").FirstTokenS(proposal.PromptTokens)
	}
	return r.Propose(r.nowS, proposal, plan.Held{Plan: &r.plan, MadeAtS: r.nowS}, plan.Seat{}, 0)
}

func (r *rig) refusal(proposal admit.Proposal) fleet.Refusal {
	ticket, refusal := r.proposal(proposal)
	if ticket != nil {
		r.Abandon(r.nowS, ticket)
	}
	return refusal
}

// start admits a request and gives it tokens at once, so that it has ample slack.
func (r *rig) start(proposal admit.Proposal, tokens int) fleet.Refusal {
	ticket, refusal := r.proposal(proposal)
	if refusal == fleet.Admitted {
		r.Commit(r.nowS, ticket)
		r.Tokens(r.nowS, ticket, tokens)
		r.running = append(r.running, ticket)
	}
	return refusal
}

func (r *rig) fill(proposal admit.Proposal, tokens int) (refusal fleet.Refusal) {
	for refusal == fleet.Admitted {
		refusal = r.start(proposal, tokens)
	}
	return refusal
}

// requireOverHalfFilledWithOldAnswers fills instances with answers of 100 tokens, whose age is no sign that their kind has changed.
func requireOverHalfFilledWithOldAnswers(t *testing.T, proposal admit.Proposal) {
	t.Helper()
	noneDue := newRig(plan.Open, 0)
	noneDue.expect = learnBetween(101, 500)
	noneDue.fill(proposal, 100)
	assert.Greater(t, noneDue.Len(), 128, "none of this kind ends so soon")

	fifthEnds := newRig(plan.Open, 500)
	for at := 1; fifthEnds.start(proposal, 100) == fleet.Admitted; at++ {
		if at%5 == 0 {
			fifthEnds.Finish(fifthEnds.nowS, fifthEnds.running[at-1])
		}
	}
	assert.Greater(t, fifthEnds.Len(), 128, "as many end as usual")
}

func TestPlanAndClassAreEnforced(t *testing.T) {
	current, old := plan.Version{Term: 1, Seq: 99}, plan.Version{Term: 1, Seq: 50}
	for name, c := range map[string]struct {
		role     plan.Role
		proposal admit.Proposal
		want     fleet.Refusal
	}{
		"open":               {plan.Open, admit.Proposal{Class: "flex"}, fleet.Admitted},
		"wrong pool":         {plan.Open, admit.Proposal{Class: "small"}, fleet.RefusedModel},
		"unknown class":      {plan.Open, admit.Proposal{Class: "other"}, fleet.RefusedModel},
		"past the context":   {plan.Open, admit.Proposal{PromptTokens: 131_000, Generated: 72}, fleet.RefusedContext},
		"absurd prompt":      {plan.Open, admit.Proposal{PromptTokens: 1 << 32}, fleet.RefusedContext},
		"closed":             {plan.Closed, admit.Proposal{PlanVersion: current}, fleet.RefusedClosed},
		"overflow":           {plan.Closed, admit.Proposal{Overflow: true, PlanVersion: current}, fleet.Admitted},
		"stale overflow":     {plan.Closed, admit.Proposal{Overflow: true, PlanVersion: old}, fleet.RefusedClosed},
		"recovery":           {plan.Closed, admit.Proposal{Recovery: true}, fleet.Admitted},
		"cordoned, recovery": {plan.Barred, admit.Proposal{Recovery: true}, fleet.RefusedClosed},
	} {
		assert.Equal(t, c.want, newRig(c.role, 0).refusal(c.proposal), name)
	}

	solo := newRig(plan.Solo, 0)
	assert.Equal(t, fleet.RefusedClosed, solo.fill(admit.Proposal{Solo: true}, 1))
	assert.Equal(t, 1, solo.Len())

	down := newRig(plan.Open, 0)
	down.SetUp(false)
	assert.Equal(t, fleet.RefusedDown, down.refusal(admit.Proposal{Recovery: true}))
}

func TestRoomIsKeptForRecoveries(t *testing.T) {
	r := newRig(plan.Open, 0)
	short := admit.Proposal{PromptTokens: 10, MaxTokens: 100}
	assert.Equal(t, fleet.RefusedBatch, r.fill(short, 50))
	assert.Equal(t, plan.FullLoad, r.Load())
	fresh := r.Len()
	short.Recovery = true
	assert.Equal(t, fleet.RefusedBatch, r.fill(short, 50))
	assert.Greater(t, r.Len(), fresh+10)
	assert.LessOrEqual(t, r.Len(), 256)
}

func TestFreedRoomGoesToAWaitingRecovery(t *testing.T) {
	type search struct{ lastResort, inVainBefore bool }
	for search, want := range map[search]fleet.Refusal{
		{false, false}: fleet.Admitted, {false, true}: fleet.Admitted, {true, false}: fleet.Admitted, {true, true}: fleet.RefusedBatch,
	} {
		r := newRig(plan.Open, 0)
		fresh := admit.Proposal{PromptTokens: 10, MaxTokens: 100}
		recovery := admit.Proposal{PromptTokens: 10, MaxTokens: 100, Recovery: true, LastResort: search.lastResort, Overloaded: search.inVainBefore}
		r.fill(recovery, 50)
		for _, ticket := range r.running[1:] {
			r.Finish(r.nowS, ticket)
		}
		assert.Equal(t, want, r.refusal(fresh), "only a recovery with nowhere else to go shuts out new work")
		assert.Equal(t, fleet.Admitted, r.refusal(recovery))
		assert.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{PromptTokens: 10, MaxTokens: 100, LastResort: true}), "no client is turned away from a roomy engine")
		r.nowS++
		assert.Equal(t, fleet.Admitted, r.refusal(fresh), "the recovery has gone elsewhere")
	}
}

func TestALongRecoveryQueuesBehindAnotherOnlyAfterAWholeSearch(t *testing.T) {
	r := newRig(plan.Open, 0)
	long := admit.Proposal{PromptTokens: 28_000, FirstLeftS: 5.2, Recovery: true, LastResort: true}
	assert.Equal(t, fleet.Admitted, r.start(long, 0))
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(long))
	long.Overloaded = true
	assert.Equal(t, fleet.Admitted, r.refusal(long))
}

func TestALongPromptWaitsUntilOthersHaveSlack(t *testing.T) {
	r := newRig(plan.Open, 0)
	long := admit.Proposal{PromptTokens: 60_000}
	assert.Equal(t, fleet.Admitted, r.refusal(long), "an empty engine delays nobody")
	r.start(admit.Proposal{PromptTokens: 100}, 1)
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(long), "its 4.2 s would make the young request late")
	r.nowS += 3.4
	r.Tokens(r.nowS, r.running[0], 200)
	assert.Equal(t, fleet.Admitted, r.refusal(long))
}

func TestShortPromptsCannotStarveALongOne(t *testing.T) {
	r := newRig(plan.Open, 0)
	for range 20 { // a busy second
		ticket, _ := r.proposal(admit.Proposal{PromptTokens: 1000, MaxTokens: 1000})
		r.Commit(r.nowS, ticket)
		r.nowS += 0.07
		r.Tokens(r.nowS, ticket, 200)
	}
	r.running = nil
	r.start(admit.Proposal{PromptTokens: 100, FirstLeftS: 0.4}, 1)
	short := admit.Proposal{PromptTokens: 100}
	assert.Equal(t, fleet.Admitted, r.refusal(short))
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(admit.Proposal{PromptTokens: 7000}))
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(short), "the slack is now being saved up")
	r.Tokens(r.nowS, r.running[0], 10)
	assert.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{PromptTokens: 7000}))
}

func TestUnprovenAnswersWouldFitAtTenTimesTheirLength(t *testing.T) {
	r := newRig(plan.Open, 900)
	proposal := admit.Proposal{PromptTokens: 600}
	assert.Equal(t, fleet.RefusedMemory, r.fill(proposal, 100))
	assert.LessOrEqual(t, r.Len()*(600+5000), 450_000)
	unproven := r.Len()

	r.Finish(r.nowS, r.running[unproven-1])
	r.nowS += 0.2
	r.fill(proposal, 100)
	assert.Equal(t, unproven, r.Len(), "one early end could be a client that hung up")

	r.Finish(r.nowS, r.running[unproven-2])
	r.nowS += 0.2
	r.fill(proposal, 100)
	assert.Greater(t, r.Len(), 2*unproven-5, "two vouch for all that came before")
}

func TestALastResortIsRefusedOnlyOnEvidence(t *testing.T) {
	lastResort := admit.Proposal{PromptTokens: 600, LastResort: true}
	calm := newRig(plan.Open, 500)
	calm.fill(lastResort, 20) // too few for any to be overdue
	assert.Greater(t, calm.Len(), 128)
	requireOverHalfFilledWithOldAnswers(t, lastResort)

	warned := newRig(plan.Open, 500)
	for range 20 {
		warned.start(lastResort, 1000)
	}
	warned.fill(lastResort, 100)
	assert.LessOrEqual(t, (warned.Len()-20)*(600+10*warned.expect.Profile.Usual()), 450_000, "answers are outlasting their kind")
}

func TestOldAnswersRaiseTheReserveWithoutAPlan(t *testing.T) {
	r := newRig(plan.Open, 0)
	assert.Equal(t, fleet.RefusedMemory, r.fill(admit.Proposal{PromptTokens: 600, LastResort: true}, 4000))
	assert.InDelta(t, 50, r.Len(), 5)

	capped := newRig(plan.Open, 0)
	capped.fill(admit.Proposal{PromptTokens: 600, MaxTokens: 4100}, 4000)
	assert.Equal(t, 90, capped.Len(), "max_tokens is a certain bound")
}

func TestHoldsExpire(t *testing.T) {
	r := newRig(plan.Open, 0)
	huge := admit.Proposal{PromptTokens: 100_000}
	first, _ := r.proposal(huge)
	second, _ := r.proposal(admit.Proposal{PromptTokens: 10, FirstLeftS: 20})
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(admit.Proposal{PromptTokens: 10}), "a reservation takes room")

	r.nowS += 2 * admit.ReserveS
	assert.Equal(t, fleet.Admitted, r.start(admit.Proposal{PromptTokens: 10}, 1))
	assert.False(t, r.Commit(r.nowS, first), "its room has gone")
	assert.True(t, r.Commit(r.nowS, second), "there is still room for this one")
	assert.Len(t, r.Report(r.nowS+2).Started, 2, "once the engine has had time to reject them")
}

func TestASlowEngineIsNoticedAndGetsLess(t *testing.T) {
	capacity := func(slowdown float64) int {
		r, profile := newRig(plan.Open, 0), profiles.Larkspur(fleet.Large)
		short := admit.Proposal{PromptTokens: 10, MaxTokens: 400}
		r.start(short, 1)
		var seen float32
		for range 300 {
			r.nowS += slowdown * profile.DecodeS(1)
			r.Tokens(r.nowS, r.running[0], 1)
			seen = r.Report(r.nowS).Slowdown
		}
		assert.InEpsilon(t, slowdown, seen, 0.05)
		r.fill(short, 50)
		return r.Len()
	}
	assert.Greater(t, capacity(1), 200)
	assert.Less(t, capacity(2), 60)
	assert.Equal(t, 1, capacity(3))
}

func TestASlowSpellThatIsLongOverMovesNoRequest(t *testing.T) {
	r, profile := newRig(plan.Open, 0), profiles.Larkspur(fleet.Large)
	answer := func(slowdown float64, tokens int) *admit.Ticket {
		ticket, _ := r.proposal(admit.Proposal{PromptTokens: 10, FirstLeftS: 0.1})
		r.Commit(r.nowS, ticket)
		for range tokens {
			r.nowS += slowdown * profile.DecodeS(1)
			r.Tokens(r.nowS, ticket, 1)
		}
		return ticket
	}
	slow := answer(4, 11)
	assert.True(t, r.TooSlowFor(r.nowS, slow))
	r.Finish(r.nowS, slow)
	r.nowS += 15
	quick := answer(1, 6)
	assert.Greater(t, r.Report(r.nowS).Slowdown, float32(1.5), "the measurement is mostly of the old answer")
	assert.False(t, r.TooSlowFor(r.nowS, quick))
}

func TestAnEngineTooSlowForOneAnswerRests(t *testing.T) {
	r := newRig(plan.Open, 0)
	r.start(admit.Proposal{}, 1)
	for range 50 {
		r.nowS += 0.1
		r.Tokens(r.nowS, r.running[0], 1)
		r.Report(r.nowS)
	}
	r.Finish(r.nowS, r.running[0])
	assert.Equal(t, fleet.RefusedBatch, r.refusal(admit.Proposal{}))
	assert.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{LastResort: true}), "unless there is nowhere else")
	r.nowS += 11
	assert.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{}))
}

func TestReportsGiveTheClientsLatency(t *testing.T) {
	r := newRig(plan.Open, 0)
	for _, proposal := range []admit.Proposal{{FirstLeftS: 0.9}, {FirstLeftS: 3, Recovery: true, Generated: 40}} {
		ticket, _ := r.proposal(proposal)
		r.Commit(r.nowS, ticket)
		r.Tokens(r.nowS+0.2, ticket, 1)
		r.Tokens(r.nowS+0.4, ticket, 10)
		r.Finish(r.nowS+0.4, ticket)
	}
	state := r.Report(r.nowS + 1)
	assert.Len(t, state.Started, 1, "a recovery is not new traffic")
	require.Len(t, state.Finished, 2)
	assert.InDelta(t, 0.3, state.Finished[0].FirstTokenS, 1e-6)
	assert.InDelta(t, 0.02, state.Finished[0].PerTokenS, 1e-6)
	assert.InDelta(t, 0.2, state.Finished[1].FirstTokenS, 1e-6)
	assert.EqualValues(t, 51, state.Finished[1].Growth.ToTokens)
}

func TestNoOrderOfCallsLeaksRoom(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	r := newRig(plan.Open, 0)
	var tickets []*admit.Ticket
	for range 20_000 {
		r.nowS += random.Float64() * 0.02
		if ticket, _ := r.proposal(admit.Proposal{PromptTokens: random.IntN(3000), Choices: random.IntN(3), Generated: random.IntN(9)}); ticket != nil {
			tickets = append(tickets, ticket)
		}
		at := len(tickets) - 1 - random.IntN(min(len(tickets), 20))
		switch ticket := tickets[at]; random.IntN(6) {
		case 0, 1:
			r.Commit(r.nowS, ticket)
		case 2, 3:
			r.Tokens(r.nowS, ticket, random.IntN(5000))
		case 4:
			r.Finish(r.nowS, ticket)
		default:
			r.Abandon(r.nowS, ticket)
		}
		if len(tickets) > 20 {
			r.Abandon(r.nowS, tickets[0])
			tickets = slices.Delete(tickets, 0, 1)
		}
	}
	for _, ticket := range tickets {
		r.Abandon(r.nowS, ticket)
	}
	assert.Zero(t, r.Load())
	assert.Zero(t, r.Len())
	r.nowS += 100
	r.start(admit.Proposal{MaxTokens: 10}, 5)
	assert.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{PromptTokens: 1000, MaxTokens: 10, FirstLeftS: 20}))
	assert.EqualValues(t, 1, r.Load())
}

func TestMemoryFollowsTheEnginesCountOfAPrompt(t *testing.T) {
	r := newRig(plan.Open, 500)
	dense := admit.Proposal{PromptTokens: 40_000}
	for range 4 {
		require.Equal(t, fleet.Admitted, r.start(dense, 400))
	}
	require.Equal(t, fleet.Admitted, r.refusal(dense))
	for _, ticket := range r.running {
		r.Counted(ticket, 100_000)
	}
	assert.Equal(t, fleet.RefusedMemory, r.refusal(dense))
	for _, ticket := range r.running {
		r.Finish(r.nowS, ticket)
	}
	r.start(admit.Proposal{PromptTokens: 10}, 1)
	assert.Less(t, r.Load(), plan.FullLoad/10, "the corrections left with their requests")
}
