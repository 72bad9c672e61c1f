//go:build long

package main

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// Both rivals keep as many turns on their instances as can be, and the sticky one is what a baseline is held to.
// On so small a site one run's cut moves by a tenth by chance, so the cuts of many are added up.
// Over 64 seeds the ratios are 0.88 and 1.28. Each bound is three standard errors below its ratio, or more.
func TestShippedAffinityKeepsBothReuseAndTheCut(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	cutKW := map[string]float64{}
	const seeds = 24
	overStickyKW := make([]float64, seeds)
	shallow := knownbug.AtRate(t, "C6", knownbug.Rate{Missed: 10, Of: 60})
	playSeed := func(t *testing.T, seed uint64) {
		t.Parallel()
		w, err := chats("hot", mix{large: 50, perS: 80, turns: 4, messageTokens: 200, hotShare: 0.1}, seed)
		require.NoError(t, err)
		s, err := w.scenario(t.TempDir())
		require.NoError(t, err)
		s.Seed = seed
		play := func(design string) *row {
			r, err := measure(t.Context(), w, s, design)
			require.NoError(t, err)
			mu.Lock()
			defer mu.Unlock()
			cutKW[design] += r.report.Commands[0].SupportedKW
			return r
		}
		none, sticky, shipped := play("none"), play("sticky"), play(virtual.ShippedPolicy)
		assert.Zero(t, shipped.report.Requests.Late+shipped.report.Requests.Refused)
		overStickyKW[seed-1] = shipped.report.Commands[0].SupportedKW - sticky.report.Commands[0].SupportedKW
		share := shipped.report.Commands[0].SupportedKW / none.report.Commands[0].SupportedKW
		shallow.Count(share <= 0.8, fmt.Sprintf("seed %d keeps %.0f%% of the cut", seed, 100*share))
		if seed == 1 { // reuse hardly varies
			pure := play("pure")
			assert.Greater(t, pure.normal.share(), 0.85)
			assert.Greater(t, shipped.normal.share(), 0.9*pure.normal.share())
			assert.Less(t, none.normal.share(), 0.3*pure.normal.share())
		}
	}
	t.Run("seed", func(t *testing.T) {
		for seed := uint64(1); seed <= seeds; seed++ {
			t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { playSeed(t, seed) })
		}
	})
	for pair := range slices.Chunk(overStickyKW, 2) { // one seed alone loses by chance about once in 64
		assert.Positive(t, pair[0]+pair[1])
	}
	losses := slices.DeleteFunc(overStickyKW, func(kw float64) bool { return kw > 0 })
	assert.LessOrEqual(t, len(losses), 3, "chance gives more less than once in 1,000 tries")
	t.Logf("kW in all: %v", cutKW)
	assert.Greater(t, cutKW[virtual.ShippedPolicy], 0.81*cutKW["none"])
	assert.Greater(t, cutKW[virtual.ShippedPolicy], 1.2*cutKW["sticky"])
}

func TestAgentsKeepTheirCachesThroughACutOfTheWholeOffer(t *testing.T) {
	t.Parallel()
	w, err := chats("agents", mix{large: 50, perS: 100, turns: 1, messageTokens: 600}, 1)
	require.NoError(t, err)
	w.withAgents(40, 45, 1)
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

func TestASmallCutIsNotTooDeepSoonAfterManyAgentsStart(t *testing.T) {
	t.Parallel()
	w, err := chats("agents", mix{large: 100, perS: 250, turns: 1, messageTokens: 600}, 1)
	require.NoError(t, err)
	w.withAgents(100, 6, 1)
	s, err := w.scenario(t.TempDir())
	require.NoError(t, err)
	s.Events[0].AtS, s.Events[0].Curtail.CutKW, s.Events[0].Curtail.ForS, s.DurationS = 60, 18, 60, 120
	report, err := virtual.Run(t.Context(), s, virtual.Options{Blocks: w.blocks})
	require.NoError(t, err)
	assert.True(t, report.Passed && report.Commands[0].Firm, report.Summary())
	assert.False(t, report.Commands[0].TooDeep, report.Summary())
}
