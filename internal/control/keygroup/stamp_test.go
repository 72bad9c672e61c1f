package keygroup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/raftgroup"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestAStampedTableOutlastsRestartsAndOneCopy(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		c.stamped = true
		c.StartAll()
		c.Crash("c0")
		restore := c.BackUp("c0")
		c.Start("c0")
		client, stop := c.client("first")
		c.answer(client, 1)
		stop()
		c.Crash(c.Names...)
		restore()
		c.StartAll()
		client, _ = c.client("second")
		assert.Equal(t, keytable.Held, do(client, claim(1, 2)))
	})
}

func TestAnEarlierBackupThatIsWrittenOverTheFilesIsDropped(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "keytable")
	s, data := NewServer(Options{Config: raftgroup.Config{Dir: dir, Log: discard}, StampPath: dir + ".stamp"}), filepath.Join(dir, "data")
	require.NoError(t, s.dropCopy())
	require.NoError(t, os.WriteFile(data, nil, 0o600))
	backup, err := os.ReadFile(s.StampPath)
	require.NoError(t, err)
	require.NoError(t, s.dropCopy())
	require.FileExists(t, data)

	require.NoError(t, os.WriteFile(s.StampPath, backup, 0o600))
	require.NoError(t, s.dropCopy())
	assert.NoFileExists(t, data)
}

func TestAKeyHasOneAnswerAfterEveryDiskIsRolledBackAndEveryRouterRestarts(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		c.StartAll()
		c.Crash("c0")
		rollBack := c.BackUp("c0")
		c.StartAll()
		client, stop := c.client("first")
		c.answer(client, 1)
		stop()
		c.Crash("c0")
		rollBack()
		c.StartAll()
		client, _ = c.client("second")
		knownbug.Expect(t, "X6101", func(t knownbug.T) { assert.NotEqual(t, keytable.Done, do(client, claim(1, 2))) })
	})
}
