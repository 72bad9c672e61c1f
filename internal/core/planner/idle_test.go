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
	s := newSite()
	for m := range machines / 2 {
		s.roster.Members[m].Labels = map[string]string{"ups": "a"}
	}
	feed := fleet.Feed{Name: "a", Labels: map[string][]string{"ups": {"a"}}, LimitKW: 10_000}
	s.Planner = planner.New(planner.Settings{Classes: fleet.DefaultClasses(), Feeds: []fleet.Feed{feed}})
	s.SetRoster(s.roster)
	s.run(30)
	limitKW := machines/2*s.profile.IdleW/1000 + 3*busyKW
	s.SetFeedOrders([]plan.FeedOrder{{CommandID: "row", Feed: "a", LimitKW: limitKW, StartS: s.nowS, EndS: s.nowS + 30, ReleaseS: 60}})
	s.run(30)
	for range 30 {
		s.run(1)
		require.Empty(t, s.last.Status.Binding)
	}
}
