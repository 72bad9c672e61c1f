package main

import (
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// killedEngine is the large instance that --kill kills.
const killedEngine = "instance/large/0"

// workload is a variant of the built-in scenario "conversations", or of "agents".
type workload struct {
	instances      int
	rampS, holdS   float64
	unshared, kill bool
	// agentsTier is the cache tier of a workload of agents, and empty for conversations.
	agentsTier string
	clockScale float64
}

func (w *workload) killS() float64 { return w.rampS + w.holdS/2 }

func (w *workload) scenario(rateEach float64, seed uint64) (*scenario.Scenario, error) {
	load := w.conversations
	if w.agentsTier != "" {
		load = w.agents
	}
	s, err := load(rateEach * float64(w.instances))
	if err != nil {
		return nil, err
	}
	s.Fleet.Routers, s.Seed, s.DurationS, s.ClockScale = max(w.instances/16, 2), seed, w.rampS+w.holdS, w.clockScale
	if w.kill {
		s.Events = append(s.Events, scenario.Event{AtS: w.killS(), Kill: scenario.Targets{killedEngine}})
	}
	return s, s.Complete()
}

// agents has only the scenario's agents, on machines of two instances. They join during the ramp, with nothing cached.
func (w *workload) agents(rate float64) (*scenario.Scenario, error) {
	s, err := scenario.Load("agents")
	if err != nil {
		return nil, err
	}
	s.Fleet.Large, s.Fleet.Small, s.Fleet.Machines = w.instances, 0, (w.instances+1)/2
	s.Engines.CacheTier, s.ExtraTraffic, s.Events = w.agentsTier, nil, nil
	s.Traffic.Rate, s.Traffic.Agents.WarmUpS, s.Traffic.Classes = rate, w.rampS, &scenario.Classes{Large: 1}
	return s, nil
}

func (w *workload) conversations(rate float64) (*scenario.Scenario, error) {
	s, err := scenario.Load("conversations")
	if err != nil {
		return nil, err
	}
	s.Fleet.Large, s.Fleet.Machines, s.Traffic.Rate = w.instances, w.instances, rate/4
	s.Events = []scenario.Event{{Traffic: &scenario.TrafficChange{Rate: &rate, OverS: w.rampS}}}
	if w.unshared {
		// The first prompt keeps its mean, and about its spread.
		first := s.Traffic.PromptTokens
		first.Mean, first.Sigma, first.Max = first.Mean+float64(s.Traffic.SystemPrompts.Tokens), 0.3, first.Max+s.Traffic.SystemPrompts.Tokens
		s.Traffic.SystemPrompts = nil
	}
	return s, nil
}

// roofline is the rate for each instance at which steps take the whole target for a token, or KV memory is always full, with load perfectly
// even and no text read twice.
// Short answers can be on time a little past it, on their first token's spare time.
func (w *workload) roofline() (float64, error) {
	const sampleRate, sampleS = 10, 600
	steady := workload{instances: 16, rampS: 60, holdS: sampleS, unshared: w.unshared}
	if w.agentsTier != "" { // how much is new depends on how long they have run
		steady.agentsTier, steady.rampS, steady.holdS = w.agentsTier, w.rampS, w.holdS
	}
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
	var requests, workMs, heldTokenSteps float64
	readTokens := map[string]int{}
	for a, ok := arrivals.Next(); ok; a, ok = arrivals.Next() {
		cachedTokens := min(max(readTokens[a.Session], a.SystemTokens), a.PromptTokens)
		if readTokens[a.Session] = a.PromptTokens + a.AnswerTokens(); a.AtS < steady.rampS {
			continue
		}
		steps, meanTokens := float64(a.AnswerTokens()), a.PromptTokens+a.AnswerTokens()/2
		requests++
		workMs += engine.PrefillMs(cachedTokens, a.PromptTokens) + steps*(engine.PerRequestMs+engine.ReadMs(meanTokens))
		heldTokenSteps += steps * float64(meanTokens)
	}
	byTime, byMemory := (1-engine.StepMs/tokenMs)/workMs, 1/(workMs+engine.StepMs*heldTokenSteps/float64(engine.KVTokens))
	return 1000 * requests * min(byTime, byMemory), arrivals.Err()
}
