//go:build long

package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/local"
)

// beginLongAnswer leaves its stream open until the test ends.
func beginLongAnswer(t *testing.T, cluster *local.Cluster, router *local.Process) (status int, id string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, router.URL+"/v1/chat/completions",
		strings.NewReader(`{"model":"large","stream":true,"sim_output_tokens":4000,"messages":[{"role":"user","content":"Go on."}]}`))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+cluster.APIKey)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, ""
	}
	t.Cleanup(func() { response.Body.Close() })
	return response.StatusCode, response.Header.Get("X-Request-Id")
}

func TestARouterLogsUntilItEndsAndHasProbesFromItsStart(t *testing.T) {
	cluster := startCluster(t, oneController, func(o *local.Options) { o.ClockScale, o.Enrol = 2, true })
	pods, logPath := newOrchestrator(t, cluster), filepath.Join(t.TempDir(), "requests.csv")
	cluster.Routers[1].Kill()
	router := pods.start("router", "logging", cluster.Routers[1], "--request-log", logPath)
	var id string
	require.Eventually(t, func() bool {
		var status int
		status, id = beginLongAnswer(t, cluster, router)
		return status == http.StatusOK
	}, patience, poll)
	router.Terminate()
	require.Eventually(t, func() bool { return strings.Contains(router.LogTail(), "draining") }, patience, poll)
	router.Terminate()
	require.Eventually(t, func() bool { return !router.Running() }, patience, poll)
	rows, err := os.ReadFile(logPath)
	require.NoError(t, err)
	assert.Contains(t, string(rows), id)

	cluster.Controllers[0].Kill()
	waiting := pods.startRouter("waiting", 1)
	require.Eventually(t, func() bool {
		_, err := waiting.Get(t.Context(), "/metrics")
		return err == nil
	}, patience, poll)
	_, err = waiting.Get(t.Context(), "/readyz")
	require.ErrorContains(t, err, "enrol")
	status, _ := beginLongAnswer(t, cluster, waiting)
	assert.Equal(t, http.StatusServiceUnavailable, status)
}
