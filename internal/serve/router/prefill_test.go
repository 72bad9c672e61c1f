package router_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	core "github.com/ebbgate/ebbgate/internal/core/run"
)

// twoLegs is a site of one prefill worker and one decoder. The worker counts each prompt as 7 tokens.
type twoLegs struct {
	*site
	worker, decoder         *machine
	read, fetched, released atomic.Int64
	// fetchIDs has the request id of each fetch for an answer, and fenced counts the one-block fetches under those.
	fetchIDs sync.Map
	fenced   atomic.Int64
	// truncated says whether the last release cut its prompt.
	truncated, distrustsTemplates atomic.Bool
	// tested counts the tests of the decoder's connector.
	tested      atomic.Int64
	noConnector atomic.Bool
	// stalled keeps every transfer from the worker waiting, and aborted counts those whose calls ended meanwhile.
	stalled atomic.Bool
	aborted atomic.Int64
	// ownTemplates has each engine make its own ids of a prompt, though as many as any other.
	ownTemplates atomic.Bool
	// choiceTokens are what a tool_choice adds to a prompt.
	choiceTokens atomic.Int64
	// atRelease, if set, may answer a fetch of one block.
	atRelease atomic.Pointer[leg]
}

// A leg may answer a call that has kv_transfer_params in its engine's place, and reports whether it has.
type leg func(w http.ResponseWriter, r *http.Request, body gjson.Result) bool

func asUsual(http.ResponseWriter, *http.Request, gjson.Result) bool { return false }

func newTwoLegs(t *testing.T, clockScale float64, atWorker, atDecoder leg) *twoLegs {
	return newLegs(t, 1, clockScale, atWorker, atDecoder)
}

func newLegs(t *testing.T, decoders int, clockScale float64, atWorker, atDecoder leg) *twoLegs {
	p := new(twoLegs)
	p.site = newSite(t, layout{machines: 1 + decoders, clockScale: clockScale, prepare: func(m *machine) {
		m.large.maker.Store("vllm")
		m.large.moreMetrics.Store(new("vllm:prompt_tokens_total 0"))
		if m.name == "machine-0" {
			m.role = config.RolePrefill
			m.large.moreMetrics.Store(new("process_start_time_seconds 1"))
		}
		m.large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			raw, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(raw))
			switch {
			case r.URL.Path == "/tokenize" && p.ownTemplates.Load():
				w.Header().Set("Content-Type", "application/json")
				fmt.Fprintf(w, `{"count":7,"tokens":[1,2,3,4,5,6,%s]}`, strings.TrimPrefix(m.name, "machine-"))
			case !strings.HasPrefix(r.URL.Path, "/v1/"):
				http.NotFound(w, r)
			case !p.serveLeg(w, r, gjson.ParseBytes(raw), atWorker, atDecoder):
				m.large.chat(w, r)
			}
		}))
	}})
	p.worker, p.decoder = p.machines[0], p.machines[1]
	return p
}

func (p *twoLegs) serveLeg(w http.ResponseWriter, r *http.Request, body gjson.Result, atWorker, atDecoder leg) (served bool) {
	w.Header().Set("Content-Type", "application/json")
	switch params := body.Get("kv_transfer_params"); {
	case body.Get("messages.0.content").Str == "x" && body.Get("tools").Exists():
		w.Header().Set("Content-Type", "text/event-stream")
		fmt.Fprintf(w, "data: {\"usage\":{\"prompt_tokens\":%d}}\n\n", 7+body.Get("[tool_choice].#").Int()*p.choiceTokens.Load())
	case !params.Exists():
		return false
	case params.Get("do_remote_decode").Bool() && body.Get("prompt").Exists():
		if p.tested.Add(1); p.noConnector.Load() {
			fmt.Fprint(w, `{"choices":[{"finish_reason":"length"}],"kv_transfer_params":null}`)
		} else {
			fmt.Fprint(w, `{"kv_transfer_params":{"remote_block_ids":[1]}}`)
		}
	case params.Get("do_remote_decode").Bool():
		if p.read.Add(1); !atWorker(w, r, body) {
			fmt.Fprintf(w, `{"usage":{"prompt_tokens":7},"kv_transfer_params":{"remote_host":"inner.example","remote_block_ids":[%s1]}}`,
				strings.Repeat("123456,", 8000))
		}
	case body.Get("chat_template").Exists() && p.distrustsTemplates.Load():
		http.Error(w, `{"error":{"message":"Refused request with untrusted chat template."}}`, http.StatusBadRequest)
	case body.Get("messages.0.content").Str == "x":
		p.truncated.Store(body.Get("truncate_prompt_tokens").Exists())
		p.released.Add(1)
		if _, same := p.fetchIDs.Load(r.Header.Get("X-Request-Id")); same {
			p.fenced.Add(1)
		}
		p.transfer(r)
		if answer := p.atRelease.Load(); answer == nil || !(*answer)(w, r, body) {
			fmt.Fprint(w, "{}")
		}
	default:
		p.fetchIDs.Store(r.Header.Get("X-Request-Id"), true)
		p.fetched.Add(1)
		p.transfer(r)
		return atDecoder(w, r, body)
	}
	return true
}

