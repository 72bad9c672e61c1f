//go:build long

package e2e_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

func TestStatusNamesEveryNodeThatCannotReadItsKeys(t *testing.T) {
	cluster := startCluster(t, func(o *local.Options) { o.Fleet.Routers = 1 })
	site, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(site.Credentials, nil, 0o600))
	operator := operatorOf(cluster, cluster.Controllers...)
	require.Eventually(t, func() bool {
		status, err := operator.Status(t.Context())
		const want = "controller-0, controller-1, controller-2, router-0: the old keys stay in force"
		return err == nil && strings.Contains(strings.Join(status.Warnings, "\n"), want)
	}, patience, poll)
}

func TestKeysEditsTheFileThatTheConfigNames(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	target := filepath.Join(dir, "shared.yaml")
	require.NoError(t, auth.WriteFile(target))
	require.NoError(t, os.Symlink(target, filepath.Join(dir, "linked.yaml")))
	require.NoError(t, os.WriteFile(filepath.Join(dir, config.FileName), []byte("format: 1\ncredentials: linked.yaml\n"), 0o600))
	add := command(t, "keys", "add", "app")
	add.Dir = dir
	output, err := add.CombinedOutput()
	require.NoError(t, err, "%s", output)
	keys, err := auth.ReadFile(target)
	require.NoError(t, err)
	assert.Len(t, keys, 1)
}
