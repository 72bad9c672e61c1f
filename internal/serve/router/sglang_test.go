package router_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
)

// takesBeside reports whether a request is accepted while another's answer runs.
func (s *site) takesBeside(running, next ask) bool {
	release := s.holdAll()
	first := s.send(running)
	require.Equal(s.t, http.StatusOK, first.StatusCode)
	second := s.send(next)
	release()
	first.readAll()
	defer s.awaitIdle()
	return second.readAll().StatusCode == http.StatusOK
}

func TestSGLangGetsNoRequestThatWouldWaitForAnAdaptersPlace(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1, prepare: func(m *machine) {
			m.large.maker.Store("sglang")
			m.large.adapter.Store("sql")
			answering(m.large, func(w http.ResponseWriter, body gjson.Result) bool {
				unknown := strings.Contains(body.Get("model").Str, "absent")
				if unknown {
					w.WriteHeader(http.StatusBadRequest)
				}
				return unknown
			})
		}})
		s.offerAdapter("sql")
		base, adapted := ask{}, ask{class: "sql"}
		require.True(t, s.takesDespite("sglang:lora_pool_slots_total 1", "sql"))
		assert.True(t, s.takesBeside(adapted, adapted))
		assert.False(t, s.takesBeside(base, adapted), "the base model takes a place")
		assert.False(t, s.takesBeside(adapted, base))
		require.True(t, s.takesDespite("sglang:lora_pool_slots_total 2", "sql"))
		assert.True(t, s.takesBeside(base, adapted))
	})
}

func TestALongPromptStopsNoAnswerOnSGLang(t *testing.T) {
	long := ask{extra: map[string]any{"messages": []map[string]string{{"role": "user", "content": strings.Repeat("word", 30_000)}}}}
	for maker, mixesSteps := range map[string]bool{"sglang": false, "vllm": true} {
		sockettest.RunOnFakeTime(t, maker, func(t *testing.T) {
			s := newSite(t, layout{machines: 1, clockScale: 1, promptTokenMs: 0.05, prepare: func(m *machine) { m.large.maker.Store(maker) }})
			s.send(long).requireWhole(t, answerTokens) // an empty engine takes it
			s.awaitIdle()
			assert.True(t, s.takesBeside(ask{}, ask{}))
			assert.Equal(t, mixesSteps, s.takesBeside(ask{}, long))
			assert.Equal(t, !mixesSteps, s.machines[0].hasProblem("engine large takes long prompts only while it has no answers"))
		})
	}
}
