package cli

import (
	"math"
	"os"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNeitherANodeNorItsUnitLimitsADrainUnlessAsked(t *testing.T) {
	for _, command := range []*cobra.Command{newRouter(), newGate()} {
		limitS := func() float64 {
			timeout, err := command.Flags().GetDuration("drain-timeout")
			require.NoError(t, err)
			return drainS(timeout)
		}
		assert.True(t, math.IsInf(limitS(), 1))
		require.NoError(t, command.Flags().Set("drain-timeout", "0"))
		assert.Zero(t, limitS())

		unit, err := os.ReadFile("../../deploy/systemd/ebbgate-" + command.Name() + ".service")
		require.NoError(t, err)
		assert.Contains(t, string(unit), "\nTimeoutStopSec=infinity\n")
	}
}
