package planner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// stuck is how many machines, the last ones, stay busy whatever the plans say.
const stuck = 10

// siteWithStuckMachines has no meter, and is all on one feed.
func siteWithStuckMachines() *site {
	s := newSite()
	for m := range machines {
		s.roster.Members[m].Labels = map[string]string{"ups": "a"}
	}
	for m := machines - stuck; m < machines; m++ {
		s.foreign[m] = 1
	}
	s.Planner, s.meter = planner.New(planner.Settings{
		Classes: fleet.DefaultClasses(), Site: model.Site{CoolingLagS: 120},
		Feeds: []fleet.Feed{{Name: "a", Labels: map[string][]string{"ups": {"a"}}}},
	}), noMeter
	s.SetRoster(s.roster)
	s.run(40)
	return s
}

// hang makes the stuck machines' gates report no work, and sensors that read measuredW.
func (s *site) hang(measuredW float64) {
	s.amend = func(m int, state *report.Instance) {
		if m >= machines-stuck {
			*state = report.Instance{Hung: true, ModelW: float32(s.profile.IdleW), MeasuredW: float32(measuredW)}
		}
	}
	s.run(35) // until their foreign work is forgotten
}

// leaveUntested is what the stuck machines' gates report if they start in a cut.
func (s *site) leaveUntested(measuredW float64) {
	s.amend = func(m int, state *report.Instance) {
		if m >= machines-stuck {
			*state = report.Instance{Up: true, Untested: true, ModelW: float32(s.profile.IdleW), MeasuredW: float32(measuredW)}
		}
	}
}

func (s *site) silenceStuck() {
	for m := machines - stuck; m < machines; m++ {
		s.silent[m] = true
	}
	s.run(3)
}

func TestMachinesThatStayBusyOutOfSightAddNothingToAnUnmeteredCut(t *testing.T) {
	for name, fault := range map[string]func(*site){
		"hung, and retired":               func(s *site) { s.hang(0); s.retire(stuck) },
		"hung with sensors, and retired":  func(s *site) { s.hang(s.profile.DecodeW(1)); s.retire(stuck) },
		"hung, and their gates killed":    func(s *site) { s.hang(0); s.silenceStuck() },
		"hung, and their gates restarted": func(s *site) { s.hang(0); s.leaveUntested(0) },
		"untested, with busy sensors":     func(s *site) { s.leaveUntested(s.profile.DecodeW(1)) },
		"frozen, and the leader replaced": func(s *site) { s.silenceStuck(); s.succeed() },

		"hung, their gates restarted, and the leader replaced": func(s *site) { s.hang(0); s.leaveUntested(0); s.run(3); s.succeed() },
		"hung, the leader replaced as their gates restart":     func(s *site) { s.hang(0); s.succeed(); s.leaveUntested(0) },
		"hung, their gates restarted, and the memory old": func(s *site) {
			s.hang(0)
			s.leaveUntested(0)
			memory := s.Memory()
			s.Planner = newPlanner(s.roster)
			s.RestoreOld(memory)
		},
	} {
		s := siteWithStuckMachines()
		cutKW := s.command(70, 200)
		s.run(20)
		fault(s)
		s.run(15)
		assert.InDelta(t, cutKW(), s.last.Status.DeliveredKW, 4, name)
	}
}

func TestHungEnginesCountOnTheirFeed(t *testing.T) {
	s := siteWithStuckMachines()
	s.hang(0)
	assert.InDelta(t, s.trueKW(), s.last.Status.Feeds[0].PowerKW, 2)
}

func TestGatesThatLeaveJustBeforeAnUnmeteredCommandAddNothingToIt(t *testing.T) {
	for _, ceiling := range []bool{false, true} {
		s := siteWithStuckMachines()
		s.retire(stuck)
		s.run(3)
		beforeKW := s.trueKW()
		cutKW := s.command(30, 100)
		s.order.Ceiling = ceiling
		s.run(20)
		if ceiling {
			assert.InDelta(t, cutKW(), s.last.Status.DeliveredKW, 3)
		} else {
			assert.InDelta(t, beforeKW-s.trueKW(), s.last.Status.DeliveredKW, 3)
		}
	}
}

func TestMachinesThatHaveJustJoinedAnUnmeteredSiteRaiseNoEarlierSecond(t *testing.T) {
	const joiners, sinceS = 20, 3
	s := siteWithStuckMachines()
	beforeKW := s.last.Status.BaselineKW
	for m := range joiners {
		s.roster = s.roster.Join(plan.Gate{Name: fmt.Sprint("new-", m), Instances: []plan.Instance{{Pool: "spare", Profile: s.profile}}})
	}
	s.beforeStep = func() {
		for m := range joiners {
			s.Gate(s.nowS, report.Gate{Name: fmt.Sprint("new-", m), Instances: []report.Instance{{Up: true}}})
		}
	}
	s.SetRoster(s.roster)
	s.run(sinceS)
	assert.InDelta(t, beforeKW+joiners*s.profile.IdleW/1000*sinceS/plan.DefaultBaselineS, s.last.Status.BaselineKW, 1)
}