func (p *twoLegs) transfer(r *http.Request) {
	for p.stalled.Load() {
		if !p.clock.Sleep(r.Context(), core.TickS) {
			p.aborted.Add(1)
			panic(http.ErrAbortHandler)
		}
	}
}

// longQuestion is one that a decoder leaves to a worker, and then counts as so many tokens.
func longQuestion(counted int) ask {
	return ask{extra: map[string]any{"counted": counted, "messages": []map[string]string{{"role": "user", "content": strings.Repeat("word", 5000)}}}}
}

func TestABodyOfSeveralWindowsReachesTheWorkerWhole(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		question, padding := longQuestion(7), strings.Repeat("x", 3<<20)
		question.extra["metadata"] = padding
		p := newTwoLegs(t, slowClock, func(_ http.ResponseWriter, _ *http.Request, body gjson.Result) bool {
			assert.Len(t, body.Get("metadata").Str, len(padding))
			return false
		}, asUsual)
		p.send(question).readAll().requireWhole(t, answerTokens)
		p.awaitIdle()
		assert.Equal(t, []int64{1, 1, 0}, []int64{p.read.Load(), p.fetched.Load(), p.released.Load()})
	})
}

func TestAWorkerWithNoConnectorIsNamedAndLeftOut(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, slowClock, func(w http.ResponseWriter, _ *http.Request, _ gjson.Result) bool {
			fmt.Fprint(w, `{"choices":[{"finish_reason":"length"}],"kv_transfer_params":null}`)
			return true
		}, asUsual)
		for range 2 {
			p.send(longQuestion(7)).readAll().requireWhole(t, answerTokens)
		}
		assert.EqualValues(t, 1, p.read.Load())
		assert.True(t, p.worker.hasProblem("engine large gets no prompts"), p.worker.gate.Problems())
	})
}

func TestADecodersConnectorIsTestedOnce(t *testing.T) {
	for _, lacks := range []bool{false, true} {
		sockettest.RunOnFakeTime(t, fmt.Sprint("lacks=", lacks), func(t *testing.T) {
			p := newTwoLegs(t, slowClock, asUsual, asUsual)
			p.noConnector.Store(lacks)
			for range 3 {
				p.send(longQuestion(7)).readAll().requireWhole(t, answerTokens)
				p.awaitIdle()
			}
			want := map[bool][]int64{false: {1, 3, 3}, true: {1, 1, 0}}[lacks]
			assert.Equal(t, want, []int64{p.tested.Load(), p.read.Load(), p.fetched.Load()})
			assert.Equal(t, lacks, p.decoder.hasProblem("engine large reads its prompts itself"), p.decoder.gate.Problems())
		})
	}
}

func TestADecoderWithNoConnectorReleasesNothingUntilItRestartsWithOne(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, asUsual)
		p.noConnector.Store(true)
		p.send(longQuestion(7)).readAll().requireWhole(t, answerTokens)
		p.clock.Sleep(t.Context(), core.HoldS+2)
		require.Zero(t, p.released.Load())
		p.noConnector.Store(false)
		p.decoder.large.down.Store(true)
		p.await("the gate to miss its engine", func() bool { return p.decoder.hasProblem("engine large takes no work") })
		p.decoder.large.down.Store(false)
		p.await("the context to be released", func() bool { return p.released.Load() > 0 })
		assert.False(t, p.decoder.hasProblem("engine large reads its prompts itself"))
	})
}

// A fetch from an engine that has restarted since can stop a decoder.
func TestAContextIsFreedThoughItsWorkersGateDies(t *testing.T) {
	for startedUnix, freed := range map[string]bool{"1": true, "2": false} {
		sockettest.RunOnFakeTime(t, startedUnix, func(t *testing.T) {
			p := newTwoLegs(t, 4, asUsual, leavesContexts)
			require.NotNil(t, p.send(longQuestion(7)).readAll().failure)
			require.Positive(t, p.read.Load())
			p.worker.kill()
			before := p.released.Load()
			p.worker.large.moreMetrics.Store(new("process_start_time_seconds " + startedUnix))
			p.worker.start()
			p.clock.Sleep(t.Context(), 2*core.HoldS)
			assert.Equal(t, freed, p.released.Load() > before)
		})
	}
}

