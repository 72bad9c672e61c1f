//go:build long

package virtual_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// knownFleetViolations bounds what known bugs may cause among a scenario's 325,000 requests. Status may err only low.
var knownFleetViolations = map[string]map[score.Kind]int{
	"called-site-cut-off.yaml":  {score.UnavoidableGap: 10, score.Late: 10, score.Dishonest: 2},
	"receiver-loses-power.yaml": {score.UnavoidableGap: 30, score.Late: 20},
	"cut-off-in-a-hold.yaml":    {score.UnavoidableGap: 3},
	"some-links-lost.yaml":      {score.UnavoidableGap: 3},
	// The scorer calls a gap unavoidable only if the fault names the engine's side, so the other side's long contexts count as late.
	"site-is-split.yaml": {score.UnavoidableGap: 3, score.Late: 2},
}

// mostOverS bounds by how much such a gap outlasts its reading. The goal is 0.5 s, but one silent link is borne for 0.7.
var mostOverS = map[string]float64{"cut-off-in-a-hold.yaml": 0.75, "some-links-lost.yaml": 1.2, "site-is-split.yaml": 1.2}

// fleetViolationRates are how often some of those scenarios have any.
var fleetViolationRates = map[string]knownbug.Rate{
	"called-site-cut-off.yaml":  {Missed: 18, Of: 24},
	"receiver-loses-power.yaml": {Missed: 24, Of: 24},
}

func TestEveryShippedFaultInAFleetKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("../../../scenarios/fleet/faults/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	scaled := func(t *testing.T, path string) *scenario.MultiSite {
		m, err := scenario.LoadMultiSite(path)
		require.NoError(t, err)
		m.Scale = 0.04
		require.NoError(t, m.Complete())
		return m
	}
	for _, path := range paths {
		name := filepath.Base(path)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := playFleet(t, scaled(t, path), "", virtual.Options{NoHistory: true})
			for _, found := range report.Violations {
				assert.LessOrEqual(t, found.Count, knownFleetViolations[name][found.Kind], found)
			}
			if boundS, bounded := mostOverS[name]; bounded {
				assert.LessOrEqual(t, report.Sites[0].Report.Moves.WorstOverS, boundS)
			}
			assert.Empty(t, overstatements(&score.Report{Violations: slices.Clone(report.Violations)}))
		})
		if _, measured := fleetViolationRates[name]; !measured {
			continue
		}
		t.Run("the rate in "+name, func(t *testing.T) {
			t.Parallel()
			m := scaled(t, path)
			knownbug.Sometimes(t, "F1", fleetViolationRates[name], func(seed uint64) bool {
				m.Seed = seed
				return len(playFleet(t, m, "", virtual.Options{NoHistory: true}).Violations) > 0
			})
		})
	}
}
