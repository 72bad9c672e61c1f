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

	commands "github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

func TestEnrolledGatesThatStartUnderRestoredControllersBecomeReady(t *testing.T) {
	cluster := startCluster(t, func(o *local.Options) { o.Enrol = true })
	operator, backup := operatorOf(cluster, cluster.Controllers...), t.TempDir()
	settledLeader(t, cluster)
	restart := func(between func(dataDir, copyDir string)) {
		for _, p := range cluster.Controllers {
			p.Kill()
			between(cluster.DataDir(p), backup+"/"+p.Name)
		}
		for _, p := range cluster.Controllers {
			require.NoError(t, p.Start())
		}
	}
	restart(func(dataDir, copyDir string) { require.NoError(t, os.CopyFS(copyDir, os.DirFS(dataDir))) })
	settledLeader(t, cluster)
	_, err := operator.Curtail(t.Context(), hourLongCut("lost-cut"))
	require.NoError(t, err)
	for _, router := range cluster.Routers {
		require.Eventually(t, func() bool {
			saved, _ := os.ReadFile(filepath.Join(cluster.DataDir(router), "plan.bin")) // there is none at first
			return strings.Contains(string(saved), "lost-cut")
		}, patience, poll, "only a saved plan can show the restore")
	}
	time.Sleep(2 * time.Second) // gates usually save theirs by then, but the test needs none
	nodes := append(cluster.Gates(), cluster.Routers...)
	for _, p := range nodes {
		p.Kill()
	}
	restart(func(dataDir, copyDir string) {
		require.NoError(t, os.RemoveAll(dataDir))
		require.NoError(t, os.CopyFS(dataDir, os.DirFS(copyDir)))
	})
	for _, p := range nodes {
		require.NoError(t, p.Start())
	}
	require.Eventually(t, func() bool {
		status, _ := operator.Status(t.Context())
		return strings.Contains(fmt.Sprint(status.Warnings), commands.ErrRestored.Error())
	}, patience, poll)
	for _, gate := range cluster.Gates() {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			_, err := gate.Get(t.Context(), "/readyz")
			assert.NoError(c, err)
		}, patience, poll)
	}
}
