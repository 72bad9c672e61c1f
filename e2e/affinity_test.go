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

// converse interleaves conversations that have one opening and no id, and sends each turn through the other router.
// It counts the later turns whose engine says that it had the turn before in its cache.
func converse(t *testing.T, cluster *local.Cluster, class string) (hits int) {
	const conversations, turns, engineBlockTokens = 4, 5, 64
	var messages [conversations]string
	var lastTokens [conversations]int64
	for turn := range turns {
		for at := range messages {
			words := strings.Repeat(fmt.Sprintf("tide %d, ", at), 80)
			messages[at] += `,{"role":"assistant","content":"Go on."},{"role":"user","content":"` + words + `"}`
			body := `{"model":"` + class + `","max_tokens":1,"messages":[{"role":"user","content":"Hello"}` + messages[at] + `]}`
			code, reply := call(t, http.MethodPost, cluster.Routers[turn%2].URL+"/v1/chat/completions", cluster.APIKey, body)
			require.Equal(t, http.StatusOK, code, reply)
			if turn > 0 && gjson.Get(reply, "usage.prompt_tokens_details.cached_tokens").Int() > lastTokens[at]-engineBlockTokens {
				hits++
			}
			lastTokens[at] = gjson.Get(reply, "usage.prompt_tokens").Int()
		}
	}
	return hits
}

func TestAConversationFindsItsCacheThroughAnyRouter(t *testing.T) {
	cluster := startCluster(t, func(o *local.Options) { o.Engines.PrefixCache = true })
	// By chance a quarter would hit. A gate that is slow to answer may cost a few.
	assert.GreaterOrEqual(t, converse(t, cluster, "large"), 12, "of 16 later turns")
}

func TestTurnsReturnToTheirLlamaCpp(t *testing.T) {
	site := &llamaSite{program: needProgram(t, "llama-server"), write: tinymodel.Write}
	site.Cluster = startCluster(t, laxTargets, editSite(func(c *config.Config) { site.configure(t, c) }), func(options *local.Options) {
		options.Fleet = scenario.Fleet{Large: 1, Small: 1, Machines: 1, Routers: 2, Controllers: 1}
	})
	hits := converse(t, site.Cluster, "small")
	t.Logf("%d of 16 later turns were cached", hits)
	assert.GreaterOrEqual(t, hits, 14, "by chance half would be")
}
