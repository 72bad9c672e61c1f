package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestAGateThatReturnsUnderANewNameCountsOnceThoughItsOldOneIsStillListed(t *testing.T) {
	// Two pods on one host may look alike. They are two machines if both report.
	for spares, reporting := range map[float64][]string{1: {"new"}, 2: {"old", "new"}} {
		s := newSite()
		s.Planner, s.meter = newPlanner(s.roster), noMeter
		spare, gates := []plan.Instance{{Pool: "spare", Profile: s.profile}}, []string{"old"}
		s.beforeStep = func() {
			for _, gate := range gates {
				s.Gate(s.nowS, report.Gate{Name: gate, Instances: []report.Instance{{Up: true}}})
			}
		}
		roster := s.roster.Join(plan.Gate{Name: "old", Address: "a:1", Hardware: 1, Instances: spare})
		s.SetRoster(roster)
		s.run(30)
		s.command(-30, 100)
		s.order.Ceiling, gates = true, reporting
		s.run(8)
		roster = roster.Join(plan.Gate{Name: "new", Address: "b:1", Hardware: 1, Instances: spare})
		s.SetRoster(roster)
		s.run(8)
		assert.InDelta(t, s.trueKW()+spares*s.profile.IdleW/1000, s.last.Status.PowerKW, 0.2, reporting)
		s.SetRoster(roster.Leave("old"))
		s.run(8)
		assert.InDelta(t, s.trueKW()+s.profile.IdleW/1000, s.last.Status.PowerKW, 0.2, "once the old one has gone: %v", reporting)
	}
}

func TestOneOfTwoLikePodsThatStopsInACommandStillCounts(t *testing.T) {
	s := newSite()
	s.Planner, s.meter = newPlanner(s.roster), noMeter
	spare, gates := []plan.Instance{{Pool: "spare", Profile: s.profile}}, []string{"a", "b"}
	s.beforeStep = func() {
		for _, gate := range gates {
			s.Gate(s.nowS, report.Gate{Name: gate, Instances: []report.Instance{{Up: true}}})
		}
	}
	s.SetRoster(s.roster.Join(plan.Gate{Name: "a", Hardware: 1, Instances: spare}, plan.Gate{Name: "b", Hardware: 1, Instances: spare}))
	s.run(30)
	s.command(30, 100)
	s.run(8)
	gates = gates[1:]
	s.run(8)
	assert.InDelta(t, s.trueKW()+2*s.profile.IdleW/1000, s.last.Status.PowerKW, 0.2)
}
