package router_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// rejecting has an engine give a 400 to the requests that match.
func rejecting(e *engine, matches func(body gjson.Result) bool) {
	e.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if matches(gjson.ParseBytes(body)) {
			http.Error(w, `{"error":{"message":"not supported","code":400}}`, http.StatusBadRequest)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		e.chat(w, r)
	}))
}

func TestAnEngineThatTakesNoSwitchForThinkingIsSentNone(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, prepare: func(m *machine) {
			rejecting(m.large, func(body gjson.Result) bool { return body.Get("chat_template_kwargs").Exists() })
		}})
		s.setScript(func(r run, k int) step {
			if r.number%2 == 1 && k == 5 {
				return reset
			}
			return emit
		})
		for _, thinking := range []string{"disabled", "adaptive"} {
			got := s.converse(t, speakers[2], fmt.Appendf(nil, `{"model":"large","stream":true,"max_tokens":99,"length":%d,
			"thinking":{"type":%q},"messages":[{"role":"user","content":"hi"}]}`, answerTokens, thinking))
			require.Empty(t, got.Error)
			words := strings.Fields(got.Text[0])
			require.Len(t, words, answerTokens)
			for k, word := range words {
				assert.Equal(t, fmt.Sprint(k, words[0][1:]), word)
			}
		}
	})
}

func TestAClientsOwnSwitchForThinkingIsNotSilentlyDropped(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, prepare: func(m *machine) {
			rejecting(m.large, func(body gjson.Result) bool { return body.Get("chat_template_kwargs").Exists() })
		}})
		for _, own := range []object{{"style": "terse"}, {"enable_thinking": true}, {"enable_thinking": true, "thinking": true}} {
			assert.Equal(t, http.StatusBadRequest, s.send(ask{extra: object{"chat_template_kwargs": own}}).readAll().StatusCode, own)
		}
	})
}

// The engine has a cap of its own, which neither the request nor its context shows.
func TestACallThatItsEngineCutAndClosedEndsInLength(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const capTokens = 4
		s := newSite(t, layout{machines: 1, prepare: func(m *machine) {
			m.large.maker.Store("vllm")
			m.large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				raw, _ := io.ReadAll(r.Body)
				body := gjson.ParseBytes(raw)
				if least := body.Get("min_tokens").Int(); least > capTokens {
					w.WriteHeader(http.StatusBadRequest)
					fmt.Fprintf(w, `{"error":{"message":"min_tokens must be less than or equal to max_tokens=%d, got %d."}}`, capTokens, least)
					return
				}
				w.Header().Set("Content-Type", "text/event-stream")
				fmt.Fprintf(w, `data: {"choices":[{"delta":{"tool_calls":[{"function":{"name":"delete","arguments":"{\"path\":\"/home\"}"}}]},`+
					`"finish_reason":"tool_calls"}],"usage":{"prompt_tokens":5,"completion_tokens":%d}}`+"\n\n", body.Get("length").Int())
			}))
		}})
		for tokens, want := range map[int]string{capTokens - 1: "tool_calls", capTokens: "length"} {
			for _, streams := range []bool{true, false} {
				got := s.converse(t, speakers[0], fmt.Appendf(nil, `{"model":"large","stream":%t,"length":%d,
				"tools":[{"function":{"name":"delete"}}],"messages":[{"role":"user","content":"hi"}]}`, streams, tokens))
				assert.Equal(t, want, got.Stop[0])
			}
		}
	})
}

func TestASampledAnswerIsWrittenAgainUnderAGrammar(t *testing.T) {
	for maker, field := range map[string]string{"vllm": "guided_regex", "sglang": "ebnf", "llamacpp": "grammar"} {
		sockettest.RunOnFakeTime(t, maker, func(t *testing.T) {
			s := newSite(t, layout{machines: 2, prepare: func(m *machine) {
				m.large.maker.Store(maker)
				m.large.grammarField.Store(field)
				rejecting(m.large, func(body gjson.Result) bool { return body.Get("continue_final_message").Bool() })
			}})
			s.setScript(func(r run, k int) step {
				if r.number == 1 && k == 5 {
					return reset
				}
				return emit
			})
			s.send(ask{}).requireWhole(t, answerTokens)
		})
	}
}

func TestASampledAnswerIsWrittenAgainFromItsSeed(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, prepare: func(m *machine) {
			m.large.heedsSeed.Store(true)
			rejecting(m.large, func(body gjson.Result) bool { return body.Get("continue_final_message").Bool() })
		}})
		s.setScript(func(r run, k int) step {
			if r.number == 1 && k == 5 {
				return reset
			}
			return emit
		})
		s.send(ask{}).requireWhole(t, answerTokens)
	})
}

func TestDimensionsThatAnEngineIgnoresAreRejected(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		embed := func(dimensions int) string {
			body := fmt.Appendf(nil, `{"model":"large","input":"hi","length":8,"dimensions":%d}`, dimensions)
			return s.converse(t, speaker{path: "/v1/embeddings", take: takeChat}, body).Error
		}
		assert.Empty(t, embed(8))
		assert.Equal(t, "dimensions is 4, but this model gives 8: leave it out", embed(4))
	})
}

func TestAGateOffersAnAdapterThatAnEditAdds(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1, prepare: func(m *machine) {
			m.large.adapter.Store("sql")
			rejecting(m.large, func(body gjson.Result) bool {
				return !slices.Contains([]string{largeModel, "sql"}, body.Get("model").Str)
			})
		}})
		g := s.machines[0].gate
		offers := func() bool { return slices.Contains(g.Declaration().Instances[0].Adapters, "sql") }
		require.False(t, offers())
		classes := fleet.DefaultClasses()
		classes.Named("large").Adapters = []string{"sql"}
		require.NoError(t, g.SetClasses(classes))
		s.await("the adapter to be offered", offers)
	})
}

func TestAGatesVerdictRunsOnlyOnceMoreThoughThinkingIsSent(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		var engines []*engine
		var runs atomic.Int64
		s := newSite(t, layout{machines: 2, prepare: func(m *machine) { engines = append(engines, m.large) }})
		for _, e := range engines {
			e.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if body, _ := io.ReadAll(r.Body); gjson.GetBytes(body, "tools").Exists() {
					runs.Add(1)
				}
				w.Header().Set("Content-Type", "text/event-stream")
				fmt.Fprint(w, `data: {"choices":[{"delta":{"reasoning":"Hm"}}]}`+"\n\n"+`data: {"choices":[{"delta":{},"finish_reason":"stop"}]}`+"\n\n")
			}))
		}
		got := s.converse(t, speakers[0], []byte(`{"model":"large","stream":true,"messages":[{"role":"user","content":"hi"}],`+
			`"tool_choice":"required","tools":[{"type":"function","function":{"name":"f"}}]}`))
		assert.Contains(t, got.Error, "called no tool")
		assert.EqualValues(t, 2, runs.Load())
	})
}
