//go:build long

package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"golang.org/x/sys/unix"
)

// A limit on file size makes the controllers' writes fail as on a full disk, and needs no root.
func TestFullDisksAcknowledgeOnlyWhatTheyStored(t *testing.T) {
	const roomBytes, moreThanFit = 128 << 10, 400
	cluster := startCluster(t)
	settledLeader(t, cluster)
	for _, p := range cluster.Controllers {
		require.NoError(t, unix.Prlimit(p.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: roomBytes, Max: roomBytes}, nil))
	}
	operator := operatorOf(cluster, cluster.Controllers...)
	operator.Patience = 5 * time.Second
	var acknowledged []string
	for i := range moreThanFit {
		request := hourLongCut(fmt.Sprint("c", i))
		request.Note = strings.Repeat("x", 500)
		if _, err := operator.Curtail(t.Context(), request); err != nil {
			break
		}
		acknowledged = append(acknowledged, request.ID)
	}
	require.NotEmpty(t, acknowledged)
	require.Less(t, len(acknowledged), moreThanFit)

	for _, p := range cluster.Controllers {
		assert.True(t, p.Running(), "%s crashed", p.Name)
		p.Kill()
	}
	for _, p := range cluster.Controllers {
		require.NoError(t, p.Start())
	}
	for _, id := range acknowledged {
		_, err := operatorOf(cluster, cluster.Controllers...).Command(t.Context(), id)
		require.NoError(t, err)
	}
}

func TestARouterWithAFullDiskKeepsNoCancelledCut(t *testing.T) {
	cluster := startCluster(t, oneController)
	router, operator := cluster.Routers[0], operatorOf(cluster, cluster.Controllers...)
	path := filepath.Join(cluster.DataDir(router), "plan.bin")
	await := func(what string, holds func(saved string, err error) bool) {
		require.Eventually(t, func() bool {
			saved, err := os.ReadFile(path)
			return holds(string(saved), err)
		}, patience, poll, what)
	}
	leaveRoom := func(bytes uint64) {
		require.NoError(t, unix.Prlimit(router.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil))
	}
	request := hourLongCut("to-be-cancelled")
	request.StartAt = time.Now().Add(time.Hour)
	_, err := operator.Curtail(t.Context(), request)
	require.NoError(t, err)
	await("the cut is saved", func(saved string, _ error) bool { return strings.Contains(saved, request.ID) })

	leaveRoom(0)
	_, err = operator.Release(t.Context(), request.ID)
	require.NoError(t, err)
	await("the stale plan goes", func(_ string, err error) bool { return os.IsNotExist(err) })
	awaitStatus(t, cluster, cluster.Controllers[0], func(status gjson.Result) bool {
		return strings.Contains(status.Get("warnings").String(), "router-0: it cannot write to its data directory")
	})
	leaveRoom(unix.RLIM_INFINITY)
	await("the new one is saved", func(saved string, err error) bool { return err == nil && !strings.Contains(saved, request.ID) })
}
