package upstream_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

func serve(t *testing.T, handler http.HandlerFunc) *upstream.Engine {
	server := sockettest.NewServer(t, handler)
	engine, err := upstream.New(server.URL+"/v1/", "engine-key")
	require.NoError(t, err)
	t.Cleanup(engine.Close)
	return engine
}

func reply(status int, text string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		_, _ = io.WriteString(w, text)
	}
}

func TestGauges(t *testing.T) {
	for page, want := range map[string]health.Gauges{
		`# TYPE vllm:num_requests_running gauge
vllm:num_requests_running{engine="0",model_name="a b}"} 3.0
vllm:num_requests_running{engine="1",model_name="a b}"} 4.0
vllm:num_requests_waiting{engine="0"} 2.0
vllm:num_requests_waiting_by_reason{engine="0",reason="capacity"} 2.0
vllm:generation_tokens_total{engine="0"} 4e+09
vllm:generation_tokens_total{engine="1"} 5.0
vllm:kv_cache_usage_perc{engine="0"} 0.25
vllm:kv_cache_usage_perc{engine="1"} 0.5
vllm:gpu_cache_usage_perc{engine="1"} 0.9`: {
			Running: 7, Waiting: 2, KVShare: 0.5, HasKV: true, Ranks: 2, MeanKVShare: 0.375, Generated: 4e9 + 5, Counted: true,
		},
		`sglang:num_running_reqs{dp_rank="0",pp_rank="0",tp_rank="0"} 3
sglang:num_running_reqs{dp_rank="0",pp_rank="1",tp_rank="1"} 3
sglang:num_running_reqs{dp_rank="1",pp_rank="0",tp_rank="2"} 4
sglang:num_running_reqs{dp_rank="1",pp_rank="0",tp_rank="3"} 4
sglang_num_queue_reqs{moe_ep_rank="0"} 2
sglang_num_queue_reqs{moe_ep_rank="1"} 2`: {Running: 7, Waiting: 2, Ranks: 2},
		`vllm:num_requests_running{engine="3"} 1`:                            {Running: 1, FirstRank: 3},
		"llamacpp:requests_processing 4\r\nllamacpp:requests_deferred 1\r\n": {Running: 4, Waiting: 1},
		"vllm:num_requests_running 1\nvllm:gpu_cache_usage_perc NaN\n":       {Running: 1},
		`vllm:num_requests_running 1
vllm:cache_config_info{gpu_memory_utilization="0.9",kv_cache_memory_bytes="None",num_gpu_blocks_override="None"} 1.0`: {Running: 1, MemoryShare: 0.9},
		`vllm:num_requests_running 1
vllm:cache_config_info{gpu_memory_utilization="0.9",kv_cache_memory_bytes="4000000"} 1.0`: {Running: 1},
	} {
		got, err := serve(t, reply(200, page)).Gauges(t.Context())
		require.NoError(t, err)
		assert.Equal(t, want, got)
	}
	for _, handler := range []http.HandlerFunc{reply(200, "up 1\n"), reply(501, "{}"), reply(404, "")} {
		_, err := serve(t, handler).Gauges(t.Context())
		assert.ErrorIs(t, err, upstream.ErrNoGauges)
	}
}

func TestModelsAndHealth(t *testing.T) {
	models, err := serve(t, reply(200, `{"data":[{"id":"base","max_model_len":4096},{"id":"lora"}]}`)).Models(t.Context())
	require.NoError(t, err)
	assert.Equal(t, []upstream.Model{{Name: "base", ContextTokens: 4096}, {Name: "lora"}}, models)
	_, err = serve(t, reply(200, `<html>`)).Models(t.Context())
	assert.ErrorContains(t, err, "lists no model")
	assert.NoError(t, serve(t, reply(200, "")).Health(t.Context()))
	assert.ErrorContains(t, serve(t, reply(503, `{"error":{"message":"Loading model"}}`)).Health(t.Context()), "Loading model")
}

func TestAnEnginesRejectionKeepsItsWords(t *testing.T) {
	for status, clientFault := range map[int]bool{400: true, 401: false, 404: false, 503: false} {
		_, err := serve(t, reply(status, `{"error":{"message":"no","code":400}}`)).Start(t.Context(), upstream.Call{Body: []byte("{}")})
		failure, ok := errors.AsType[*chat.Error](err)
		require.True(t, ok)
		assert.Equal(t, "no", failure.Message)
		assert.Equal(t, clientFault, failure.ClientFault())
	}
}

