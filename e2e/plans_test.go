//go:build long

package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/lab/local"
)

// awaitStatus polls one controller until its status satisfies holds.
func awaitStatus(t *testing.T, cluster *local.Cluster, controller *local.Process, holds func(gjson.Result) bool) (status gjson.Result) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		code, reply := call(t, http.MethodGet, controller.URL+"/v1/status", cluster.OperatorToken, "")
		status = gjson.Parse(reply)
		assert.True(c, code == http.StatusOK && holds(status), reply)
	}, patience, poll)
	return status
}

func TestRouterRestartsAndServesWithEveryControllerDown(t *testing.T) {
	cluster := startCluster(t)
	router := cluster.Routers[0]
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(cluster.DataDir(router), "roster.bin"))
		return err == nil
	}, patience, poll)
	for _, process := range append(slices.Clone(cluster.Controllers), router) {
		process.Kill()
	}
	require.NoError(t, router.Start())
	require.NoError(t, router.WaitReady(t.Context()))
	code, reply := call(t, http.MethodPost, router.URL+"/v1/chat/completions", cluster.APIKey, chatBody("large", 2))
	assert.Equal(t, http.StatusOK, code, reply)
}

func TestARouterWithNowhereToKeepItsPlanSaysSo(t *testing.T) {
	cluster := startCluster(t, oneController)
	cluster.Routers[0].Kill()
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer log.Close()
	cmd := command(t, "router", "--config", filepath.Join(cluster.Dir, "ebbgate.yaml"), "--name", cluster.Routers[0].Name, "--listen", "127.0.0.1:0")
	cmd.Env, cmd.Stderr = append(os.Environ(), "STATE_DIRECTORY="+os.DevNull), log
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	assert.Eventually(t, func() bool {
		text, _ := os.ReadFile(log.Name())
		return strings.Contains(string(text), "nowhere to keep its plan")
	}, patience, poll)
}

func TestLeaderThatWakesDeposedGivesItsSuccessorsStatus(t *testing.T) {
	cluster := startCluster(t)
	name := awaitStatus(t, cluster, cluster.Controllers[0], func(gjson.Result) bool { return true }).Get("leader").String()
	at := slices.IndexFunc(cluster.Controllers, func(p *local.Process) bool { return p.Name == name })
	deposed, other := cluster.Controllers[at], cluster.Controllers[(at+1)%len(cluster.Controllers)]

	deposed.Pause()
	require.Eventually(t, func() bool {
		code, _ := call(t, http.MethodPost, other.URL+"/v1/curtailments", cluster.OperatorToken, `{"id": "meanwhile", "cut_kw": 1, "for_s": 7200}`)
		return code == http.StatusCreated || code == http.StatusOK
	}, patience, poll)
	deposed.Resume()

	first := awaitStatus(t, cluster, deposed, func(gjson.Result) bool { return true })
	assert.Equal(t, "meanwhile", first.Get("command_id").String(), "its very first answer knows the command")
	awaitStatus(t, cluster, deposed, func(status gjson.Result) bool {
		return status.Get("silent.#").Int() == 0 && status.Get("old_plan.#").Int() == 0
	})
}
