package planner

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/lengths"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// serviceMemoryS is the time over which latency and refusals are shown.
const serviceMemoryS = 5.0

// The units of the latency histograms, chosen to put real values well inside their range.
const firstTokenUnitS, perTokenUnitS = 1e-4, 1e-5

// service is what users have seen lately, as fading sums.
type service struct {
	spanS    float64
	accepted float64
	refused  [fleet.RefusalCount]float64
	classes  []classService
}

type classService struct {
	answers, late        float64
	firstToken, perToken lengths.Histogram
}

// route takes a router's report. Routers are the only source, because a gate cannot see time that is lost after it.
func (s *service) route(router report.Router, specs fleet.Classes) {
	s.accepted += float64(router.Accepted)
	for reason, count := range router.Refused {
		s.refused[reason] += float64(count)
	}
	for id := range s.classes {
		s.classes[id].add(router.Served[specs[id].Name])
	}
}

func (c *classService) add(served report.Served) {
	c.answers += float64(served.Answers)
	c.late += float64(served.Late)
	for _, timing := range served.Timings {
		if timing.FirstTokenS > 0 {
			c.firstToken.Add(uint32(timing.FirstTokenS / firstTokenUnitS))
		}
		if timing.PerTokenS > 0 {
			c.perToken.Add(uint32(timing.PerTokenS / perTokenUnitS))
		}
	}
}

func (s *service) advance(elapsedS float64) {
	keep := numeric.Fade(elapsedS, serviceMemoryS)
	s.spanS = (s.spanS + elapsedS) * keep
	s.accepted *= keep
	for reason := range s.refused {
		s.refused[reason] *= keep
	}
	for id := range s.classes {
		class := &s.classes[id]
		class.answers *= keep
		class.late *= keep
		class.firstToken.Fade(keep)
		class.perToken.Fade(keep)
	}
}

// Service is what users have seen over the last few seconds.
type Service struct {
	AcceptedPerS float64 `json:"accepted_per_s"`
	// RefusedPerS has an entry for each reason that is occurring.
	RefusedPerS map[string]float64 `json:"refused_per_s"`
	Latency     []Latency          `json:"latency"`
}

// Latency is one class's, as its clients saw it. The quantiles leave out answers that moved, and the first tokens of those that were held back.
type Latency struct {
	Class             string  `json:"class"`
	FirstTokenP50S    float64 `json:"first_token_p50_s"`
	FirstTokenP99S    float64 `json:"first_token_p99_s"`
	PerTokenP50Ms     float64 `json:"per_token_p50_ms"`
	PerTokenP99Ms     float64 `json:"per_token_p99_ms"`
	FirstTokenTargetS float64 `json:"first_token_target_s"`
	PerTokenTargetMs  float64 `json:"per_token_target_ms"`
	AnswersPerS       float64 `json:"answers_per_s"`
	LatePerS          float64 `json:"late_per_s"`
}

func (s *service) summary(specs fleet.Classes) Service {
	perS := numeric.Ratio(1, s.spanS)
	summary := Service{AcceptedPerS: s.accepted * perS, RefusedPerS: map[string]float64{}}
	for reason, count := range s.refused {
		if count > 0.05 {
			summary.RefusedPerS[fleet.Refusal(reason).String()] = count * perS
		}
	}
	for id := range s.classes {
		class := &s.classes[id]
		summary.Latency = append(summary.Latency, Latency{
			Class:             specs[id].Name,
			FirstTokenP50S:    class.firstToken.Quantile(0.5) * firstTokenUnitS,
			FirstTokenP99S:    class.firstToken.Quantile(0.99) * firstTokenUnitS,
			PerTokenP50Ms:     class.perToken.Quantile(0.5) * perTokenUnitS * 1000,
			PerTokenP99Ms:     class.perToken.Quantile(0.99) * perTokenUnitS * 1000,
			FirstTokenTargetS: specs[id].FirstS,
			PerTokenTargetMs:  specs[id].PerTokenMs,
			AnswersPerS:       class.answers * perS,
			LatePerS:          class.late * perS,
		})
	}
	return summary
}

// overloadedShare is the share of recent requests that were refused for want of room on the instances.
func (s *service) overloadedShare() float64 {
	refused := s.refused[fleet.RefusedBatch] + s.refused[fleet.RefusedPrefill] + s.refused[fleet.RefusedMemory]
	return refused / (s.accepted + refused + 1)
}
