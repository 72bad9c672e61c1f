package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

func requireCeilingsHeld(t *testing.T, report *score.Report) {
	t.Helper()
	require.Empty(t, report.Violations)
	require.NotEmpty(t, report.Ceilings)
	assert.Zero(t, report.Requests.Refused)
	for _, c := range report.Ceilings {
		assert.LessOrEqual(t, c.HighestKW, c.LimitKW, c.Name())
	}
}

func TestAFeedsCeilingIsMetMostlyByPlacingWorkElsewhere(t *testing.T) {
	t.Parallel()
	s := load(t, "limits/feeds", 0.1)
	report := play(t, s)
	requireCeilingsHeld(t, report)
	commanded := report.Ceilings[len(report.Ceilings)-1]
	assert.Less(t, commanded.LimitKW, 0.9*commanded.BaselineKW)
	assert.Greater(t, commanded.MeanKW, 0.95*commanded.LimitKW, "no more is shed than the ceiling needs")
	assert.Zero(t, report.Normal.FlexMovedShare)
	beforeKW, afterKW := report.PowerKW[55], report.PowerKW[int(s.DurationS)-2]
	assert.InEpsilon(t, beforeKW, afterKW, 0.02, "the release gives the feed back")
}

func TestACutIsCountedFromUnderAStandingLimit(t *testing.T) {
	t.Parallel()
	report := play(t, load(t, "limits/standing", 0.1))
	requireCeilingsHeld(t, report)
	assert.True(t, report.Commands[0].Firm)
	assert.InEpsilon(t, report.Ceilings[0].LimitKW, report.Commands[0].BaselineKW, 0.03)
}

func TestLimitsAreKeptWithNoController(t *testing.T) {
	t.Parallel()
	s := load(t, "limits/feeds", 0.1)
	s.LimitKW, s.DurationS = 600, 150
	s.Events = append(s.Events, scenario.Event{AtS: 90, Kill: scenario.Targets{"controllers"}})
	require.NoError(t, s.Complete())
	requireCeilingsHeld(t, play(t, s))
}

// The scorer finds a violation if a ceiling is passed with no shortfall in status.
func TestACeilingThatCannotBeMetIsReportedAndRefusesNobody(t *testing.T) {
	t.Parallel()
	s := load(t, "limits/feeds", 0.05)
	s.DurationS, s.Events = 60, nil
	s.Feeds = []scenario.Feed{{Name: "all", Machines: scenario.MachineRange{End: s.Fleet.Machines}, LimitKW: 1}}
	report := play(t, s)
	assert.Empty(t, report.Violations)
	assert.Zero(t, report.Requests.Refused)
	assert.False(t, report.Ceilings[0].Held)
	assert.Greater(t, report.Normal.FlexMovedShare, 0.5, "every lever is pulled first")
}

func TestAFeedsScheduledCeilingStartsWithNoController(t *testing.T) {
	t.Parallel()
	s := load(t, "limits/feeds", 0.1)
	s.DurationS, s.Events[0].AtS, s.Events[0].Curtail.StartInS, s.Events[0].Curtail.ForS = 130, 40, 50, 40
	s.Events = append(s.Events, scenario.Event{AtS: 45, Kill: scenario.Targets{"controllers"}})
	require.NoError(t, s.Complete())
	report := play(t, s)
	commanded := report.Ceilings[len(report.Ceilings)-1]
	require.NotEmpty(t, commanded.CommandID)
	assert.LessOrEqual(t, commanded.HighestKW, commanded.LimitKW)
	assert.Greater(t, commanded.HighestKW, 0.95*commanded.LimitKW, "no more is capped than the ceiling needs")
	assert.Zero(t, report.Requests.Late+report.Requests.Refused)
}
