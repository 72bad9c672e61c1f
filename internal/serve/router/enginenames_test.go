package router_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
)

// bodyAtEngine returns what an engine is sent for a tenant's request, or for that of the first key if tenant is empty.
func (s *site) bodyAtEngine(tenant string, extra map[string]any) gjson.Result {
	seen := make(chan gjson.Result, 1)
	s.setScript(func(r run, k int) step {
		if k == 1 {
			seen <- r.body
		}
		return emit
	})
	if tenant == "" {
		s.send(ask{extra: extra}).requireWhole(s.t, answerTokens)
	} else {
		s.sendFor(tenant, ask{extra: extra}).requireWhole(s.t, answerTokens)
	}
	return <-seen
}

func TestNoTwoSendersShareANameAtAnEngine(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: asGateway})
		named := map[string]any{
			"cache_salt": "a", "extra_key": "a", "session_id": "a", "rid": "a", "request_id": "a", "id_slot": 0,
			"messages": json.RawMessage(`[{"role":"user","content":[{"type":"image_url","image_url":{"url":"data:,","content_hash":"a"},"uuid":"a"}]}]`),
		}
		names := map[string]bool{}
		for _, tenant := range []string{"", "acme", "zenith", "acme"} {
			body := s.bodyAtEngine(tenant, named)
			for _, path := range []string{"cache_salt", "extra_key", "session_id", "messages.0.content.0.uuid"} {
				names[path+body.Get(path).Str] = true
			}
			assert.JSONEq(t, `[{"url":"data:,"}]`, body.Get("[rid,request_id,id_slot,messages.0.content.0.image_url]").Raw)
		}
		assert.Len(t, names, 3*4, "each sender keeps its own names from one request to the next")
		s.send(ask{extra: map[string]any{"session_params": map[string]string{"id": "a"}}}).requireError(t, http.StatusBadRequest, "invalid_request")
	})
}

func TestSendersShareNoCachedPromptsByDefault(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: asGateway})
		salt := func(tenant string, extra map[string]any) string {
			return s.bodyAtEngine(tenant, extra).Get("cache_salt").Str
		}
		acme := salt("acme", nil)
		assert.Equal(t, acme, salt("acme", nil))
		assert.NotEqual(t, acme, salt("zenith", nil))
		assert.NotEqual(t, acme, salt("", nil))
		assert.NotEqual(t, acme, salt("", map[string]any{"cache_salt": acme}))
	})
}

func TestTenantsKeepTheirOwnSaltsAtAPeer(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 1, adjust: asGateway})
		salts := make(chan string, 2)
		p.east.setScript(func(r run, k int) step {
			if k == 1 {
				salts <- r.body.Get("cache_salt").Str
			}
			return emit
		})
		for _, tenant := range []string{"acme", "zenith"} {
			p.south.sendFor(tenant+"; may_run_in=any", ask{}).requireWhole(t, answerTokens)
		}
		if assert.Len(t, salts, 2) {
			first := <-salts
			assert.NotEqual(t, first, <-salts)
		}
	})
}

func TestAGateExpectsCacheHitsOnlyFromTheSameSender(t *testing.T) {
	caching := layout{machines: 1, adjust: asGateway, prepare: func(m *machine) {
		m.large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.ContentLength < 10_000 { // one of the gate's own
				m.large.chat(w, r)
				return
			}
			w.Header().Set("Content-Type", "text/event-stream")
			const usage = `"usage":{"prompt_tokens":5000,"completion_tokens":1,"prompt_tokens_details":{"cached_tokens":4992}}`
			fmt.Fprintf(w, "data: {%s,%s}\n\n", `"choices":[{"delta":{"content":"a"},"finish_reason":"stop"}]`, usage)
			fmt.Fprintf(w, "data: {\"choices\":[],%s}\n\ndata: [DONE]\n\n", usage)
		}))
	}}
	check := func(t *testing.T, entry, serving *site) {
		expectedHits := func(tenant string) (tokens uint32) {
			require.Nil(t, entry.sendFor(tenant+"; may_run_in=any", longQuestion(7)).readAll().failure)
			serving.await("the gate to report the request", func() bool {
				for _, started := range serving.machines[0].gate.Report(serving.clock.NowS())[0].Started {
					tokens = started.CachedTokens
					return true
				}
				return false
			})
			return tokens
		}
		for range 3 { // The gate learns that this engine has a cache.
			expectedHits("acme")
		}
		assert.Positive(t, expectedHits("acme"))
		assert.Zero(t, expectedHits("zenith"))
	}
	sockettest.RunOnFakeTime(t, "at home", func(t *testing.T) {
		s := newSite(t, caching)
		check(t, s, s)
	})
	sockettest.RunOnFakeTime(t, "at a peer", func(t *testing.T) {
		p := newPair(t, caching)
		check(t, p.south.site, p.east.site)
	})
}

func TestAnEngineThatTakesNoSaltAndShowsNoCacheStillServes(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, prepare: func(m *machine) {
			m.large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				raw, _ := io.ReadAll(r.Body)
				if r.Body = io.NopCloser(bytes.NewReader(raw)); gjson.GetBytes(raw, "cache_salt").Exists() {
					http.Error(w, `{"error":{"message":"Parameter 'cache_salt' is not supported"}}`, http.StatusBadRequest)
				} else {
					m.large.chat(w, r)
				}
			}))
		}})
		s.send(ask{}).requireWhole(t, answerTokens)
		s.send(ask{extra: map[string]any{"cache_salt": "a"}}).requireWhole(t, answerTokens)
	})
}

// llama.cpp ignores cache_salt, so only cache_prompt keeps a request from another key's cached prompt.
func TestKeysShareNoCachedPromptsOnLlamaCpp(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: asGateway, prepare: func(m *machine) { m.large.maker.Store("llamacpp") }})
		s.bodyAtEngine("acme", nil)
		body := s.bodyAtEngine("zenith", nil)
		assert.Equal(t, "false", body.Get("cache_prompt").Raw)
	})
}

// vLLM 0.10.2 leaves a request's mask of allowed tokens behind in its batch, for whoever gets that row next.
func TestNoMaskOfAllowedTokensReachesAnEngine(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		s.send(ask{extra: map[string]any{"allowed_token_ids": []int{7}}}).requireError(t, http.StatusBadRequest, "invalid_request")
		assert.Zero(t, s.runs.Load())
		s.send(ask{extra: map[string]any{"allowed_token_ids": nil}}).requireWhole(t, answerTokens)
	})
}

// vLLM's beam search runs its steps with no cache_salt.
func TestNoBeamSearchReachesAnEngine(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		s.send(ask{extra: map[string]any{"use_beam_search": true}}).requireError(t, http.StatusBadRequest, "invalid_request")
		assert.Zero(t, s.runs.Load())
		s.send(ask{extra: map[string]any{"use_beam_search": false}}).requireWhole(t, answerTokens)
	})
}

func TestARequestIsNotFailedByAnothersUseOfTheTokenizer(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		var collisions atomic.Int64
		s := newSite(t, layout{machines: 1, prepare: func(m *machine) {
			answering(m.large, func(w http.ResponseWriter, body gjson.Result) bool {
				busy := body.Get("cache_salt").Exists() && collisions.Add(1) <= 8
				if busy {
					http.Error(w, `{"error":{"message":"Already borrowed None","type":"BadRequestError","param":null,"code":400}}`, http.StatusBadRequest)
				}
				return busy
			})
		}})
		s.send(ask{}).requireWhole(t, answerTokens)
	})
}
