package router_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// revise gives every router a changed roster.
func (s *site) revise(change func(plan.Roster) plan.Roster) {
	roster := change(*s.routers[0].feed.View().Roster)
	for _, f := range s.routers {
		f.feed.change(func(view *feed.View) { view.Roster = &roster })
	}
}

// awaitIDs returns the ids of the keys' answers, once a router serves them all.
func (s *site) awaitIDs(router int, keys []string) (ids []string) {
	s.t.Helper()
	s.await("every key to be served", func() bool {
		ids = s.idsOf(router, keys)
		return !slices.Contains(ids, "")
	})
	return ids
}

func TestAnswersOutliveTheLossOfAllGatesButOne(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 20, routers: 2})
		s.routers[0].feed.hold(s.onlyLargeOn(0, 0))
		keys, firsts := numbered("order-", 12), []string{}
		for _, key := range keys {
			firsts = append(firsts, s.awaitIDs(0, []string{key})...)
		}
		leaving := []string{s.machines[0].name}
		for _, m := range s.machines[2:] {
			m.kill()
			leaving = append(leaving, m.name)
		}
		s.machines[0].drain()
		<-s.machines[0].stopped
		s.revise(func(roster plan.Roster) plan.Roster { return roster.Leave(leaving...) })
		assert.Equal(t, firsts, s.awaitIDs(1, keys))
	})
}

func TestAStoppingGateWaitsForAnHeirAndStaysInTheRosterMeanwhile(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, routers: 2, clockScale: 0.25})
		old, heir := s.machines[0], s.machines[1]
		s.revise(func(roster plan.Roster) plan.Roster { return roster.Leave(heir.name) })
		keys := numbered("order-", 3)
		firsts := s.awaitIDs(0, keys)
		old.drain()
		s.clock.Sleep(t.Context(), 0.4)
		assert.NotZero(t, old.gate.About(report.About{}).Answers, "controllers drop a stopping gate that has none")
		s.revise(func(roster plan.Roster) plan.Roster { return roster.Join(heir.gate.Declaration()) })
		<-old.stopped
		assert.Zero(t, old.gate.About(report.About{}).Answers)
		s.revise(func(roster plan.Roster) plan.Roster { return roster.Leave(old.name) })
		assert.Equal(t, firsts, s.awaitIDs(1, keys))
	})
}

func TestAnEnrolledGateIsReadyOnlyOnceItIsInTheRoster(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		m := s.machines[0]
		m.gate.Enrolled = true
		assert.NoError(t, m.gate.Ready())
		m.feed.change(func(view *feed.View) { view.Seat = plan.Seat{} })
		assert.ErrorContains(t, m.gate.Ready(), "roster")
	})
}

func TestAGateWithACertificateFileReportsThatItHasHandedOver(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		m := s.machines[0]
		s.awaitIDs(0, []string{"so that it has started"})
		before := m.feed.reports.Load()
		m.drain()
		<-m.stopped
		assert.EqualValues(t, 2, m.feed.reports.Load()-before, "as it begins to drain, and at its end")
	})
}
