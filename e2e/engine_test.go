//go:build long

package e2e_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/promtext"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// tappedSite is a cluster whose engines fail as a test says. Its tests are subtests, to share it.
type tappedSite struct {
	*local.Cluster
	tap    *engineTap
	client *openai.ChatCompletionService
}

func startTappedSite(t *testing.T, edits ...func(*local.Options)) tappedSite {
	tap := newEngineTap()
	cluster := startCluster(t, append(edits, oneController, tap.install(t))...)
	return tappedSite{cluster, tap, officialClient(cluster.Routers[0].URL, cluster.APIKey, option.WithMaxRetries(8))}
}

// ask returns a question whose runs follow the scripts, and then go well.
func (s tappedSite) ask(t *testing.T, runs ...runScript) openai.ChatCompletionNewParams {
	s.tap.script(t.Name(), runs...)
	params := question("small", "twelve bytes")
	params.User = openai.String(t.Name())
	return params
}

func TestEnginesThatFailInMidAnswer(t *testing.T) {
	site := startTappedSite(t, laxTargets)
	for name, stop := range map[string]func(http.ResponseWriter, *http.Request){
		"reset": stopByReset, "clean close": stopCleanly, "error and DONE": stopWithErrorAndDone, "only DONE": stopWithOnlyDone,
	} {
		for _, after := range []int{0, 5} {
			for _, streamed := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s after %d, streamed %t", name, after, streamed), func(t *testing.T) {
					site.requireWholeText(t, streamed, runScript{stop: stop, after: after})
				})
			}
		}
	}
	t.Run("three times in one answer", func(t *testing.T) {
		site.requireWholeText(t, true, slices.Repeat([]runScript{{stop: stopByReset, after: 2}}, 3)...)
	})
	t.Run("inside output that cannot be continued", site.testHeldOutput)
	t.Run("every time", site.testEndlessFailure)
	t.Run("for a key that streams everything", site.testUnsafeKey)
}

func (s tappedSite) requireWholeText(t *testing.T, streamed bool, runs ...runScript) {
	const tokens = 40
	params := s.ask(t, runs...)
	params.MaxTokens = openai.Int(tokens)
	var whole *openai.ChatCompletion
	var err error
	if streamed {
		whole, err = streamWhole(t.Context(), s.client, params, nil, simTokens(2*tokens))
	} else {
		whole, err = s.client.New(t.Context(), params, simTokens(2*tokens))
	}
	require.NoError(t, err)
	assert.Equal(t, simText("S", "twelve bytes", tokens), whole.Choices[0].Message.Content)
	assert.Equal(t, "length", whole.Choices[0].FinishReason)
	assert.Equal(t, []int64{3, tokens, 3 + tokens}, []int64{whole.Usage.PromptTokens, whole.Usage.CompletionTokens, whole.Usage.TotalTokens})
	assert.Greater(t, len(s.tap.runs(t.Name())), 1, "the fault never fired")
}

var twoToolCalls = []option.RequestOption{
	option.WithJSONSet("tools", json.RawMessage(`[{"type":"function","function":{"name":"look_up"}}]`)),
	option.WithJSONSet("sim_tool_calls", 2),
}

func (s tappedSite) testHeldOutput(t *testing.T) {
	for name, options := range map[string][]option.RequestOption{
		"interleaved tool calls": twoToolCalls,
		"JSON schema":            {option.WithJSONSet("response_format", json.RawMessage(`{"type":"json_schema","json_schema":{"name":"x","schema":{}}}`))},
		"reasoning":              {option.WithJSONSet("sim_reasoning_tokens", 20)},
		"n=2":                    {option.WithJSONSet("n", 2)},
	} {
		t.Run(name, func(t *testing.T) {
			options := append(slices.Clone(options), simTokens(40))
			want, err := s.client.New(t.Context(), question("small", "twelve bytes"), options...)
			require.NoError(t, err)
			got, err := streamWhole(t.Context(), s.client, s.ask(t, runScript{stop: stopByReset, after: 4}), nil, options...)
			require.NoError(t, err)
			require.Len(t, got.Choices, len(want.Choices))
			for i := range want.Choices {
				assert.Equal(t, outputOf(want.Choices[i]), outputOf(got.Choices[i]))
			}
			assert.Equal(t, want.Usage.TotalTokens, got.Usage.TotalTokens)
			runs := s.tap.runs(t.Name())
			require.Greater(t, len(runs), 1, "the fault never fired")
			continued := name == "reasoning" || name == "n=2"
			assert.Equal(t, continued, runs[0] != runs[1], "all else must run again from the start")
		})
	}
}

