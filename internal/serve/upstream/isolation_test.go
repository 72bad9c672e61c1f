package upstream_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// chunkStore names each chunk of a prompt by a key and all the text up to the chunk's end, as an offload tier does.
type chunkStore struct {
	mu     sync.Mutex
	chunks map[string]bool
}

// read returns how many tokens of a prompt the store had.
func (s *chunkStore) read(key, prompt string, writes bool) (tokens int) {
	const chunkBytes, chunkTokens = 1024, 256
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.chunks == nil {
		s.chunks = map[string]bool{}
	}
	for end := chunkBytes; end <= len(prompt); end += chunkBytes {
		if name := key + "\x00" + prompt[:end]; s.chunks[name] {
			tokens += chunkTokens
		} else if writes {
			s.chunks[name] = true
		}
	}
	return tokens
}

// cachingEngine has a cache for each rank, and shows its hits only by the signs that are set.
type cachingEngine struct {
	maker string
	// key returns what a request's chunks are kept under.
	key                     func(request gjson.Result) string
	counts, counters, timed bool
	ranks                   []*chunkStore
	onlyReads, rejectsSalt  bool
	// mostBytes, if set, is a limit on requests that it does not list.
	mostBytes int
	// metrics and serverInfo are more of what it says of itself.
	metrics, serverInfo string
	// others, if set, gives the tokens and the hits of other clients' requests during the nth of the gate's.
	others func(nth int) (tokens, hits int)

	mu                    sync.Mutex
	requests, asked, hits int
}

func bySalt(request gjson.Result) string     { return request.Get("cache_salt").Str }
func byExtraKey(request gjson.Result) string { return request.Get("extra_key").Str }
func byNothing(gjson.Result) string          { return "" }

// byMessagesSalt is vLLM 0.10.2's way for embeddings.
func byMessagesSalt(request gjson.Result) string {
	if request.Get("input").Exists() {
		return ""
	}
	return bySalt(request)
}

func (e *cachingEngine) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	raw, _ := io.ReadAll(r.Body)
	e.mu.Lock()
	defer e.mu.Unlock()
	_, runsModel := chat.EndpointAt(r.URL.Path)
	switch request := gjson.ParseBytes(raw); {
	case r.URL.Path == "/v1/models":
		fmt.Fprintf(w, `{"data":[{"id":"m","owned_by":%q}]}`, e.maker)
	case r.URL.Path == "/server_info" && e.serverInfo != "":
		fmt.Fprint(w, e.serverInfo)
	case r.URL.Path == "/metrics" && e.counters && e.maker == "sglang":
		fmt.Fprintf(w, "sglang:prompt_tokens_total %d\nsglang:cached_tokens_total %d\n", e.asked, e.hits)
	case r.URL.Path == "/metrics" && e.counters:
		fmt.Fprintf(w, "vllm:prefix_cache_queries_total %d\nvllm:external_prefix_cache_hits_total %d\n%s\n", e.asked, e.hits, e.metrics)
	case r.URL.Path == "/metrics":
		fmt.Fprintln(w, e.metrics)
	case !runsModel:
		http.NotFound(w, r)
	case e.mostBytes > 0 && len(raw) > e.mostBytes:
		http.Error(w, `{"error":{"message":"This model's maximum context length is 700 tokens."}}`, http.StatusBadRequest)
	case e.rejectsSalt && request.Get("cache_salt").Exists():
		http.Error(w, `{"error":{"message":"Parameter 'cache_salt' is not supported"}}`, http.StatusBadRequest)
	default:
		e.run(w, r.URL.Path, request)
	}
}

