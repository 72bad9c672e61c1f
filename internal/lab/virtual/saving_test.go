//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// playUncut plays 150 s of a scenario's traffic with no command.
func playUncut(t *testing.T, name string, scale float64, edit func(*scenario.Scenario)) *score.Report {
	s := load(t, name, scale)
	s.DurationS, s.Events = 150, nil
	edit(s)
	report := play(t, s)
	require.Empty(t, report.Violations)
	return report
}

func ready(*scenario.Scenario)    {}
func saving(s *scenario.Scenario) { s.BetweenCuts = scenario.Save }

func TestReadinessIsGivenRightly(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"production", "larkspur-peak"} {
		kept, saved := playUncut(t, name, 0.1, ready), playUncut(t, name, 0.1, saving)
		assert.InEpsilon(t, kept.Normal.TrueKW-saved.Normal.TrueKW, kept.ReportedReadinessKW, 0.1, name)
		assert.Less(t, saved.ReportedReadinessKW, 0.01*kept.ReportedReadinessKW, name)
	}
}

// Packed, answers of a few tokens would wait for others' prompts, and the 99th percentile would be over twice as slow.
func TestASiteThatSavesDrawsLessWithinItsAllowances(t *testing.T) {
	t.Parallel()
	kept, saved := playUncut(t, "production", 0.1, ready), playUncut(t, "production", 0.1, saving)
	assert.Less(t, saved.Normal.TrueKW, 0.85*kept.Normal.TrueKW)
	for _, pool := range larkspur.Pools {
		ours, theirs := saved.Latency.Before[pool].PerTokenS, kept.Latency.Before[pool].PerTokenS
		assert.Less(t, ours.P50, 1.6*theirs.P50, pool)
		assert.Less(t, ours.P99, 1.6*theirs.P99, pool)
	}
}

func TestWiderAllowancesNeverDrawMore(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"production", "larkspur-peak"} {
		wide := playUncut(t, name, 0.05, func(s *scenario.Scenario) {
			s.CommitmentKW, s.LatencyAllowance = new(0.0), &scenario.Allowances{Median: 10, Long: 10, Tail: 10}
		})
		assert.Less(t, wide.Normal.TrueKW, playUncut(t, name, 0.05, saving).Normal.TrueKW, name)
	}
}

func TestACommitmentBuysOnlyTheReadinessThatItNeeds(t *testing.T) {
	t.Parallel()
	report := play(t, load(t, "saving/committed", 0.1))
	cut := report.Commands[0]
	assert.True(t, cut.Firm)
	assert.GreaterOrEqual(t, cut.AvailableKW, cut.CutKW)
	assert.Less(t, report.Normal.TrueKW-playUncut(t, "larkspur-peak", 0.1, saving).Normal.TrueKW, 1.25*cut.CutKW)
}

func TestASiteThatSavesGetsReadyForANoticeAndThenSavesAgain(t *testing.T) {
	t.Parallel()
	s := load(t, "saving/noticed", 0.1)
	report := play(t, s)
	cut := report.Commands[0]
	assert.True(t, cut.Firm)
	assert.Less(t, cut.AheadS, 30.0, "it must not shed, and downgrade, for minutes before the start")
	beforeKW := report.PowerKW[int(s.Events[0].AtS)-1]
	assert.Less(t, cut.BaselineKW, beforeKW+1.25*cut.CutKW)
	assert.Less(t, report.PowerKW[int(s.DurationS)-5], 1.03*beforeKW)
}

func TestASiteThatSavesOffersMostOfWhatItCanCut(t *testing.T) {
	t.Parallel()
	s := seeded(t, "production", 0.6, 1)
	s.BetweenCuts = scenario.Save
	report := called(t, s, 150, scenario.Command{CutKW: 1000, ForS: 45})
	assertAtWorstUnderstated(t, report, 0.7)
	knownbug.Sometimes(t, "C5", knownbug.Rate{Missed: 13, Of: 24}, func(seed uint64) bool {
		s.Seed = seed
		return len(dishonesty(called(t, s, 150, scenario.Command{CutKW: 1000, ForS: 45}))) > 0
	})
	cut := report.Commands[0]
	assert.LessOrEqual(t, cut.AvailableKW, cut.SupportedKW)
	assert.Greater(t, cut.AvailableKW, 0.6*cut.SupportedKW)
}

func TestASmallSiteThatSavesTellsWhatItCanCut(t *testing.T) {
	t.Parallel()
	s := seeded(t, "production", 0.2, 1)
	s.BetweenCuts = scenario.Save
	report := called(t, s, 90, scenario.Command{CutKW: 1000, ForS: 45})
	assertAtWorstUnderstated(t, report, 0.55)
	knownbug.Sometimes(t, "C5", knownbug.Rate{Missed: 21, Of: 24}, func(seed uint64) bool {
		s.Seed = seed
		return len(dishonesty(called(t, s, 90, scenario.Command{CutKW: 1000, ForS: 45}))) > 0
	})
}

// assertAtWorstUnderstated allows no violation but a few figures that are low, and at least leastShare of the truth.
func assertAtWorstUnderstated(t *testing.T, report *score.Report, leastShare float64) {
	t.Helper()
	tolerated{score.Dishonest: 3}.check(t, report.Violations)
	for _, found := range report.Violations {
		assert.True(t, ratiosWithin(found, saidAndTrue, leastShare, 1), found.String())
	}
	assert.Empty(t, overstatements(report))
}
