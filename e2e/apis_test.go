//go:build long

package e2e_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/tinymodel"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

// runSDK runs clients/sdks.mjs, and returns what it printed.
func runSDK(t *testing.T, url, key, client, task string, tokens int) gjson.Result {
	t.Helper()
	if _, err := os.Stat("clients/node_modules/ai"); err != nil && os.Getenv("EBBGATE_NEED_PROGRAMS") == "" {
		t.Skip("the SDKs are not installed")
	}
	cmd, stderr := exec.CommandContext(t.Context(), needProgram(t, "node"), "sdks.mjs", client, task, strconv.Itoa(tokens)), new(strings.Builder)
	cmd.Dir, cmd.Stderr = "clients", stderr
	cmd.Env = []string{"OPENAI_BASE_URL=" + url + "/v1", "OPENAI_API_KEY=" + key, "ANTHROPIC_BASE_URL=" + url, "ANTHROPIC_API_KEY=" + key}
	output, err := cmd.Output()
	require.NoError(t, err, stderr.String())
	return gjson.ParseBytes(output)
}

func send(t *testing.T, method, url string, body io.Reader, header ...string) (*http.Response, gjson.Result) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, body)
	require.NoError(t, err)
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response, gjson.ParseBytes(reply)
}

// Two real llama.cpp servers run a model that thinks, and a third makes embeddings.
func TestEveryAPIOnLlamaCpp(t *testing.T) {
	site, tap := &llamaSite{program: needProgram(t, "llama-server"), write: tinymodel.WriteThinking}, newEngineTap()
	site.Cluster = startCluster(t, laxTargets, editSite(func(c *config.Config) {
		site.configure(t, c)
		address := freeAddress(t)
		site.serve(t, address, "embedder", "--embeddings", "--pooling", "mean")
		c.Models[fleet.Large] = []string{"embedder"}
		for name, gate := range c.Gates {
			gate.Engines = append(gate.Engines, config.Engine{URL: "http://" + address, Pool: fleet.Large, Revision: "1", Profile: "larkspur-large"})
			c.Gates[name] = gate
		}
	}), tap.install(t), func(options *local.Options) {
		options.Fleet = scenario.Fleet{Large: 1, Small: 1, Machines: 1, Routers: 1, Controllers: 1}
	})
	direct, proxied := site.Routers[0].URL, startConnect(t, site.Routers...)
	client := openai.NewClient(option.WithBaseURL(direct+"/v1"), option.WithAPIKey(site.APIKey))

	t.Run("embeddings", func(t *testing.T) {
		got, err := client.Embeddings.New(t.Context(), openai.EmbeddingNewParams{
			Model: "large", Input: openai.EmbeddingNewParamsInputUnion{OfArrayOfStrings: []string{"abc", "xyz", "abc"}},
		})
		require.NoError(t, err)
		assert.InDeltaSlice(t, got.Data[0].Embedding, got.Data[2].Embedding, 1e-4)
		assert.NotEqual(t, got.Data[0].Embedding, got.Data[1].Embedding)
		assert.Equal(t, "embedder", got.Model)
	})
	t.Run("several prompts", func(t *testing.T) {
		got, err := client.Completions.New(t.Context(), openai.CompletionNewParams{
			Model: "small", Prompt: openai.CompletionNewParamsPromptUnion{OfArrayOfStrings: []string{"hi\n", "a"}},
		})
		require.NoError(t, err)
		assert.Equal(t, []string{tinymodel.Recite(16), tinymodel.Recite(17)[1:]}, []string{got.Choices[0].Text, got.Choices[1].Text})
		assert.Equal(t, []int64{4, 32}, []int64{got.Usage.PromptTokens, got.Usage.CompletionTokens})
	})
	t.Run("logprobs with tools, which it will not stream", func(t *testing.T) {
		options := []option.RequestOption{twoToolCalls[0], option.WithJSONSet("logprobs", true)}
		got, err := client.Chat.Completions.New(t.Context(), recitation(5), options...)
		require.NoError(t, err)
		assert.Len(t, got.Choices[0].Logprobs.Content, 5)
		_, err = streamWhole(t.Context(), &client.Chat.Completions, recitation(5), nil, options...)
		assert.Contains(t, requireStatus(t, err, http.StatusBadRequest).Message, "logprobs")
	})

	t.Run("logprobs of tokens that it holds back as a stop string's start", func(t *testing.T) {
		const tokens = 420
		got, err := client.Chat.Completions.New(t.Context(), recitation(tokens),
			option.WithJSONSet("logprobs", true), option.WithJSONSet("stop", "defgh!"))
		require.NoError(t, err)
		assert.Len(t, got.Choices[0].Logprobs.Content, tokens)
	})
	t.Run("the count of reasoning across a failover", func(t *testing.T) {
		var usages []string
		for _, runs := range [][]runScript{nil, {{stop: stopByReset, after: 410}}} {
			tap.script("", runs...)
			_, reply := askAPI(t, direct, site.APIKey, dialect.ResponsesPath, `"input":"hi","stream":true,"max_output_tokens":430`)
			usages = append(usages, reply.Get("@reverse.0.response.usage.[input_tokens,output_tokens,output_tokens_details]").Raw)
			assert.Len(t, tap.runs(""), len(runs)+1)
		}
		assert.EqualValues(t, len([]rune(tinymodel.Thought())), gjson.Get(usages[0], "2.reasoning_tokens").Int())
		assert.Equal(t, usages[0], usages[1])
	})

	const tokens, inReasoning, inText = 460, 20, 420
	thought := len([]rune(tinymodel.Thought())) + 1 // with its closing tag
	for _, test := range []struct {
		client, url string
		killAfter   int
		shows       string // of the reasoning
		thought     int
	}{
		{"responses", direct, inReasoning, tinymodel.Thought(), thought},
		{"completions", direct, inText, "", 0},
		{"anthropic", proxied, inText, tinymodel.Thought(), thought},
		{"vercel-openai", proxied, inText, tinymodel.Thought(), thought},
		{"vercel-anthropic", direct, inReasoning, tinymodel.Thought(), thought},
	} {
		killed := make(chan int, 1)
		t.Run(test.client+", engine killed in mid-answer", func(t *testing.T) {
			tap.script("", runScript{after: test.killAfter, stop: func(w http.ResponseWriter, r *http.Request) {
				index, _ := strconv.Atoi(strings.Split(r.URL.Path, "/")[1])
				assert.NoError(t, site.servers[index].Process.Kill())
				killed <- index
				stopByReset(w, r)
			}})
			got := runSDK(t, test.url, site.APIKey, test.client, "recite", tokens)
			assert.Equal(t, tinymodel.Recite(tokens-test.thought), got.Get("streamed").Str)
			assert.Equal(t, got.Get("streamed").Str, got.Get("whole").Str)
			assert.Equal(t, test.shows, got.Get("reasoning").Str)
			assert.EqualValues(t, tokens, got.Get("tokens").Int())
			assert.Len(t, killed, 1, "the fault never fired")
		})
		if len(killed) > 0 {
			site.startEngine(t, <-killed)
		}
	}
}

