package router_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// weighed gives engines logprobs that depend on the name of their weights, and on each engine's own rounding.
type weighed struct {
	maker   string
	weights sync.Map
	engines uint64
}

func (w *weighed) load(e *engine, weights string) {
	w.weights.Store(e, weights)
	e.maker.Store(w.maker)
	e.moreMetrics.Store(new(w.maker + ":prompt_tokens_total 900"))
	w.engines++
	rounding := rand.New(rand.NewPCG(w.engines, 1))
	answering(e, func(reply http.ResponseWriter, body gjson.Result) bool {
		if !body.Get("logprobs").Exists() {
			return false
		}
		loaded, _ := w.weights.Load(e)
		reply.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(reply, `{"choices":[{"text":"a","logprobs":{"top_logprobs":[{"a":%f,%q:%f}]}}]}`,
			-0.7+0.05*rounding.NormFloat64(), loaded, -1.2+0.05*rounding.NormFloat64())
		return true
	})
}

func (m *machine) revision() string { return m.gate.Declaration().Instances[0].Revision }

func TestAnAnswerMovesOnlyBetweenEnginesThatComputeAlike(t *testing.T) {
	for _, maker := range []string{"vllm", "sglang"} {
		sockettest.RunOnFakeTime(t, maker, func(t *testing.T) {
			w := &weighed{maker: maker}
			s := newSite(t, layout{machines: 4, prepare: func(m *machine) { w.load(m.large, []string{"old", "new"}[w.engines%2]) }})
			assert.NotEqual(t, s.machines[0].revision(), s.machines[2].revision(), "each rounds in its own way")
			for range 12 {
				ran := make(chan *engine, 8)
				s.setScript(func(r run, k int) step {
					if r.number > 0 && k == r.from {
						ran <- r.engine
					}
					if r.from == 0 && k == 5 {
						return reset
					}
					return emit
				})
				s.send(ask{}).requireWhole(t, answerTokens)
				first, _ := w.weights.Load(<-ran)
				second, _ := w.weights.Load(<-ran)
				assert.Equal(t, first, second)
			}
		})
	}
}

// No probe fails if a proxy switches to a process that is already up.
func TestAGateNoticesNewWeightsByTheEnginesCountersAlone(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		w := &weighed{maker: "sglang"}
		s := newSite(t, layout{machines: 1, prepare: func(m *machine) { w.load(m.large, "old") }})
		m := s.machines[0]
		before := m.revision()
		w.weights.Store(m.large, "new")
		m.large.moreMetrics.Store(new("sglang:prompt_tokens_total 0"))
		s.await("another revision", func() bool { return !fleet.Continues(before, m.revision()) })
	})
}

// A store may know a model only by its name, so the salt or the mark must tell its weights apart.
func TestTwoSetsOfWeightsShareNoCachedPrompt(t *testing.T) {
	for name, part := range map[string]string{"salts": "cache_salt", "marks": "messages.0.content"} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			w, store := &weighed{maker: "vllm"}, new(sync.Map)
			s := newSite(t, layout{machines: 4, prepare: func(m *machine) {
				w.load(m.large, []string{"old", "new"}[w.engines%2])
				if name == "marks" {
					ignoringSalts(store)(m)
				}
			}})
			var mu sync.Mutex
			cachedBy := map[string]any{}
			for range 20 {
				var runs []string
				s.setScript(func(r run, k int) step {
					mu.Lock()
					defer mu.Unlock()
					if k == r.from+1 {
						cached := r.body.Get(part).Str
						weights, _ := w.weights.Load(r.engine)
						assert.Contains(t, []any{nil, weights}, cachedBy[cached])
						cachedBy[cached], runs = weights, append(runs, cached)
					}
					if r.from == 0 && k == 5 {
						return reset
					}
					return emit
				})
				s.send(ask{}).requireWhole(t, answerTokens)
				require.Len(t, runs, 2)
				assert.Equal(t, runs[0], runs[1], "a moved answer has the same prompt, though its engine rounds in another way")
			}
			assert.Subset(t, slices.Collect(maps.Values(cachedBy)), []any{"old", "new"})
		})
	}
}