// Some renderers add to the prompt for such a choice, and a decoder exits if its prompt is longer than its worker's.
func TestAForcedToolCallIsHandedOverOnlyIfItLeavesThePromptAlone(t *testing.T) {
	for addedTokens, handovers := range map[int64]int64{0: 1, 35: 0} {
		sockettest.RunOnFakeTime(t, fmt.Sprint(addedTokens), func(t *testing.T) {
			p := newTwoLegs(t, slowClock, asUsual, asUsual)
			p.choiceTokens.Store(addedTokens)
			question := longQuestion(7)
			question.extra["tools"] = []any{map[string]any{"type": "function", "function": map[string]string{"name": "run"}}}
			question.extra["tool_choice"] = "required"
			assert.Contains(t, p.send(question).readAll().failure.Message, "the model called no tool", "this decoder writes only text")
			assert.Equal(t, handovers, min(p.fetched.Load(), 1))
		})
	}
}

// vLLM takes a forced tool_choice with no flag, but a call that leaves the choice open only with --enable-auto-tool-choice.
func TestAForcedToolCallReachesADecoderThoughWorkersTakeNoOpenChoice(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, slowClock, func(w http.ResponseWriter, _ *http.Request, _ gjson.Result) bool {
			http.Error(w, `{"error":{"message":"\"auto\" tool choice requires --enable-auto-tool-choice"}}`, http.StatusBadRequest)
			return true
		}, asUsual)
		question := longQuestion(7)
		question.extra["tools"] = []any{map[string]any{"type": "function", "function": map[string]string{"name": "run"}}}
		require.NotNil(t, p.send(question).readAll().failure, "the client's own choice is its to mend")
		question.extra["tool_choice"] = "required"
		assert.Contains(t, p.send(question).readAll().failure.Message, "the model called no tool", "the decoder's answer, since this one writes only text")
	})
}

func TestAWorkersRejectionOfTheGatesOwnBodyIsNotTheClients(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, slowClock, func(w http.ResponseWriter, _ *http.Request, _ gjson.Result) bool {
			http.Error(w, `{"error":{"message":"thinking_budget must not be over max_tokens"}}`, http.StatusBadRequest)
			return true
		}, asUsual)
		p.send(longQuestion(7)).readAll().requireWhole(t, answerTokens)
	})
}

func TestAContextOfAnotherPromptIsNeverUsed(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, slowClock, asUsual, func(w http.ResponseWriter, _ *http.Request, _ gjson.Result) bool {
			w.Header().Set("Content-Type", "text/event-stream")
			fmt.Fprint(w, `data: {"choices":[{"delta":{"content":"wrong"},"finish_reason":"stop"}],"usage":{"prompt_tokens":8,"completion_tokens":1}}`+"\n\n")
			return true
		})
		p.send(longQuestion(8)).readAll().requireWhole(t, answerTokens)
		assert.True(t, p.decoder.hasProblem("engine large counts other prompt tokens"), p.decoder.gate.Problems())
	})
}

func TestAContextThatAnotherTemplateMadeIsNeverFetched(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, slowClock, asUsual, asUsual)
		p.ownTemplates.Store(true)
		p.send(longQuestion(7)).readAll().requireWhole(t, answerTokens)
		assert.Zero(t, p.fetched.Load())
		assert.True(t, p.decoder.hasProblem("engine large counts other prompt tokens"), p.decoder.gate.Problems())
	})
}

func TestAContextThatAnotherTemplateMadeIsNotUsedThoughAProxyHidesTheTokenizers(t *testing.T) {
	giving := func(ids string) leg {
		return func(w http.ResponseWriter, _ *http.Request, body gjson.Result) bool {
			if body.Get("return_token_ids").Bool() {
				fmt.Fprintf(w, `{"choices":[],"usage":{"prompt_tokens":7},"prompt_token_ids":%s,"kv_transfer_params":{"remote_block_ids":[1]}}`, ids)
			}
			return body.Get("return_token_ids").Bool()
		}
	}
	for ids, differ := range map[string]bool{"[1,2,3,4,5,6,7]": false, "[1,2,3,4,5,6,8]": true} {
		sockettest.RunOnFakeTime(t, fmt.Sprint(differ), func(t *testing.T) {
			p := newTwoLegs(t, slowClock, giving("[1,2,3,4,5,6,7]"), giving(ids))
			p.send(longQuestion(7)).readAll().requireWhole(t, answerTokens)
			assert.Positive(t, p.fetched.Load())
			assert.Equal(t, differ, p.decoder.hasProblem("engine large counts other prompt tokens"))
		})
	}
}

