//go:build long

package vllm_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/e2e/vllm"
	"github.com/ebbgate/ebbgate/internal/base/promtext"
)

func mustCall(t *testing.T, method, url, key, body string) []byte {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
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
	for _, input := range []string{fmt.Sprintf("%q", text), fmt.Sprintf("[%q,%q]", "one "+text, " two\n"+text+"\n"), ids} {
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
