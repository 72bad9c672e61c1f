package planner

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// traffic is the recent flow of each class, as fading sums.
type traffic struct {
	SpanS        float64
	Requests     [fleet.ClassCount]float64
	PromptTokens [fleet.ClassCount]float64
}

func (t *traffic) add(started report.Started) {
	t.Requests[started.Class]++
	t.PromptTokens[started.Class] += float64(started.PromptTokens)
}

func (t *traffic) advance(elapsedS float64) {
	t.SpanS += elapsedS
	perS := 0.0
	for _, requests := range t.Requests {
		perS += requests / max(t.SpanS, 1e-9)
	}
	keep := fade(elapsedS, memoryFor(2000, perS, 3, 15))
	t.SpanS *= keep
	for class := range t.Requests {
		t.Requests[class] *= keep
		t.PromptTokens[class] *= keep
	}
}

// poolTraffic is what a pool gets when that share of flexible work goes to the small pool.
func (p *Planner) poolTraffic(id fleet.Pool, flexToSmall float64) model.Traffic {
	own, flexShare := fleet.ClassSmall, flexToSmall
	if id == fleet.Large {
		own, flexShare = fleet.ClassLarge, 1-flexToSmall
	}
	t := &p.traffic
	flexRequests := flexShare * t.Requests[fleet.ClassFlex]
	requests := t.Requests[own] + flexRequests
	if requests <= 0 {
		return model.Traffic{}
	}
	outputTokens := t.Requests[own]*p.pools[id].answers.MeanTokens + flexRequests*p.pools[fleet.Large].answers.MeanTokens
	return model.Traffic{
		PerS:         requests / t.SpanS,
		PromptTokens: (t.PromptTokens[own] + flexShare*t.PromptTokens[fleet.ClassFlex]) / requests,
		OutputTokens: outputTokens / requests,
	}
}
