package admit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/sim/engine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

var eightChoices = admit.Proposal{PromptTokens: 8000, MaxTokens: 50, Choices: 8}

func TestEachChoicesPromptMustFitBesideTheRunningAnswers(t *testing.T) {
	r := newRig(plan.Open, 500)
	r.start(shortPrompt, 20)
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(eightChoices))
	assert.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{PromptTokens: 8000, MaxTokens: 50}))
	assert.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{PromptTokens: 200, MaxTokens: 50, Choices: 8}))

	batch := eightChoices
	batch.Batch, batch.Prompts = true, 8
	assert.Equal(t, fleet.Admitted, r.refusal(batch), "its tokens are those of all eight prompts")
	batch.Prompts = 2
	assert.Equal(t, fleet.RefusedPrefill, r.refusal(batch))

	cached := eightChoices
	cached.Expect = r.expect
	cached.Expect.Profile.CachedShare = 1
	assert.Equal(t, fleet.Admitted, r.refusal(cached))
}

func TestAFirstTokenDoesNotShowThatEveryChoiceIsRead(t *testing.T) {
	r := newRig(plan.Open, 500)
	ticket, _ := r.proposal(eightChoices)
	require.True(t, r.Commit(r.nowS, ticket))
	assert.GreaterOrEqual(t, r.Report(r.nowS).KVTokens, uint32(8*8000))
	// The engine reads a copy in 0.65 s.
	for read := 1; read < 8; read++ {
		r.nowS += 0.65
		r.Tokens(r.nowS, ticket, 4*read)
		assert.Equal(t, fleet.RefusedPrefill, r.refusal(shortPrompt), "%d copies are read", read)
	}
	r.nowS++
	r.Tokens(r.nowS, ticket, 8*90)
	assert.Equal(t, fleet.Admitted, r.refusal(shortPrompt))
	r.Counted(ticket, 7000)
	r.Finish(r.nowS, ticket)
	assert.Zero(t, r.Report(r.nowS).KVTokens)
}

func TestChoicesThatEndSoonerThanTheirCopiesWereExpectedToBeReadAreReported(t *testing.T) {
	r := newRig(plan.Open, 500)
	r.start(eightChoices, 8*50)
	r.Finish(r.nowS, r.running[0])
	assert.Len(t, r.Report(r.nowS).Finished, 1)
}

func TestChoicesThatAllBeginSoonShowThatTheCacheWorks(t *testing.T) {
	// The engine reads a copy in 0.65 s.
	for begunS, want := range map[float64]fleet.Refusal{0.7: fleet.Admitted, 8 * 0.65: fleet.RefusedPrefill} {
		r := newRig(plan.Open, 500)
		ticket, _ := r.proposal(eightChoices)
		require.True(t, r.Commit(r.nowS, ticket))
		r.nowS += begunS
		r.Tokens(r.nowS, ticket, 8)
		r.ChoicesBegun(r.nowS, ticket)
		r.Finish(r.nowS, ticket)
		r.start(shortPrompt, 20)
		assert.Equal(t, want, r.refusal(eightChoices), "all had begun after %v s", begunS)
	}
}

func TestTwoChoicesCanShowThatTheCacheWorks(t *testing.T) {
	two := admit.Proposal{PromptTokens: 24_000, MaxTokens: 50, Choices: 2}
	// The engine reads a copy in 1.7 s.
	for begunS, want := range map[float64]fleet.Refusal{1.8: fleet.Admitted, 3.1: fleet.RefusedPrefill} {
		r := newRig(plan.Open, 500)
		ticket, _ := r.proposal(two)
		require.True(t, r.Commit(r.nowS, ticket))
		r.nowS += begunS
		r.Counted(ticket, two.PromptTokens)
		r.Tokens(r.nowS, ticket, 2)
		r.ChoicesBegun(r.nowS, ticket)
		r.Finish(r.nowS, ticket)
		r.start(shortPrompt, 20)
		assert.Equal(t, want, r.refusal(two), "both had begun after %v s", begunS)
	}
}

// The engine's cache works, but nothing has shown that yet.
func TestTheFirstRequestWithTwoChoicesIsTakenBesideOneAnswer(t *testing.T) {
	r := newRig(plan.Open, 500)
	r.start(shortPrompt, 20)
	long := asLastResort(admit.Proposal{PromptTokens: 24_000, MaxTokens: 50})
	require.Equal(t, fleet.Admitted, r.refusal(long))
	long.Choices = 2
	knownbug.Expect(t, "T3", func(t knownbug.T) { assert.Equal(t, fleet.Admitted, r.refusal(long)) })
}

// mostOverdueS runs a request's choices on an idle engine with no prefix cache, and gives the worst lateness of the first one's tokens.
func mostOverdueS(t *testing.T, request admit.Proposal) (overdueS float64) {
	idle := engine.New(0, engine.Config{Physics: physics.Larkspur()[larkspur.Large]})
	choices := make([]engine.Request, request.Choices)
	for i := range choices {
		choices[i] = engine.Request{PromptTokens: request.PromptTokens, OutputTokens: request.MaxTokens}
		require.NoError(t, idle.Submit(0, &choices[i]))
	}
	idle.AdvanceTo(60)
	require.Equal(t, request.MaxTokens, choices[0].Tokens())
	target := fleet.DefaultClasses().Named("large")
	for burst := range choices[0].Bursts() {
		for k := range burst.Count {
			dueS := target.FirstTokenS(request.PromptTokens) + float64(burst.First+k)*target.PerTokenS()
			overdueS = max(overdueS, burst.AtS(k)-dueS)
		}
	}
	return overdueS
}

func TestAnEmptyInstanceTakesChoicesOnlyIfTheFirstWillBeOnTime(t *testing.T) {
	one := eightChoices
	one.Choices = 1
	require.Zero(t, mostOverdueS(t, one))
	overdueS := 0.0
	if newRig(plan.Open, 500).refusal(eightChoices) == fleet.Admitted {
		overdueS = mostOverdueS(t, eightChoices)
	}
	knownbug.Expect(t, "T2", func(t knownbug.T) { assert.Zero(t, overdueS) })
}
