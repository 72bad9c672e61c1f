package registrar

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// asOrdinaryUser makes permissions bind for the rest of a test, which must not be parallel.
func asOrdinaryUser(t *testing.T) {
	t.Helper()
	const nobody = 65534
	if os.Geteuid() != 0 {
		return
	}
	if err := syscall.Seteuid(nobody); err != nil {
		t.Skip("root cannot become another user: ", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Seteuid(0)) })
	dir, err := os.MkdirTemp("", "") //nolint:usetesting // TempDir would fail the test
	if err != nil {
		t.Skip("only root has a temporary directory: ", err)
	}
	require.NoError(t, os.Remove(dir))
}

func TestOnlyADirectoryThatWouldCostTheVotesFailsItsCheck(t *testing.T) {
	asOrdinaryUser(t)
	dir := t.TempDir()
	keys := filepath.Join(dir, "keys")
	assert.NoError(t, CheckDir(""))
	assert.NoError(t, CheckDir(filepath.Join(dir, "new")))
	require.NoError(t, os.Mkdir(keys, 0o700))
	for _, closed := range []string{dir, keys} {
		require.NoError(t, os.Chmod(closed, 0o600))
		assert.ErrorContains(t, CheckDir(dir), keys)
		require.NoError(t, os.Chmod(closed, 0o500))
		assert.NoError(t, CheckDir(dir))
		require.NoError(t, os.Chmod(closed, 0o700))
	}
}

func TestARegistrarGivesNoVoteWhileItLacksPermissionToReachItsDiary(t *testing.T) {
	asOrdinaryUser(t)
	for _, restarts := range []bool{false, true} {
		options := onDisk(t)
		r, keys := aged(options), filepath.Join(options.Dir, "keys")
		require.NoError(t, os.Chmod(keys, 0))
		if restarts {
			crash(r)
			r = Open(options)
		}
		seal(r, attempt.Key{2})
		assert.Nil(t, seal(r, attempt.Key{3}), "its next process would trust a diary that lacks the seal")
		assert.NotEmpty(t, r.About(report.About{}).Problems)

		require.NoError(t, os.Chmod(keys, 0o700))
		seal(r, attempt.Key{4})
		require.True(t, r.diary.flush(r.diary.added.Load()))
		assert.NotNil(t, seal(r, theKey))
		crash(r)
		_, unbroken := recall(options)
		assert.False(t, unbroken)
	}
}
