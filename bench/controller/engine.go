package main

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// batchLimit stands in for admission.
const batchLimit = 128

// engine counts tokens at the profile's decoding speed, and reports what a gate would. The planner sorts
// traffic into lanes by what those reports say of each request, so none of that may be left out.
type engine struct {
	profile *model.Profile
	answers []answer
	started []report.Started
}

type answer struct {
	flow report.Flow
	// growth has what was last told of it.
	growth         estimate.Growth
	tokens, length float64
	countedAtS     float64
	promptTokens   uint32
}

func (a *answer) grown() estimate.Growth {
	growth := a.growth
	growth.ToTokens = uint32(min(a.tokens, a.length))
	a.growth.FromTokens, a.growth.Prompt = growth.ToTokens, estimate.PromptCount{}
	return growth
}

func (e *engine) admit(nowS float64, arrival traffic.Arrival, to *place.Candidate) fleet.Refusal {
	switch {
	case len(e.answers) >= batchLimit:
		return fleet.RefusedBatch
	case len(e.answers) > 0 && to.Solo:
		return fleet.RefusedClosed
	}
	class, prompt := fleet.ClassID(arrival.Class), uint32(arrival.PromptTokens)
	growth := estimate.Growth{Class: class, Lineage: to.Expect.Lineage, Prompt: estimate.PromptCount{Estimated: prompt, Counted: prompt}}
	flow := report.FlowOf(class, to.Expect.Profile.Tier)
	e.answers = append(e.answers, answer{
		flow: flow, growth: growth, length: float64(arrival.AnswerTokens()), countedAtS: nowS, promptTokens: prompt,
	})
	e.started = append(e.started, report.Started{
		Flow: flow, PromptTokens: prompt, Answer: to.Expect.Profile.Means, Overflow: to.Overflow, Solo: to.Solo,
		Flexible: classes[class].Flexible(), Moved: classes[class].Pools[0] != to.Member.Instances[to.Index].Pool,
	})
	return fleet.Admitted
}

func (e *engine) load() plan.Load {
	return plan.Load((len(e.answers)*int(plan.FullLoad) + batchLimit - 1) / batchLimit)
}

func (e *engine) report(nowS float64) report.Instance {
	state := report.Instance{Up: true, Slowdown: 1, ModelW: float32(e.profile.IdleW), Started: e.started}
	e.started = nil
	running := float64(len(e.answers))
	if running > 0 {
		state.ModelW = float32(e.profile.DecodeW(running))
	}
	// A real reading differs in every digit, and so encodes at full length.
	state.MeasuredW = state.ModelW * 1.0001
	stepS := e.profile.DecodeS(running)
	for i := range e.answers {
		a := &e.answers[i]
		a.tokens, a.countedAtS = a.tokens+max(nowS-a.countedAtS, 0)/stepS, nowS
		if a.tokens >= a.length {
			state.Finished = append(state.Finished, report.Finished{
				Flow: a.flow, Growth: a.grown(), FirstTokenS: float32(4 * stepS), PerTokenS: float32(stepS), StepS: float32(stepS),
			})
			continue
		}
		state.KVTokens += a.promptTokens + uint32(a.tokens)
		state.Running = append(state.Running, report.AnswerOf(a.flow, int(a.tokens)))
		if estimate.WorthTelling(int(a.growth.FromTokens), int(a.tokens)) {
			state.Grown = append(state.Grown, a.grown())
		}
	}
	e.answers = slices.DeleteFunc(e.answers, func(a answer) bool { return a.tokens >= a.length })
	state.Load = e.load()
	return state
}
