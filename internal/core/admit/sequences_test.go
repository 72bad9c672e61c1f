package admit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestReportsCountEveryChoice(t *testing.T) {
	r := newRig(plan.Open, 0)
	for _, choices := range []int{1, 8, 1} {
		r.start(admit.Proposal{PromptTokens: 10, MaxTokens: 100, Choices: choices}, choices)
	}
	counts := func(s report.Sequences) []int { return []int{s.Of(0), s.Of(1), s.Of(2)} }
	state := r.Report(r.nowS)
	assert.Len(t, state.Running, 10)
	assert.Equal(t, 3, state.Requests())
	assert.Equal(t, []int{1, 8, 1}, counts(state.StartedSequences))
	assert.Equal(t, 8*state.Started[0].PromptTokens, state.Started[1].PromptTokens, "the engine has shown no cache")

	for _, ticket := range r.running {
		r.Finish(r.nowS, ticket)
	}
	state = r.Report(r.nowS)
	assert.Empty(t, state.Running)
	assert.Empty(t, state.StartedSequences)
	assert.Equal(t, []int{1, 8, 1}, counts(state.FinishedSequences))
}