func (e *cachingEngine) run(w http.ResponseWriter, path string, request gjson.Result) {
	var prompt strings.Builder
	for _, text := range request.Get("[tools.#.function.description,prompt,input,messages.#.content]|@flatten").Array() { // tools first, as GLM has them
		prompt.WriteString(text.Str)
	}
	tokens, cached := prompt.Len()/4, 0
	if e.requests++; len(e.ranks) > 0 {
		cached = e.ranks[e.requests%len(e.ranks)].read(e.key(request), prompt.String(), !e.onlyReads)
	}
	e.asked, e.hits = e.asked+tokens, e.hits+cached
	if e.others != nil {
		tokens, hits := e.others(e.requests)
		e.asked, e.hits = e.asked+tokens, e.hits+hits
	}
	if e.timed {
		time.Sleep(time.Duration(tokens-cached) * 60 * time.Microsecond)
	}
	if !e.counts {
		cached = 0
	}
	usage := fmt.Sprintf(`"usage":{"prompt_tokens":%d,"prompt_tokens_details":{"cached_tokens":%d}}`, tokens, cached)
	if path == chat.Embeddings.Path() {
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"data":[{"index":0,"embedding":[%d]}],%s}`, prompt.Len(), usage)
		return
	}
	fmt.Fprintf(w, "data: {\"choices\":[{\"finish_reason\":\"length\"}],%s}\n\ndata: [DONE]\n\n", usage)
}

func (e *cachingEngine) hitTokens() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.hits
}

// prove returns a client whose isolation proof has ended.
func (e *cachingEngine) prove(t *testing.T) *upstream.Engine {
	engine := serve(t, e.ServeHTTP)
	_, err := engine.Models(sockettest.Context(t))
	require.NoError(t, err)
	require.NoError(t, engine.IsolationProof("m").Try(sockettest.Context(t), upstream.Shape{ContextTokens: 1 << 15, Ranks: len(e.ranks)}))
	return engine
}

// sendAs sends a client's request as a gate would.
func sendAs(ctx context.Context, engine *upstream.Engine, sender string, api chat.Endpoint, members string) ([]byte, error) {
	call := upstream.Call{Endpoint: api, ForClient: true, Body: fmt.Appendf(nil, `{"model":"m",%s,"cache_salt":%q}`, members, sender)}
	if call.Marked = api == chat.Chat && engine.Proved().Marks(); call.Marked {
		call.Body = upstream.WithMark(call.Body, chat.Namespace(sender))
	}
	return engine.Reply(ctx, call)
}

var secret = strings.Repeat("secret ", 600)

var secretRequests = map[chat.Endpoint]string{
	chat.Chat:        fmt.Sprintf(`"tools":[{"function":{"description":%q}}],"messages":[{"role":"user","content":"hi"}]`, secret),
	chat.Completions: fmt.Sprintf(`"prompt":%q`, secret),
	chat.Embeddings:  fmt.Sprintf(`"input":%q`, secret),
}

func stores(count int) (ranks []*chunkStore) {
	for range count {
		ranks = append(ranks, new(chunkStore))
	}
	return ranks
}

func TestNoSenderHitsAnothersCachedPrompt(t *testing.T) {
	type methods = [3]upstream.Method
	salted := methods{upstream.BySalt, upstream.BySalt, upstream.BySalt}
	marked := methods{upstream.ByMark, upstream.Closed, upstream.Closed}
	const lateStore = `{"hicache_storage_backend":"file","hicache_write_policy":"write_back"}`
	for name, c := range map[string]struct {
		engine *cachingEngine
		want   methods
	}{
		"salts work, by the counts":   {&cachingEngine{maker: "vllm", key: bySalt, counts: true, ranks: stores(1)}, salted},
		"salts work, by the counters": {&cachingEngine{maker: "vllm", key: bySalt, counters: true, ranks: stores(1)}, salted},
		"salts work, by the time":     {&cachingEngine{maker: "sglang", key: bySalt, timed: true, ranks: stores(1)}, salted},
		"no cache":                    {&cachingEngine{maker: "vllm", timed: true}, salted},
		"no cache, and no salts":      {&cachingEngine{maker: "vllm", rejectsSalt: true}, salted},
		"a leak in the counts":        {&cachingEngine{maker: "vllm", key: byNothing, counts: true, ranks: stores(1)}, marked},
		"a leak in vLLM's counters":   {&cachingEngine{maker: "vllm", key: byNothing, counters: true, ranks: stores(1)}, marked},
		"a leak in SGLang's counters": {&cachingEngine{maker: "sglang", key: byNothing, counters: true, ranks: stores(1)}, marked},
		"a leak in the time alone":    {&cachingEngine{maker: "other", key: byNothing, timed: true, ranks: stores(1)}, marked},
		"a leak on each of 4 ranks":   {&cachingEngine{maker: "vllm", key: byNothing, counts: true, ranks: stores(4)}, marked},
		"a cache, and no salts":       {&cachingEngine{maker: "vllm", key: byNothing, counts: true, rejectsSalt: true, ranks: stores(1)}, marked},
		"a cache that shows no hit":   {&cachingEngine{maker: "vllm", metrics: `vllm:cache_config_info{enable_prefix_caching="True"} 1`}, marked},
		"a tier that is written late": {&cachingEngine{maker: "sglang", key: bySalt, counts: true, ranks: stores(1), serverInfo: lateStore}, marked},
		"only extra_key works": {
			&cachingEngine{maker: "sglang", key: byExtraKey, counts: true, ranks: stores(1)},
			methods{upstream.ByExtraKey, upstream.ByExtraKey, upstream.ByExtraKey},
		},
		"inputs have no salt": {
			&cachingEngine{maker: "vllm", key: byMessagesSalt, counters: true, ranks: stores(1)},
			methods{upstream.BySalt, upstream.BySalt, upstream.AsMessages},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			engine := c.engine.prove(t)
			for at, api := range upstream.APIs {
				require.Equal(t, c.want[at], engine.Proved().Isolations[api].Method, api.Path())
				hits := func(sender string) (tokens int, err error) {
					before := c.engine.hitTokens()
					_, err = sendAs(t.Context(), engine, sender+api.Path(), api, secretRequests[api])
					return c.engine.hitTokens() - before, err
				}
				if _, err := hits("acme"); c.want[at] == upstream.Closed {
					assert.ErrorContains(t, err, "cannot keep API keys' cached prompts apart")
					continue
				}
				for stranger := range len(c.engine.ranks) + 1 {
					tokens, err := hits(fmt.Sprint("zenith", stranger))
					require.NoError(t, err)
					assert.Zero(t, tokens, api.Path())
				}
				if own, _ := hits("acme"); len(c.engine.ranks) == 1 {
					assert.Positive(t, own, "a sender keeps its own hits on %s", api.Path())
				}
			}
		})
	}
}

// An engine has other work during its trial if clients still reach it directly, or if chat has been released before the other APIs.
func TestOtherRequestsDoNotChangeWhatATrialFinds(t *testing.T) {
	for name, c := range map[string]struct {
		others func(nth int) (tokens, hits int)
		timed  bool
	}{
		"short ones, always":     {others: func(int) (int, int) { return 40, 16 }},
		"long ones, mostly":      {others: func(nth int) (int, int) { return 5000 * min(nth%3, 1), 2000 * min(nth%3, 1) }},
		"long ones, with no gap": {others: func(int) (int, int) { return 5000, 2000 }, timed: true},
	} {
		for want, key := range map[upstream.Method]func(gjson.Result) string{upstream.BySalt: bySalt, upstream.Closed: byNothing} {
			sockettest.RunOnFakeTime(t, fmt.Sprint(name, "/", want), func(t *testing.T) {
				crowded := &cachingEngine{
					maker: "vllm", key: key, counters: true, ranks: stores(1), others: c.others, timed: c.timed,
					metrics: `vllm:cache_config_info{enable_prefix_caching="True"} 1`,
				}
				proved := crowded.prove(t).Proved()
				assert.Equal(t, want, proved.Isolations[chat.Completions].Method)
				assert.Equal(t, want == upstream.Closed, proved.Marks())
			})
		}
	}
}

func TestPassingErrorsDoNotChangeWhatAProofFinds(t *testing.T) {
	prove := func(firstFailed, failed int32) upstream.Proved {
		sound := &cachingEngine{maker: "vllm", key: bySalt, counts: true, ranks: stores(1)}
		var posts atomic.Int32
		engine := serve(t, func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			if r.Method == http.MethodPost {
				if nth := posts.Add(1); nth >= firstFailed && nth < firstFailed+failed {
					w.WriteHeader(http.StatusBadGateway)
					return
				}
			}
			if request := gjson.ParseBytes(body); request.Get("logprobs").Exists() {
				w.Header().Set("Content-Type", "application/json")
				fmt.Fprintf(w, `{"choices":[{"logprobs":{"top_logprobs":[{%s:-0.1}]}}]}`, request.Get("prompt").Raw)
				return
			}
			sound.ServeHTTP(w, r)
		})
		_, err := engine.Models(t.Context())
		require.NoError(t, err)
		proof := engine.IsolationProof("m")
		for tries := 0; proof.Try(t.Context(), upstream.Shape{ContextTokens: 1 << 15}) != nil; tries++ {
			require.Less(t, tries, 10)
		}
		return engine.Proved()
	}
	want := prove(0, 0)
	require.NotEmpty(t, want.Fingerprint)
	for firstFailed := range int32(24) {
		for _, failed := range []int32{1, 3} {
			assert.Equal(t, want, prove(1+firstFailed, failed), "%d errors from request %d", failed, 1+firstFailed)
		}
	}
}

func TestAStoreThatEnginesShareKeepsSendersApart(t *testing.T) {
	store := stores(1)
	writer := &cachingEngine{maker: "vllm", key: byNothing, counts: true, ranks: store}
	reader := &cachingEngine{maker: "vllm", key: byNothing, counts: true, ranks: store, onlyReads: true}
	first, second := writer.prove(t), reader.prove(t)
	_, err := sendAs(t.Context(), first, "acme", chat.Chat, secretRequests[chat.Chat])
	require.NoError(t, err)
	cached := func(sender string) int64 {
		reply, err := sendAs(t.Context(), second, sender, chat.Chat, secretRequests[chat.Chat])
		require.NoError(t, err)
		return gjson.GetBytes(reply, "usage.prompt_tokens_details.cached_tokens").Int()
	}
	assert.Zero(t, cached("zenith"))
	assert.Positive(t, cached("acme"), "a sender's context follows it to another engine")
}

func TestNoClientsPromptIsSentBeforeTheProofOrWithoutItsMark(t *testing.T) {
	leaking := &cachingEngine{maker: "vllm", key: byNothing, counts: true, ranks: stores(1)}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := sendAs(ctx, serve(t, leaking.ServeHTTP), "acme", chat.Chat, secretRequests[chat.Chat])
	require.ErrorIs(t, err, upstream.ErrUnconfirmed)
	assert.Zero(t, leaking.requests)

	_, err = leaking.prove(t).Start(t.Context(), upstream.Call{ForClient: true, Body: []byte(`{"messages":[]}`)})
	assert.ErrorIs(t, err, upstream.ErrUnconfirmed)
}

func TestAChatWaitsOnlyForItsOwnAPIsTrial(t *testing.T) {
	sound := &cachingEngine{maker: "vllm", key: bySalt, counts: true, ranks: stores(1)}
	engine := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == chat.Embeddings.Path() {
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		sound.ServeHTTP(w, r)
	})
	require.Error(t, engine.IsolationProof("m").Try(t.Context(), upstream.Shape{ContextTokens: 1 << 15}))
	_, err := sendAs(t.Context(), engine, "acme", chat.Chat, secretRequests[chat.Chat])
	assert.NoError(t, err)
	assert.False(t, engine.Proved().Whole)
}

func TestATrialIsShortenedForAnEngineThatTakesLessThanItLists(t *testing.T) {
	proved := (&cachingEngine{maker: "vllm", key: bySalt, counts: true, ranks: stores(1), mostBytes: 2800}).prove(t).Proved()
	for _, api := range upstream.APIs {
		assert.Equal(t, upstream.BySalt, proved.Isolations[api].Method, api.Path())
	}
}

func TestASoundEnginesProofIsShort(t *testing.T) {
	sound := &cachingEngine{maker: "vllm", key: bySalt, counts: true, ranks: stores(1)}
	sound.prove(t)
	assert.Equal(t, 4*len(upstream.APIs)+1, sound.requests, "one finds that it gives no logprobs")
}

func TestABatchThatIsSentAsMessagesGetsOneReply(t *testing.T) {
	engine := (&cachingEngine{maker: "vllm", key: byMessagesSalt, counters: true, ranks: stores(1)}).prove(t)
	reply, err := sendAs(t.Context(), engine, "acme", chat.Embeddings, `"input":["four","and eight","twelve bytes"]`)
	require.NoError(t, err)
	assert.JSONEq(t, `[[0,1,2],[4,9,12],6]`, gjson.GetBytes(reply, "[data.#.index,data.#.embedding.0,usage.prompt_tokens]").Raw)

	_, err = sendAs(t.Context(), engine, "acme", chat.Embeddings, `"input":[1,2,3]`)
	told, answered := errors.AsType[*chat.Error](err)
	assert.True(t, answered && told.ClientFault(), "ids that no text gives are rejected: %v", err)
}

func TestARequestThatWouldLoseItsMarkIsRejected(t *testing.T) {
	for members, rejected := range map[string]bool{
		`"truncate_prompt_tokens":400`: true, `"truncate_prompt_tokens":-1`: true, `"input_ids":[1,2]`: true, `"documents":[{"text":"a"}]`: true,
		`"truncate_prompt_tokens":null`: false, `"documents":[]`: false, `"chat_template_kwargs":{"enable_thinking":false}`: false,
	} {
		request, invalid := chat.Parse([]byte(`{"model":"m","messages":[{"role":"user","content":"hi"}],` + members + `}`))
		require.Nil(t, invalid, members)
		assert.Equal(t, rejected, upstream.CheckMarkable(request) != nil, members)
	}
}

func TestAMarkOpensWhateverATemplateMayPutFirst(t *testing.T) {
	const request = `{"tools":[{"function":{"name":"f"}}],"messages":[{"role":"system","content":"s"},` +
		`{"role":"user","content":[{"type":"image_url"}]},{"role":"user","content":"u"}]}`
	marked := gjson.ParseBytes(upstream.WithMark([]byte(request), "acme"))
	mark := marked.Get("tools.0.function.description").Str
	assert.Regexp(t, `^\[cache [0-9a-f]{16}\]\n$`, mark)
	assert.JSONEq(t, fmt.Sprintf(`[%q,[{"type":"text","text":%q},{"type":"image_url"}],"u"]`, mark+"s", mark), marked.Get("messages.#.content").Raw)
	assert.NotContains(t, string(upstream.WithMark([]byte(request), "zenith")), mark[:20])
	assert.NotContains(t, string(upstream.WithMark([]byte(`{"cache_salt":"a",`+request[1:]), "acme")), mark[:20])
}
