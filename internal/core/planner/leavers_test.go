package planner_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

// The limit is under the machines' idle power, so it is passed for as long as they are on, in the roster or not.
func TestMachinesThatLeaveMakeNoRoomUnderAnUnmeteredLimit(t *testing.T) {
	const limitKW = 45
	for name, settings := range map[string]planner.Settings{
		"site": {LimitKW: limitKW},
		"feed": {Feeds: []fleet.Feed{{Name: "a", Labels: map[string][]string{"ups": {"a"}}, LimitKW: limitKW}}},
	} {
		t.Run(name, func(t *testing.T) {
			settings.Classes, settings.Site = fleet.DefaultClasses(), model.Site{CoolingLagS: 120, MeterDelayS: 2}
			s := newSite()
			for m := range machines {
				s.roster.Members[m].Labels = map[string]string{"ups": "a"}
			}
			s.Planner, s.meter, s.perTick = planner.New(settings), noMeter, 0
			s.SetRoster(s.roster)
			s.run(30)
			whole := s.roster
			for m := range 20 {
				s.silent[m], s.roster = true, s.roster.Leave(fmt.Sprint("gate-", m))
			}
			succeed := func() {
				memory := s.Memory()
				s.Planner = planner.New(settings)
				s.SetRoster(s.roster)
				s.Restore(s.nowS, memory)
			}
			for step, change := range []func(){func() { s.SetRoster(s.roster) }, succeed, func() { clear(s.silent); s.SetRoster(whole) }} {
				change()
				for range 50 {
					s.run(plan.PeriodS)
					require.InDelta(t, s.trueKW()-limitKW, s.last.Status.InForce[0].ShortfallKW, 0.5, "step %d", step)
				}
				assert.Equal(t, step < 2, len(s.last.Status.PowerWarnings)+len(s.last.Status.LimitWarnings) > 1, "status tells of the leavers")
			}
		})
	}
}

func TestOnlyAPodThatMayHaveALeaversAcceleratorsTakesItsPlace(t *testing.T) {
	// All pods are on one host. Each turn names those that then run, and one that is named in capitals has UUIDs.
	for name, c := range map[string]struct {
		turns   []string
		counted float64
	}{
		"its neighbour stays":               {[]string{"a b", "b"}, 2},
		"its neighbour is replaced later":   {[]string{"a b", "b", "", "c"}, 2},
		"one pod comes after two":           {[]string{"a b", "", "c"}, 2},
		"two pods come after two":           {[]string{"a b", "", "c d"}, 2},
		"a successor is followed by a loss": {[]string{"a b", "b", "b c", "c"}, 2},
		"the newcomer ran beside it":        {[]string{"a", "a b", "b"}, 2},
		"the newcomer has other UUIDs":      {[]string{"A", "", "B"}, 2},
		"the newcomer has no UUIDs":         {[]string{"A", "", "b"}, 1},
	} {
		for _, leaderChanges := range []bool{false, true} {
			s := newSite()
			s.Planner, s.meter = newPlanner(s.roster), noMeter
			var running []string
			s.beforeStep = func() {
				for _, pod := range running {
					s.Gate(s.nowS, report.Gate{Name: pod, Instances: []report.Instance{{Up: true}}})
				}
			}
			for turn, pods := range c.turns {
				s.roster = s.roster.Leave(slices.DeleteFunc(running, func(pod string) bool { return strings.Contains(pods, pod) })...)
				running = strings.Fields(pods)
				for _, pod := range running {
					spare := plan.Instance{Pool: "spare", Profile: s.profile, Accelerators: plan.NumberedAccelerators(pod, 4)}
					s.roster = s.roster.Join(plan.Gate{Name: pod, Hardware: 1, Identified: pod < "a", Instances: []plan.Instance{spare}})
				}
				s.SetRoster(s.roster)
				if s.run(3); turn == 0 {
					s.command(-30, 100)
					s.order.Ceiling = true
					s.run(1)
				}
				if leaderChanges {
					s.succeed()
				}
			}
			s.run(3)
			assert.InDelta(t, s.trueKW()+c.counted*s.profile.IdleW/1000, s.last.Status.PowerKW, 0.2, "%s, %v", name, leaderChanges)
		}
	}
}

func TestAGateThatHidesForeignWorkAsItLeavesAddsNothingToACut(t *testing.T) {
	const leavers = 10
	s := newSite()
	for m := machines - leavers; m < machines; m++ {
		s.foreign[m] = 1
	}
	s.Planner, s.meter = newPlanner(s.roster), noMeter
	s.run(40)
	cutKW := s.command(30, 100)
	s.run(20)
	s.amend = func(_ int, state *report.Instance) { state.Foreign = 0 }
	s.run(1)
	s.retire(leavers)
	s.run(10)
	assert.InDelta(t, cutKW(), s.last.Status.DeliveredKW, 3)
}

func TestForeignWorkThatEndedBeforeItsGateLeftAddsNothingToMeteredPower(t *testing.T) {
	const leavers = 10
	s := newSite()
	for m := machines - leavers; m < machines; m++ {
		s.foreign[m] = 1
	}
	s.Planner, s.perTick = newPlanner(s.roster), 0
	s.run(40)
	clear(s.foreign)
	s.run(15)
	s.retire(leavers)
	for range 50 {
		s.run(plan.PeriodS)
		require.InEpsilon(t, s.trueKW(), s.last.Status.PowerKW, 0.02)
	}
}

// The second pod has no ids in common with the first. It may serve the same accelerators, or others while the first one's stay on.
func TestGatesThatWereReplacedJustBeforeACeilingCountOnce(t *testing.T) {
	// countedAfter is how far a ceiling's status is under the other machines' cut, in pods' idle power, once each turn's have run.
	countedAfter := func(turns ...string) float64 {
		s := newSite()
		s.Planner, s.meter, s.perTick = newPlanner(s.roster), noMeter, 0
		var running []string
		s.beforeStep = func() {
			for _, pod := range running {
				s.Gate(s.nowS, report.Gate{Name: pod, Instances: []report.Instance{{Up: true}}})
			}
		}
		for _, pods := range turns {
			s.roster = s.roster.Leave(slices.DeleteFunc(running, func(pod string) bool { return strings.Contains(pods, pod) })...)
			running = strings.Fields(pods)
			for _, pod := range running {
				spare := plan.Instance{Pool: "spare", Profile: s.profile, Accelerators: plan.NumberedAccelerators(pod, 4)}
				s.roster = s.roster.Join(plan.Gate{Name: pod, Hardware: 1, Instances: []plan.Instance{spare}})
			}
			s.SetRoster(s.roster)
			s.run(35)
		}
		cutKW := s.command(10, 100)
		s.order.Ceiling = true
		s.run(15)
		return (cutKW() - s.last.Status.DeliveredKW) / (s.profile.IdleW / 1000)
	}
	once, sideBySide := countedAfter("a", "a", "a"), countedAfter("a", "a b", "b")
	assert.InDelta(t, once, countedAfter("a", "", "b"), 0.1, "one stops, and then the next starts")
	require.InDelta(t, once+0.5, sideBySide, 0.6)
	knownbug.Expect(t, "X9401", func(t knownbug.T) { assert.InDelta(t, once, sideBySide, 0.1, "the next starts first") })
}
