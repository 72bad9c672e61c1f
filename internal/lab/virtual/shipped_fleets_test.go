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
}

func TestEveryShippedFaultInAFleetKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("../../../scenarios/fleet/faults/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			m, err := scenario.LoadMultiSite(path)
			require.NoError(t, err)
			m.Scale = 0.04
			require.NoError(t, m.Complete())
			report := playFleet(t, m, "", virtual.Options{NoHistory: true})
			most := knownFleetViolations[filepath.Base(path)]
			for _, found := range report.Violations {
				assert.LessOrEqual(t, found.Count, most[found.Kind], found)
			}
			assert.Empty(t, overstatements(&score.Report{Violations: slices.Clone(report.Violations)}))
			if most != nil {
				knownbug.Sometimes(t, "F1", func(t knownbug.T) { assert.Empty(t, report.Violations) })
			}
		})
	}
}
