package main

import (
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// killedEngine is the large instance that --kill kills.
const killedEngine = "instance/large/0"

// workload is a variant of the built-in scenario "conversations".
type workload struct {
	instances      int
	rampS, holdS   float64
	unshared, kill bool
}

func (w *workload) killS() float64 { return w.rampS + w.holdS/2 }

func (w *workload) scenario(rateEach float64, seed uint64) (*scenario.Scenario, error) {
	s, err := scenario.Load("conversations")
	if err != nil {
		return nil, err
	}
	rate := rateEach * float64(w.instances)
	s.Fleet.Large, s.Fleet.Machines, s.Fleet.Routers = w.instances, w.instances, max(w.instances/16, 2)
	s.Seed, s.DurationS, s.Traffic.Rate = seed, w.rampS+w.holdS, rate/4
	s.Events = []scenario.Event{{Traffic: &scenario.TrafficChange{Rate: &rate, OverS: w.rampS}}}
	if w.kill {
		s.Events = append(s.Events, scenario.Event{AtS: w.killS(), Kill: scenario.Targets{killedEngine}})
	}
	if w.unshared {
		// The first prompt keeps its mean, and about its spread.
		first := s.Traffic.PromptTokens
		first.Mean, first.Sigma, first.Max = first.Mean+float64(s.Traffic.SystemPrompts.Tokens), 0.3, first.Max+s.Traffic.SystemPrompts.Tokens
		s.Traffic.SystemPrompts = nil
	}
	return s, s.Complete()
}

// roofline is the rate for each instance at which steps take the whole target for a token, with load perfectly
// even and no text read twice. Short answers can be on time a little past it, on their first token's spare time.
func (w *workload) roofline() (float64, error) {
	const sampleRate, sampleS = 10, 600
	steady := workload{instances: 16, rampS: 60, holdS: sampleS, unshared: w.unshared}
	s, err := steady.scenario(sampleRate, 1)
	if err != nil {
		return 0, err
	}
	run, err := record.Describe(s)
	if err != nil {
		return 0, err
	}
	arrivals, err := traffic.Open(s)
	if err != nil {
		return 0, err
	}
	defer arrivals.Close()
	engine, tokenMs := &run.Physics[larkspur.Large], 1000*run.Targets[larkspur.ClassLarge].PerTokenS()
	var requests, workMs, heldTokenMs float64
	readTokens := map[string]int{}
	for a, ok := arrivals.Next(); ok; a, ok = arrivals.Next() {
		cachedTokens := min(max(readTokens[a.Session], a.SystemTokens), a.PromptTokens)
		readTokens[a.Session] = a.PromptTokens + a.AnswerTokens()
		steps, meanTokens := float64(a.AnswerTokens()), a.PromptTokens+a.AnswerTokens()/2
		requests++
		workMs += engine.PrefillMs(cachedTokens, a.PromptTokens) + steps*(engine.PerRequestMs+engine.ReadMs(meanTokens))
		heldTokenMs += steps * tokenMs * float64(meanTokens)
	}
	byTime, byMemory := (1-engine.StepMs/tokenMs)/workMs, float64(engine.KVTokens)/heldTokenMs
	return 1000 * requests * min(byTime, byMemory), arrivals.Err()
}
