package router_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// answering has an engine meet some requests with its own reply. That returns false to leave a request to the script.
func answering(e *engine, reply func(w http.ResponseWriter, body gjson.Result) bool) {
	e.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(body)); !reply(w, gjson.ParseBytes(body)) {
			e.chat(w, r)
		}
	}))
}

// endAtOnce is vLLM's reply when the first token ends the answer, or when it aborts a request.
func endAtOnce(w http.ResponseWriter, body gjson.Result, reason string) {
	if reason == "stop" && body.Get("max_tokens").Int() == 1 {
		reason = "length"
	}
	const usage = `"usage":{"prompt_tokens":1,"completion_tokens":1}`
	if !body.Get("stream").Bool() {
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"choices":[{"index":0,"message":{"role":"assistant","content":""},"finish_reason":%q}],%s}`, reason, usage)
		return
	}
	w.Header().Set("Content-Type", "text/event-stream")
	fmt.Fprint(w, `data: {"choices":[{"index":0,"delta":{"role":"assistant","content":""}}]}`+"\n\n")
	fmt.Fprintf(w, `data: {"choices":[{"index":0,"delta":{"content":""},"finish_reason":%q}],%s}`+"\n\ndata: [DONE]\n\n", reason, usage)
}

func (m *machine) hasProblem(words string) bool {
	return strings.Contains(strings.Join(m.gate.Problems(), "\n"), words)
}

// askUntil sends bursts of requests, each of which must get its whole answer.
func (s *site) askUntil(a ask, what string, done func() bool) {
	for giveUpS := s.clock.NowS() + patience.Seconds(); !done(); {
		require.Less(s.t, s.clock.NowS(), giveUpS, what)
		var burst sync.WaitGroup
		for k := range 8 {
			a := a
			a.whole = k%2 == 0
			burst.Go(func() { s.send(a).requireWhole(s.t, answerTokens) })
		}
		burst.Wait()
	}
}

func TestEnginesThatPassTheirHealthCheckAndDoNotServeCostNoRequest(t *testing.T) {
	for why, fail := range map[string]func(http.ResponseWriter, gjson.Result){
		"abort":   func(w http.ResponseWriter, body gjson.Result) { endAtOnce(w, body, "abort") },
		"no text": func(w http.ResponseWriter, body gjson.Result) { endAtOnce(w, body, "stop") },
		"asleep": func(w http.ResponseWriter, _ gjson.Result) {
			http.Error(w, `{"error":{"message":"asleep"}}`, http.StatusInternalServerError)
		},
	} {
		sockettest.RunOnFakeTime(t, why, func(t *testing.T) {
			s := newSite(t, layout{machines: 3, clockScale: 1})
			var mended atomic.Bool
			for _, m := range s.machines[:2] {
				answering(m.large, func(w http.ResponseWriter, body gjson.Result) bool {
					fails := !mended.Load()
					if fails {
						fail(w, body)
					}
					return fails
				})
			}
			s.askUntil(ask{}, "both to be named", func() bool { return s.machines[0].hasProblem(why) && s.machines[1].hasProblem(why) })
			assert.True(t, s.machines[0].hasProblem("engine large takes no work"))
			mended.Store(true)
			s.await("the engine to be back", func() bool { return len(s.machines[0].gate.Problems()) == 0 })
		})
	}
}

func TestAnEngineThatBeginsToRejectEverythingIsTakenOut(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1})
		m := s.machines[0]
		for range 4 {
			assert.Equal(t, http.StatusBadRequest, s.send(ask{extra: map[string]any{"temperature": -1}}).StatusCode)
		}
		s.send(ask{}).requireWhole(t, answerTokens)
		rejecting(m.large, func(gjson.Result) bool { return true })
		for range 2 {
			s.send(ask{}).readAll()
		}
		s.await("it to be named", func() bool { return m.hasProblem("takes no work") })
	})
}

func TestAMovedAnswerDoesNotEndOnAnEngineThatAnswersNothing(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, clockScale: 1})
		var empty atomic.Pointer[engine]
		for _, m := range s.machines {
			answering(m.large, func(w http.ResponseWriter, body gjson.Result) bool {
				if body.Get("continue_final_message").Bool() && body.Get("length").Exists() {
					empty.CompareAndSwap(nil, m.large)
				}
				if empty.Load() == m.large {
					endAtOnce(w, body, "stop")
				}
				return empty.Load() == m.large
			})
		}
		s.setScript(func(r run, k int) step {
			if r.number == 1 && k == 6 {
				return reset
			}
			return emit
		})
		s.send(ask{}).requireWhole(t, answerTokens)
		assert.NotNil(t, empty.Load())
	})
}

func TestASoundEnginesEmptyAnswerReachesItsClient(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1})
		m := s.machines[0]
		var runs atomic.Int64
		answering(m.large, func(w http.ResponseWriter, body gjson.Result) bool {
			if body.Get("length").Exists() {
				runs.Add(1)
				endAtOnce(w, body, "stop")
			}
			return body.Get("length").Exists()
		})
		for k := range 8 {
			assert.Empty(t, m.gate.Problems())
			got := s.send(ask{whole: k%2 == 0}).readAll()
			require.Nil(t, got.failure)
			assert.Equal(t, []any{"", 1}, []any{got.text, got.finishes})
		}
		assert.EqualValues(t, 8, runs.Load())
		assert.True(t, m.hasProblem("gave no output"))
	})
}

func TestAnAdapterThatFailsOrIsGoneCostsNoRequest(t *testing.T) {
	for _, status := range []int{http.StatusBadRequest, http.StatusNotFound, http.StatusInternalServerError} {
		sockettest.RunOnFakeTime(t, fmt.Sprint(status), func(t *testing.T) {
			var spoiled atomic.Bool
			s := newSite(t, layout{machines: 3, clockScale: 1, prepare: func(m *machine) {
				m.large.adapter.Store("sql")
				answering(m.large, func(w http.ResponseWriter, body gjson.Result) bool {
					switch model := body.Get("model").Str; {
					case model == "sql" && spoiled.Load() && m.name != "machine-2":
						http.Error(w, `{"error":{"message":"cannot load it"}}`, status)
					case model != "sql" && model != largeModel:
						http.Error(w, `{"error":{"message":"no such model"}}`, http.StatusNotFound)
					default:
						return false
					}
					return true
				})
			}})
			s.offerAdapter("sql")
			spoiled.Store(true)
			named := func(m *machine) bool { return m.hasProblem("the adapter sql, which fails") }
			s.askUntil(ask{class: "sql"}, "both to be named", func() bool { return named(s.machines[0]) && named(s.machines[1]) })
			assert.False(t, s.machines[0].hasProblem("takes no work"))
			spoiled.Store(false)
			s.await("the adapter to be back", func() bool { return !named(s.machines[0]) })
			s.machines[0].large.adapter.Store("other")
			s.await("it to be missed", func() bool { return s.machines[0].hasProblem("has not loaded: sql") })
		})
	}
}

// offerAdapter adds an adapter to the large class, and returns once the router knows that every gate offers it.
func (s *site) offerAdapter(name string) {
	classes := fleet.DefaultClasses()
	classes.Named("large").Adapters = []string{name}
	roster := plan.Roster{Numbering: 1, Revision: 100}
	for _, m := range s.machines {
		require.NoError(s.t, m.gate.SetClasses(classes))
		s.await("the adapter to be offered", func() bool { return slices.Contains(m.gate.Declaration().Instances[0].Adapters, name) })
		roster = roster.Join(m.gate.Declaration())
	}
	s.routers[0].SetClasses(classes)
	s.routers[0].feed.change(func(view *feed.View) { view.Roster = &roster })
}

func TestAnEngineWhoseMetricsCannotBeReadIsNamedAndStillServes(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 4, prepare: func(m *machine) { m.large.hidesMetrics.Store(true) }})
		s.await("the warning", func() bool { return s.machines[0].hasProblem("engine large has metrics that cannot be read") })
		s.send(ask{}).requireWhole(t, answerTokens)
	})
}

func TestAGateThatStartsInACutLeavesAClosedEngineIdleUntilItIsAsked(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		cut := &plan.Plan{
			Version: plan.Version{Term: 1, Seq: 1}, Numbering: 1, Roles: []plan.Role{plan.Closed, plan.Closed},
			Pools:    map[fleet.Pool]plan.PoolPlan{fleet.Large: {Overflow: []plan.Slot{0}}},
			Schedule: &plan.Schedule{Stages: []plan.Stage{{CommandID: "cut"}}, Groups: make([]uint8, 2)},
		}
		var own atomic.Int64
		s := newSite(t, layout{machines: 1, clockScale: 1, prepare: func(m *machine) {
			m.feed.hold(cut)
			m.feed.change(func(view *feed.View) { view.Seat.Numbering = cut.Numbering }) // until it has a seat, a gate takes its engines to be open
			answering(m.large, func(_ http.ResponseWriter, body gjson.Result) bool {
				if !body.Get("length").Exists() {
					own.Add(1)
				}
				return false
			})
		}})
		s.routers[0].feed.hold(cut)
		require.NoError(t, s.machines[0].gate.Ready())
		s.clock.Sleep(t.Context(), 1.5) // past its next probe
		assert.Zero(t, own.Load())
		assert.True(t, s.machines[0].gate.Report(s.clock.NowS())[0].Untested)
		s.send(ask{}).requireWhole(t, answerTokens)
		s.await("its proofs", func() bool { return own.Load() > 0 && !s.machines[0].gate.Report(s.clock.NowS())[0].Untested })
	})
}