func TestCancellingOrClosingStopsTheEngine(t *testing.T) {
	stopped := make(chan struct{})
	engine := serve(t, func(w http.ResponseWriter, r *http.Request) {
		assert.Regexp(t, `^/v1/chat/completions Bearer engine-key req-1\.[12]$`, r.URL.Path+" "+r.Header.Get("Authorization")+" "+r.Header.Get("X-Request-Id"))
		_, _ = io.Copy(io.Discard, r.Body)
		w.(http.Flusher).Flush()
		<-r.Context().Done()
		stopped <- struct{}{}
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stream, err := engine.Start(ctx, upstream.Call{RequestID: "req-1", Body: []byte("{}")})
	require.NoError(t, err)
	stream.Close()
	<-stopped

	stream, err = engine.Start(ctx, upstream.Call{RequestID: "req-1", Body: []byte("{}")})
	require.NoError(t, err)
	cancel()
	_, err = stream.Next()
	assert.ErrorIs(t, err, context.Canceled)
	<-stopped
}

func TestAFinishedRunKeepsItsConnection(t *testing.T) {
	closed, peers := make(chan struct{}), make(chan string, 1)
	engine := serve(t, func(w http.ResponseWriter, r *http.Request) {
		peers <- r.RemoteAddr
		_, _ = io.WriteString(w, "data: [DONE]\n\n")
		w.(http.Flusher).Flush()
		<-closed // the body ends only after the caller has gone
	})
	reused, seen := false, map[string]bool{}
	for deadline := time.Now().Add(10 * time.Second); !reused && time.Now().Before(deadline); {
		ctx, cancel := context.WithCancel(t.Context())
		stream, err := engine.Start(ctx, upstream.Call{Body: []byte("{}")})
		require.NoError(t, err)
		_, err = stream.Next()
		require.ErrorIs(t, err, io.EOF)
		stream.Close()
		cancel()
		closed <- struct{}{}
		peer := <-peers
		reused, seen[peer] = seen[peer], true
	}
	assert.True(t, reused)
}

// fake answers the paths that it has, and records those asked for.
func fake(t *testing.T, pages map[string]string) (engine *upstream.Engine, asked func() []string) {
	var mu sync.Mutex
	var paths []string
	engine = serve(t, func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		paths = append(paths, r.URL.Path)
		if page, ok := pages[r.URL.Path]; ok {
			_, _ = io.WriteString(w, page)
		} else {
			http.NotFound(w, r)
		}
	})
	_, err := engine.Models(t.Context())
	require.NoError(t, err)
	return engine, func() []string {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(paths)
	}
}

func TestSGLangIsCheckedWithoutMakingItWork(t *testing.T) {
	engine, asked := fake(t, map[string]string{
		"/v1/models": `{"data":[{"id":"m","owned_by":"sglang","max_model_len":4096}]}`,
		"/metrics": `sglang:num_running_reqs{dp_rank="0",priority=""} 3
sglang:num_running_reqs{dp_rank="0",priority="5"} 3
sglang:num_running_reqs{dp_rank="1",priority=""} 1
sglang:num_queue_reqs{priority=""} 2
sglang:token_usage{priority=""} 0.5
sglang:generation_tokens_total 7e+06
sglang:realtime_tokens_total{mode="decode"} 3e+09
sglang:realtime_tokens_total{mode="prefill_compute"} 1e+09
`,
	})
	require.NoError(t, engine.Health(t.Context()), "an older build has no /ready")
	gauges, err := engine.Gauges(t.Context())
	require.NoError(t, err)
	assert.Equal(t, health.Gauges{
		Running: 4, Waiting: 2, KVShare: 0.5, HasKV: true, Ranks: 2, MeanKVShare: 0.25, Progress: 4e9, Decoded: 3e9, Lagging: true,
	}, gauges)
	assert.Equal(t, []string{"/v1/models", "/model_info", "/get_model_info", "/server_info", "/get_server_info", "/ready", "/metrics"}, asked())
}

func TestLlamaCppShowsItsProgressWithoutMetrics(t *testing.T) {
	engine, _ := fake(t, map[string]string{
		"/v1/models": `{"data":[{"id":"m","owned_by":"llamacpp"}]}`,
		"/slots": `[{"is_processing":true,"next_token":[{"n_decoded":7}]},{"is_processing":true,"next_token":{"n_decoded":30}},
			{"is_processing":false,"next_token":[{"n_decoded":500}]}]`,
	})
	gauges, err := engine.Gauges(t.Context())
	require.NoError(t, err)
	assert.Equal(t, health.Gauges{Running: 2, Progress: 37}, gauges)
}

func TestLlamaCppsSlotsShowHowFarEachAnswerHasGone(t *testing.T) {
	pages := map[string]string{"/v1/models": `{"data":[{"id":"m","owned_by":"llamacpp"}]}`}
	engine, _ := fake(t, pages)
	advance := func(lengths map[int]int) int {
		var slots []string
		for task, length := range lengths {
			slots = append(slots, fmt.Sprintf(`{"id_task":%d,"is_processing":true,"next_token":[{"n_decoded":%d}]}`, task, length))
		}
		pages["/slots"] = "[" + strings.Join(slots, ",") + "]"
		gauges, err := engine.Gauges(t.Context())
		require.NoError(t, err)
		return gauges.Advance
	}
	assert.Zero(t, advance(map[int]int{1: 10, 2: 500, 3: 4, 4: 0}))
	assert.Equal(t, 30, advance(map[int]int{1: 40, 2: 12, 3: 9, 4: 20, 5: 25}), "the others were reading their prompts")
	assert.Zero(t, advance(map[int]int{6: 50}), "no answer is in both readings")
}

func TestOnlyATokenAnswersACanary(t *testing.T) {
	const role = `data: {"choices":[{"delta":{"role":"assistant","content":""},"finish_reason":null}]}` + "\n\n"
	for rest, want := range map[string]string{
		`{"choices":[{"delta":{"content":"a"}}]}`:             "",
		`{"choices":[{"delta":{},"finish_reason":"length"}]}`: "",
		"[DONE]": "EOF",
		`{"error":{"message":"dead","code":500}}`:                 "dead",
		`{"object":"error","message":"queue is full","code":503}`: "queue is full",
	} {
		err := serve(t, reply(200, role+"data: "+rest+"\n\n")).Canary(t.Context(), upstream.Canary{Model: "m"})
		if want == "" {
			assert.NoError(t, err, rest)
		} else {
			assert.EqualError(t, err, want)
		}
	}
}

func TestSGLangsFlatErrorNamesALongPrompt(t *testing.T) {
	const flat = `{"object":"error","message":"The input (9000 tokens) is longer than the model's context length (4096 tokens).","type":"BadRequestError","code":400}`
	_, err := serve(t, reply(400, flat)).Start(t.Context(), upstream.Call{Body: []byte("{}")})
	failure, ok := errors.AsType[*chat.Error](err)
	require.True(t, ok)
	assert.Equal(t, chat.CodePastContext, failure.Code)
}

func TestAnEmbeddingModelAnswersTheCanaryWithAVector(t *testing.T) {
	pages := map[string]string{"/v1/models": `{"data":[{"id":"m"}]}`}
	engine, _ := fake(t, pages)
	require.Error(t, engine.Canary(t.Context(), upstream.Canary{Model: "m"}))
	pages = maps.Clone(pages)
	pages["/v1/embeddings"] = `{"data":[{"embedding":[1]}]}`
	engine, _ = fake(t, pages)
	assert.NoError(t, engine.Canary(t.Context(), upstream.Canary{Model: "m"}))
}

func TestAStreamThatIsLeftAtAnErrorDoesNotDeafenItsConnection(t *testing.T) {
	engine := serve(t, reply(200, `data: {"choices":[{"delta":{"content":"a"}}]}`+"\n\ndata: [DONE]\n\n"))
	stream, err := engine.Start(t.Context(), upstream.Call{Body: []byte("{}")})
	require.NoError(t, err)
	_, err = stream.Next()
	require.NoError(t, err)
	stream.Mute(true)
	stream.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	assert.NoError(t, engine.Canary(ctx, upstream.Canary{Model: "m"}))
}

func TestNoErrorShowsAnEnginesPassword(t *testing.T) {
	server := httptest.NewServer(reply(http.StatusOK, `{"data":[]}`))
	engine, err := upstream.New(strings.Replace(server.URL, "//", "//user:hunter2@", 1), "")
	require.NoError(t, err)
	_, empty := engine.Models(t.Context())
	server.Close()
	_, down := engine.Models(t.Context())
	_, malformed := upstream.New("user:hunter2@host", "")
	for _, err := range []error{empty, down, malformed} {
		require.Error(t, err)
		assert.NotContains(t, err.Error(), "hunter2")
	}
}