func TestEveryAPIOnTheSimulator(t *testing.T) {
	const origin = "https://app.example.com"
	site := startTappedSite(t, laxTargets, editSite(func(c *config.Config) { c.AllowedOrigins = []string{origin} }))
	url := site.Routers[0].URL
	post := func(t *testing.T, path, body string, header ...string) (*http.Response, gjson.Result) {
		return send(t, http.MethodPost, url+path, strings.NewReader(body), append(header, "X-Api-Key", site.APIKey)...)
	}
	for _, client := range []string{"responses", "anthropic", "anthropic-runner", "vercel-openai"} {
		t.Run("a tool call and its result, with "+client, func(t *testing.T) {
			site.tap.script("")
			got := runSDK(t, url, site.APIKey, client, "useTool", 2000)
			assert.Equal(t, "weather", got.Get("name").Str)
			assert.Contains(t, got.Get("city").Str, "S0.")
			runs := site.tap.runs("")
			require.Len(t, runs, 2)
			assert.Equal(t, `[["user","assistant","tool"],"weather","sunny"]`,
				gjson.Get(runs[1], "[messages.#.role,messages.1.tool_calls.0.function.name,messages.2.content]").Raw)
		})
	}
	t.Run("a completion is continued", func(t *testing.T) {
		site.tap.script("c", runScript{stop: stopByReset, after: 2})
		_, reply := call(t, http.MethodPost, url+"/v1/completions", site.APIKey, `{"model":"small","user":"c","prompt":["hi"],"stream":true}`)
		var text strings.Builder
		for event := range strings.SplitSeq(reply, "data: ") {
			text.WriteString(gjson.Get(event, "choices.0.text").Str)
		}
		assert.Equal(t, simText("S", "hi", 16), text.String())
		assert.Len(t, site.tap.runs("c"), 2)
	})
	t.Run("embeddings", func(t *testing.T) {
		_, reply := post(t, "/v1/embeddings", `{"model":"small","input":[[1,2],[3]],"encoding_format":"base64"}`)
		assert.Equal(t, `[2,3]`, reply.Get("[data.#,usage.prompt_tokens]").Raw, reply)
	})
	t.Run("bad input starts no work", func(t *testing.T) {
		for _, test := range [][3]string{
			{"/v1/responses", `"input":"hi","previous_response_id":"r"`, "previous_response_id needs state"},
			{"/v1/responses", `"input":[{"role":"user","content":[7]}]`, "input[0].content[0] must be an object"},
			{"/v1/responses/resp_1/cancel", `"x":1`, "stores no responses"},
			{"/v1/messages", `"messages":[{"role":"user","content":"hi"}]`, "max_tokens"},
			{"/v1/messages", ``, "malformed JSON"},
			{"/v1/completions", `"prompt":{}`, "prompt is required"},
			{"/v1/embeddings", `"input":[]`, "input is required"},
			{"/v1/embeddings", `"input":"a"`, "more than one model"},
		} {
			response, reply := post(t, test[0], `{"model":"flex","user":"bad",`+test[1]+`}`)
			assert.Equal(t, http.StatusBadRequest, response.StatusCode)
			assert.Contains(t, reply.Get("error.message").Str, test[2])
			assert.Equal(t, test[0] == "/v1/messages", reply.Get("type").Str == "error")
		}
		assert.Empty(t, site.tap.runs("bad"))
		_, reply := send(t, http.MethodPost, url+"/v1/messages", nil, "X-Api-Key", "wrong")
		assert.Equal(t, `["error","authentication_error"]`, reply.Get("[type,error.type]").Raw)
	})
	t.Run("an engine's late rejection", func(t *testing.T) {
		response, reply := post(t, "/v1/responses", `{"model":"small","input":"hi","stream":true,"sim_prepare_ms":1500,"sim_error_status":400}`)
		assert.Equal(t, http.StatusBadRequest, response.StatusCode, reply)
	})
	t.Run("gzip and trace headers", func(t *testing.T) {
		const trace = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"
		for spaces, status := range map[int]int{0: http.StatusOK, chat.MaxBodyBytes: http.StatusRequestEntityTooLarge} {
			var packed bytes.Buffer
			packer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed)
			_, _ = io.WriteString(packer, `{"model":"small","input":"hi","max_output_tokens":1}`+strings.Repeat(" ", spaces))
			require.NoError(t, packer.Close())
			response, reply := post(t, "/v1/responses", packed.String(), "Content-Encoding", "gzip", "Traceparent", trace)
			assert.Equal(t, status, response.StatusCode, reply)
		}
		site.tap.mu.Lock()
		defer site.tap.mu.Unlock()
		assert.Equal(t, trace, site.tap.lastHeader.Get("Traceparent"))
	})
	t.Run("browsers", func(t *testing.T) {
		for from, allowed := range map[string]string{origin: origin, "https://other.example.com": ""} {
			response, _ := send(t, http.MethodOptions, url+"/v1/messages", nil,
				"Origin", from, "Access-Control-Request-Method", "POST", "Access-Control-Request-Headers", "content-type,x-api-key")
			assert.Equal(t, allowed, response.Header.Get("Access-Control-Allow-Origin"))
			response, reply := send(t, http.MethodGet, url+"/v1/models/small", nil, "Origin", from, "X-Api-Key", site.APIKey)
			assert.Equal(t, allowed, response.Header.Get("Access-Control-Allow-Origin"))
			assert.Positive(t, reply.Get("max_model_len").Int())
		}
	})
}
