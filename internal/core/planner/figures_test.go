package planner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

func TestEachFigureHasNoMargin(t *testing.T) {
	s := newSite()
	require.Zero(t, s.last.Status.Figures)
	cutKW := s.command(40, 100)
	s.run(2)
	forecastKW := s.last.Status.ForecastCutKW
	require.InDelta(t, 8, s.last.Status.ForecastInS, 1e-6)
	s.run(8)
	assert.InDelta(t, cutKW(), forecastKW, 4)

	s.run(20)
	status := s.last.Status
	assert.InDelta(t, cutKW(), status.OwnCutKW, 1)
	assert.InDelta(t, 0.03*cutKW(), status.OwnCutErrorKW, 0.2)
	assert.InDelta(t, cutKW(), *status.MeteredCutKW, 2)
	assert.InDelta(t, 2.7, *status.MeteredAgeS, 0.6)
}

func TestOtherLoadMovesOnlyTheMeteredCut(t *testing.T) {
	for _, stepKW := range []float64{15, -15} {
		s := newRecorded(t)
		s.otherKW = 30
		s.run(60)
		beforeKW := s.trueKW()
		s.cut("cut", 30)
		s.run(20)
		s.otherKW += stepKW
		s.run(30)
		status, ownKW := s.last.Status, beforeKW-s.trueKW()
		assert.InDelta(t, ownKW, status.OwnCutKW, 2, stepKW)
		assert.InDelta(t, ownKW-stepKW, *status.MeteredCutKW, 2, stepKW)
		assert.InDelta(t, min(ownKW, ownKW-stepKW), status.DeliveredKW, 2, "delivered is the lesser: %v", stepKW)
	}
}

func TestHoldingWaitsForAWorkingMeter(t *testing.T) {
	s := newSite()
	s.command(40, 100)
	for s.run(plan.PeriodS); s.last.Status.State != planner.Holding; s.run(plan.PeriodS) {
		require.Equal(t, planner.Shedding, s.last.Status.State)
		require.Empty(t, s.last.Status.Evidence)
	}
	assert.Equal(t, planner.MeterAndEngines, s.last.Status.Evidence)
	assert.GreaterOrEqual(t, *s.last.Status.MeteredCutKW, 0.9*40)

	s.meter = noMeter
	s.run(20)
	assert.Equal(t, planner.Holding, s.last.Status.State)
	assert.Equal(t, planner.Engines, s.last.Status.Evidence)
	assert.Greater(t, *s.last.Status.MeteredAgeS, 20.0)
}

func TestWithNoMeterThereIsNoMeteredCut(t *testing.T) {
	s := newSite()
	s.Planner, s.meter = newPlanner(s.roster), noMeter
	s.run(40)
	require.Empty(t, s.last.Status.PowerWarnings)
	s.command(40, 100)
	s.run(15)
	assert.Nil(t, s.last.Status.MeteredCutKW)
	assert.Equal(t, planner.Engines, s.last.Status.Evidence)
}

func TestAMeterThatHasNeverAnsweredIsWarnedOf(t *testing.T) {
	s := newSite()
	s.Planner, s.meter = planner.New(planner.Settings{Classes: fleet.DefaultClasses(), Site: model.Site{Metered: true}}), noMeter
	s.SetRoster(s.roster)
	s.run(1)
	require.Empty(t, s.last.Status.PowerWarnings, "it has had no time yet")
	s.run(6)
	assert.Contains(t, fmt.Sprint(s.last.Status.PowerWarnings), "the facility meter gives no reading")
}

// The meter is down while 60 kW of other load may come on, and a baseline is given that has it.
func TestAGivenBaselineThatOnlyTheModelDisputedStandsOnceTheMeterBearsItOut(t *testing.T) {
	for name, c := range map[string]struct {
		unseenKW, laterKW float64
		stands            bool
	}{
		"borne out": {unseenKW: 60, stands: true}, "the model was right": {}, "half of it came on": {unseenKW: 30},
		"it came on after the meter was back": {laterKW: 60},
	} {
		s := newRecorded(t)
		meter := s.meter
		s.meter, s.otherKW = noMeter, c.unseenKW
		s.run(60)
		beforeKW := s.trueKW()
		require.True(t, s.submit(command.Request{ID: "cut", CutKW: new(20.0), ForS: 600, BaselineKW: beforeKW + 60}).Baseline.Disputed)
		s.run(10)
		s.meter = meter
		s.run(20)
		s.otherKW += c.laterKW
		s.run(30)
		assert.Equal(t, c.stands, s.last.Status.BaselineBorneOut, name)
		if cutKW := beforeKW - s.trueKW(); c.stands {
			assert.InDelta(t, 25, cutKW, 5, name)
			assert.InDelta(t, cutKW, s.last.Status.DeliveredKW, 2, name)
			assert.Equal(t, planner.Holding, s.last.Status.State, name)
		} else {
			assert.Greater(t, cutKW, 20+c.unseenKW+c.laterKW, "other load is made up for: %s", name)
		}
	}
}

// Most of the baseline is of a quiet spell, so the cut is short at its deadline.
func TestAShortCutsOwnFigureHasNoMarginAfterAQuietSpell(t *testing.T) {
	s := newSite()
	s.perTick = 1
	s.run(60)
	s.perTick = 20
	s.run(10)
	cutKW := s.command(80, 100)
	s.run(9.8)
	require.Equal(t, planner.Short, s.last.Status.State)
	assert.InDelta(t, cutKW(), s.last.Status.OwnCutKW, 0.5)
	assert.Less(t, s.last.Status.DeliveredKW, 1.1*cutKW())
}

func TestAShortCutsFigureKeepsUpWithASteepFall(t *testing.T) {
	s := newSite()
	cutKW := s.command(200, 100)
	for cutKW() < 110 {
		s.run(plan.PeriodS)
	}
	require.Equal(t, planner.Short, s.last.Status.State)
	assert.InEpsilon(t, cutKW(), s.last.Status.DeliveredKW, 0.1)
	assert.Less(t, s.last.Status.DeliveredKW, cutKW())
}