func outputOf(choice openai.ChatCompletionChoice) []string {
	output := []string{choice.FinishReason, choice.Message.Content}
	for _, call := range choice.Message.ToolCalls {
		output = append(output, call.Function.Name, call.Function.Arguments)
	}
	return output
}

func (s tappedSite) testEndlessFailure(t *testing.T) {
	always := slices.Repeat([]runScript{{stop: stopCleanly}}, 100)
	_, err := s.client.New(t.Context(), s.ask(t, always...))
	failure := requireStatus(t, err, http.StatusBadGateway)
	assert.Equal(t, chat.CodeFailed, failure.Code)
	assert.Equal(t, "0", failure.Request.Header.Get("X-Stainless-Retry-Count"), "the client must not take a failure for a refusal")
}

func (s tappedSite) testUnsafeKey(t *testing.T) {
	site, err := config.Load(s.ConfigPath)
	require.NoError(t, err)
	secret, code := ebbgate(t, "keys", "add", "agent", "--stream-unsafe", "--role", string(auth.Chat), "--file", site.Credentials)
	require.Zero(t, code, secret)
	secret = strings.TrimSpace(secret)
	known := func(want int) func() bool {
		return func() bool {
			code, _ := call(t, http.MethodGet, s.Routers[0].URL+"/v1/models", secret, "")
			return code == want
		}
	}
	require.Eventually(t, known(http.StatusOK), patience, poll)

	// The engine waits until the client has seen a part of the call.
	seen := make(chan struct{})
	stop := func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-seen:
		case <-r.Context().Done():
		}
		stopByReset(w, r)
	}
	client := officialClient(s.Routers[0].URL, secret, option.WithMaxRetries(8))
	_, err = streamWhole(t.Context(), client, s.ask(t, runScript{stop: stop, after: 3}), func(count int) {
		if count == 3 {
			close(seen)
		}
	}, append(slices.Clone(twoToolCalls), simTokens(400))...)
	assert.ErrorContains(t, err, "cannot be continued")

	output, code := ebbgate(t, "keys", "remove", "agent", "--file", site.Credentials)
	require.Zero(t, code, output)
	require.Eventually(t, known(http.StatusUnauthorized), patience, poll)
}

func TestRequestsAndAnswersPassUnchanged(t *testing.T) {
	site := startTappedSite(t, laxTargets)
	t.Run("split at every byte", func(t *testing.T) {
		whole, err := streamWhole(t.Context(), site.client, site.ask(t, runScript{dribble: true}), nil, simTokens(12))
		require.NoError(t, err)
		assert.Equal(t, simText("S", "twelve bytes", 12), whole.Choices[0].Message.Content)
	})
	t.Run("fields that Ebbgate does not know", func(t *testing.T) {
		message := `{"role":"user","content":[{"type":"text","text":"caf\u00e9 <世>"},{"type":"image_url","image_url":{"url":"data:image/png;base64,` +
			strings.Repeat("QUJD", 9<<18) + `","detail":"low"}}]}`
		for user, number := range map[string]string{"odd": `"priority":9223372036854775807`, "seeded": `"seed":9223372036854775807`} {
			site.tap.script(user, runScript{stop: stopByReset, after: 2})
			members := []string{number, `"top_p":0.10000000000000000001`, `"x":{"deep":[{"er":null}, 1e400]}`}
			code, reply := call(t, http.MethodPost, site.Routers[0].URL+"/v1/chat/completions", site.APIKey,
				`{"model":"small","user":"`+user+`","stream":true,"sim_output_tokens":40,"messages":[`+message+`],`+strings.Join(members, ",")+`}`)
			require.Equal(t, http.StatusOK, code, reply)
			assert.True(t, strings.HasSuffix(reply, "data: [DONE]\n\n"), reply)
			runs := site.tap.runs(user)
			require.Greater(t, len(runs), 1)
			assert.Equal(t, user != "seeded", gjson.Get(runs[len(runs)-1], "continue_final_message").Bool(), "only a repeat keeps a seed")
			for _, run := range runs {
				for _, part := range append(members, message) {
					assert.Equal(t, 1, strings.Count(run, part), "%.60s", part)
				}
			}
		}
	})
	t.Run("a client that leaves stops the engine", site.testCancel)
	t.Run("bad input starts no work", site.testBadInput)
}

