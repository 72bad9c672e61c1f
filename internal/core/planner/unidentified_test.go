package planner_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/longtest"
)

// withNoCommonID has gates that would reach their engines by other URLs than any second ones, and have no exporter.
func withNoCommonID(meter bool) *overlap {
	o := &overlap{site: newSite()}
	o.Planner, o.meter = newPlanner(o.roster), noMeter
	if meter {
		o.meter = o.meterWithOtherLoad
	}
	o.run(40)
	return o
}

func (o *overlap) doubleGates() {
	o.startNew()
	o.cordonNew()
	o.run(40)
}

func (o *overlap) loseMeter() {
	o.meter = noMeter
	o.run(10)
}

func (o *overlap) gainMeter() {
	o.meter = o.meterWithOtherLoad
	o.run(20)
}

// splitWork has one request on each engine come through its second gate.
func (o *overlap) splitWork() {
	o.amend = func(m int, state *report.Instance) {
		if m < overlapped && len(state.Running) > 0 {
			state.Running, state.Foreign = state.Running[1:], 1
		}
	}
	o.beforeStep = func() {
		for m := range overlapped {
			running := o.running(m)
			own := min(len(running), 1)
			o.Gate(o.nowS, report.Gate{Name: fmt.Sprint("new-", m), Instances: []report.Instance{{Up: true, Running: running[:own], Foreign: len(running) - own}}})
		}
	}
	o.run(40)
}

// drainShared empties the engines that have two gates.
func (o *overlap) drainShared() {
	var names []string
	for m := range overlapped {
		names = append(names, fmt.Sprint("gate-", m), fmt.Sprint("new-", m))
	}
	o.SetCordoned(names)
	o.run(10)
}

func TestWorkThatTwoGatesWithNoCommonIDBothCountNeverPassesForACut(t *testing.T) {
	longtest.Only(t)
	const cutKW = 30
	type steps []func(*overlap)
	double, lose, gain, drain := (*overlap).doubleGates, (*overlap).loseMeter, (*overlap).gainMeter, (*overlap).drainShared
	for name, c := range map[string]struct {
		meter, ceiling bool
		before, after  steps
		// deep is set where the estimate must stay on the safe side of what it cannot know.
		deep bool
	}{
		"one gate takes the work":         {before: steps{double}},
		"both take work":                  {before: steps{double, (*overlap).splitWork}, after: steps{drain}},
		"a new leader":                    {before: steps{double}, after: steps{func(o *overlap) { o.succeed() }, drain}},
		"one has just left":               {before: steps{double, (*overlap).endOverlap}},
		"one then leaves":                 {before: steps{double}, after: steps{(*overlap).endOverlap}, deep: true},
		"a meter":                         {meter: true, before: steps{double}, after: steps{drain}},
		"a meter is first heard":          {before: steps{double}, after: steps{gain, drain}},
		"a meter returns":                 {meter: true, before: steps{lose, double}, after: steps{gain, drain}},
		"a meter returns, and one leaves": {meter: true, before: steps{lose, double}, after: steps{gain, (*overlap).endOverlap}},
		"a meter is lost":                 {meter: true, before: steps{double}, after: steps{lose, drain}},
		"a meter is lost under a ceiling": {meter: true, ceiling: true, before: steps{double}, after: steps{lose, drain}},
	} {
		t.Run(name, func(t *testing.T) {
			o := withNoCommonID(c.meter)
			for _, step := range c.before {
				step(o)
			}
			o.run(2)
			beforeKW := o.trueKW()
			_, measured := o.BaselineKW(o.nowS, plan.DefaultBaselineS)
			o.command(cutKW, 600)
			o.order.Modelled, o.order.FreshBaseline, o.order.Ceiling = !measured, true, c.ceiling
			o.run(15)
			for _, step := range c.after {
				step(o)
			}
			o.run(30)
			trueKW, saidKW := beforeKW-o.trueKW(), o.last.Status.DeliveredKW
			t.Logf("status gives %.1f kW for a true %.1f", saidKW, trueKW)
			assert.Greater(t, trueKW, float64(cutKW))
			assert.Less(t, saidKW, trueKW+1)
			if !c.deep {
				assert.Greater(t, saidKW, trueKW-5)
			}
		})
	}
}

func TestUnidentifiedWorkThatHasJustEndedIsNotOffered(t *testing.T) {
	o := withNoCommonID(false)
	o.doubleGates()
	o.endOverlap()
	o.run(10)
	offeredKW := o.last.Status.AvailableKW
	o.run(60)
	assert.Less(t, offeredKW, o.last.Status.AvailableKW+2)
}

// identifyGates is as if every gate had an exporter.
func (s *site) identifyGates() {
	for _, member := range s.roster.Members {
		member.Identified = true
		s.roster = s.roster.Join(member.Gate)
	}
	s.SetRoster(s.roster)
}

func TestAFallInAnotherBalancersWorkCountsIfAllAcceleratorsAreNamed(t *testing.T) {
	for _, named := range []bool{true, false} {
		s := newSite()
		s.Planner, s.meter = newPlanner(s.roster), noMeter
		if named {
			s.identifyGates()
		}
		end := shared(s)
		s.run(40)
		cutKW := s.command(20, 600)
		s.order.Modelled, s.order.FreshBaseline = true, true
		s.run(20)
		t.Logf("named: %v: status gives %.1f kW for a true %.1f while that work lasts", named, s.last.Status.DeliveredKW, cutKW())
		end()
		s.run(20)
		t.Logf("named: %v: and %.1f for %.1f after it", named, s.last.Status.DeliveredKW, cutKW())
		assert.Less(t, s.last.Status.DeliveredKW, cutKW()+1)
		assert.Equal(t, named, s.last.Status.DeliveredKW > cutKW()-5)
		assert.InDelta(t, cutKW(), s.last.Status.DeliveredKW+s.last.Status.UncertaintyKW, 2, "what is left out is given as uncertain")
		assert.Equal(t, !named, strings.Contains(strings.Join(s.last.Status.PowerWarnings, ""), "accelerator_ids"))
	}
}
