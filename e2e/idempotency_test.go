package e2e_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
