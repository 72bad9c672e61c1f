//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

func TestConversationsReuseAsMuchBehindThreeWindowsOfGatesAsBehindOne(t *testing.T) {
	t.Parallel()
	reusedShare := func(machines int) float64 {
		s, err := scenario.Load("../../../bench/campus/turns.yaml")
		require.NoError(t, err)
		s, err = s.Scaled(0.25)
		require.NoError(t, err)
		s.Fleet.Machines, s.DurationS, s.Events = machines, 15, nil
		report := play(t, s)
		assert.Empty(t, report.Violations)
		return report.Cache.Before.ReusedShare
	}
	one := reusedShare(1000)
	assert.Greater(t, one, 0.6)
	assert.InDelta(t, one, reusedShare(3000), 0.02)
}
