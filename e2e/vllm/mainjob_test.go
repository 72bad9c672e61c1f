//go:build long

package vllm_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"
	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/e2e/vllm"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

// TestTheMainJob serves chat while a cut is offered, called, held and released, and an engine is killed.
// It waits for each step, and judges no time, so a busy host only makes it longer. Its power comes from a made-up profile:
// what shows that the cut is real is that vLLM's own gauges find engines empty.
func TestTheMainJob(t *testing.T) {
	t.Parallel()
	engines := vllm.Start(t, slices.Repeat([]vllm.Options{{ToolParser: "hermes"}}, 8)...)
	site := vllm.StartSite(t, vllm.SiteOptions{Engines: engines, Edit: func(c *config.Config) {
		// The planner packs by the time a token. This is eight times an engine's step, which leaves a busy host room.
		class := c.Classes[vllm.Class]
		class.PerTokenMs = new(100.0)
		c.Classes[vllm.Class] = class
		for name, gate := range c.Gates { // with no meter, small engines on one host are otherwise taken to share an accelerator
			gate.Engines[0].AcceleratorIDs = []string{name}
		}
	}})
	operator := operatorOf(site)
	busyEngines := func() []*vllm.Engine {
		return slices.DeleteFunc(slices.Clone(engines), func(e *vllm.Engine) bool { return e.Running(t.Context()) == 0 })
	}

	const benchRequests = 360
	wire := recordExchanges(t, site.URL)
	bench := vllm.StartClient(t, wire.URL, site.APIKey, "launch.py", "bench", "serve", "--base-url", wire.URL,
		"--backend", "openai-chat", "--endpoint-type", "openai-chat", "--endpoint", "/v1/chat/completions", "--model", vllm.Class, "--tokenizer", vllm.ModelDir,
		"--dataset-name", "random", "--random-input-len", "200", "--random-output-len", "80", "--random-range-ratio", "0.5",
		"--num-prompts", strconv.Itoa(benchRequests), "--request-rate", "6", "--ready-check-timeout-sec", "300", "--disable-tqdm")
	// The SDK's load lasts as long as the test, and is enough for each step.
	questions := sdkQuestions()
	sdk := vllm.StartClient(t, site.URL, site.APIKey, "sdk_load.py", writeRequests(t, questions))
	await(t, "vllm bench to load the site", func() bool { return len(wire.ended()) > 40 })

	var cutKW float64
	awaitStatus(t, operator, "an offer of an engine's power", func(s api.Status) bool {
		cutKW = 0.8 * s.AvailableKW
		return cutKW > 0.5 && len(busyEngines()) == len(engines)
	})
	_, err := operator.Curtail(t.Context(), command.Request{ID: "main-job", CutKW: &cutKW, ForS: 3600, ReleaseS: new(5.0)})
	require.NoError(t, err)
	awaitStatus(t, operator, "the cut", func(s api.Status) bool { return s.State == planner.Holding })
	emptySince := map[*vllm.Engine]time.Time{}
	await(t, "an engine to stay empty for 5 s", func() bool {
		return slices.ContainsFunc(engines, func(e *vllm.Engine) bool {
			if emptySince[e].IsZero() || e.Running(t.Context()) > 0 {
				emptySince[e] = time.Now()
			}
			return time.Since(emptySince[e]) > 5*time.Second
		})
	})

	var killed *vllm.Engine
	await(t, "an engine with several answers", func() bool {
		at := slices.IndexFunc(engines, func(e *vllm.Engine) bool { return e.Running(t.Context()) >= 3 })
		if at >= 0 {
			killed = engines[at]
		}
		return killed != nil
	})
	killed.Kill()
	gate := site.Gates()[slices.Index(engines, killed)].Name
	awaitStatus(t, operator, "status to name the dead engine, with the cut held", func(s api.Status) bool {
		return s.State == planner.Holding && warns(s, gate+": engine 0 takes no work")
	})

	_, err = operator.Release(t.Context(), "main-job")
	require.NoError(t, err)
	awaitStatus(t, operator, "the release", func(s api.Status) bool { return s.State == planner.Normal })
	await(t, "every live engine to work again", func() bool { return len(busyEngines()) == len(engines)-1 })

	summary := bench.Wait(t)
	requireRightResults(t, questions, sdk.Stop(t))
	served := requireExactStreams(t, wire.ended(), engines[(slices.Index(engines, killed)+1)%len(engines)])
	assert.Regexp(t, fmt.Sprintf(`Successful requests: +%d\b`, served-1), string(summary), "its first request is only a check")
	assert.Positive(t, movedAnswers(t, site), "the kill met no answer")
}

// sdkQuestion is a request of the SDK's, and what must come back.
type sdkQuestion struct {
	request         map[string]any
	text, arguments string
}

