package planner_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestForecastsStayNumbersAtASiteThatHasLongBeenIdle(t *testing.T) {
	s := newSite()
	s.amend = func(_ int, state *report.Instance) { state.KVTokens = uint32(1000 * len(state.Running)) }
	s.run(10)
	s.perTick = 0
	for range 250 {
		s.run(10)
		require.False(t, math.IsNaN(s.last.Status.AvailableKW+s.last.Status.ReadinessKW), "at %.0f s", s.nowS)
	}
}

// Half of the machines are on the feed, whose ceiling allows ten of them to be busy. The other half has room for all the traffic.
func TestAFeedKeepsItsCeilingWhenTrafficComesToAQuietSite(t *testing.T) {
	for _, quietPerTick := range []int{0, 1} {
		s := newSite()
		for m := range machines / 2 {
			s.roster.Members[m].Labels = map[string]string{"ups": "a"}
		}
		limitKW := machines/2*s.profile.IdleW/1000 + 10*busyKW
		s.Planner = planner.New(planner.Settings{
			Classes: fleet.DefaultClasses(), Site: model.Site{CoolingLagS: 120, MeterDelayS: 2},
			Feeds: []fleet.Feed{{Name: "a", Labels: map[string][]string{"ups": {"a"}}, LimitKW: limitKW}},
		})
		s.SetRoster(s.roster)
		s.perTick = quietPerTick
		s.run(60)

		s.perTick = 20
		peakKW := 0.0
		for range 100 {
			s.run(plan.PeriodS)
			feedKW := 0.0
			for m := range machines / 2 {
				feedKW += s.watts(m) / 1000
			}
			peakKW = max(peakKW, feedKW)
		}
		assert.LessOrEqual(t, peakKW, limitKW, "after %d requests a tick", quietPerTick)
	}
}

func TestAFeedsStandingLimitDoesNotBindWhileALowerCeilingIsReleased(t *testing.T) {
	s := newSiteWithAFeed(1000)
	limitKW := machines/2*s.profile.IdleW/1000 + 3*busyKW
	s.SetFeedOrders([]plan.FeedOrder{{CommandID: "row", Feed: "a", LimitKW: limitKW, StartS: s.nowS, EndS: s.nowS + 30, ReleaseS: 60}})
	s.run(30)
	for range 30 {
		s.run(1)
		require.Empty(t, s.last.Status.Binding)
	}
}

func TestASilentMachineComesBackCappedIfPlansStopUnderItsFeedsCeiling(t *testing.T) {
	for busy, want := range map[float64]plan.Role{10: plan.Capped, 1000: plan.Open} {
		s := newSiteWithAFeed(busy)
		s.silent[0] = true
		s.run(10)
		require.Equal(t, plan.Out, s.last.Plan.Roles[0])
		assert.Equal(t, want, s.held.Role(s.nowS+60, s.roster.Numbering, 0))
	}
}

// newSiteWithAFeed has half of its machines on the feed a, whose limit allows so many of them to be busy.
func newSiteWithAFeed(busy float64) *site {
	s := newSite()
	for m := range machines / 2 {
		s.roster.Members[m].Labels = map[string]string{"ups": "a"}
	}
	feed := fleet.Feed{Name: "a", Labels: map[string][]string{"ups": {"a"}}, LimitKW: machines/2*s.profile.IdleW/1000 + busy*busyKW}
	s.Planner = planner.New(planner.Settings{Classes: fleet.DefaultClasses(), Feeds: []fleet.Feed{feed}})
	s.SetRoster(s.roster)
	s.run(30)
	return s
}

func TestJobsArePacedFromTheFirstAtAFeedsCeiling(t *testing.T) {
	assert.Nil(t, newSiteWithAFeed(1000).held.Waiting(fleet.Large))
	waiting := newSiteWithAFeed(10).held.Waiting(fleet.Large)
	require.NotNil(t, waiting)
	assert.True(t, waiting.Paced)
}
