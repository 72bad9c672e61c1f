//go:build long

package e2e_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

func recoveryOf(cluster *local.Cluster, controller *local.Process) []string {
	return []string{"recover", "--name", controller.Name, "--data-dir", cluster.DataDir(controller), "--config", filepath.Join(cluster.Dir, config.FileName)}
}

// A rollback to a revision of 0.6.0's chart runs that release's `recover --yes`, with nobody deciding.
func TestARecoveryThatRelease060RepeatsLosesNoCommand(t *testing.T) {
	program, upgrade := mixedReleases(t, "EBBGATE_RELEASE_0_6_0")
	cluster := startCluster(t, func(o *local.Options) { o.Binary = program })
	upgraded, others := settledLeader(t, cluster)
	recoverAsBefore := func(controller *local.Process) (string, error) {
		output, err := exec.CommandContext(t.Context(), os.Getenv("EBBGATE_RELEASE_0_6_0"), append(recoveryOf(cluster, controller), "--yes")...).CombinedOutput()
		return string(output), err
	}
	each := func(do func(*local.Process)) {
		for _, p := range cluster.Controllers {
			do(p)
		}
	}
	start := func(p *local.Process) { require.NoError(t, p.Start()) }

	// This one misses the command, and is recovered before this release has ever written to it.
	stale := others[0]
	stale.Kill()
	operator := operatorOf(cluster, cluster.Controllers...)
	_, err := operator.Curtail(t.Context(), hourLongCut("a"))
	require.NoError(t, err)
	each((*local.Process).Kill)
	for range 2 {
		output, err := recoverAsBefore(stale)
		require.NoError(t, err, output)
	}
	upgrade("controller")
	each(start)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, err := upgraded.Get(t.Context(), "/readyz")
		assert.ErrorContains(c, err, "recover from this controller instead")
	}, patience, poll)
	each((*local.Process).Kill)
	output, _ := ebbgate(t, recoveryOf(cluster, stale)...)
	assert.Regexp(t, `Position +an earlier generation, term \d+, index \d+`, output)
	output, code := ebbgate(t, append(recoveryOf(cluster, upgraded), "--yes")...)
	require.Zero(t, code, output)
	for _, p := range others {
		require.NoError(t, os.RemoveAll(cluster.DataDir(p)))
	}
	each(start)
	settledLeader(t, cluster)

	// From now on the old release refuses every controller's files.
	each((*local.Process).Kill)
	each(func(p *local.Process) {
		before, _ := ebbgate(t, recoveryOf(cluster, p)...)
		output, err := recoverAsBefore(p)
		assert.Error(t, err)
		assert.Contains(t, output, "format 8")
		after, _ := ebbgate(t, recoveryOf(cluster, p)...)
		assert.Equal(t, before, after)
	})
	each(start)
	settledLeader(t, cluster)
	kept, err := operator.Commands(t.Context())
	require.NoError(t, err)
	assert.Len(t, kept, 1)
}

func TestRecoverShowsWhatAReadOnlyBackupHolds(t *testing.T) {
	dir := t.TempDir()
	output, err := exec.CommandContext(t.Context(), "tar", "-xzf", "../internal/control/ledger/testdata/releases/0.6.0.tar.gz", "--no-same-owner", "-C", dir).CombinedOutput()
	require.NoError(t, err, "%s", output)
	site := filepath.Join(dir, config.FileName)
	require.NoError(t, os.WriteFile(site, []byte(`format: 1
controllers: [{name: controller-0, raft: "127.0.0.1:1", feed: "127.0.0.1:2", url: "http://127.0.0.1:3"}]
models: {large: [L]}
`), 0o600))
	backup := filepath.Join(dir, "controller-0")
	show := []string{"recover", "--name", "controller-0", "--data-dir", backup, "--config", site}
	writable, code := ebbgate(t, show...)
	require.Zero(t, code, writable)

	readOnly := []string{"--map-root-user", "--mount", "sh", "-ec", `mount --bind "$0" "$0"; mount -o remount,bind,ro "$0"; exec "$@"`, backup}
	if err := exec.CommandContext(t.Context(), "unshare", append(readOnly, "true")...).Run(); err != nil {
		t.Skip("this host allows no mounts: ", err)
	}
	self, err := os.Executable()
	require.NoError(t, err)
	output, err = exec.CommandContext(t.Context(), "unshare", append(append(readOnly, self), show...)...).CombinedOutput()
	assert.NoError(t, err)
	assert.Equal(t, writable, string(output))
}
