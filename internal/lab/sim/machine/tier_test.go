package machine

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/sim/meter"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
	"github.com/ebbgate/ebbgate/internal/lab/sim/tier"
)

func tierRig(t *testing.T, name, kind, meterURL string) *rig {
	config := testConfig(100)
	config.Name, config.Instances[larkspur.Large] = name, []int{3, 4}
	config.Tier, config.MeterURL = physics.TierChoice{CacheTier: kind}.Tier(), meterURL
	return rigWith(t, config)
}

// cachedOf sends a prompt of 2,600 tokens, which is ten of the tier's blocks and a little, and returns what its usage says was cached.
func (r *rig) cachedOf(base, salt string) int64 {
	status, body := r.chat(base, fmt.Sprintf(
		`"sim_request_id":1,"sim_output_tokens":1,"cache_salt":%q,"messages":[{"role":"user","content":%q}]`, salt, strings.Repeat("tide", 2600)))
	require.Equal(r, http.StatusOK, status, body)
	return gjson.Get(body, "usage.prompt_tokens_details.cached_tokens").Int()
}

func TestAHostTierServesItsMachinesEnginesAndReportsAsVLLMDoes(t *testing.T) {
	r := tierRig(t, "m", physics.HostTier, "")
	neighbour := InstanceURL(r.url, larkspur.Large, 4)
	assert.Zero(t, r.cachedOf(r.large, "a"))
	assert.Zero(t, r.cachedOf(r.small, "a"), "another model")
	assert.Zero(t, r.cachedOf(neighbour, "b"), "another salt")
	assert.EqualValues(t, 2560, r.cachedOf(neighbour, "a"))
	end := r.logged()[7]
	assert.Equal(t, [2]int{2560, 2560}, [2]int{end.CachedTokens, end.LoadedTokens})
	assert.EqualValues(t, 2592, r.cachedOf(neighbour, "a"), "now it is in KV memory")

	_, metrics := r.get(neighbour + "/metrics")
	for name, value := range map[string]int{
		"prefix_cache_queries": 7800, "prefix_cache_hits": 2592, "external_prefix_cache_queries": 7800 - 2592, "external_prefix_cache_hits": 2560,
	} {
		assert.Contains(t, metrics, fmt.Sprintf("vllm:%s_total{engine=\"0\",model_name=\"larkspur-large\"} %d\n", name, value))
	}

	require.NoError(t, SetTier(t.Context(), r.url, tier.Condition{Gone: true}))
	require.NoError(t, SetTier(t.Context(), r.url, tier.Condition{}))
	assert.Zero(t, r.cachedOf(r.large, "b"), "the tier has lost it")
	assert.ErrorContains(t, SetTier(t.Context(), r.url, tier.Condition{Slowdown: -1}), "slowdown: is -1")
}

func TestMachinesShareATierThroughTheirMeter(t *testing.T) {
	config := testConfig(100)
	facility := meter.New(meter.Config{Clock: config.Clock, Tier: physics.TierChoice{CacheTier: physics.SharedTier}.Tier()})
	go facility.Run(t.Context())
	server := httptest.NewServer(facility)
	t.Cleanup(server.Close)
	a, b := tierRig(t, "a", physics.SharedTier, server.URL), tierRig(t, "b", physics.SharedTier, server.URL)

	salts := 0
	require.Eventually(t, func() bool { // until both have connected
		salts++
		return a.cachedOf(a.large, fmt.Sprint(salts)) == 0 && b.cachedOf(b.large, fmt.Sprint(salts)) == 2560
	}, patience, poll)

	require.NoError(t, SetTier(t.Context(), b.url, tier.Condition{Slowdown: 1e9}))
	done, neighbour := make(chan int64), InstanceURL(b.url, larkspur.Large, 4)
	go func() { done <- b.cachedOf(neighbour, fmt.Sprint(salts)) }()
	require.Eventually(t, func() bool {
		_, metrics := b.get(neighbour + "/metrics")
		return strings.Contains(metrics, `reason="deferred"} 1`) && strings.Contains(metrics, `waiting{engine="0",model_name="larkspur-large"} 1`)
	}, patience, poll, "a request waits while it loads")
	require.NoError(t, SetTier(t.Context(), b.url, tier.Condition{Gone: true}))
	assert.Zero(t, <-done, "a load that fails costs no answer")

	config.Tier = physics.TierChoice{CacheTier: physics.SharedTier}.Tier()
	_, err := New(config)
	assert.ErrorContains(t, err, "needs --meter")
}
