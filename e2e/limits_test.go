//go:build long

package e2e_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/lab/local"
)

func TestConnectionsWithNoCredentialCannotTakeEveryFile(t *testing.T) {
	const files = 256
	takeTurn(t)
	dir := t.TempDir()
	cmd := command(t, "up", "--dir", dir, "--large", "1", "--small", "1", "--routers", "1", "--machines", "1")
	cmd.Path, cmd.Args = "/bin/sh", append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, files), "sh"}, cmd.Args...)
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	var cluster local.Manifest
	require.Eventually(t, func() bool {
		text, err := os.ReadFile(filepath.Join(dir, local.ManifestFile))
		return err == nil && json.Unmarshal(text, &cluster) == nil
	}, patience, poll)

	state, err := os.ReadFile(filepath.Join(dir, "local.json"))
	require.NoError(t, err)
	for use, port := range gjson.GetBytes(state, "ports").Map() {
		if !strings.HasPrefix(use, "router") && !strings.HasPrefix(use, "gate") && !strings.HasPrefix(use, "controller") {
			continue
		}
		for range files + 10 {
			conn, err := net.Dial("tcp", "127.0.0.1:"+port.Raw)
			require.NoError(t, err, use)
			defer conn.Close()
			if !strings.Contains(use, "/") { // The other ports wait for a handshake.
				_, _ = io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n")
			}
		}
	}

	// Idle connections time out after two minutes, which is twice this test's patience.
	code, reply := call(t, http.MethodPost, cluster.Routers[0].URL+"/v1/chat/completions", cluster.APIKey, chatBody("large", 2))
	assert.Equal(t, http.StatusOK, code, reply)
	urls := []string{cluster.Routers[0].URL, cluster.Machines[0].GateURL, cluster.Controllers[0].URL}
	for _, url := range urls {
		_, page := call(t, http.MethodGet, url+"/metrics", "", "")
		_, after, found := strings.Cut(page, "\nprocess_open_fds ")
		require.True(t, found, url)
		assert.Less(t, gjson.Parse(after).Int(), int64(files*3/4), url)
	}
}

func TestAStoppingProxyFinishesItsAnswers(t *testing.T) {
	cluster := startCluster(t, oneController)
	self, err := os.Executable()
	require.NoError(t, err)
	url := "http://" + freeAddress(t)
	proxy := startServer(t, url+"/readyz", self, "connect", cluster.Routers[0].URL, "--listen", hostOf(url))

	const tokens = 260 // over 4 s, where other requests get 3
	began := time.Now()
	answer, err := streamWhole(t.Context(), officialClient(url, cluster.APIKey), question("large", "hi"), func(count int) {
		if count == 2 {
			assert.NoError(t, proxy.Process.Signal(syscall.SIGTERM))
		}
	}, simTokens(tokens))
	require.NoError(t, err)
	assert.Equal(t, simText("L", "hi", tokens), answer.Choices[0].Message.Content)
	assert.Greater(t, time.Since(began), 3500*time.Millisecond)
}
