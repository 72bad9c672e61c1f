//go:build long

package e2e_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
	"github.com/ebbgate/ebbgate/profiles"
)

// keptFiles is a directory of the files that one release wrote: see testdata/releases/write.
type keptFiles struct {
	t            *testing.T
	release, dir string
}

func TestTheFilesOfEveryReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	archives, err := filepath.Glob("testdata/releases/*.tar.gz")
	require.NoError(t, err)
	version, _ := ebbgate(t, "version")
	assert.Contains(t, archives, "testdata/releases/"+strings.Fields(version)[2]+".tar.gz", "a release must leave its files for later ones to open")
	for _, archive := range archives {
		release := strings.TrimSuffix(filepath.Base(archive), ".tar.gz")
		t.Run(release, func(t *testing.T) {
			takeTurn(t)
			kept := keptFiles{t, release, t.TempDir()}
			output, err := exec.CommandContext(t.Context(), "tar", "-xzf", archive, "--no-same-owner", "-C", kept.dir).CombinedOutput()
			require.NoError(t, err, "%s", output)
			kept.checkSiteFiles()
			kept.checkRequestLog()
			kept.checkDrill()
			kept.checkLocalCluster()
		})
	}
}

func (k keptFiles) path(name string) string { return filepath.Join(k.dir, name) }

func (k keptFiles) read(name string) string {
	text, err := os.ReadFile(k.path(name))
	require.NoError(k.t, err)
	return string(text)
}

func (k keptFiles) checkSiteFiles() {
	site, err := config.Load(k.path("site/ebbgate.yaml"))
	require.NoError(k.t, err)
	assert.Len(k.t, site.Controllers, 3)
	_, err = config.Load(k.path("local/ebbgate.yaml"))
	require.NoError(k.t, err)

	keys, err := auth.ReadFile(k.path("site/credentials.yaml"))
	require.NoError(k.t, err)
	team := keys[len(keys)-1]
	assert.Equal(k.t, auth.Hash(strings.TrimSpace(k.read("team.key"))), team.SHA256)
	assert.Equal(k.t, 200, team.MaxConcurrent)
	assert.True(k.t, team.NeverDowngrade)

	profile, err := profiles.Load(k.path("profile.yaml"))
	require.NoError(k.t, err)
	require.NoError(k.t, profiles.Save(k.path("saved.yaml"), profile, ""))
	for line := range strings.Lines(k.read("profile.yaml")) {
		if !strings.HasPrefix(line, "#") {
			assert.Contains(k.t, k.read("saved.yaml"), line)
		}
	}
}

func (k keptFiles) checkRequestLog() {
	requests, err := traffic.ReadLogs(k.t.Context(), []string{"large", "small", "flex"}, k.path("requests.csv"))
	require.NoError(k.t, err)
	defer requests.Close()
	rows := 0
	for _, err := range requests.Arrivals() {
		require.NoError(k.t, err)
		rows++
	}
	assert.Equal(k.t, strings.Count(k.read("requests.csv"), "\n")-1, rows)
}

func (k keptFiles) checkDrill() {
	_, err := scenario.Load(k.path("scenario.yaml"))
	require.NoError(k.t, err)
	written, err := score.Read(k.path("drill"))
	require.NoError(k.t, err)
	output, _ := ebbgate(k.t, "score", k.path("drill/history.jsonl"), "--out", k.path("scored"))
	scored, err := score.Read(k.path("scored"))
	require.NoError(k.t, err, output)
	require.NotZero(k.t, written.Requests.Completed)
	assert.Equal(k.t, written.Requests.Completed, scored.Requests.Completed)
}

// checkLocalCluster starts this release on the cluster's directory, and has it make the old report again from the ledger.
func (k keptFiles) checkLocalCluster() {
	dir := k.path("local")
	withFreePorts, err := sjson.Delete(k.read("local/local.json"), "ports")
	require.NoError(k.t, err)
	require.NoError(k.t, os.WriteFile(k.path("local/local.json"), []byte(withFreePorts), 0o600))
	_, cluster := up(k.t, dir)
	code, reply := call(k.t, http.MethodPost, cluster.Routers[0].URL+"/v1/chat/completions", gjson.Get(withFreePorts, "api_key").String(), chatBody("large", 3))
	assert.Equal(k.t, http.StatusOK, code, reply)
	cordons, _ := ebbgate(k.t, "cordon", "--dir", dir)
	assert.Contains(k.t, cordons, "gate-1, by operator")

	output, _ := ebbgate(k.t, "report", "kept", "--json", "--dir", dir)
	var written, made map[string]any
	require.NoError(k.t, json.Unmarshal([]byte(k.read("report.json")), &written))
	require.NoError(k.t, json.Unmarshal([]byte(output), &made), output)
	delete(written, "at")
	if k.release == "0.1.0" || k.release == "0.2.0" { // Their reports set no spike of the meter aside, and so have no caution of one.
		assertKeeps(k.t, written["command"], made["command"], "command")
		assert.Len(k.t, made["samples"], len(gjson.Get(k.read("report.json"), "samples").Array()))
		assert.InEpsilon(k.t, written["delivered_kwh"], made["delivered_kwh"], 1e-9)
		return
	}
	assertKeeps(k.t, written, made, "report")
}

// assertKeeps compares decoded JSON, in which the later value's objects may have more fields.
func assertKeeps(t *testing.T, earlier, later any, path string) {
	switch earlier := earlier.(type) {
	case map[string]any:
		fields, _ := later.(map[string]any)
		for name, value := range earlier {
			assertKeeps(t, value, fields[name], path+"."+name)
		}
	case []any:
		items, _ := later.([]any)
		require.Len(t, items, len(earlier), path)
		for i, item := range earlier {
			assertKeeps(t, item, items[i], fmt.Sprint(path, ".", i))
		}
	default:
		assert.Equal(t, earlier, later, path)
	}
}
