package planner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestAcceleratorsThatTwoEnginesShareCountOnce(t *testing.T) {
	s := newSite()
	for m := range machines {
		s.roster.Members[m].Instances[0].Accelerators = plan.NumberedAccelerators(fmt.Sprint(m/2), 4)
	}
	s.Planner, s.meter = newPlanner(s.roster), noMeter
	trueKW := func() (kw float64) {
		for m := 0; m < machines; m += 2 {
			kw += max(s.watts(m), s.watts(m+1)) / 1000
		}
		return kw
	}
	s.run(60)
	beforeKW, offerKW := trueKW(), s.last.Status.AvailableKW
	require.InEpsilon(t, beforeKW, s.last.Status.PowerKW, 0.02)
	require.Positive(t, offerKW)
	s.command(offerKW, 100)
	s.run(10)
	for range 20 {
		require.Greater(t, beforeKW-trueKW(), 0.9*offerKW, "the offer is firm")
		require.InDelta(t, beforeKW-trueKW(), s.last.Status.OwnCutKW, 2)
		s.run(1)
	}
}

// The machines are paused with their answers, so they go on drawing.
func TestBusyMachinesThatAreDroppedInACutDoNotDeepenIt(t *testing.T) {
	for _, metered := range []bool{false, true} {
		s := newSite()
		if !metered {
			s.Planner, s.meter = newPlanner(s.roster), noMeter
			s.run(40)
		}
		cutKW := s.command(30, 600)
		s.run(20)
		whole := s.roster
		for m := 0; len(s.silent) < 20; m++ {
			if len(s.ages[m]) > 0 {
				s.silent[m], s.roster = true, s.roster.Leave(fmt.Sprint("gate-", m))
			}
		}
		s.run(20)
		for _, change := range []func(){
			func() { s.SetRoster(s.roster) }, s.succeed, func() { clear(s.silent); s.SetRoster(whole) },
		} {
			change()
			for range 100 {
				lateKW := cutKW() // this site's power has no lag, where the estimate has an accelerator's
				s.run(plan.PeriodS)
				require.Less(t, s.last.Status.DeliveredKW, max(lateKW, cutKW())+3, "metered: %v, at %.1f s", metered, s.nowS)
			}
			assert.InDelta(t, cutKW(), s.last.Status.DeliveredKW+s.last.Status.UncertaintyKW/2, 3+s.last.Status.UncertaintyKW/2, metered)
		}
	}
}

// Each new pod joins before the old one is dropped, and has nothing in common with it but its host.
func TestPodsThatAreReplacedThroughACutLeaveNothingBehind(t *testing.T) {
	const pods = 10
	s := newSite()
	pod := func(host, round int) plan.Gate {
		name := fmt.Sprint("pod-", host, "-", round)
		spare := plan.Instance{Pool: "spare", Profile: s.profile, Accelerators: plan.NumberedAccelerators(name, 4)}
		return plan.Gate{Name: name, Hardware: uint64(host + 1), Instances: []plan.Instance{spare}}
	}
	var rounds [pods]int
	for host := range pods {
		s.roster = s.roster.Join(pod(host, 0))
	}
	s.Planner, s.meter = newPlanner(s.roster), noMeter
	s.beforeStep = func() {
		for host, round := range rounds {
			s.Gate(s.nowS, report.Gate{Name: pod(host, round).Name, Instances: []report.Instance{{Up: true}}})
		}
	}
	s.run(40)
	cutKW := s.command(30, 3600)
	for turn := range 3 * pods {
		host := turn % pods
		old := pod(host, rounds[host])
		rounds[host]++
		s.roster = s.roster.Join(pod(host, rounds[host]))
		s.SetRoster(s.roster)
		s.run(3)
		s.roster = s.roster.Leave(old.Name)
		s.SetRoster(s.roster)
		s.run(3)
	}
	assert.InDelta(t, cutKW()-pods*s.profile.IdleW/1000, s.last.Status.OwnCutKW, 1)
}

func TestAGateInADroppedOnesSlotIsNotTakenForItsReturn(t *testing.T) {
	s := newSite()
	s.Planner, s.meter = newPlanner(s.roster), noMeter
	s.run(40)
	gate := func(name string) plan.Gate {
		return plan.Gate{Name: name, Instances: []plan.Instance{{Pool: "spare", Profile: s.profile}}}
	}
	s.SetRoster(s.roster.Join(gate("old")))
	s.Gate(s.nowS, report.Gate{Name: "old", Instances: []report.Instance{{Up: true, Foreign: 64}}})
	s.run(5)
	s.SetRoster(s.roster)
	s.run(60)
	beforeKW, _ := s.BaselineKW(s.nowS, plan.DefaultBaselineS)
	s.SetRoster(s.roster.Join(gate("new")))
	s.Gate(s.nowS, report.Gate{Name: "new", Instances: []report.Instance{{Up: true}}})
	s.run(plan.PeriodS)
	afterKW, _ := s.BaselineKW(s.nowS, plan.DefaultBaselineS)
	assert.InDelta(t, beforeKW, afterKW, 0.3)
}
