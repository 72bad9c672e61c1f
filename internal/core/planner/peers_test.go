package planner_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/longtest"
)

func newPeeredSite() *site {
	s := newSite()
	s.SetPeers(fleet.Location{Site: "south-1", Area: "south"}, []fleet.Location{{Site: "east-1", Area: "east"}})
	s.run(10)
	return s
}

// grantedPerS asks for far more than fits.
func (s *site) grantedPerS(t *testing.T, from, model string) (float64, string) {
	t.Helper()
	load := forecast.Load{Requests: 1e4, PrefillTokens: 1e7, Positions: 5e9, Tokens: 3e6, KVReads: 3e9}
	ask := lease.Ask{SentS: s.nowS, Pools: []lease.Demand{{Pool: fleet.Large, Models: []lease.Model{{Name: model}}, Load: load, Need: 1}}}
	grant, answered := s.Asked(s.nowS, from, &ask)
	require.True(t, answered)
	if len(grant.Pools) == 0 {
		return 0, grant.Reason
	}
	return grant.Pools[0].Load.Requests, grant.Reason
}

func TestASiteGrantsOnlyItsSpareRoomAndNoneInACut(t *testing.T) {
	s := newPeeredSite()
	perS, _ := s.grantedPerS(t, "east-1", "")
	assert.InDelta(t, 450, perS, 350, "90 instances hold some hundreds a second")
	assert.Empty(t, s.last.Plan.Away)

	for reason, ask := range map[string][2]string{"does not list": {"north-1", ""}, "and this site's has": {"east-1", "other"}} {
		perS, why := s.grantedPerS(t, ask[0], ask[1])
		assert.Zero(t, perS)
		assert.Contains(t, why, reason)
	}
	s.command(5, 100)
	s.run(1)
	perS, _ = s.grantedPerS(t, "east-1", "")
	assert.Zero(t, perS)
	assert.Empty(t, s.last.Plan.Hosted)
}

func TestForecastsStayNumbersLongAfterWorkHasStoppedLeaving(t *testing.T) {
	longtest.Only(t)
	s := newPeeredSite()
	left := report.Arrivals{Class: "large", Where: report.Left, Requests: 20, PromptTokens: 2e4, PrefillTokens: 2e4, AnswerTokens: 6e3}
	s.router = &report.Router{Name: "router", Fleet: &report.Fleet{Arrivals: []report.Arrivals{left}}}
	s.run(10)
	s.router, s.perTick = nil, 0
	for range 400 {
		s.run(10)
		require.False(t, math.IsNaN(s.last.Status.AvailableKW+s.last.Status.ReadinessKW), "at %.0f s", s.nowS)
	}
}

// Routers would decline those requests, so a lease would put a cut on offer that cannot be made.
func TestAPeerWhoseClassDiffersSaysSoAndGrantsNoRoomForIt(t *testing.T) {
	sender := newPeeredSite()
	sender.router = &report.Router{Name: "router", Fleet: &report.Fleet{Arrivals: []report.Arrivals{
		{Class: "large", Where: report.Movable, Requests: 100, PromptTokens: 1e5, PrefillTokens: 1e5, AnswerTokens: 3e4},
		{Class: "flex", Where: report.Movable, Requests: 1, PromptTokens: 1e3, PrefillTokens: 1e3, AnswerTokens: 300},
	}}}
	sender.run(2)
	for _, test := range []struct {
		class    string
		change   func(*lease.Class)
		mismatch string
		granted  bool
	}{
		{"large", func(*lease.Class) {}, "^$", true},
		{"large", func(c *lease.Class) { c.PerTokenMs = 40 }, "class large has a per_token_ms of 50, and this site's has 40", false},
		{"large", func(c *lease.Class) { c.Name = "coder" }, "no class coder", false},
		{"flex", func(c *lease.Class) { c.Name = "rare" }, "no class rare", true},
	} {
		ask := sender.Asks(sender.nowS)[0]
		demand := &ask.Pools[0]
		demand.Need = 1
		at := slices.IndexFunc(demand.Classes, func(c lease.Class) bool { return c.Name == test.class })
		require.GreaterOrEqual(t, at, 0)
		test.change(&demand.Classes[at])
		host := newPeeredSite()
		grant, _ := host.Asked(host.nowS, "east-1", &ask)
		assert.Regexp(t, test.mismatch, grant.Mismatch)
		assert.Equal(t, test.granted, len(grant.Pools) > 0 && grant.Pools[0].Load.Requests > 0, test.mismatch)
	}
}
