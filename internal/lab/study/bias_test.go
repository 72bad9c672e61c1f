//go:build long

package study

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

type listener struct {
	virtual.Planner
	told report.Instance
}

func (l *listener) Gate(_ float64, gate report.Gate) { l.told = gate.Instances[0] }

func TestABiasChangesWhatThePlannerIsToldAndNotTheGatesOwnReport(t *testing.T) {
	t.Parallel()
	state := func() report.Instance {
		return report.Instance{
			Slowdown: 1.1, Running: []report.Answer{report.AnswerOf(3, 100)},
			Started:  slices.Repeat([]report.Started{{PromptTokens: 1000}}, 100),
			Grown:    []estimate.Growth{{FromTokens: 50, ToTokens: 100}},
			Finished: []report.Finished{{Growth: estimate.Growth{ToTokens: 11}, FirstTokenS: 0.1, PerTokenS: 0.02, StepS: 0.02}},
		}
	}
	gate := report.Gate{Instances: []report.Instance{state()}}
	told := func(bias Bias) report.Instance {
		var l listener
		(&misinformed{Planner: &l, bias: bias}).Gate(0, gate)
		return l.told
	}
	assert.Equal(t, state(), told(Bias{}))
	assert.InDelta(t, 110, len(told(Bias{Rate: 0.1}).Started), 1)
	assert.InDelta(t, 90, len(told(Bias{Rate: -0.1}).Started), 1)
	assert.EqualValues(t, 900, told(Bias{Prompts: -0.1}).Started[0].PromptTokens)
	assert.InDelta(t, 1, told(Bias{Speed: 0.1}).Slowdown, 1e-6)
	assert.InDelta(t, 0.025, told(Bias{LateS: 0.05}).Finished[0].PerTokenS, 1e-6)
	longer := told(Bias{Answers: 0.1})
	assert.Equal(t, report.AnswerOf(3, 110), longer.Running[0])
	assert.Equal(t, estimate.Growth{FromTokens: 55, ToTokens: 110}, longer.Grown[0])
	assert.Equal(t, state(), gate.Instances[0])
}
