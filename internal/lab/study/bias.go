package study

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// Bias is a standing error in what gates tell the planner. Its zero value is none.
type Bias struct {
	// LateS is added to the time of each answer's first token, and to the time from that until its last.
	LateS float64
	// These are shares by which a figure is too high: the count of new requests, the tokens of prompts and of answers, and engines' speed.
	Rate, Prompts, Answers, Speed float64
}

// Options are those of Ebbgate as shipped, with the bias.
func (b Bias) Options() virtual.Options {
	return virtual.Options{Policy: virtual.Policy{NewPlanner: func(settings planner.Settings) virtual.Planner {
		return &misinformed{Planner: planner.New(settings), bias: b}
	}}}
}

// misinformed is a planner that gets biased reports.
type misinformed struct {
	virtual.Planner
	bias Bias
	// untold is the part of a new request that has yet to be told of.
	untold float64
}

// Gate implements virtual.Planner. The report's lists stay as they are, since they are the gate's.
func (m *misinformed) Gate(nowS float64, gate report.Gate) {
	gate.Instances = slices.Clone(gate.Instances)
	for i := range gate.Instances {
		state := &gate.Instances[i]
		state.Started = m.started(state.Started)
		state.Running = mapped(state.Running, m.bias.running)
		state.Grown = mapped(state.Grown, m.bias.growth)
		state.Finished = mapped(state.Finished, m.bias.finished)
		state.Slowdown /= float32(1 + m.bias.Speed)
	}
	m.Planner.Gate(nowS, gate)
}

// started leaves out, or repeats, evenly spaced requests.
func (m *misinformed) started(requests []report.Started) (told []report.Started) {
	for _, request := range requests {
		for _, tokens := range []*uint32{&request.PromptTokens, &request.CachedTokens, &request.MissedTokens} {
			*tokens = biased(*tokens, m.bias.Prompts)
		}
		for m.untold += 1 + m.bias.Rate; m.untold >= 1; m.untold-- {
			told = append(told, request)
		}
	}
	return told
}

func (b Bias) running(answer report.Answer) report.Answer {
	return report.AnswerOf(answer.Flow(), int(biased(answer.Tokens(), b.Answers)))
}

func (b Bias) growth(g estimate.Growth) estimate.Growth {
	g.FromTokens, g.ToTokens = biased(g.FromTokens, b.Answers), biased(g.ToTokens, b.Answers)
	return g
}

func (b Bias) finished(f report.Finished) report.Finished {
	f.FirstTokenS = max(f.FirstTokenS+float32(b.LateS), 0)
	if f.Growth.ToTokens > 1 {
		f.PerTokenS = max(f.PerTokenS+float32(b.LateS)/float32(f.Growth.ToTokens-1), 0)
	}
	f.PerTokenS /= float32(1 + b.Speed)
	f.StepS /= float32(1 + b.Speed)
	f.Growth = b.growth(f.Growth)
	return f
}

func biased(tokens uint32, share float64) uint32 {
	return uint32(math.Round(float64(tokens) * (1 + share)))
}

func mapped[T any](values []T, change func(T) T) []T {
	values = slices.Clone(values)
	for i, value := range values {
		values[i] = change(value)
	}
	return values
}
