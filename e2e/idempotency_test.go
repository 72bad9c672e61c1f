//go:build long

package e2e_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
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
	require.Eventually(t, func() bool { // nothing is left to show that no disk was rolled back
		return strings.Contains(requireStatus(t, ask("first"), http.StatusServiceUnavailable).Message, "s are left")
	}, patience, poll)
}

func TestAKeyGetsNoSecondAnswerAfterEveryNodeLosesItsDisk(t *testing.T) {
	cluster := startCluster(t, oneController, func(o *local.Options) { o.Fleet.Routers = 1 })
	client := officialClient(cluster.Routers[0].URL, cluster.APIKey)
	ask := func(options ...option.RequestOption) error {
		_, err := client.New(t.Context(), question("large", "hello"), append(options, simTokens(2))...)
		return err
	}
	require.NoError(t, ask(withKey("first")))
	nodes := append(cluster.Gates(), cluster.Routers[0], cluster.Controllers[0])
	for _, node := range nodes {
		node.Kill()
		require.NoError(t, os.RemoveAll(cluster.DataDir(node)))
	}
	for _, node := range nodes {
		require.NoError(t, node.Start())
	}
	require.Eventually(t, func() bool { return ask() == nil }, patience, poll)
	require.Eventually(t, func() bool {
		return strings.Contains(requireStatus(t, ask(withKey("first")), http.StatusServiceUnavailable).Message, "is closed")
	}, patience, poll)
}

func TestAKeyGetsNoSecondAnswerAfterABackupIsPutBackAndEveryRouterRestarts(t *testing.T) {
	cluster := startCluster(t, oneController, func(o *local.Options) { o.Fleet.Routers = 1 })
	controller, router, backup := cluster.Controllers[0], cluster.Routers[0], t.TempDir()
	client := officialClient(router.URL, cluster.APIKey)
	ask := func() error {
		_, err := client.New(t.Context(), question("large", "hello"), simTokens(2), withKey("first"))
		return err
	}
	controller.Stop(t.Context())
	require.NoError(t, os.CopyFS(backup, os.DirFS(cluster.DataDir(controller))))
	require.NoError(t, controller.Start())
	require.Eventually(t, func() bool { return ask() == nil }, patience, poll)

	controller.Kill()
	router.Kill()
	require.NoError(t, os.RemoveAll(cluster.DataDir(controller)))
	require.NoError(t, os.CopyFS(cluster.DataDir(controller), os.DirFS(backup)))
	for _, node := range []*local.Process{controller, router} {
		require.NoError(t, node.Start())
		require.NoError(t, node.WaitReady(t.Context()))
	}
	require.Eventually(t, func() bool {
		return strings.Contains(requireStatus(t, ask(), http.StatusServiceUnavailable).Message, "is closed")
	}, patience, poll)
}

func TestOnlyCallersKeysAreRefusedWithNoController(t *testing.T) {
	cluster := startCluster(t, oneController)
	client := officialClient(cluster.Routers[0].URL, cluster.APIKey)
	ask := func(key string) error {
		_, err := client.New(t.Context(), question("large", "hello"), simTokens(2), withKey(key))
		return err
	}
	cluster.Controllers[0].Kill()
	assert.NoError(t, ask("ebbgate-private-1"))
	assert.Equal(t, "unavailable", requireStatus(t, ask("order-1"), http.StatusServiceUnavailable).Code)
	require.NoError(t, cluster.Controllers[0].Start())
	assert.Eventually(t, func() bool { return ask("order-1") == nil }, patience, poll)
}

func TestLosingTwoMachinesOfFiveAndTwoRoutersCostsNoRequest(t *testing.T) {
	cluster := startCluster(t, func(o *local.Options) {
		o.Fleet = scenario.Fleet{Large: 20, Machines: 5, Routers: 4, Controllers: 3}
	})
	load := startSteadyLoad(t, cluster, 1, 20)
	for _, node := range []*local.Process{cluster.Gates()[0], cluster.Routers[0], cluster.Gates()[1], cluster.Routers[1]} {
		load.wait(3)
		node.Kill()
	}
	load.wait(5)
	load.stop()
	assert.Empty(t, load.failures())
	assert.True(t, slices.ContainsFunc(load.outcomes, func(o steadyOutcome) bool { return o.callerKey }))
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

	controller.Kill()
	for _, gate := range old {
		require.NoError(t, gate.Process.Kill())
	}
	require.NoError(t, controller.Start())
	require.Eventually(t, func() bool { // the router has then vouched for the key table
		_, err := client.New(t.Context(), question("large", "another body"), withKey(answered), option.WithHeader("Ebbgate-Repeat", "1"))
		return err != nil && strings.Contains(err.Error(), http.StatusText(http.StatusUnprocessableEntity))
	}, patience, poll)
	router.Stop(t.Context())
	require.NoError(t, router.Start())
	deploy("x", "y", "z")
	require.Eventually(t, serves, patience, poll)
	assert.Equal(t, "answer_failed", requireStatus(t, ask(answered), http.StatusBadGateway).Code)
}

func TestAnswersPassBetweenGatesOfTheLastReleaseAndThisOne(t *testing.T) {
	program, upgrade := mixedReleases(t, "EBBGATE_PREVIOUS_RELEASE")
	upgrade("controller")
	upgrade("router")
	cluster := startCluster(t, func(o *local.Options) {
		o.Binary, o.Fleet = program, scenario.Fleet{Large: 3, Machines: 3, Routers: 1, Controllers: 1}
	})
	client := officialClient(cluster.Routers[0].URL, cluster.APIKey)
	var ids []string
	upgrade("gate")
	for _, gate := range append(cluster.Gates(), cluster.Gates()[0]) {
		for range 12 {
			key := fmt.Sprint("order-", len(ids))
			answer, err := client.New(t.Context(), question("large", key), simTokens(2), withKey(key))
			require.NoError(t, err)
			ids = append(ids, answer.ID)
		}
		gate.Stop(t.Context())
		require.NoError(t, gate.Start())
		require.NoError(t, gate.WaitReady(t.Context()))
		for number, id := range ids {
			key := fmt.Sprint("order-", number)
			again, err := client.New(t.Context(), question("large", key), simTokens(2), withKey(key))
			require.NoError(t, err)
			assert.Equal(t, id, again.ID)
		}
	}
}
