//go:build long

package e2e_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/tinymodel"
)

// An engine knows keys only by their salts, so two salts stand for two keys.
func TestLlamaCppCachesPromptsOnlyWhileItHasOneSender(t *testing.T) {
	site := &llamaSite{program: needProgram(t, "llama-server"), write: tinymodel.Write}
	site.Cluster = startCluster(t, laxTargets, editSite(func(c *config.Config) { site.configure(t, c) }), func(options *local.Options) {
		options.Fleet = scenario.Fleet{Large: 1, Small: 1, Machines: 1, Routers: 1, Controllers: 1}
	})
	require.NoError(t, site.servers[1].Process.Kill()) // so that both senders meet at the other
	hits := func(salt string) (hits int) {
		for range 8 {
			status, reply := call(t, http.MethodPost, site.Routers[0].URL+"/v1/chat/completions", site.APIKey, fmt.Sprintf(
				`{"model":"small","max_tokens":1,"cache_prompt":true,"cache_salt":%q,"messages":[{"role":"user","content":%q}]}`, salt, strings.Repeat("secret ", 40)))
			require.Equal(t, http.StatusOK, status, reply)
			if gjson.Get(reply, "timings.cache_n").Int()+gjson.Get(reply, "usage.prompt_tokens_details.cached_tokens").Int() > 0 {
				hits++
			}
		}
		return hits
	}
	assert.Positive(t, hits("acme"))
	assert.Zero(t, hits("zenith"))
}
