package planner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/knownbug"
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

// overlap is a site with no meter, whose first machines can have a second gate that sees the first one's requests as foreign.
type overlap struct{ *site }

const overlapped = 30

func newOverlap(known bool) *overlap {
	o := &overlap{site: newSite()}
	for m := range overlapped {
		if o.roster.Members[m].Hardware = uint64(m + 1); known {
			o.roster.Members[m].Engines = uint64(m + 1)
		}
	}
	o.Planner, o.meter = newPlanner(o.roster), noMeter
	o.run(40)
	return o
}

func (o *overlap) startNew() {
	for m := range overlapped {
		gate := o.roster.Members[m].Gate
		gate.Name = fmt.Sprint("new-", m)
		o.roster = o.roster.Join(gate)
	}
	o.SetRoster(o.roster)
	o.beforeStep = func() {
		for m := range overlapped {
			o.Gate(o.nowS, report.Gate{Name: fmt.Sprint("new-", m), Instances: []report.Instance{{Up: true, Foreign: len(o.ages[m])}}})
		}
	}
}

// stopOld leaves the engines at the work that they had.
func (o *overlap) stopOld() {
	for m := range overlapped {
		o.silent[m] = true
	}
}

func (o *overlap) retireOld() {
	roster := o.roster
	for m := range overlapped {
		roster = roster.Leave(fmt.Sprint("gate-", m))
	}
	o.SetRoster(roster)
}

func checkBaselineOfAnOverlap(t assert.TestingT, known bool) {
	o := newOverlap(known)
	wantKW := o.trueKW()
	o.startNew()
	o.run(35)
	baselineKW, _ := o.BaselineKW(o.nowS, plan.DefaultBaselineS)
	assert.InEpsilon(t, wantKW, baselineKW, 0.03, "what is counted twice would pass for a cut once the old gates go")
}

func checkCeilingOverAnOverlap(t assert.TestingT, known, newLeader bool) {
	o := newOverlap(known)
	ceiling := func() {
		o.command(-300, 1000)
		o.order.Ceiling = true
		o.run(3)
	}
	if newLeader {
		ceiling()
	}
	o.startNew()
	o.run(8)
	if newLeader {
		o.succeed()
	} else {
		ceiling()
	}
	o.stopOld()
	o.run(20)
	o.retireOld()
	o.run(20)
	assert.InEpsilon(t, o.trueKW(), o.last.Status.PowerKW, 0.03, "new leader: %v", newLeader)
}

func TestTwoGatesOfTheSameEnginesPadNoBaseline(t *testing.T) { checkBaselineOfAnOverlap(t, true) }

func TestTwoGatesOfTheSameEnginesCountOnceUnderACeiling(t *testing.T) {
	checkCeilingOverAnOverlap(t, true, false)
	checkCeilingOverAnOverlap(t, true, true)
}

func TestOverlappingGatesInTwoContainersPadNoBaseline(t *testing.T) {
	knownbug.Expect(t, "X4403", func(t knownbug.T) { checkBaselineOfAnOverlap(t, false) })
}

func TestOverlappingGatesInTwoContainersCountOnceUnderACeiling(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		knownbug.Expect(t, "X4402", func(t knownbug.T) { checkCeilingOverAnOverlap(t, false, newLeader) })
	}
}
