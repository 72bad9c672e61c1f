package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// A small site, so the bounds are looser than the goal that the full run is held to.
func TestShippedAffinityKeepsBothReuseAndTheCut(t *testing.T) {
	w, err := chats("hot", mix{large: 50, perS: 80, turns: 4, messageTokens: 200, hotShare: 0.1}, 1)
	require.NoError(t, err)
	s, err := w.scenario(t.TempDir())
	require.NoError(t, err)
	rows := map[string]*row{}
	for _, design := range []string{"none", "pure", virtual.ShippedPolicy} {
		rows[design], err = measure(t.Context(), w, s, design)
		require.NoError(t, err)
	}
	shipped := rows[virtual.ShippedPolicy]
	assert.Greater(t, shipped.normal.share(), 0.85*rows["pure"].normal.share())
	assert.Less(t, rows["none"].normal.share(), 0.3*rows["pure"].normal.share())
	assert.Greater(t, shipped.report.Commands[0].SupportedKW, 0.8*rows["none"].report.Commands[0].SupportedKW)
	assert.Zero(t, shipped.report.Requests.Late+shipped.report.Requests.Refused)
}
