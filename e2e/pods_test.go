//go:build long

package e2e_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/local"
)

// These test what nodes do for Kubernetes's sake, on hosts that cannot run e2e/kubernetes too.

// A Service sends every request of a connection to one router, so a connection that outlived the notice would get a 503.
func TestAStoppingRouterClosesTheConnectionsThatClientsKeep(t *testing.T) {
	cluster := startCluster(t, oneController)
	router := cluster.Routers[0]
	ask := func(tokens int) (awaitClose func()) {
		conn, err := net.Dial("tcp", strings.TrimPrefix(router.URL, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		body := fmt.Sprintf(`{"model": "large", "stream": true, "sim_output_tokens": %d, "messages": [{"role": "user", "content": "hi"}]}`, tokens)
		fmt.Fprintf(conn, "POST /v1/chat/completions HTTP/1.1\r\nHost: router\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", cluster.APIKey, len(body), body)
		replies := bufio.NewReader(conn)
		response, err := http.ReadResponse(replies, nil)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode)
		return func() {
			require.NoError(t, conn.SetDeadline(time.Now().Add(30*time.Second)))
			text, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			assert.Contains(t, string(text), "[DONE]")
			_, err = replies.ReadByte()
			assert.ErrorIs(t, err, io.EOF)
		}
	}
	ask(8000) // keeps the router running
	endsInTheNotice, outlastsTheNotice := ask(1), ask(200)
	router.Terminate()
	endsInTheNotice()
	outlastsTheNotice()
}

func TestAnObservingGateIsReadyWithNoController(t *testing.T) {
	cluster := startCluster(t, oneController, func(o *local.Options) { o.Observe, o.Enrol = true, true })
	cluster.Controllers[0].Kill()
	gate := cluster.Gates()[0]
	gate.Kill()
	require.NoError(t, gate.Start())
	require.Eventually(t, func() bool {
		_, err := gate.Get(t.Context(), "/readyz")
		return err == nil
	}, patience, poll)
}

// A kubelet also runs an engine's preStop hook when its liveness probe fails, and restarts the engine only when the hook returns.
func TestAnEnginesStopWaitsOnlyForAGateThatIsStopping(t *testing.T) {
	cluster := startCluster(t, oneController, func(o *local.Options) { o.Fleet.Machines = 1 })
	gate := cluster.Gates()[0]
	preStop := func() error {
		response, err := (&http.Client{Timeout: patience}).Get(gate.URL + "/drained")
		if err == nil {
			response.Body.Close()
		}
		return err
	}
	require.NoError(t, preStop())

	const tokens = 600 // they outlast the wait above
	var hookReturned atomic.Bool
	_, err := streamWhole(t.Context(), officialClient(cluster.Routers[0].URL, cluster.APIKey), question("large", "hello"), func(count int) {
		switch count {
		case 1:
			go func() {
				_ = preStop() // the gate may exit before it replies
				hookReturned.Store(true)
			}()
			gate.Terminate()
		case 2 * tokens / 3:
			assert.False(t, hookReturned.Load(), "the engine would stop in mid-answer")
		}
	}, simTokens(tokens))
	require.NoError(t, err)
	require.Eventually(t, hookReturned.Load, patience, poll)
}
