package testlock

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func mustAcquire(t *testing.T, workDir, action string, cores int) (release func()) {
	t.Helper()
	require.NoError(t, os.MkdirAll(workDir, 0o700))
	release, err := acquire(filepath.Join(workDir, action, "some.test"), cores)
	require.NoError(t, err)
	t.Cleanup(release)
	return release
}

func TestPackagesOfOneRunTakeTurnsOnFewCores(t *testing.T) {
	workDir := filepath.Join(t.TempDir(), "go-build1")
	release := mustAcquire(t, workDir, "b1", 2)
	var firstEnded atomic.Bool
	time.AfterFunc(100*time.Millisecond, func() {
		firstEnded.Store(true)
		release()
	})
	mustAcquire(t, workDir, "b2", 2)
	assert.True(t, firstEnded.Load())
}

func TestNoOtherPackageWaits(t *testing.T) {
	for name, c := range map[string]struct {
		firstDir, secondDir string
		cores               int
	}{
		"with enough cores":  {"go-build1", "go-build1", enoughCores},
		"in another run":     {"go-build1", "go-build2", 2},
		"outside of go test": {"bin", "bin", 2},
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			giveUp := time.AfterFunc(time.Minute, mustAcquire(t, filepath.Join(root, c.firstDir), "b1", c.cores))
			mustAcquire(t, filepath.Join(root, c.secondDir), "b2", c.cores)
			assert.True(t, giveUp.Stop(), "the second waited for the first")
		})
	}
}
