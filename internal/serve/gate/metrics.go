package gate

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// metrics are all created at the start, so their labels are bounded by the config.
type metrics struct {
	proposals [fleet.RefusalCount]prometheus.Counter
	runs      map[fleet.Cause]prometheus.Counter
	tokens    prometheus.Counter
	late      prometheus.Counter
	attaches  prometheus.Counter
	instances []instanceGauges
	// fetched counts a decoder's contexts. released and expired count a worker's that no decoder was known to have fetched.
	fetched, released, expired prometheus.Counter
	// These sum the reports of what a cache tier has given.
	tierWanted, tierFound, tierS prometheus.Counter
}

type instanceGauges struct{ up, requests, foreign, load, slowdown, measured prometheus.Gauge }

func newMetrics(g *Gate) *metrics {
	with := promauto.With(g.Metrics)
	counter := func(name, help string, labels prometheus.Labels) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: "ebbgate_gate_" + name, Help: help, ConstLabels: labels})
	}
	runs := func(outcome string) prometheus.Counter {
		return counter("runs_total", "Engine runs, by how they ended.", prometheus.Labels{"outcome": outcome})
	}
	unfetched := func(outcome string) prometheus.Counter {
		return counter("unfetched_contexts_total", "Contexts of prefill workers that were released, or left to expire.", prometheus.Labels{"outcome": outcome})
	}
	m := &metrics{
		released: unfetched("released"),
		expired:  unfetched("expired"),
		fetched:  counter("fetched_contexts_total", "Contexts that decoders have fetched from prefill workers.", nil),
		runs:     map[fleet.Cause]prometheus.Counter{"": runs("completed")},
		tokens:   counter("tokens_total", "Tokens of the runs that have ended.", nil),
		late:     counter("late_total", "Answers with a token that left the engine after its target.", nil),
		attaches: counter("attaches_total", "Repeats that attached to an answer here.", nil),
	}
	m.tierWanted = counter("tier_wanted_tokens_total", "Tokens of earlier turns that were not in their engine's KV memory.", nil)
	m.tierFound = counter("tier_found_tokens_total", "Those that the engine did not have to read, since a cache tier gave them.", nil)
	m.tierS = counter("tier_wait_seconds_total", "Time that requests waited for a cache tier.", nil)
	for _, cause := range fleet.Causes {
		if cause != fleet.CauseLinkBroken && cause != fleet.CauseLinkSilent {
			m.runs[cause] = runs(string(cause))
		}
	}
	for refusal := range fleet.Refusal(fleet.RefusalCount) {
		m.proposals[refusal] = counter("offers_total", "Proposals, admitted or by the reason for their refusal.",
			prometheus.Labels{"result": refusal.String()})
	}
	for _, engine := range g.Machine.Engines {
		gauge := func(name, help string) prometheus.Gauge {
			return with.NewGauge(prometheus.GaugeOpts{
				Name: "ebbgate_gate_engine_" + name, Help: help,
				ConstLabels: prometheus.Labels{"engine": engine.Name, "pool": string(engine.DeclaredPool())},
			})
		}
		m.instances = append(m.instances, instanceGauges{
			up:       gauge("up", "1 if the engine is healthy and serves its pool's model."),
			requests: gauge("requests", "Requests that hold room on the engine."),
			foreign:  gauge("foreign_requests", "Requests that reached the engine around this gate."),
			load:     gauge("load_ratio", "How near the engine is to its admission limit."),
			slowdown: gauge("slowdown_ratio", "Observed step time over the profile's."),
			measured: gauge("measured_watts", "What its accelerators' exporter reads, or 0 with no fresh reading."),
		})
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "ebbgate_gate_streams", Help: "Answers being sent to routers."},
		func() float64 { return float64(g.readers.Load()) })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "ebbgate_gate_kept_bytes", Help: "Ended answers kept for repeats."},
		func() float64 { return float64(g.answers.bytes()) })
	return m
}

func (m *metrics) ended(cause fleet.Cause, tokens int) {
	m.runs[cause].Inc()
	m.tokens.Add(float64(tokens))
}

func (m *metrics) reported(index int, state report.Instance) {
	gauges, up := m.instances[index], 0.0
	if state.Up {
		up = 1
	}
	gauges.up.Set(up)
	gauges.requests.Set(float64(state.Requests()))
	gauges.foreign.Set(float64(state.Foreign))
	gauges.load.Set(float64(state.Load) / float64(plan.FullLoad))
	gauges.measured.Set(float64(state.MeasuredW))
	gauges.slowdown.Set(float64(state.Slowdown))
	for _, fetched := range state.Fetched {
		if m.tierS.Add(float64(fetched.WaitS)); fetched.Counted {
			m.tierWanted.Add(float64(fetched.WantedTokens))
			m.tierFound.Add(float64(fetched.FoundTokens))
		}
	}
	for _, finished := range state.Finished {
		if finished.Late {
			m.late.Inc()
		}
	}
}
