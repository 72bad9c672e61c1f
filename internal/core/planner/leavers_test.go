package planner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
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
