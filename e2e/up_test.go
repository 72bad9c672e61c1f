//go:build long

package e2e_test

import (
	"encoding/json"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

// up starts `ebbgate up` and waits for its cluster.json.
func up(t *testing.T, dir string, flags ...string) (*exec.Cmd, local.Manifest) {
	t.Helper()
	path := filepath.Join(dir, local.ManifestFile)
	_ = os.Remove(path) // a killed cluster leaves it
	cmd := command(t, append([]string{"up", "--dir", dir}, flags...)...)
	cmd.Stderr = t.Output()
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	var manifest local.Manifest
	require.Eventually(t, func() bool {
		text, err := os.ReadFile(path)
		return err == nil && json.Unmarshal(text, &manifest) == nil
	}, patience, poll)
	info, err := os.Stat(path)
	require.NoError(t, err)
	assert.Equal(t, fs.FileMode(0o600), info.Mode())
	return cmd, manifest
}

func requireAllGone(t *testing.T, cluster local.Manifest) {
	t.Helper()
	urls := []string{cluster.MeterURL, cluster.Routers[0].URL, cluster.Machines[0].GateURL, cluster.Machines[0].SimURL}
	for _, controller := range cluster.Controllers {
		urls = append(urls, controller.URL)
	}
	for _, url := range urls {
		require.Eventually(t, func() bool {
			code, _ := call(t, http.MethodGet, url+"/healthz", "", "")
			return code == 0
		}, patience, poll, url)
	}
}

func TestCommandSurvivesTheDeathOfEveryProcess(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux ends the nodes of a killed `up`")
	}
	takeTurn(t)
	dir := t.TempDir()
	first, cluster := up(t, dir, "--large", "2", "--small", "2", "--routers", "1", "--machines", "2")
	code, reply := call(t, http.MethodPost, cluster.Routers[0].URL+"/v1/chat/completions", cluster.APIKey, chatBody("large", 2))
	require.Equal(t, http.StatusOK, code, reply)
	assert.Equal(t, "L0.2cf2 L1.2cf2 ", gjson.Get(reply, "choices.0.message.content").String())

	output, exitCode := ebbgate(t, "up", "--dir", dir)
	assert.Equal(t, 1, exitCode)
	assert.Contains(t, output, "another cluster is running")

	var before string
	require.Eventually(t, func() bool {
		code, before = call(t, http.MethodPost, cluster.Controllers[1].URL+"/v1/curtailments", cluster.OperatorToken,
			`{"id": "evening", "cut_kw": 1, "for_s": 7200}`)
		// A site this young has no baseline at first; a repeat shows it once it is frozen.
		return code < http.StatusMultipleChoices && gjson.Get(before, "baseline").Exists()
	}, patience, poll)
	require.NoError(t, first.Process.Kill())
	_ = first.Wait()
	requireAllGone(t, cluster)

	second, again := up(t, dir)
	assert.Len(t, again.Machines, 2, "the size is remembered")
	var after string
	require.Eventually(t, func() bool {
		code, after = call(t, http.MethodGet, again.Controllers[2].URL+"/v1/curtailments/evening", cluster.OperatorToken, "")
		return code == http.StatusOK
	}, patience, poll)
	for _, field := range []string{"cut_kw", "baseline", "end"} {
		require.True(t, gjson.Get(before, field).Exists(), "%s in %s", field, before)
		assert.Equal(t, gjson.Get(before, field).Raw, gjson.Get(after, field).Raw, field)
	}
	assert.Eventually(t, func() bool {
		_, status := call(t, http.MethodGet, again.Controllers[0].URL+"/v1/status", cluster.OperatorToken, "")
		return gjson.Get(status, "command_id").String() == "evening"
	}, patience, poll)

	// Controllers that have saved their memory of the cut send no plan, and so are not ready, until a gate reports.
	time.Sleep(6 * time.Second)
	require.NoError(t, second.Process.Kill())
	_ = second.Wait()
	requireAllGone(t, again)
	second, again = up(t, dir)

	require.NoError(t, second.Process.Signal(syscall.SIGTERM))
	require.NoError(t, second.Wait())
	requireAllGone(t, again)
	assert.NoFileExists(t, filepath.Join(dir, local.ManifestFile))
}

func TestMislabelledEngineNeverServesLargeRequests(t *testing.T) {
	cluster := startCluster(t, func(options *local.Options) {
		options.Fleet.Large, options.Fleet.Small, options.Fleet.Machines = 0, 2, 1
		options.Edit = func(site *config.Config) { site.Gates["gate-0"].Engines[0].Pool = fleet.Large }
	})
	ask := func(class string) (int, string) {
		return call(t, http.MethodPost, cluster.Routers[0].URL+"/v1/chat/completions", cluster.APIKey, chatBody(class, 1))
	}
	for range 10 {
		code, reply := ask("large")
		assert.Equal(t, http.StatusServiceUnavailable, code, reply)
	}
	for _, class := range []string{"small", "flex"} {
		code, reply := ask(class)
		assert.Equal(t, http.StatusOK, code, reply)
		assert.Contains(t, reply, "S0.2cf2 ")
	}
}

func TestBadFlagsStartNothing(t *testing.T) {
	for want, args := range map[string][]string{
		"--large is -1":        {"--large", "-1"},
		"--machines is 9":      {"--large", "2", "--small", "2", "--machines", "9"},
		"--clock-scale is 0":   {"--clock-scale", "0"},
		"limit on one machine": {"--large", "5000", "--machines", "5000"},
	} {
		dir := filepath.Join(t.TempDir(), "cluster")
		output, exitCode := ebbgate(t, append([]string{"up", "--dir", dir}, args...)...)
		assert.Equal(t, 1, exitCode)
		assert.Contains(t, output, want)
		assert.NoDirExists(t, dir)
	}
}