// This worker frees each context at once, and has memory for six. Its decoder is not told that the blocks hold a seventh prompt.
func TestAContextThatExpiresAtItsWorkerIsNeverOverwritten(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const promptTokens, room = 5000, 6
		var p *twoLegs
		othersEnded := make(chan struct{})
		p = newTwoLegs(t, 1, func(w http.ResponseWriter, _ *http.Request, _ gjson.Result) bool {
			fmt.Fprintf(w, `{"usage":{"prompt_tokens":%d},"kv_transfer_params":{"remote_block_ids":[1]}}`, promptTokens)
			return true
		}, func(w http.ResponseWriter, r *http.Request, _ gjson.Result) bool {
			if p.fetched.Load() > 1 {
				return false
			}
			select {
			case <-othersEnded:
			case <-r.Context().Done():
			}
			if p.read.Load() <= room {
				return false
			}
			w.Header().Set("Content-Type", "text/event-stream")
			fmt.Fprintf(w, `data: {"choices":[{"delta":{"content":"wrong"},"finish_reason":"stop"}],"usage":{"prompt_tokens":%d,"completion_tokens":1}}`+"\n\n", promptTokens)
			return true
		})
		p.worker.large.moreMetrics.Store(new(fmt.Sprintf(`vllm:cache_config_info{block_size="%d",num_gpu_blocks="%d"} 1`, promptTokens, room)))
		for _, down := range []bool{true, false} {
			p.worker.large.down.Store(down)
			p.await("the worker to restart", func() bool { return p.worker.hasProblem("engine large takes no work") == down })
		}
		first := p.sendAll(1, func(int) ask { return longQuestion(promptTokens) })
		p.await("the fetch", func() bool { return p.fetched.Load() > 0 })
		for range room {
			p.send(longQuestion(promptTokens)).readAll().requireWhole(t, answerTokens)
		}
		close(othersEnded)
		(<-first).readAll().requireWhole(t, answerTokens)
	})
}

func TestADecodersErrorDoesNotShowWhereItWasToFetch(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newTwoLegs(t, 4, asUsual, func(w http.ResponseWriter, _ *http.Request, body gjson.Result) bool {
			w.WriteHeader(http.StatusBadRequest)
			fmt.Fprintf(w, `{"error":{"message":%q}}`, "bad logprobs in "+body.Get("{model,kv_transfer_params}").Raw)
			return true
		})
		failure := p.send(longQuestion(7)).readAll().failure
		require.NotNil(t, failure)
		assert.Contains(t, failure.Message, "bad logprobs")
		assert.NotContains(t, failure.Message, "inner.example")
		p.await("the context to be released", func() bool { return p.released.Load() == 1 })
	})
}

// Truncation is a setting of vLLM's one tokenizer, and changing that can fail another client's request.
func TestAReleaseTruncatesOnlyIfItsDecoderTakesNoTemplate(t *testing.T) {
	for _, distrusts := range []bool{false, true} {
		sockettest.RunOnFakeTime(t, fmt.Sprint(distrusts), func(t *testing.T) {
			p := newTwoLegs(t, 4, asUsual, func(w http.ResponseWriter, _ *http.Request, _ gjson.Result) bool {
				http.Error(w, `{"error":{"message":"bad logprobs"}}`, http.StatusBadRequest)
				return true
			})
			p.distrustsTemplates.Store(distrusts)
			require.NotNil(t, p.send(longQuestion(7)).readAll().failure)
			p.await("the context to be released", func() bool { return p.released.Load() == 1 })
			assert.Equal(t, distrusts, p.truncated.Load())
		})
	}
}

// A decoder that fetches a context after its release gets another request's, and goes on without a word.
func TestAContextIsReleasedOnlyOnceItsDecodersFetchHasEnded(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		var p *twoLegs
		var releasedMeanwhile atomic.Int64
		p = newTwoLegs(t, 4, asUsual, func(w http.ResponseWriter, r *http.Request, _ gjson.Result) bool {
			if p.fetched.Load() > 1 {
				return false
			}
			p.worker.listener.breakConnections()
			assert.True(t, p.clock.Sleep(r.Context(), core.HoldS+4), "an aborted fetch would write to other requests' memory")
			releasedMeanwhile.Store(p.released.Load())
			w.Header().Set("Content-Type", "text/event-stream")
			fmt.Fprint(w, `data: {"choices":[{"delta":{"content":"wrong"},"finish_reason":"stop"}],"usage":{"prompt_tokens":7,"completion_tokens":1}}`+"\n\n")
			return true
		})
		p.send(longQuestion(7)).readAll().requireWhole(t, answerTokens)
		p.await("the context to be released", func() bool { return p.released.Load() > 0 })
		assert.Zero(t, releasedMeanwhile.Load())
	})
}
