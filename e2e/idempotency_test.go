package e2e_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

func withKey(key string) option.RequestOption { return option.WithHeader("Idempotency-Key", key) }

func TestKeyedAnswersEndWholeWhenOneMachineOfTwoDies(t *testing.T) {
	const streams, tokens = 12, 100
	cluster := startCluster(t)
	client := officialClient(cluster.Routers[0].URL, cluster.APIKey)
	var begun, ended sync.WaitGroup
	for i := range streams {
		begun.Add(1)
		ended.Go(func() {
			key, begin := fmt.Sprint("order-", i), sync.OnceFunc(begun.Done)
			defer begin()
			whole, err := streamWhole(t.Context(), client, question("large", key), func(int) { begin() }, simTokens(tokens), withKey(key))
			if assert.NoError(t, err) {
				assert.Equal(t, simText("L", key, tokens), whole.Choices[0].Message.Content)
			}
		})
	}
	begun.Wait()
	cluster.Gates()[0].Kill()
	cluster.Controllers[0].Kill()
	ended.Wait()
	for i := range streams {
		_, err := client.New(t.Context(), question("large", "new"), simTokens(2), withKey(fmt.Sprint("later-", i)))
		assert.NoError(t, err)
	}
}

func TestAKeyGetsNoSecondAnswerAfterEveryNodeIsKilled(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("a reboot cannot be told from a restart")
	}
	cluster := startCluster(t, oneController, func(o *local.Options) { o.Fleet.Routers = 1 })
	client := officialClient(cluster.Routers[0].URL, cluster.APIKey)
	ask := func(key string) error {
		_, err := client.New(t.Context(), question("large", key), simTokens(2), withKey(key))
		return err
	}
	require.NoError(t, ask("first"))
	nodes := append(cluster.Gates(), cluster.Routers[0], cluster.Controllers[0])
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		require.NoError(t, node.Start())
	}
	require.Eventually(t, func() bool { return ask("second") == nil }, patience, poll)
	assert.Equal(t, "answer_failed", requireStatus(t, ask("first"), http.StatusBadGateway).Code)
}

// awaitSavedRoster waits until some directories have all had the same roster for longer than a leader takes to revise it.
func awaitSavedRoster(t *testing.T, dirs ...string) {
	t.Helper()
	var last []byte
	since := time.Now()
	require.Eventually(t, func() bool {
		for _, dir := range dirs {
			if saved, err := os.ReadFile(filepath.Join(dir, "roster.bin")); err != nil || !bytes.Equal(saved, last) {
				last, since = saved, time.Now()
			}
		}
		return time.Since(since) > 3*time.Second
	}, patience, poll)
}

func TestAKeyGetsNoSecondAnswerAfterEveryNodeLosesItsSeals(t *testing.T) {
	cluster := startCluster(t, oneController, func(o *local.Options) { o.Fleet.Routers = 1 })
	client := officialClient(cluster.Routers[0].URL, cluster.APIKey)
	ask := func(options ...option.RequestOption) error {
		_, err := client.New(t.Context(), question("large", "hello"), append(options, simTokens(2))...)
		return err
	}
	require.NoError(t, ask(withKey("first")))
	awaitSavedRoster(t, filepath.Join(cluster.DataDir(cluster.Controllers[0]), "feed"), cluster.DataDir(cluster.Routers[0]))
	nodes := append(cluster.Gates(), cluster.Routers[0])
	for _, node := range nodes {
		node.Kill()
		require.NoError(t, os.RemoveAll(cluster.DataDir(node)))
	}
	controller := cluster.Controllers[0]
	controller.Kill()
	require.NoError(t, os.RemoveAll(filepath.Join(cluster.DataDir(controller), "arbiter")))
	nodes = append(nodes, controller)
	for _, node := range nodes {
		require.NoError(t, node.Start())
	}
	for _, node := range nodes {
		require.NoError(t, node.WaitReady(t.Context()))
	}
	require.Eventually(t, func() bool { return ask() == nil }, patience, poll)
	assert.Equal(t, "unavailable", requireStatus(t, ask(withKey("first")), http.StatusServiceUnavailable).Code)
}

