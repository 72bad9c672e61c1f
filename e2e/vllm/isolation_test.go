//go:build long

package vllm_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/e2e/vllm"
	"github.com/ebbgate/ebbgate/internal/base/promtext"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func mustCall(t *testing.T, method, address, key, body string) []byte {
	request, err := http.NewRequestWithContext(t.Context(), method, address, strings.NewReader(body))
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + key}, "Content-Type": {"application/json"}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s", reply)
	return reply
}

// vLLM 0.10.2 accepts a salt beside a list of inputs, and ignores it. An engine knows keys only by their salts, so two stand for two keys.
func TestSendersShareNoCachedInputsOfEmbeddings(t *testing.T) {
	t.Parallel()
	engine := vllm.Start(t, vllm.Options{Flags: []string{"--runner", "pooling", "--convert", "embed"}})[0]
	site := vllm.StartSite(t, vllm.SiteOptions{Engines: []*vllm.Engine{engine}})
	hitTokens := func() float64 {
		samples, err := promtext.Samples(mustCall(t, http.MethodGet, engine.URL+"/metrics", "", ""), "vllm:prefix_cache_hits_total")
		require.NoError(t, err)
		return samples[0].Value
	}
	text := strings.Repeat("the secret value ", 100)
	ids := gjson.GetBytes(mustCall(t, http.MethodPost, engine.URL+"/tokenize", "", fmt.Sprintf(`{"prompt":%q}`, "its ids "+text)), "tokens").Raw
	const truncated = `,"truncate_prompt_tokens":100`
	for _, input := range []string{
		fmt.Sprintf("%q", text), fmt.Sprintf("[%q,%q]", "one "+text, " two\n"+text+"\n"), ids, fmt.Sprintf("%q", "cut "+text) + truncated, ids + truncated,
	} {
		embed := func(salt string) (reply []byte, hits float64) {
			before := hitTokens()
			reply = mustCall(t, http.MethodPost, site.URL+"/v1/embeddings", site.APIKey, fmt.Sprintf(`{"model":%q,"cache_salt":%q,"input":%s}`, vllm.Class, salt, input))
			return reply, hitTokens() - before
		}
		reply, _ := embed("acme")
		_, strangers := embed("zenith")
		_, own := embed("acme")
		assert.Zero(t, strangers)
		assert.Positive(t, own)

		const compared = "[data.#.index,data.#.embedding,usage.prompt_tokens]"
		direct := mustCall(t, http.MethodPost, engine.URL+"/v1/embeddings", "", `{"input":`+input+`}`)
		assert.JSONEq(t, gjson.GetBytes(direct, compared).Raw, gjson.GetBytes(reply, compared).Raw)
	}
}

// droppingSalts returns the engine behind a proxy that leaves out each salt, so that its prefix cache leaks as an offload tier can.
func droppingSalts(t *testing.T, engine *vllm.Engine) *vllm.Engine {
	target, err := url.Parse(engine.URL)
	require.NoError(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{FlushInterval: -1, Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(target)
		body, _ := io.ReadAll(r.In.Body)
		if len(body) > 0 {
			body = chat.WithoutField(body, "cache_salt")
			r.Out.Body, r.Out.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		}
	}})
	t.Cleanup(proxy.Close)
	behind := *engine
	behind.URL = proxy.URL
	return &behind
}

func TestMarksKeepSendersApartAndAMovedAnswerExact(t *testing.T) {
	t.Parallel()
	options := vllm.Options{Env: []string{"UNMERGED_STEPS=1"}, Flags: []string{"--enable-prompt-tokens-details"}}
	engines := vllm.Start(t, options, options)
	site := vllm.StartSite(t, vllm.SiteOptions{Engines: []*vllm.Engine{droppingSalts(t, engines[0]), droppingSalts(t, engines[1])}, Tapped: true})
	question := userSays(vllm.Class, strings.Repeat("the secret value ", 100)+vllm.Ramble(40))
	question.StreamOptions.IncludeUsage = openai.Bool(true)
	ask := func(salt, id string) *openai.ChatCompletionAccumulator {
		whole := new(openai.ChatCompletionAccumulator)
		stream := chatClient(site.URL, site.APIKey).NewStreaming(t.Context(), question, option.WithJSONSet("cache_salt", salt), option.WithHeader("X-Request-Id", id))
		for stream.Next() {
			whole.AddChunk(stream.Current())
			whole.Usage = stream.Current().Usage
		}
		require.NoError(t, stream.Err())
		return whole
	}
	broken := site.Tap.Watch(10)
	moved := ask("acme", broken)
	require.Greater(t, len(site.Tap.Calls(broken)), 1)
	again := ask("acme", "again")
	assert.Equal(t, again.Choices[0].Message.Content, moved.Choices[0].Message.Content)
	assert.Positive(t, ask("acme", "a third time").Usage.PromptTokensDetails.CachedTokens+again.Usage.PromptTokensDetails.CachedTokens)
	for stranger := range 4 {
		assert.Zero(t, ask(fmt.Sprint("zenith", stranger), "stranger").Usage.PromptTokensDetails.CachedTokens)
	}

	_, err := chatClient(site.URL, site.APIKey).New(t.Context(), userSays(vllm.Class, "hi"), option.WithJSONSet("truncate_prompt_tokens", 400))
	var rejection *openai.Error
	require.ErrorAs(t, err, &rejection)
	assert.Equal(t, "truncate_prompt_tokens", rejection.Param, "truncation would cut the mark off")
}
