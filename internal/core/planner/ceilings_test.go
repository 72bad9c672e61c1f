package planner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

func (s *site) idleKW() float64 { return machines * s.profile.IdleW / 1000 }

// ceiling starts a command that gives a level.
func (s *site) ceiling(limitKW float64) {
	s.command(0, 600)
	s.order.Ceiling, s.order.CutKW = true, s.order.BaselineKW-limitKW
}

func TestACommandedCeilingThatIsShortIsAWarning(t *testing.T) {
	s := newSite()
	s.ceiling(s.trueKW() - 30)
	s.run(40)
	require.Equal(t, planner.Holding, s.last.Status.State)
	assert.Empty(t, s.last.Status.LimitWarnings)

	s.ceiling(s.idleKW() + 1)
	s.run(40)
	status := s.last.Status
	require.Equal(t, planner.Short, status.State)
	assert.Equal(t, []string{fmt.Sprintf("the command %s is %.1f kW short", status.CommandID, status.ShortfallKW)}, status.LimitWarnings)
	assert.Contains(t, status.Reason, "the traffic needs more power")
}

func TestStatusSaysWhenIdlePowerAloneIsOverACeiling(t *testing.T) {
	s := newSite()
	assert.InDelta(t, s.idleKW(), s.last.Status.IdleKW, 1)
	reason := func() string { return fmt.Sprintf("the site draws %.1f kW with no work at all", s.last.Status.IdleKW) }

	s.ceiling(s.idleKW() - 10)
	s.run(5)
	assert.Contains(t, s.last.Status.Reason, reason())

	s.order = nil
	s.Planner = planner.New(planner.Settings{Classes: fleet.DefaultClasses(), Site: model.Site{MeterDelayS: 2}, LimitKW: s.idleKW() - 10})
	s.SetRoster(s.roster)
	s.run(20)
	require.Len(t, s.last.Status.InForce, 1)
	assert.Contains(t, s.last.Status.InForce[0].Reason, reason())
}

func TestWhenTrafficFallsUnderACeilingStatusGivesTheWholeCut(t *testing.T) {
	s := newSite()
	s.ceiling(s.trueKW() - 4)
	s.run(40)
	s.perTick = 1
	s.run(90)
	cutKW := s.order.BaselineKW - s.trueKW()
	require.Greater(t, cutKW, 20.0)
	assert.InEpsilon(t, cutKW, s.last.Status.DeliveredKW, 0.1)
	assert.InEpsilon(t, cutKW, s.last.Status.DeliverableKW, 0.1)
	assert.InEpsilon(t, cutKW, s.last.Status.ForecastCutKW, 0.1)
	assert.LessOrEqual(t, s.last.Status.DeliverableKW, s.last.Status.DeliveredKW)

	// After a rise, rates rest on only the last few seconds, as a large site's always do.
	s.run(300)
	s.perTick = 3
	for range 10 {
		s.run(1)
		assert.Greater(t, s.last.Status.DeliverableKW, 20.0)
	}
}
