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
	report := called(t, seeded(t, "production", 0.04, 40), 60, scenario.Command{OfferShare: 0.25, ForS: 45})
	c := report.Commands[0]
	require.Greater(t, c.At10KW, c.CutKW)
	knownbug.Expect(t, "X4792", func(t knownbug.T) { assert.True(t, c.Firm, report.Summary()) })
}

func TestStatusIsNotAheadOfTheFirstHalfSecondOfASteepCut(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{108, 109, 120} {
		report := called(t, seeded(t, "workloads/patel", 0.2, seed), 65.86346821665911, scenario.Command{CutKW: 350, ForS: 2})
		assert.Empty(t, overstatements(report), "seed %d", seed)
	}
}

// Any change of timing may move this to another seed.
func TestStatusIsNeverAheadOfASteepCut(t *testing.T) {
	t.Parallel()
	report := called(t, seeded(t, "workloads/patel", 0.2, 113), 65.86346821665911, scenario.Command{CutKW: 350, ForS: 2})
	knownbug.Sometimes(t, "X4793", func(t knownbug.T) { assert.Empty(t, overstatements(report)) })
}
