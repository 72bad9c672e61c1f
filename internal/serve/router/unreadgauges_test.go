package router_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
)

// takesDespite reports whether a site's one engine is still given requests of a class after its metrics have gained a line.
func (s *site) takesDespite(metric, class string) bool {
	s.machines[0].large.moreMetrics.Store(&metric)
	s.clock.Sleep(s.t.Context(), 3) // past its next scrapes
	for range 10 {
		if s.send(ask{class: class}).readAll().StatusCode == http.StatusOK {
			return true
		}
		s.clock.Sleep(s.t.Context(), 1)
	}
	return false
}

func TestAnEngineThatSaysThatItSleepsGetsNoRequest(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1})
		taken := s.takesDespite(`vllm:engine_sleep_state{engine="0",sleep_state="awake"} 0`, "large")
		assert.False(t, taken)
		assert.True(t, s.machines[0].hasProblem("engine large takes no work: it is asleep"))
		assert.True(t, s.takesDespite(`vllm:engine_sleep_state{engine="0",sleep_state="awake"} 1`, "large"))
	})
}

func TestAnEngineWithNoMetricOfItsSleepIsAskedWhetherItSleeps(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, prepare: func(m *machine) {
			m.large.maker.Store("vllm")
		}})
		for _, sleeps := range []bool{true, false} {
			s.machines[0].large.asleep.Store(sleeps)
			s.await("the gate to notice", func() bool { return s.machines[0].hasProblem("engine large takes no work: it is asleep") == sleeps })
		}
	})
}

func TestAnEngineWhosePlacesForAdaptersAreFullGetsNoRequestForAnother(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1, prepare: func(m *machine) {
			m.large.adapter.Store("sql")
			answering(m.large, func(w http.ResponseWriter, body gjson.Result) bool {
				unknown := body.Get("model").Str != "sql" && body.Get("model").Str != largeModel
				if unknown {
					w.WriteHeader(http.StatusNotFound)
				}
				return unknown
			})
		}})
		s.offerAdapter("sql")
		s.machines[0].large.foreign.Store(1)
		taken := s.takesDespite(`vllm:lora_requests_info{max_lora="1",running_lora_adapters="other",waiting_lora_adapters=""} 1`, "sql")
		assert.False(t, taken)
		assert.True(t, s.takesDespite(`vllm:lora_requests_info{max_lora="2",running_lora_adapters="other",waiting_lora_adapters=""} 1`, "sql"))
	})
}
