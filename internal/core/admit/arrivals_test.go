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

func TestThePlannerIsToldOfNoMoreReadingThanAnInstanceCanDo(t *testing.T) {
	profile := profiles.Larkspur(fleet.Large)
	choices := admit.Proposal{PromptTokens: 3000, MaxTokens: 10, Choices: 128}
	batch := admit.Proposal{PromptTokens: 64 * 2000, MaxTokens: 10, Choices: 64, Prompts: 64, Batch: true}
	for name, c := range map[string]struct {
		proposal admit.Proposal
		endS     float64
	}{
		"a long prompt whose client leaves": {admit.Proposal{PromptTokens: 100_000, MaxTokens: 10}, 0.1},
		"many choices whose client leaves":  {choices, 0.1},
		"many choices that are left later":  {choices, 5},
		"many choices that are all read":    {choices, profile.PrefillS(128 * 3000)},
		"a batch whose client leaves":       {batch, 3},
		"a batch that is read":              {batch, profile.PrefillS(64 * 2000)},
	} {
		toldS, sequences, aheadS := reportedReading(t, c.proposal, c.endS)
		assert.Less(t, aheadS, 1.0, name)
		assert.InDelta(t, c.endS, toldS, 1, name)
		assert.Equal(t, max(c.proposal.Choices, 1), sequences, name)
	}
}

func TestThePlannerIsNotToldOfAWholePromptThatIsLeftAfterSeconds(t *testing.T) {
	const endS = 3
	toldS, _, _ := reportedReading(t, admit.Proposal{PromptTokens: 100_000, MaxTokens: 10}, endS)
	profile := profiles.Larkspur(fleet.Large)
	assert.LessOrEqual(t, toldS, profile.PrefillS(100_000))
	assert.InDelta(t, endS, toldS, 1)
}

// reportedReading adds up the reports of a request that ends after endS. aheadS is the most by which they outran the clock.
func reportedReading(t *testing.T, proposal admit.Proposal, endS float64) (toldS float64, sequences int, aheadS float64) {
	t.Helper()
	profile := profiles.Larkspur(fleet.Large)
	r := newRig(plan.Open, 500)
	ticket, _ := r.proposal(proposal)
	require.NotNil(t, ticket)
	require.True(t, r.Commit(r.nowS, ticket))
	for sinceS := plan.PeriodS; sinceS < 40; sinceS += plan.PeriodS {
		if r.nowS += plan.PeriodS; sinceS >= endS {
			r.Finish(r.nowS, ticket)
		}
		state := r.Report(r.nowS)
		for at, started := range state.Started {
			toldS += profile.PrefillS(float64(started.PromptTokens - started.CachedTokens))
			sequences += state.StartedSequences.Of(at)
		}
		for _, unread := range state.Unread {
			toldS -= profile.PrefillS(float64(unread.Tokens))
		}
		aheadS = max(aheadS, toldS-sinceS)
	}
	return toldS, sequences, aheadS
}
