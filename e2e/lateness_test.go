//go:build long

package e2e_test

import (
	"encoding/json"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/api"
)

// Gates serve these requests on time. Only the router can know how long their clients waited.
func TestStatusCountsTheTimeThatClientsWaitAtAPausedRouter(t *testing.T) {
	cluster := startCluster(t, oneController)
	router := cluster.Routers[0]
	client := officialClient(router.URL, cluster.APIKey)

	const pause = 3 * time.Second
	router.Pause()
	var clients sync.WaitGroup
	for range 8 {
		clients.Go(func() {
			_, err := streamWhole(t.Context(), client, question("large", "hello"), nil, simTokens(5))
			assert.NoError(t, err)
		})
	}
	time.Sleep(pause)
	router.Resume()
	clients.Wait()

	require.EventuallyWithT(t, func(c *assert.CollectT) {
		var status api.Status
		require.NoError(c, json.Unmarshal([]byte(operate(t, cluster, "status", "--json")), &status))
		large := status.Service.Latency[0]
		require.Equal(c, "large", large.Class)
		assert.Positive(c, large.LatePerS)
		assert.Greater(c, large.FirstTokenP50S, large.FirstTokenTargetS)
	}, patience, poll)
}
