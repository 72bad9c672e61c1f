//go:build long

// Package e2e_test drives whole clusters of real processes, as users would.
//
// The test binary stands in for ebbgate, so nothing is built twice and -race
// reaches every node. Fleets are small and few run at once: the tests must pass
// on a busy machine with two cores.
package e2e_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/ebbgate/ebbgate/internal/cli"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/testlock"
)

const (
	asEbbgate = "EBBGATE_E2E_AS_EBBGATE"
	// patience bounds waits for things that should happen at once. It is no speed limit.
	patience = 60 * time.Second
	poll     = 50 * time.Millisecond
)

func TestMain(m *testing.M) {
	if os.Getenv(asEbbgate) != "" {
		os.Exit(cli.Run(os.Args[1:]))
	}
	os.Setenv(asEbbgate, "1")
	testlock.Run(m)
}

// turns gives each test two cores, of which its nodes use about a third. With more than eight at once, the longest test sets the time.
var turns = semaphore.NewWeighted(int64(min(max(2, runtime.GOMAXPROCS(0)/2), 8)))

// takeTurn lets the test run beside a few others. startCluster and runDrill call it.
func takeTurn(t *testing.T) {
	t.Helper()
	takeTurns(t, 1)
}

// takeLargeTurn is for a test that needs a core to itself. With under 16 cores it takes two turns, and so runs alone on two cores.
func takeLargeTurn(t *testing.T) {
	t.Helper()
	count := int64(1)
	if runtime.GOMAXPROCS(0) < 16 {
		count = 2
	}
	takeTurns(t, count)
}

func takeTurns(t *testing.T, count int64) {
	t.Helper()
	if testing.Short() {
		t.Skip("starts processes")
	}
	t.Parallel()
	require.NoError(t, turns.Acquire(t.Context(), count))
	t.Cleanup(func() { turns.Release(count) })
	watchStalls(t)
}

// command prepares a run of ebbgate that ends with the test.
func command(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	self, err := os.Executable()
	require.NoError(t, err)
	return exec.CommandContext(t.Context(), self, args...)
}

// ebbgate runs one command line to its end. The output is stdout and stderr together.
func ebbgate(t *testing.T, args ...string) (output string, exitCode int) {
	t.Helper()
	cmd := command(t, args...)
	combined, err := cmd.CombinedOutput()
	require.NotNil(t, cmd.ProcessState, "%v", err)
	return string(combined), cmd.ProcessState.ExitCode()
}

// startCluster starts 4 large and 4 small instances on 2 machines, 2 routers
// and 3 controllers, unless edits say otherwise. Call it once in a test. The
// test fails if a node crashes.
func startCluster(t *testing.T, edits ...func(*local.Options)) *local.Cluster {
	t.Helper()
	takeTurn(t)
	return startClusterInTurn(t, edits...)
}

// startClusterInTurn is startCluster for a test that has taken its turn.
func startClusterInTurn(t *testing.T, edits ...func(*local.Options)) *local.Cluster {
	t.Helper()
	options := local.Options{
		Dir: t.TempDir(), ClockScale: 1, Seed: 1,
		Fleet: scenario.Fleet{Large: 4, Small: 4, Machines: 2, Routers: 2, Controllers: 3},
	}
	for _, edit := range edits {
		edit(&options)
	}
	cluster, err := local.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		defer cluster.Kill()
		if t.Failed() {
			for _, process := range cluster.Processes() {
				t.Logf("%s:\n%s", process.Name, process.LogTail())
			}
		}
		require.NoError(t, cluster.Crashes())
	})
	return cluster
}

// runDrill runs the text of a scenario on real processes. Call it once in a test.
func runDrill(t *testing.T, text string, flags ...string) (report *score.Report, output string, exitCode int) {
	t.Helper()
	takeTurn(t)
	dir := t.TempDir()
	path := filepath.Join(dir, "scenario.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	output, exitCode = ebbgate(t, append([]string{"drill", path, "--out", dir}, flags...)...)
	report, err := score.Read(dir)
	require.NoError(t, err, output)
	return report, output, exitCode
}

// call makes an HTTP request with a bearer token. The code is 0 if no whole answer came.
// Nodes rightly refuse work while the test's machine is short of CPU, so it asks again after that refusal, if the shortage was measured.
func call(t *testing.T, method, url, token, body string) (code int, reply string) {
	t.Helper()
	giveUpAt := time.Now().Add(patience)
	for {
		code, reply = callOnce(t, method, url, token, body)
		shortOfCPU := code == http.StatusTooManyRequests && strings.Contains(reply, "(limit: "+fleet.RefusedBusy.String()+")")
		if !shortOfCPU || time.Now().After(giveUpAt) || !mayBeStrained(t, time.Now()) {
			return code, reply
		}
		time.Sleep(10 * poll)
	}
}

func callOnce(t *testing.T, method, url, token, body string) (code int, reply string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
	response, err := sendRequest(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	var text bytes.Buffer
	if _, err := io.Copy(&text, response.Body); err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, text.String()
}

var unpooled = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// sendRequest gives all but a GET a new connection. llama.cpp closes one after a stream without saying so, and a node may have
// been killed. If a pooled connection proves closed, Go sends only a GET again.
func sendRequest(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodGet {
		return http.DefaultClient.Do(request)
	}
	return unpooled.Do(request)
}

// chatBody asks a simulated engine for an answer of so many tokens.
func chatBody(class string, tokens int) string {
	body, _ := json.Marshal(map[string]any{
		"model": class, "sim_output_tokens": tokens, "messages": []map[string]string{{"role": "user", "content": "hello"}},
	})
	return string(body)
}
