package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// Both rivals keep as many turns on their instances as can be, and the sticky one is what a baseline is held to.
func TestShippedAffinityKeepsBothReuseAndTheCut(t *testing.T) {
	w, err := chats("hot", mix{large: 50, perS: 80, turns: 4, messageTokens: 200, hotShare: 0.1}, 1)
	require.NoError(t, err)
	s, err := w.scenario(t.TempDir())
	require.NoError(t, err)
	rows := map[string]*row{}
	for _, design := range []string{"none", "sticky", "pure", virtual.ShippedPolicy} {
		rows[design], err = measure(t.Context(), w, s, design)
		require.NoError(t, err)
	}
	shipped := rows[virtual.ShippedPolicy]
	assert.Greater(t, rows["pure"].normal.share(), 0.85)
	assert.Greater(t, shipped.normal.share(), 0.9*rows["pure"].normal.share())
	assert.Less(t, rows["none"].normal.share(), 0.3*rows["pure"].normal.share())
	assert.Greater(t, shipped.report.Commands[0].SupportedKW, 0.8*rows["none"].report.Commands[0].SupportedKW)
	assert.Greater(t, shipped.report.Commands[0].SupportedKW, 1.1*rows["sticky"].report.Commands[0].SupportedKW)
	assert.Zero(t, shipped.report.Requests.Late+shipped.report.Requests.Refused)
}

func TestAgentsKeepTheirCachesThroughACutOfTheWholeOffer(t *testing.T) {
	w, err := chats("agents", mix{large: 50, perS: 100, turns: 1, messageTokens: 600}, 1)
	require.NoError(t, err)
	w.withAgents(40, 1)
	s, err := w.scenario(t.TempDir())
	require.NoError(t, err)
	probe, err := measure(t.Context(), w, s, virtual.ShippedPolicy)
	require.NoError(t, err)
	offerKW := probe.report.Commands[0].AvailableKW
	require.Greater(t, offerKW, 20.0)

	s.Events[0].Curtail.CutKW = offerKW
	report, err := virtual.Run(t.Context(), s, virtual.Options{Blocks: w.blocks})
	require.NoError(t, err)
	assert.True(t, report.Passed && report.Commands[0].Firm && report.Requests.Refused == 0, report.Summary())
	for _, turns := range []score.Turns{report.Cache.Before, report.Cache.During} {
		assert.Greater(t, turns.LongHitShare, 0.85, report.Summary())
		assert.Less(t, turns.LongFirstTokenS.P50, 0.5)
	}
}