func TestAKeyGetsNoSecondAnswerAfterOnlyARouterKeepsItsDisk(t *testing.T) {
	cluster := startCluster(t, oneController, func(o *local.Options) { o.Fleet.Routers = 1 })
	router := cluster.Routers[0]
	client := officialClient(router.URL, cluster.APIKey)
	ask := func(options ...option.RequestOption) error {
		_, err := client.New(t.Context(), question("large", "hello"), append(options, simTokens(2))...)
		return err
	}
	require.NoError(t, ask(withKey("first")))
	awaitSavedRoster(t, cluster.DataDir(router))
	router.Kill()
	emptied := append(cluster.Gates(), cluster.Controllers[0])
	for _, node := range emptied {
		node.Kill()
		require.NoError(t, os.RemoveAll(cluster.DataDir(node)))
	}
	for _, node := range append(emptied, router) {
		require.NoError(t, node.Start())
	}
	require.Eventually(t, func() bool { return ask() == nil }, patience, poll)
	awaitSavedRoster(t, filepath.Join(cluster.DataDir(cluster.Controllers[0]), "feed"), cluster.DataDir(router))
	assert.Equal(t, "unavailable", requireStatus(t, ask(withKey("first")), http.StatusServiceUnavailable).Code)
}

func TestARouterThatRestartsWithNoControllerServesKeysBesideOneThatHasNot(t *testing.T) {
	cluster := startCluster(t, oneController, func(o *local.Options) { o.Fleet.Routers = 2 })
	awaitSavedRoster(t, cluster.DataDir(cluster.Routers[0]), cluster.DataDir(cluster.Routers[1]))
	router := cluster.Routers[0]
	cluster.Controllers[0].Kill()
	router.Kill()
	require.NoError(t, router.Start())
	client := officialClient(router.URL, cluster.APIKey)
	assert.Eventually(t, func() bool {
		_, err := client.New(t.Context(), question("large", "hello"), simTokens(2), withKey("new"))
		return err == nil
	}, patience, poll)
}

func TestKeysAreServedSoonAfterARedeployInWhichNoLeaderHeardTheGatesStop(t *testing.T) {
	cluster := startCluster(t, oneController, func(o *local.Options) { o.Fleet.Routers = 1 })
	router, controller, pods := cluster.Routers[0], cluster.Controllers[0], newPods(t, cluster, "gate-1")
	client := officialClient(router.URL, cluster.APIKey)
	ask := func(key string) error {
		_, err := client.New(t.Context(), question("large", "hello"), simTokens(2), withKey(key))
		return err
	}
	keys := 0
	serves := func() bool {
		for range 12 {
			if keys++; ask(fmt.Sprint("key-", keys)) != nil {
				return false
			}
		}
		return true
	}
	deploy := func(names ...string) (gates []*exec.Cmd) {
		for _, name := range names {
			gate, _ := pods.start(name)
			gates = append(gates, gate)
		}
		require.Eventually(t, func() bool {
			list, _ := operatorOf(cluster, controller).Machines(t.Context())
			return len(slices.DeleteFunc(list.Machines, func(m api.Machine) bool { return !slices.Contains(names, m.Name) || m.State != "serving" })) == len(names)
		}, patience, poll)
		return gates
	}
	old := deploy("a", "b", "c")
	for _, gate := range cluster.Gates() { // they run on, with no part in new keys
		output, code := ebbgate(t, "retire", gate.Name, "--dir", cluster.Dir)
		require.Zero(t, code, output)
	}
	require.Eventually(t, serves, patience, poll)
	answered := fmt.Sprint("key-", keys)
	awaitSavedRoster(t, filepath.Join(cluster.DataDir(controller), "feed"), cluster.DataDir(router))

	controller.Kill()
	for _, gate := range old {
		require.NoError(t, gate.Process.Kill())
	}
	router.Stop(t.Context())
	require.NoError(t, controller.Start())
	require.NoError(t, router.Start())
	deploy("x", "y", "z")
	require.Eventually(t, serves, patience, poll)
	assert.Equal(t, "answer_failed", requireStatus(t, ask(answered), http.StatusBadGateway).Code)
}
