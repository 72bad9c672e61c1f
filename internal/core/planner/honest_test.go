package planner_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func noMeter(float64) (float64, bool) { return 0, false }

// succeed hands over to a new leader.
func (s *site) succeed() {
	memory := s.Memory()
	s.Planner = newPlanner(s.roster)
	s.Restore(s.nowS, memory)
}

func TestAMachineThatReplacesOneThatStaysOnAddsItsPower(t *testing.T) {
	for name, c := range map[string]struct {
		newcomer plan.Gate
		adds     bool
	}{
		"another machine":       {plan.Gate{Name: "new", Address: "b:1", Hardware: 2}, true},
		"one of a past release": {plan.Gate{Name: "new", Address: "b:1"}, true},
		"one with its name":     {plan.Gate{Name: "old", Address: "b:1", Hardware: 2}, true},
		"a new pod on it":       {plan.Gate{Name: "new", Address: "b:1", Hardware: 1}, false},
		"itself, rebooted":      {plan.Gate{Name: "new", Address: "a:1", Hardware: 2}, false},
	} {
		for _, ceiling := range []bool{false, true} {
			s := newSite()
			s.Planner, s.meter = newPlanner(s.roster), noMeter
			spare := []plan.Instance{{Pool: "spare", Profile: s.profile}}
			change := func(roster plan.Roster, gate string) {
				s.roster = roster
				s.SetRoster(roster)
				s.beforeStep = func() { s.Gate(s.nowS, report.Gate{Name: gate, Instances: []report.Instance{{Up: true}}}) }
				s.run(8)
			}
			s.run(30)
			change(s.roster.Join(plan.Gate{Name: "old", Address: "a:1", Hardware: 1, Instances: spare}), "old")
			if s.command(30, 100); ceiling { // one that does not bind
				s.order.CutKW, s.order.Ceiling = -30, true
			}
			s.run(8)
			change(s.roster.Leave("old"), "")
			s.succeed()
			c.newcomer.Instances = spare
			change(s.roster.Join(c.newcomer), c.newcomer.Name)

			require.Equal(t, ceiling, s.last.Status.Slack)
			spares := map[bool]float64{false: 1, true: 2}[c.adds]
			assert.InDelta(t, s.trueKW()+spares*s.profile.IdleW/1000, s.last.Status.PowerKW, 0.2, "%s, %v", name, ceiling)
			assert.Equal(t, c.adds, strings.Contains(fmt.Sprint(s.last.Status.PowerWarnings), "may still be on"), name)
		}
	}
}

// With no meter, a leader takes machines that it has never heard to be as busy as the rest.
func TestAGuessAtAbsentMachinesIsNotClaimedAsACut(t *testing.T) {
	const dead = 30
	s := newSite()
	s.meter = noMeter
	for m := range dead {
		s.silent[m], s.ages[m] = true, nil
	}
	s.beforeStep = func() { clear(s.ages[:dead]) }
	s.run(10)
	s.succeed()
	s.run(40)
	trueBaselineKW := s.trueKW()
	s.command(30, 100)
	s.order.Modelled = true
	for _, event := range []func(){func() {}, s.succeed, func() { clear(s.silent); s.beforeStep = nil }} {
		event()
		s.run(15)
		assert.Less(t, s.last.Status.DeliveredKW, trueBaselineKW-s.trueKW()+1)
		assert.Greater(t, s.last.Status.DeliveredKW+s.last.Status.UncertaintyKW, trueBaselineKW-s.trueKW()-1)
		assert.Equal(t, planner.Holding, s.last.Status.State)
	}
}

func TestEnginesThatAGateIsTestingCountInFull(t *testing.T) {
	s := newSite()
	s.meter = noMeter
	for m := range 10 {
		s.foreign[m] = 1
	}
	s.amend = func(m int, state *report.Instance) {
		if m < 10 {
			*state = report.Instance{Foreign: 1, ModelW: float32(s.profile.IdleW)}
		}
	}
	s.run(10)
	assert.InDelta(t, s.trueKW(), s.last.Status.PowerKW, 1)
}

