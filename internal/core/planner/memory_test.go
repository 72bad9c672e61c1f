package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

func TestAnEditOfTheClassesKeepsWhatStillHolds(t *testing.T) {
	defaults := fleet.DefaultClasses()
	added := defaults[0]
	added.Name, added.Pools = "added", []fleet.Pool{"new"}
	renamed := slices.Clone(defaults)
	renamed[0].Name = "renamed"
	for name, c := range map[string]struct {
		classes   fleet.Classes
		keptShare float64
	}{
		"a class and pool come last":  {slices.Concat(defaults, fleet.Classes{added}), 1},
		"a class and pool come first": {slices.Concat(fleet.Classes{added}, defaults), 1},
		"an unused class goes":        {defaults[:2], 1},
		"the busy class is renamed":   {renamed, 0},
	} {
		s := newSite()
		beforeKW, memory := s.last.Status.AvailableKW, s.Memory()
		for at := range s.roster.Members {
			s.roster.Members[at].Classes = defaults.Names()
		}
		s.Planner = planner.New(planner.Settings{Classes: c.classes, Site: model.Site{CoolingLagS: 120, MeterDelayS: 2}})
		s.SetRoster(s.roster)
		s.Restore(s.nowS, memory)
		s.run(0.2)
		assert.InDelta(t, c.keptShare*beforeKW, s.last.Status.AvailableKW, 0.05*beforeKW, name)
	}
}

func TestTheWaitForALeaderCountsTowardACutsDeadline(t *testing.T) {
	succeed := func(s *site, memory planner.Memory) {
		s.Planner = newPlanner(s.roster)
		s.Restore(memory.AtS, memory)
	}
	for name, c := range map[string]struct {
		outageS float64
		back    func(*site)
		want    planner.State
	}{
		"no outage":          {0, func(*site) {}, planner.Shedding},
		"the leader resumes": {6, func(*site) {}, planner.Short},
		"a stand-in hands over": {6, func(s *site) {
			succeed(s, s.Memory())
			s.run(0.4)
			succeed(s, s.Memory())
		}, planner.Short},
	} {
		s := newSite()
		cutKW := s.last.Status.AvailableKW
		s.leaderless = true
		s.run(c.outageS)
		s.leaderless = false
		c.back(s)
		s.command(cutKW, 60)
		s.run(0.6)
		assert.Equal(t, c.want, s.last.Status.State, name)
	}
}
