package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/api/apitest"
)

func TestARepeatThatFindsNoLeaderDeniesNothing(t *testing.T) {
	withControllers(t, func(t *testing.T, c *apitest.Cluster) {
		lines := []string{"curtail 1MW --for 1h --id a --no-wait", "release a", "cordon m1", "uncordon m1"}
		for _, line := range lines {
			_, problem, code := verb(t, line)
			require.Zero(t, code, problem)
		}
		for _, stopped := range [][]string{c.Names[:2], c.Names} {
			c.Stop(stopped...)
			time.Sleep(5 * time.Second)
			for _, line := range lines {
				_, problem, code := verb(t, line)
				assert.Equal(t, exitUnknown, code, line)
				assert.Contains(t, problem, "this call changed nothing")
			}
			_, _, code := verb(t, "curtail 1MW --for 1h")
			assert.Equal(t, 1, code, "a new id repeats nothing")
		}
	})
}

func TestARepeatWhoseKeyIsRefusedDeniesNothing(t *testing.T) {
	withControllers(t, func(t *testing.T, _ *apitest.Cluster) {
		revoked := filepath.Join(t.TempDir(), "token")
		require.NoError(t, os.WriteFile(revoked, []byte("revoked"), 0o600))
		for _, line := range []string{"curtail 1MW --for 1h --id a --no-wait", "release a", "cordon m1", "uncordon m1"} {
			_, problem, code := verb(t, line)
			require.Zero(t, code, problem)
			for _, token := range []string{revoked, revoked + ".gone"} {
				_, problem, code = verb(t, line+" --token-file "+token)
				assert.Equal(t, exitUnknown, code, "%s is in force", line)
				assert.Contains(t, problem, "this call changed nothing")
			}
		}
		_, _, code := verb(t, "curtail 1MW --for 1h --token-file "+revoked)
		assert.Equal(t, 1, code, "a new id repeats nothing")
	})
}
