//go:build long

package e2e_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/tinymodel"
)

// startLoneLlama returns a site whose every request goes to its first server.
func startLoneLlama(t *testing.T, flags ...string) *llamaSite {
	site := &llamaSite{program: needProgram(t, "llama-server"), write: tinymodel.Write, flags: flags}
	site.Cluster = startCluster(t, laxTargets, editSite(func(c *config.Config) { site.configure(t, c) }), func(options *local.Options) {
		options.Fleet = scenario.Fleet{Large: 1, Small: 1, Machines: 1, Routers: 1, Controllers: 1}
	})
	require.NoError(t, site.servers[1].Process.Kill())
	return site
}

// cachedTokens sends a prompt. An engine knows keys only by their salts, so two salts stand for two keys.
func (s *llamaSite) cachedTokens(t *testing.T, salt, prompt string) int64 {
	status, reply := call(t, http.MethodPost, s.Routers[0].URL+"/v1/chat/completions", s.APIKey, fmt.Sprintf(
		`{"model":"small","max_tokens":1,"cache_prompt":true,"cache_salt":%q,"messages":[{"role":"user","content":%q}]}`, salt, prompt))
	require.Equal(t, http.StatusOK, status, reply)
	return max(gjson.Get(reply, "timings.cache_n").Int(), gjson.Get(reply, "usage.prompt_tokens_details.cached_tokens").Int())
}

var secretPrompt = strings.Repeat("secret ", 40)

func TestLlamaCppCachesPromptsOnlyWhileItHasOneSender(t *testing.T) {
	site := startLoneLlama(t)
	hits := func(salt string) (tokens int64) {
		for range 8 {
			tokens += site.cachedTokens(t, salt, secretPrompt)
		}
		return tokens
	}
	assert.Positive(t, hits("acme"))
	assert.Zero(t, hits("zenith"))
}

// A mark alone would not do here: a client can drop its own, match past one, or spell one out in completions.
func TestNoSenderGetsPastAnothersMarkOnLlamaCpp(t *testing.T) {
	site := startLoneLlama(t, "--kv-unified")
	send := func(path, members string) (status int, cachedTokens int64) {
		status, reply := call(t, http.MethodPost, site.Routers[0].URL+path, site.APIKey, `{"model":"small","max_tokens":1,`+members+`}`)
		return status, max(gjson.Get(reply, "timings.cache_n").Int(), gjson.Get(reply, "usage.prompt_tokens_details.cached_tokens").Int())
	}
	const chats, completions = "/v1/chat/completions", "/v1/completions"
	messages := fmt.Sprintf(`"messages":[{"role":"user","content":%q}]`, secretPrompt[:70])
	status, _ := send(completions, `"cache_salt":"acme","prompt":"abc"`)
	require.Equal(t, http.StatusOK, status)
	site.cachedTokens(t, "acme", secretPrompt)
	require.Positive(t, site.cachedTokens(t, "acme", secretPrompt), "a lone sender has its own hits")

	for _, members := range []string{
		messages + `,"n_cache_reuse":1`,
		messages + `,"chat_template_kwargs":{` + messages + `}`,
		`"messages":[{"role":"user\n[cache 0","content":"x"}]`,
	} {
		site.cachedTokens(t, "acme", secretPrompt)
		status, cachedTokens := send(chats, `"cache_salt":"zenith",`+members)
		assert.Equal(t, http.StatusOK, status, members)
		assert.Zero(t, cachedTokens, members)
	}
	status, _ = send(completions, `"cache_salt":"acme","prompt":"abc"`)
	assert.Equal(t, http.StatusBadGateway, status)
}

// No reply shows that the engine has copied a prompt from its host's memory, but the copy takes time, and its log tells of it.
func TestLlamaCppMatchesNoPromptAgainstAnothersInHostMemory(t *testing.T) {
	for name, flags := range map[string][]string{"a memory for each slot": nil, "a unified memory": {"--kv-unified"}, "no host cache": {"--cache-ram", "0"}} {
		t.Run(name, func(t *testing.T) {
			log := filepath.Join(t.TempDir(), "log")
			site := startLoneLlama(t, append(flags, "--log-verbosity", "4", "--log-file", log)...)
			matches := func() int {
				time.Sleep(200 * time.Millisecond) // the log is written in the background
				text, err := os.ReadFile(log)
				require.NoError(t, err)
				return strings.Count(string(text), "found better prompt") + strings.Count(string(text), "already in the cache")
			}
			for _, prompt := range []string{secretPrompt, strings.Repeat("other ", 40), strings.Repeat("third ", 40)} { // these fill both slots
				site.cachedTokens(t, "acme", prompt)
			}
			before := matches()
			assert.Less(t, site.cachedTokens(t, "zenith", secretPrompt), int64(llamaPromptTokens))
			site.cachedTokens(t, "zenith", "hi")
			assert.Equal(t, before, matches())
			assert.Equal(t, name == "no host cache", before == 0, "the gate's own trial shows in the log")
		})
	}
}

// With the last token's pooling, llama.cpp reads an input from its cache even if cache_prompt is false. Only the time and its log tell of that.
func TestSendersShareNoCachedInputsOfEmbeddingsOnLlamaCpp(t *testing.T) {
	for pooling, caches := range map[string]bool{"last": true, "mean": false} {
		t.Run(pooling, func(t *testing.T) {
			log := filepath.Join(t.TempDir(), "log")
			site := startLoneLlama(t, "--embeddings", "--pooling", pooling, "--cache-ram", "0", "--ctx-size", "2048", "--log-file", log)
			embed := func(salt string) (status, hitsSoFar int) {
				status, _ = call(t, http.MethodPost, site.Routers[0].URL+"/v1/embeddings", site.APIKey,
					fmt.Sprintf(`{"model":"small","cache_salt":%q,"input":%q}`, salt, secretPrompt))
				time.Sleep(200 * time.Millisecond) // the log is written in the background
				text, err := os.ReadFile(log)
				require.NoError(t, err)
				return status, strings.Count(string(text), fmt.Sprintf("(n_past = %d,", len(secretPrompt))) // each byte is a token
			}
			embed("acme")
			status, ownHits := embed("acme")
			require.Equal(t, http.StatusOK, status)
			require.Equal(t, caches, ownHits > 0, "a lone sender has its own hits")

			status, hits := embed("zenith")
			assert.Equal(t, ownHits, hits)
			assert.Equal(t, caches, status != http.StatusOK, "a second sender is served only by an engine with no such cache")
			status, _ = embed("acme")
			assert.Equal(t, http.StatusOK, status)
			awaitStatus(t, site.Cluster, site.Controllers[0], func(status gjson.Result) bool {
				return strings.Contains(status.Get("warnings").Raw, "is closed to clients of /v1/embeddings") == caches
			})
		})
	}
}
