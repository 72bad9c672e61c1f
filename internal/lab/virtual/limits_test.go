//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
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

func TestALimitIsKeptWithNoControllerAsTrafficTriples(t *testing.T) {
	t.Parallel()
	const limitKW = 225
	for _, commanded := range []bool{false, true} {
		s, seen := load(t, "larkspur-peak", 0.04), &witness{}
		s.Traffic.Rate, s.LimitKW, s.DurationS = s.Traffic.Rate/2.5, limitKW, 90
		s.Events = []scenario.Event{{AtS: 45, Kill: scenario.Targets{"controllers"}}, {AtS: 65, Surge: 3}}
		if commanded {
			s.LimitKW, s.Events = 0, append(s.Events, scenario.Event{AtS: 20, Curtail: &scenario.Command{LimitKW: limitKW, ForS: 70}})
		}
		require.NoError(t, s.Complete())
		report, err := virtual.Run(t.Context(), s, virtual.Options{Sink: seen, StopAtEnd: true})
		require.NoError(t, err)
		assert.Less(t, max(seen.meanKW(70, 80), seen.meanKW(80, 90)), float64(limitKW), "commanded: %v", commanded)
		assert.Zero(t, report.Requests.Late+report.Requests.Refused)
	}
}

func TestALimitThatNobodySteersLeavesAScheduledCutItsBaseline(t *testing.T) {
	t.Parallel()
	s := load(t, "larkspur-peak", 0.04)
	s.Traffic.Rate, s.LimitKW, s.DurationS = s.Traffic.Rate/2.5, 225, 145
	s.Events = []scenario.Event{
		{AtS: 50, Curtail: &scenario.Command{CutKW: 25, ForS: 45, StartInS: 50}}, {AtS: 55, Kill: scenario.Targets{"controllers"}},
	}
	require.NoError(t, s.Complete())
	assert.Greater(t, deliveredShare(play(t, s)), 0.9)
}
