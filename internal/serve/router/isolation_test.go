package router_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/longtest"
)

// ignoringSalts gives an engine a store that knows the gate's trial prompts by their text alone.
func ignoringSalts(store *sync.Map) func(*machine) {
	return func(m *machine) {
		uncached, set := m.large.answers.Load().(http.HandlerFunc)
		if !set {
			uncached = m.large.chat
		}
		m.large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			raw, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(raw))
			prompt := gjson.GetBytes(raw, "[prompt,input.0,messages.0.content]|0").Str
			if _, cached := store.LoadOrStore(prompt, true); !cached || len(prompt) < 1000 {
				uncached(w, r)
				return
			}
			fmt.Fprint(w, "data: "+`{"choices":[{"finish_reason":"length"}],"usage":{"prompt_tokens_details":{"cached_tokens":768}}}`+"\n\ndata: [DONE]\n\n")
		}))
	}
}

func TestSendersShareNoPromptsStartOnEnginesThatIgnoreSalts(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, adjust: asGateway, prepare: ignoringSalts(new(sync.Map))})
		opening := func(tenant string) string { return s.bodyAtEngine(tenant, nil).Get("messages.0.content").Str }
		acme := opening("acme")
		require.Regexp(t, `^\[cache \w+\]\n`, acme)
		assert.Equal(t, acme, opening("acme"))
		assert.NotEqual(t, acme[:24], opening("zenith")[:24])
		for _, m := range s.machines {
			assert.True(t, m.hasProblem("engine large gets each chat prompt with a line added"))
			assert.True(t, m.hasProblem("engine large is closed to clients of /v1/completions"))
			assert.Contains(t, m.gate.Declaration().Instances[0].Revision, "+marked", "or an answer could move to a prompt with no mark")
		}
	})
}

func TestAnEngineThatFailedItsTrialsIsTriedAgainOnceItWorks(t *testing.T) {
	longtest.Only(t)
	for _, status := range []int{http.StatusInternalServerError, http.StatusBadRequest} {
		sockettest.RunOnFakeTime(t, http.StatusText(status), func(t *testing.T) {
			var mended atomic.Bool
			s := newSite(t, layout{machines: 1, prepare: func(m *machine) {
				answering(m.large, func(w http.ResponseWriter, _ gjson.Result) bool {
					if !mended.Load() {
						http.Error(w, `{"error":{"message":"no weights"}}`, status)
					}
					return !mended.Load()
				})
			}})
			mended.Store(true)
			s.await("prompts with no mark", func() bool {
				return s.send(ask{}).readAll().failure == nil && len(s.machines[0].gate.Problems()) == 0
			})
		})
	}
}

func TestAGateIsNotReadyWhileItsEnginesFirstTrialLasts(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		var lastAsked atomic.Bool
		s := newSite(t, layout{machines: 1, clockScale: 1, prepare: func(m *machine) {
			answering(m.large, func(_ http.ResponseWriter, body gjson.Result) bool {
				if body.Get("cache_salt").Exists() && !body.Get("length").Exists() {
					time.Sleep(time.Second) // so that the trial outlasts a probe
					lastAsked.Store(body.Get("input").Exists())
				}
				return false
			})
		}})
		s.await("the gate to be ready", func() bool { return s.machines[0].gate.Ready() == nil })
		assert.True(t, lastAsked.Load())
	})
}
