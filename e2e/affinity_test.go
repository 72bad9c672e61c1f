package e2e_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/lab/local"
)

func TestAConversationFindsItsCacheThroughAnyRouter(t *testing.T) {
	cluster := startCluster(t, func(o *local.Options) { o.Engines.PrefixCache = true })
	const conversations, turns, turnTokens = 4, 5, 600
	hits := 0
	for conversation := range conversations {
		var messages strings.Builder
		fmt.Fprintf(&messages, `{"role":"user","content":"Chat %d"}`, conversation)
		for turn := range turns {
			messages.WriteString(`,{"role":"assistant","content":"Go on."},{"role":"user","content":"` + strings.Repeat("tide", turnTokens) + `"}`)
			code, reply := call(t, http.MethodPost, cluster.Routers[turn%2].URL+"/v1/chat/completions", cluster.APIKey,
				`{"model":"large","max_tokens":1,"messages":[`+messages.String()+`]}`)
			require.Equal(t, http.StatusOK, code, reply)
			if turn > 0 && gjson.Get(reply, "usage.prompt_tokens_details.cached_tokens").Int() > int64(turn*turnTokens-16) {
				hits++
			}
		}
	}
	// By chance a quarter would hit. A gate that is slow to answer an offer may cost a few.
	assert.GreaterOrEqual(t, hits, 12, "of 16 later turns")
}