func TestLateSensorsOfStoppingGatesDoNotLowerTheEstimate(t *testing.T) {
	const stopping = 1
	s := newSite()
	stoppedS := s.nowS
	s.amend = func(m int, state *report.Instance) {
		if m >= stopping {
			return
		}
		s.ages[m], *state = nil, report.Instance{ModelW: float32(s.profile.IdleW), MeasuredW: float32(s.profile.IdleW)}
		if s.nowS < stoppedS+4 {
			state.MeasuredW = float32(s.profile.DecodeW(1))
		}
	}
	s.run(4)
	for range 30 {
		s.run(plan.PeriodS)
		require.Greater(t, s.last.Status.PowerKW, s.trueKW()-0.2, "after %.1f s", s.nowS-stoppedS)
	}
}

func TestAReturningGatesTestsDoNotExplainARiseInItsSilence(t *testing.T) {
	const away, otherKW = 10, 10
	s := newSite()
	cutKW := s.command(80, 100)
	s.run(15)
	var idle []int
	for m := 0; len(idle) < away; m++ {
		if s.last.Plan.Roles[m] == plan.Closed && len(s.ages[m]) == 0 {
			idle, s.silent[m] = append(idle, m), true
		}
	}
	s.run(10)
	s.meter = func(kw float64) (float64, bool) { return kw + otherKW + 1e-6*s.nowS, true }
	s.run(3)
	for _, m := range idle {
		s.silent[m], s.foreign[m] = false, 1
	}
	s.amend = func(m int, state *report.Instance) { state.Up = s.foreign[m] == 0 }
	s.run(1)
	for range 20 {
		s.run(plan.PeriodS)
		require.Less(t, s.last.Status.DeliveredKW, cutKW()-otherKW+3)
	}
}

func TestAHoldThatWasLostIsAnnouncedAgainOnlyOnceItHasLasted(t *testing.T) {
	s := newSite()
	s.command(40, 100)
	s.run(15)
	s.order.CutKW = 60
	s.run(plan.PeriodS)
	require.Equal(t, planner.Short, s.last.Status.State)
	s.order.CutKW = 40
	s.run(2.4)
	assert.Equal(t, planner.Shedding, s.last.Status.State)
	s.run(1)
	assert.Equal(t, planner.Holding, s.last.Status.State)
}

func TestASpellInWhichTheLeaderHeardNobodyTakesNothingFromACut(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		s := newSite()
		s.meter, s.router = noMeter, &report.Router{Name: "router"}
		s.run(20)
		if newLeader {
			s.succeed()
		}
		s.unheard, s.deaf = true, true
		s.run(10)
		s.unheard, s.deaf = false, false
		clear(s.reporters[:]) // so that they tell of no past
		s.run(10)
		cutKW := s.command(30, 100)
		s.order.Modelled = true
		s.run(15)
		assert.InDelta(t, cutKW(), s.last.Status.DeliveredKW, 2, newLeader)
	}
}

func TestASlowMetersBaselineHasWhatHungEnginesDraw(t *testing.T) {
	const hung, periodS = 10, 15
	for _, spinning := range []bool{true, false} {
		s := newSite()
		extraKW, shownKW, shownAtS := 0.0, 0.0, 0.0
		s.meter = func(kw float64) (float64, bool) {
			if s.nowS >= shownAtS+periodS-0.1 {
				shownKW, shownAtS = kw+extraKW+1e-6*s.nowS, s.nowS
			}
			return shownKW, true
		}
		s.run(4 * periodS)
		s.amend = func(m int, state *report.Instance) {
			if m < hung {
				s.ages[m], *state = nil, report.Instance{Hung: true, ModelW: float32(s.profile.IdleW)}
			}
		}
		if spinning {
			extraKW = hung * busyKW
		}
		s.run(plan.DefaultBaselineS + periodS + 3)
		for range 2 * periodS {
			s.run(1)
			require.InDelta(t, s.trueKW()+extraKW, s.last.Status.BaselineKW, 1.5, "%v, at %.0f s", spinning, s.nowS)
		}
	}
}

func TestTheOfferAllowsForWhatAMeterFirstShowsInACut(t *testing.T) {
	s := newSite()
	s.Planner, s.meter = newPlanner(s.roster), noMeter
	s.run(40)
	s.command(10, 100)
	s.order.Modelled, s.order.NextBaselineKW = true, s.order.BaselineKW
	s.run(15)
	offerKW := s.last.Status.AvailableKW
	s.meter = func(kw float64) (float64, bool) { return kw + 40 + 1e-6*s.nowS, true }
	s.run(15)
	assert.InEpsilon(t, offerKW, s.last.Status.AvailableKW, 0.15)
}
