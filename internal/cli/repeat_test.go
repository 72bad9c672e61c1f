package cli

import (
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