func (s tappedSite) testCancel(t *testing.T) {
	for _, after := range []int{0, 3} {
		for _, streamed := range []bool{true, false} {
			t.Run(fmt.Sprintf("after %d, streamed %t", after, streamed), func(t *testing.T) {
				ctx, leave := context.WithCancel(t.Context())
				defer leave()
				params := s.ask(t, runScript{after: after, stop: func(w http.ResponseWriter, r *http.Request) {
					leave()
					fallSilent(w, r)
				}})
				var err error
				if streamed {
					_, err = streamWhole(ctx, s.client, params, nil, simTokens(5000))
				} else {
					_, err = s.client.New(ctx, params, simTokens(5000))
				}
				require.ErrorIs(t, err, context.Canceled)
				require.Eventually(t, s.tap.idle, patience/3, poll) // sooner than silence would end the run
			})
		}
	}
}

func (s tappedSite) testBadInput(t *testing.T) {
	with := func(model, content, more string) string {
		return `{"user":"bad","model":"` + model + `","messages":[{"role":"user","content":"` + content + `"}]` + more + `}`
	}
	for _, test := range []struct {
		key, body string
		status    int
		cause     string
	}{
		{"wrong", with("large", "hi", ""), 401, "key is not known"},
		{s.OperatorToken, with("large", "hi", ""), 403, "needs chat"},
		{s.APIKey, with("large", "hi", ","), 400, "malformed JSON"},
		{s.APIKey, with("gpt-4", "hi", ""), 404, "use one of large, small, flex"},
		{s.APIKey, with("larkspur-large", "hi", ""), 404, "unknown model"},
		{s.APIKey, with("large", "hi", `,"model":"small"`), 400, "appears twice"},
		{s.APIKey, with("large", "hi", `,"max_tokens":-1`), 400, "max_tokens"},
		{s.APIKey, with("large", "hi", `,"x":`+strings.Repeat("[", 100000)), 400, "deeper than"},
		{s.APIKey, with("large", strings.Repeat("x", chat.MaxBodyBytes), ""), 413, "limit of 16 MiB"},
	} {
		code, reply := call(t, http.MethodPost, s.Routers[0].URL+"/v1/chat/completions", test.key, test.body)
		assert.Equal(t, test.status, code, reply)
		assert.Contains(t, gjson.Get(reply, "error.message").Str, test.cause)
	}
	assert.Empty(t, s.tap.runs("bad"))
	// Only an engine can tell that a prompt is too long.
	for model, more := range map[string]string{"large": "", "flex": `,"stream":true`} {
		code, reply := call(t, http.MethodPost, s.Routers[0].URL+"/v1/chat/completions", s.APIKey, with(model, strings.Repeat("word", 140000), more))
		assert.Equal(t, http.StatusBadRequest, code, reply)
		assert.Equal(t, chat.CodePastContext, gjson.Get(reply, "error.code").Str)
	}
}

func TestASilentEngineIsReplaced(t *testing.T) {
	site := startTappedSite(t)
	site.requireWholeText(t, true, runScript{stop: site.tap.freeze, after: 5})
	assert.Positive(t, gateRuns(t, site.Cluster, fleet.CauseEngineSilent))
	close(site.tap.thawed)
	require.Eventually(t, site.tap.idle, patience, poll)
}

// gateRuns counts the runs that the site's gates have ended for a cause.
func gateRuns(t *testing.T, site *local.Cluster, cause fleet.Cause) (runs int) {
	for _, gate := range site.Gates() {
		_, page := call(t, http.MethodGet, gate.URL+"/metrics", "", "")
		samples, err := promtext.Samples([]byte(page), "ebbgate_gate_runs_total")
		require.NoError(t, err)
		for _, sample := range samples {
			if sample.Labels["outcome"] == string(cause) {
				runs += int(sample.Value)
			}
		}
	}
	return runs
}
