//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// called plays a scenario with one command in place of its events, and ends with that command.
func called(t *testing.T, s *scenario.Scenario, atS float64, command scenario.Command) *score.Report {
	t.Helper()
	s.DurationS, s.Events = atS+command.ForS, []scenario.Event{{AtS: atS, Curtail: &command}}
	require.NoError(t, s.Complete())
	report, err := virtual.Run(t.Context(), s, virtual.Options{StopAtEnd: true})
	require.NoError(t, err)
	require.Len(t, report.Commands, 1, "nothing was on offer")
	return report
}

func TestASmallPartOfTheOfferIsFirmThroughABurst(t *testing.T) {
	t.Parallel()
	budget := knownbug.AtRate(t, "X4792", knownbug.Rate{Missed: 1, Of: 100})
	for seed := uint64(31); seed <= 40; seed++ {
		report := called(t, seeded(t, "production", 0.04, seed), 60, scenario.Command{OfferShare: 0.25, ForS: 45})
		c := report.Commands[0]
		assert.Greater(t, c.MeanKW, c.CutKW, "seed %d", seed)
		assert.Less(t, c.LongestDipS, 1.0, "seed %d", seed)
		budget.Count(!c.Firm, report.Summary())
	}
}

func TestStatusIsNotAheadOfTheFirstHalfSecondOfASteepCut(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{108, 109, 113, 120} {
		report := called(t, seeded(t, "workloads/patel", 0.2, seed), 65.86346821665911, scenario.Command{CutKW: 350, ForS: 2})
		assert.Empty(t, overstatements(report), "seed %d", seed)
	}
}