func sdkQuestions() (questions []sdkQuestion) {
	const call = `{"name": "pay", "arguments": {"amount": 1250.75, "to": "Åse"}}`
	for i := range 9 {
		text := strings.Repeat(fmt.Sprintf("Line %d has a value, «ü» and 世界. ", i), 3+i%4) + "Done."
		q, script := sdkQuestion{request: map[string]any{"model": vllm.Class, "stream": i%3 == 0}, text: text}, text
		if i%3 == 2 {
			q.request["tools"] = []any{map[string]any{"type": "function", "function": map[string]any{"name": "pay"}}}
			q.arguments, script = gjson.Get(call, "arguments").Raw, text+"<tool_call>\n"+call+"\n</tool_call>"
		}
		q.request["messages"] = []any{map[string]any{"role": "user", "content": vllm.Say(script)}}
		questions = append(questions, q)
	}
	return questions
}

func writeRequests(t *testing.T, questions []sdkQuestion) (path string) {
	var requests []any
	for _, q := range questions {
		requests = append(requests, q.request)
	}
	text, err := json.Marshal(requests)
	require.NoError(t, err)
	path = filepath.Join(t.TempDir(), "requests.json")
	require.NoError(t, os.WriteFile(path, text, 0o600))
	return path
}

func requireRightResults(t *testing.T, questions []sdkQuestion, results []byte) {
	served, refused := map[int]int{}, 0
	for line := range bytes.Lines(results) {
		var result struct {
			Request int
			Refused bool
			Error   string
			Whole   openai.ChatCompletion
		}
		require.NoError(t, json.Unmarshal(line, &result))
		require.Empty(t, result.Error)
		if result.Refused {
			refused++
			continue
		}
		served[result.Request]++
		want, choice := questions[result.Request], result.Whole.Choices[0]
		require.Equal(t, want.text, choice.Message.Content)
		if want.arguments == "" {
			require.Equal(t, "stop", choice.FinishReason)
			continue
		}
		require.Len(t, choice.Message.ToolCalls, 1)
		require.JSONEq(t, want.arguments, choice.Message.ToolCalls[0].Function.Arguments)
	}
	t.Logf("the SDK sent %d requests, of which %d were refused", bytes.Count(results, []byte("\n")), refused)
	assert.Len(t, served, len(questions), "each question is answered at least once")
}

// exchange is one request of vllm bench, and the bytes that came back.
type exchange struct {
	request []byte
	status  int
	reply   bytes.Buffer
}

// recorder keeps what vllm bench is sent. The tool itself takes any stream for a success, and drops the events that follow a comment.
type recorder struct {
	*httptest.Server
	mu   sync.Mutex
	done []*exchange
}

func recordExchanges(t *testing.T, routerURL string) *recorder {
	target, err := url.Parse(routerURL)
	require.NoError(t, err)
	r := &recorder{}
	r.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		e := &exchange{}
		defer func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.done = append(r.done, e)
		}()
		e.request, _ = io.ReadAll(request.Body) // a short one fails the check
		request.Body = io.NopCloser(bytes.NewReader(e.request))
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.ModifyResponse = func(response *http.Response) error {
			e.status = response.StatusCode
			response.Body = struct {
				io.Reader
				io.Closer
			}{io.TeeReader(response.Body, &e.reply), response.Body}
			return nil
		}
		proxy.ServeHTTP(w, request)
	}))
	t.Cleanup(r.Close)
	return r
}

func (r *recorder) ended() []*exchange {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.done)
}

// requireExactStreams compares each stream with what an engine gives for the same request directly. It returns how many were not refused.
func requireExactStreams(t *testing.T, exchanges []*exchange, reference *vllm.Engine) (served int) {
	var replays errgroup.Group
	replays.SetLimit(48)
	for _, e := range exchanges {
		if e.status == http.StatusTooManyRequests { // nodes that are short of CPU rightly refuse
			continue
		}
		served++
		replays.Go(func() error {
			body, _ := sjson.SetBytes(e.request, "model", vllm.Model) // the path is well formed
			response, err := http.Post(reference.URL+"/v1/chat/completions", "application/json", bytes.NewReader(body))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			direct, err := io.ReadAll(response.Body)
			want := sumUp(direct)
			assert.True(t, want.Done && want.Text != "", "%.300s", direct)
			assert.Equal(t, want, sumUp(e.reply.Bytes()), "status %d", e.status)
			return err
		})
	}
	require.NoError(t, replays.Wait())
	t.Logf("vllm bench sent %d requests, of which %d were refused", len(exchanges), len(exchanges)-served)
	return served
}

// streamed is what a client takes from a stream.
type streamed struct {
	Text, Finish, Error        string
	PromptTokens, OutputTokens int64
	Done                       bool
}

func sumUp(stream []byte) (s streamed) {
	for line := range strings.Lines(string(stream)) {
		data, isData := strings.CutPrefix(strings.TrimSpace(line), "data: ")
		if event := gjson.Parse(data); isData {
			s.Text += event.Get("choices.0.delta.content").Str
			s.Finish += event.Get("choices.0.finish_reason").Str
			s.Error += event.Get("error.message").Str
			s.PromptTokens = max(s.PromptTokens, event.Get("usage.prompt_tokens").Int())
			s.OutputTokens = max(s.OutputTokens, event.Get("usage.completion_tokens").Int())
			s.Done = data == "[DONE]"
		}
	}
	return s
}
