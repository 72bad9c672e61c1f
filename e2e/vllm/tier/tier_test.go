//go:build long

// Package tier_test puts a site in front of two real vLLM engines that share a cache tier.
// Their model reads its prompt from KV memory, so a context that is loaded wrongly gives another answer.
package tier_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/e2e/vllm"
	"github.com/ebbgate/ebbgate/internal/base/promtext"
)

func TestMain(m *testing.M) { vllm.Main(m) }

type messages = []openai.ChatCompletionMessageParamUnion

type answer struct {
	text                       string
	promptTokens, cachedTokens int
}

// ask sends a conversation to a site or an engine. An engine knows keys only by their salts, so two salts stand for two keys.
func ask(t *testing.T, url, key, model, salt, requestID string, conversation messages) (got answer) {
	t.Helper()
	client := openai.NewClient(option.WithBaseURL(url+"/v1"), option.WithAPIKey(key), option.WithMaxRetries(0))
	params := openai.ChatCompletionNewParams{Model: model, Messages: conversation, Temperature: openai.Float(0)}
	params.StreamOptions.IncludeUsage = openai.Bool(true)
	stream := client.Chat.Completions.NewStreaming(t.Context(), params, option.WithJSONSet("cache_salt", salt), option.WithHeader("X-Request-Id", requestID))
	for stream.Next() {
		chunk := stream.Current()
		if len(chunk.Choices) > 0 {
			got.text += chunk.Choices[0].Delta.Content
		}
		got.promptTokens, got.cachedTokens = int(chunk.Usage.PromptTokens), int(chunk.Usage.PromptTokensDetails.CachedTokens)
	}
	require.NoError(t, stream.Err())
	return got
}

// opening has an earlier turn, since a directory is not told of a lone prompt that is so quick to read.
func opening(words int) messages {
	return messages{openai.UserMessage("hi"), openai.AssistantMessage("hello"), openai.UserMessage(strings.Repeat("the secret value ", words/3) + vllm.Ramble(40))}
}

func sharing(t *testing.T, store vllm.Store) []*vllm.Engine {
	options := vllm.Options{Flags: store.Flags(t.TempDir()), Env: []string{"UNMERGED_STEPS=1"}}
	return vllm.Start(t, options, options)
}

func counter(t *testing.T, site *vllm.Site, name string) (sum float64) {
	for _, gate := range site.Gates() {
		page, err := gate.Get(t.Context(), "/metrics")
		require.NoError(t, err)
		samples, err := promtext.Samples([]byte(page), name)
		require.NoError(t, err)
		for _, sample := range samples {
			sum += sample.Value
		}
	}
	return sum
}

func TestAContextFollowsItsConversationThroughAStoreThatHeedsSalts(t *testing.T) {
	engines := sharing(t, vllm.BlockStore)
	site := vllm.StartSite(t, vllm.SiteOptions{Engines: engines, Tapped: true})
	viaSite := func(salt, requestID string, conversation messages) answer {
		return ask(t, site.URL, site.APIKey, vllm.Class, salt, requestID, conversation)
	}
	afresh := func(engine *vllm.Engine, conversation messages) string {
		return ask(t, engine.URL, "", vllm.Model, fmt.Sprint("fresh ", len(conversation)), "fresh", conversation).text
	}
	read := func(requestID string) int {
		return engines[0].PromptTokensRead(t, requestID) + engines[1].PromptTokensRead(t, requestID)
	}
	conversation := opening(3000)
	want := afresh(engines[0], conversation)

	broken := site.Tap.Watch(10)
	moved := viaSite("acme", broken, conversation)
	require.Greater(t, len(site.Tap.Calls(broken)), 1)
	assert.Equal(t, want, moved.text)
	assert.Less(t, read(broken), moved.promptTokens+100, "a moved answer's prompt is read only once")
	assert.Zero(t, viaSite("zenith", "stranger", conversation).cachedTokens)

	// A router waits only briefly for a directory, and a busy host can make it miss one reply. So several conversations share a home.
	const sharers = 3
	var first answer
	var home *vllm.Engine
	saltsAt := map[*vllm.Engine][]string{}
	for sender := 0; len(saltsAt[home]) < sharers; sender++ {
		salt := fmt.Sprint("sender-", sender)
		first, home = viaSite(salt, "first-"+salt, conversation), engines[0]
		assert.Equal(t, want, first.text, "so it had no mark")
		if home.PromptTokensRead(t, "first-"+salt) == 0 {
			home = engines[1]
		}
		saltsAt[home] = append(saltsAt[home], salt)
	}
	home.Kill()
	require.Eventually(t, func() bool { return counter(t, site, "ebbgate_gate_engine_up") == 1 }, time.Minute, 100*time.Millisecond)
	conversation = append(conversation, openai.AssistantMessage(first.text), openai.UserMessage(vllm.Ramble(20)))
	want = afresh(engines[1-slices.Index(engines, home)], conversation)
	for _, salt := range saltsAt[home] {
		second := viaSite(salt, "second-"+salt, conversation)
		assert.Equal(t, want, second.text)
		assert.Greater(t, second.cachedTokens, first.promptTokens-16, "loaded tokens count as cached")
		assert.Equal(t, second.promptTokens-second.cachedTokens, read("second-"+salt))
	}

	found := func() float64 { return counter(t, site, "ebbgate_gate_tier_found_tokens_total") }
	require.Eventually(t, func() bool { return found() > 0.99*counter(t, site, "ebbgate_gate_tier_wanted_tokens_total") },
		time.Minute, 100*time.Millisecond, "the gate infers the tier")
	turns := found() / float64(first.promptTokens)
	assert.InEpsilon(t, math.Round(turns), turns, 0.05)
}

func TestMarksKeepKeysApartInAStoreThatIgnoresSalts(t *testing.T) {
	engines := sharing(t, vllm.PromptStore)
	conversation := opening(600)
	ask(t, engines[0].URL, "", vllm.Model, "acme", "direct", conversation)
	require.Positive(t, ask(t, engines[1].URL, "", vllm.Model, "zenith", "direct", conversation).cachedTokens, "the store leaks")

	site := vllm.StartSite(t, vllm.SiteOptions{Engines: engines})
	// The store never finds a prompt that is one token past a whole block, and a mark's length varies with the site's key.
	firstID := "first"
	first := ask(t, site.URL, site.APIKey, vllm.Class, "acme", firstID, conversation)
	if first.promptTokens%16 == 1 {
		firstID, conversation = "longer", opening(603)
		first = ask(t, site.URL, site.APIKey, vllm.Class, "acme", firstID, conversation)
	}
	for stranger := range 4 {
		assert.Zero(t, ask(t, site.URL, site.APIKey, vllm.Class, fmt.Sprint("zenith", stranger), "stranger", conversation).cachedTokens)
	}
	home := engines[0]
	if home.PromptTokensRead(t, firstID) == 0 {
		home = engines[1]
	}
	home.Kill()
	again := ask(t, site.URL, site.APIKey, vllm.Class, "acme", "again", conversation)
	assert.Equal(t, first.text, again.text)
	assert.Greater(t, again.cachedTokens, first.promptTokens-32, "a key still finds its own context from another engine")
}
