package planner_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestAGateThatReturnsUnderANewNameCountsOnceThoughItsOldOneIsStillListed(t *testing.T) {
	// Two pods on one host are two machines if they have different accelerators.
	for spares, reporting := range map[float64][]string{1: {"new"}, 2: {"old", "new"}} {
		s := newSite()
		s.Planner, s.meter = newPlanner(s.roster), noMeter
		spare := func(id float64) []plan.Instance {
			return []plan.Instance{{Pool: "spare", Profile: s.profile, Accelerators: plan.NumberedAccelerators(fmt.Sprint(id), 4)}}
		}
		gates := []string{"old"}
		s.beforeStep = func() {
			for _, gate := range gates {
				s.Gate(s.nowS, report.Gate{Name: gate, Instances: []report.Instance{{Up: true}}})
			}
		}
		roster := s.roster.Join(plan.Gate{Name: "old", Address: "a:1", Hardware: 1, Instances: spare(1)})
		s.SetRoster(roster)
		s.run(30)
		s.command(-30, 100)
		s.order.Ceiling, gates = true, reporting
		s.run(8)
		roster = roster.Join(plan.Gate{Name: "new", Address: "b:1", Hardware: 1, Instances: spare(spares)})
		s.SetRoster(roster)
		s.run(8)
		assert.InDelta(t, s.trueKW()+spares*s.profile.IdleW/1000, s.last.Status.PowerKW, 0.2, reporting)
		s.SetRoster(roster.Leave("old"))
		s.run(8)
		assert.InDelta(t, s.trueKW()+spares*s.profile.IdleW/1000, s.last.Status.PowerKW, 0.2, "once the old one has gone: %v", reporting)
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

const overlapped, otherKW = 30, 100

// newOverlap has gates that declare their accelerators.
func newOverlap() *overlap {
	o := &overlap{site: newSite()}
	for m := range overlapped {
		member := &o.roster.Members[m]
		member.Instances[0].Accelerators = plan.NumberedAccelerators(member.Name, 4)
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

func checkBaselineOfAnOverlap(t *testing.T) {
	o := newOverlap()
	wantKW := o.trueKW()
	o.startNew()
	o.run(35)
	baselineKW, _ := o.BaselineKW(o.nowS, plan.DefaultBaselineS)
	assert.InEpsilon(t, wantKW, baselineKW, 0.03, "the engines count once")
}

func checkCeilingOverAnOverlap(t *testing.T, newLeader bool) {
	o := newOverlap()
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

func TestTwoGatesOfTheSameEnginesPadNoBaseline(t *testing.T) {
	checkBaselineOfAnOverlap(t)
}

// renamed has gates that surely share their engines. The ones that count take no work, and see the others' only if the engines have metrics.
func renamed(metrics bool) *overlap {
	o := newOverlap()
	members := o.roster.Members
	for m := range overlapped {
		gate := members[m].Gate
		gate.Name = fmt.Sprint("new-", m)
		o.roster = o.roster.Join(gate)
	}
	first := o.roster
	first.Members = slices.Concat(o.roster.Members[machines:], members)
	o.SetRoster(first)
	o.cordonNew()
	o.beforeStep = func() {
		for m := range overlapped {
			state := report.Instance{Up: true, ModelW: float32(o.profile.IdleW)}
			if metrics {
				state.Foreign, state.ModelW = len(o.ages[m]), float32(o.watts(m))
			}
			o.Gate(o.nowS, report.Gate{Name: fmt.Sprint("new-", m), Instances: []report.Instance{state}})
		}
	}
	o.run(35)
	return o
}

func TestTheWorkOfEitherGateOfTheSameEnginesCountsOnce(t *testing.T) {
	for _, metrics := range []bool{false, true} {
		o := renamed(metrics)
		assert.InEpsilon(t, o.trueKW(), o.last.Status.PowerKW, 0.01, "metrics: %v", metrics)
		cutKW := o.command(30, 600)
		o.order.Modelled, o.order.FreshBaseline = true, true
		o.run(20)
		assert.InDelta(t, cutKW()-2, o.last.Status.DeliveredKW, 3, "metrics: %v", metrics)
		o.endOverlap()
		o.run(20)
		assert.InDelta(t, cutKW()-2, o.last.Status.DeliveredKW, 3, "metrics: %v", metrics)
	}
}

func TestTwoGatesOfTheSameEnginesCountOnceUnderACeiling(t *testing.T) {
	checkCeilingOverAnOverlap(t, false)
	checkCeilingOverAnOverlap(t, true)
}

// endOverlap leaves each engine with one gate. The planner cannot tell which is the newer, so it is the one that takes no work here.
func (o *overlap) endOverlap() {
	o.beforeStep = nil
	for m := range overlapped {
		o.roster = o.roster.Leave(fmt.Sprint("new-", m))
	}
	o.SetRoster(o.roster)
}

// strangers has gates in other containers, which have only their accelerators in common with the old ones. The new ones are cordoned.
func strangers(meter bool) *overlap {
	o := newOverlap()
	if meter {
		o.meter = o.meterWithOtherLoad
	}
	o.run(40)
	o.startNew()
	o.cordonNew()
	o.run(40)
	return o
}

// meterWithOtherLoad reads enough to be believed during an overlap.
func (o *overlap) meterWithOtherLoad(trueKW float64) (float64, bool) {
	return trueKW + otherKW + 1e-6*o.nowS, true
}

func (o *overlap) cordonNew() {
	var names []string
	for m := range overlapped {
		names = append(names, fmt.Sprint("new-", m))
	}
	o.SetCordoned(names)
}

func TestWorkThatTwoGatesBothCountNeverPassesForACut(t *testing.T) {
	const cutKW = 30
	alone := newOverlap()
	alone.run(40)
	aloneKW := alone.command(cutKW, 600)
	alone.run(40)
	require.Greater(t, aloneKW(), float64(cutKW))
	for name, c := range map[string]struct{ before, after func(*overlap) }{
		"both stay":       {},
		"one then leaves": {after: (*overlap).endOverlap},
		"one has just left": {before: func(o *overlap) {
			o.endOverlap()
			o.run(2)
		}},
		"one leaves under a new leader": {after: func(o *overlap) {
			o.succeed()
			o.endOverlap()
		}},
		"a new leader takes the command": {after: (*overlap).endOverlap, before: func(o *overlap) {
			o.succeed()
			o.cordonNew()
			o.run(1)
		}},
	} {
		o := strangers(false)
		beforeKW := o.trueKW()
		if c.before != nil {
			c.before(o)
		}
		o.command(cutKW, 600)
		o.order.Modelled, o.order.FreshBaseline = true, true
		o.run(15)
		if c.after != nil {
			c.after(o)
		}
		o.run(25)
		assert.Equal(t, planner.Holding, o.last.Status.State, name)
		assert.InDelta(t, aloneKW(), beforeKW-o.trueKW(), 3, name)
		assert.InDelta(t, beforeKW-o.trueKW()-2, o.last.Status.DeliveredKW, 3, name)
	}
}

func TestAnOverlapEarlyInALongWindowPadsNoCut(t *testing.T) {
	o := strangers(false)
	beforeKW := o.trueKW()
	o.endOverlap()
	o.run(35)
	o.command(30, 600)
	o.order.Modelled, o.order.FreshBaseline, o.order.WindowS = true, true, 90
	o.order.BaselineKW, _ = o.BaselineKW(o.nowS, 90)
	o.run(25)
	assert.InDelta(t, beforeKW-o.trueKW()-2, o.last.Status.DeliveredKW, 3)
}

func TestAnOverlapThatEndsAfterTheMeterIsLostMakesNoRoom(t *testing.T) {
	const cutKW = 30
	for _, ceiling := range []bool{false, true} {
		o := strangers(true)
		require.Equal(t, metering.OK, o.last.Status.Meter)
		trueCutKW := o.command(cutKW, 600)
		o.order.Ceiling, o.order.FreshBaseline = ceiling, true
		o.run(30)
		o.meter = noMeter
		o.run(10)
		o.endOverlap()
		o.run(25)
		assert.Greater(t, trueCutKW()-otherKW, float64(cutKW), "ceiling: %v", ceiling)
		assert.Less(t, o.last.Status.DeliveredKW, trueCutKW()-otherKW+1, "ceiling: %v", ceiling)
	}
}

func TestAnOverlapDoesNotSetTheMeterAside(t *testing.T) {
	const cutKW = 30
	for _, beforeS := range []float64{12, 25} {
		o := newOverlap()
		o.meter = o.meterWithOtherLoad
		o.run(40)
		beforeKW := o.trueKW()
		o.startNew()
		o.cordonNew()
		o.run(beforeS)
		require.Equal(t, metering.OK, o.last.Status.Meter)
		_, measured := o.BaselineKW(o.nowS, plan.DefaultBaselineS)
		o.command(cutKW, 600)
		o.order.Modelled, o.order.FreshBaseline = !measured, true
		o.run(5)
		o.endOverlap()
		o.run(40)
		assert.Equal(t, metering.OK, o.last.Status.Meter)
		assert.InDelta(t, cutKW+5, beforeKW-o.trueKW(), 6, beforeS)
		assert.InDelta(t, beforeKW-o.trueKW(), o.last.Status.DeliveredKW, 3, beforeS)
	}
}

func TestAMeterThatIsBelievedDuringAnOverlapLeavesNoPadding(t *testing.T) {
	const cutKW = 30
	for _, heardBefore := range []bool{false, true} {
		o := newOverlap()
		if heardBefore {
			o.meter = o.meterWithOtherLoad
		}
		o.run(40)
		o.meter = noMeter
		o.run(10)
		beforeKW := o.trueKW()
		o.startNew()
		o.cordonNew()
		o.run(35)
		o.command(cutKW, 600)
		o.order.Modelled, o.order.FreshBaseline = true, true
		o.run(15)
		o.meter = o.meterWithOtherLoad
		o.run(20)
		o.endOverlap()
		o.run(40)
		assert.Greater(t, beforeKW-o.trueKW(), float64(cutKW), heardBefore)
		assert.InDelta(t, beforeKW-o.trueKW()-2, o.last.Status.DeliveredKW, 3, heardBefore)
	}
}

func TestANewLeaderTakesNoUnheardForeignWorkToHaveGone(t *testing.T) {
	s := newSite()
	s.Planner, s.meter = newPlanner(s.roster), noMeter
	for m := range 20 {
		s.foreign[m] = 2
	}
	s.run(40)
	cutKW := s.command(30, 600)
	s.order.Modelled, s.order.FreshBaseline = true, true
	s.run(30)
	s.succeed()
	s.unheard = true
	s.run(plan.PeriodS)
	assert.InDelta(t, cutKW()-5, s.last.Status.DeliveredKW, 5, "it is less only by a margin for their silence")
}

// shared has another balancer's work on 30 machines until the function that it returns is called.
func shared(s *site) (end func()) {
	for m := range overlapped {
		s.foreign[m] = 2
	}
	s.perTick = 4
	return func() { clear(s.foreign) }
}

func TestForeignWorkThatAReturningMeterBearsOutPadsNothing(t *testing.T) {
	named := newSite()
	named.identifyGates()
	checkReturningMeter(t, named)
	assert.Empty(t, named.MeterVerdict().BaselineOverKW)

	// With no names, only the small part of that work which went while the meter was down stays in doubt.
	unnamed := newSite()
	checkReturningMeter(t, unnamed)
	assert.Less(t, unnamed.MeterVerdict().BaselineOverKW[unnamed.order.CommandID], 3.0)
}

func checkReturningMeter(t assert.TestingT, s *site) {
	meter := s.meter
	s.meter = noMeter
	end := shared(s)
	s.run(40)
	cutKW := s.command(20, 600)
	s.order.Modelled, s.order.FreshBaseline = true, true
	s.run(15)
	s.meter = meter
	s.run(20)
	end()
	s.run(20)
	assert.InDelta(t, cutKW(), s.last.Status.DeliveredKW, 3)
}

func TestForeignWorkThatEndsWhileTheMeterIsDownMakesRoomUnderACeiling(t *testing.T) {
	s := newSite()
	end := shared(s)
	s.run(40)
	s.meter = noMeter
	s.run(10)
	end()
	s.perTick = 20
	s.run(35)
	cutKW := s.command(20, 600)
	s.order.Modelled, s.order.FreshBaseline, s.order.Ceiling = true, true, true
	s.run(30)
	assert.Greater(t, cutKW(), 20.0)
	assert.Less(t, cutKW(), 30.0)
}

func TestWorkThatHasLeftWithAGateIsNotOffered(t *testing.T) {
	o := strangers(false)
	o.endOverlap()
	o.run(10)
	offeredKW := o.last.Status.AvailableKW
	o.run(60)
	assert.Less(t, offeredKW, o.last.Status.AvailableKW+2)
}

func TestForeignWorkThatEndedUnderAMeterHidesNoLaterOverlap(t *testing.T) {
	check := func(t assert.TestingT, quietS float64) {
		o := newOverlap()
		perTick := o.perTick
		o.meter = o.meterWithOtherLoad
		o.run(20)
		end := shared(o.site)
		o.run(40)
		end()
		o.perTick = perTick
		o.run(quietS)
		o.meter = noMeter
		o.run(40)
		beforeKW := o.trueKW()
		o.startNew()
		o.cordonNew()
		o.run(40)
		o.command(30, 600)
		o.order.Modelled, o.order.FreshBaseline = true, true
		o.run(15)
		o.endOverlap()
		o.run(25)
		assert.Less(t, o.last.Status.DeliveredKW, beforeKW-o.trueKW()+1)
	}
	check(t, 150)
	check(t, 8)
}

func TestForeignWorkThatDrawsMoreThanItsModelPadsNothing(t *testing.T) {
	check := func(t assert.TestingT, unmodelledKW float64) {
		s := newSite()
		s.identifyGates()
		meter, extraKW := s.meter, unmodelledKW
		s.run(20)
		s.meter = noMeter
		end := shared(s)
		s.run(40)
		s.command(20, 600)
		s.order.Modelled, s.order.FreshBaseline = true, true
		s.run(15)
		s.meter = func(trueKW float64) (float64, bool) { return meter(trueKW + extraKW) }
		s.run(20)
		end()
		extraKW = 0
		s.run(40)
		assert.Empty(t, s.MeterVerdict().BaselineOverKW)
	}
	check(t, 0)
	check(t, 8)
}