func TestEnginesThatAGateDropsStillCountOnItsFeed(t *testing.T) {
	s := siteWithStuckMachines()
	feedKW := func(engines ...string) float64 {
		gate, said := plan.Gate{Name: "spare", Labels: map[string]string{"ups": "a"}}, report.Gate{Name: "spare"}
		for _, name := range engines {
			gate.Instances = append(gate.Instances, plan.Instance{Pool: "spare", Profile: s.profile, Accelerators: plan.NumberedAccelerators(name, 4)})
			said.Instances = append(said.Instances, report.Instance{Up: true})
		}
		s.roster, s.beforeStep = s.roster.Join(gate), func() { s.Gate(s.nowS, said) }
		s.SetRoster(s.roster)
		s.run(5)
		return s.last.Status.Feeds[0].PowerKW - s.trueKW()
	}
	s.perTick = 0
	s.run(30)
	wholeKW := feedKW("a", "b", "c")
	assert.InDelta(t, wholeKW, feedKW("b"), 0.1)
	assert.InDelta(t, wholeKW, feedKW("a", "b", "c"), 0.1, "they count once when they are back")
}

func TestIdleGatesThatRestartLeaveAnUnmeteredBaselineAsItWas(t *testing.T) {
	s := siteWithStuckMachines()
	s.perTick = 0
	clear(s.foreign)
	s.run(70)
	whole, beforeKW := s.roster, s.last.Status.BaselineKW
	s.retire(stuck)
	s.run(2)
	s.SetRoster(whole)
	s.run(2)
	assert.InDelta(t, beforeKW, s.last.Status.BaselineKW, 0.5)
}

func TestAGatesOwnTestsAreNotTakenForWorkThatOutlastsIt(t *testing.T) {
	s := siteWithStuckMachines()
	s.perTick = 0
	clear(s.foreign)
	s.run(40)
	s.amend = func(m int, state *report.Instance) {
		if m >= machines-stuck {
			state.Up, state.Foreign = false, 1
		}
	}
	s.run(1)
	s.amend = nil
	s.run(5)
	s.retire(stuck)
	s.run(5)
	assert.InDelta(t, s.trueKW(), s.last.Status.Feeds[0].PowerKW, 1)
}

func TestMachinesThatLeftCountUnderALimitThatIsThenSet(t *testing.T) {
	s := siteWithStuckMachines()
	s.retire(stuck)
	s.run(3)
	memory := s.Memory()
	s.Planner = planner.New(planner.Settings{Classes: fleet.DefaultClasses(), Site: model.Site{CoolingLagS: 120}, LimitKW: 500})
	s.SetRoster(s.roster)
	s.Restore(s.nowS, memory)
	s.run(5)
	assert.InDelta(t, s.trueKW(), s.last.Status.PowerKW, 3)
}

func TestASlackCeilingCountsNoEarlierLeaverAgainstACut(t *testing.T) {
	s := siteWithStuckMachines()
	s.retire(stuck)
	s.run(3)
	beforeKW := s.trueKW()
	s.command(30, 100)
	s.run(15)
	heldKW := s.trueKW()
	s.order.Others = []*plan.Order{{CommandID: "slack", Ceiling: true, StartS: s.nowS, EndS: s.nowS + 50, BaselineKW: beforeKW, CutKW: -300}}
	s.run(15)
	assert.InDelta(t, heldKW, s.trueKW(), 3)
}

func TestAnUnmeteredBaselineHasOnlyTheMachinesThatWereThereAndStillAre(t *testing.T) {
	s := siteWithStuckMachines()
	s.perTick = 0
	clear(s.foreign)
	whole, stuckKW := s.roster, stuck*s.profile.IdleW/1000
	s.retire(stuck)
	s.run(70)
	fewerKW := s.last.Status.BaselineKW
	s.SetRoster(whole)
	s.run(1.2)
	assert.Less(t, s.last.Status.BaselineKW, fewerKW+0.2*stuckKW, "they may have been off")
	s.SetRoster(s.roster)
	s.run(1.2)
	assert.InDelta(t, fewerKW, s.last.Status.BaselineKW, 0.2*stuckKW, "those that come and go take nothing from the rest")
}
