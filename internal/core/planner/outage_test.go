package planner_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// outage runs the site with no leader, and then starts one with the last one's memory.
func (s *site) outage(during func()) {
	memory := s.Memory()
	s.leaderless = true
	during()
	s.leaderless, s.Planner = false, newPlanner(s.roster)
	s.Restore(memory.AtS, memory)
	if kw, ok := s.meter(s.recentKW[len(s.recentKW)-12]); ok {
		s.Meter(s.nowS, kw)
	}
}

func TestABaselineCoversASpellWithNoLeader(t *testing.T) {
	s := newSite()
	beforeKW := s.trueKW()
	s.outage(func() {
		s.perTick = 1
		s.run(20)
		s.perTick = 3
		s.run(15)
	})
	s.run(plan.PeriodS)
	trueKW := 0.0
	for _, kw := range s.recentKW[len(s.recentKW)-150:] {
		trueKW += kw / 150
	}
	baselineKW, measured := s.BaselineKW(s.nowS, plan.DefaultBaselineS)
	assert.Less(t, trueKW, min(beforeKW, s.trueKW())-20, "neither end of the spell may pass for its mean")
	assert.InDelta(t, trueKW, baselineKW, 3)
	assert.False(t, measured)
}

func TestGatesThatReturnLateDoNotBringBackAnOldPast(t *testing.T) {
	s := newSite()
	s.outage(func() {
		s.run(5)
		for m := range 15 {
			s.silent[m] = true
		}
	})
	s.perTick = 1
	s.run(20)
	s.meter = func(float64) (float64, bool) { return 0, false }
	s.run(40)
	for m := range 15 {
		s.silent[m] = false
		s.Gate(s.nowS, report.Gate{
			Name: fmt.Sprint("gate-", m), PastW: slices.Repeat([]float32{float32(s.watts(m))}, 30),
			Instances: []report.Instance{{Up: true, ModelW: float32(s.watts(m)), Running: s.running(m)}},
		})
	}
	s.run(1)
	baselineKW, _ := s.BaselineKW(s.nowS, plan.DefaultBaselineS)
	assert.InDelta(t, s.trueKW(), baselineKW, 10)
}

func TestANewLeaderLetsGoOfAMeterThatWasAlreadyStuck(t *testing.T) {
	s := newSite()
	stuckKW := s.trueKW()
	s.meter = func(float64) (float64, bool) { return stuckKW, true }
	s.outage(func() {
		s.perTick = 2
		s.run(20)
	})
	s.run(5)
	assert.Equal(t, metering.Frozen, s.last.Status.Meter)
	assert.InDelta(t, s.trueKW(), s.last.Status.PowerKW, 2)
}

func TestACutThatNoGateHearsOfIsShortAtOnce(t *testing.T) {
	s := newSite()
	s.deaf = true
	s.command(60, 100)
	s.run(2)
	assert.Equal(t, planner.Short, s.last.Status.State)
	assert.InDelta(t, 0, s.last.Status.DeliverableKW, 2)
	assert.Contains(t, s.last.Status.Reason, "plans are not reaching")
}

func TestTheFallbackSetAllowsForInstancesThatStillDrain(t *testing.T) {
	fallback := func(lateS float64) int {
		s := newSite()
		s.command(60, 100)
		s.order.StartS -= lateS
		s.run(plan.PeriodS)
		return s.openIfPlansStop()
	}
	assert.Less(t, fallback(8), fallback(0)-10, "with 2 s left, most closed instances will still be busy at the deadline")
}

func TestWithNoMeterRoutersTellDrainedMachinesFromPausedOnes(t *testing.T) {
	for _, unanswering := range []uint32{0, 20} {
		s := newSite()
		s.meter, s.router = func(float64) (float64, bool) { return 0, false }, &report.Router{Name: "router", SilentGates: unanswering}
		beforeKW := s.trueKW()
		for m := range 20 {
			s.silent[m] = true
		}
		s.run(15)
		assert.Equal(t, unanswering == 0, s.trueKW() < beforeKW-15)
		assert.InDelta(t, s.trueKW(), s.last.Status.PowerKW, 3, unanswering)
	}
}

func TestMachinesThatLoseTouchJustBeforeTheDeadlineMakeACutShort(t *testing.T) {
	for lost, want := range map[int]planner.State{1: planner.Holding, 15: planner.Short} {
		s := newSite()
		s.command(60, 100)
		s.run(9)
		for m := range lost {
			s.silent[m] = true
		}
		s.run(0.8)
		assert.Equal(t, want, s.last.Status.State)
		assert.Equal(t, want == planner.Short, strings.Contains(s.last.Status.Reason, "lost touch"))
		s.run(5)
		assert.Equal(t, planner.Holding, s.last.Status.State)
	}
}

func TestALeaderThatHearsNobodyStillPlansTheCut(t *testing.T) {
	s := newSite()
	s.router = &report.Router{Name: "router"}
	s.run(1)
	s.unheard = true
	s.run(10)
	assert.NotContains(t, s.last.Plan.Roles, plan.Out)
	cutKW := s.command(60, 100)
	s.run(20)
	assert.InDelta(t, 62, cutKW(), 6)
	s.unheard = false
	for range 10 {
		meanKW := 0.0 // this site's power has no lag, so one tick shows every instance that waits for its next request
		for range 5 {
			s.run(plan.PeriodS)
			meanKW += cutKW() / 5
		}
		assert.InDelta(t, 62, meanKW, 3, "it remembers the traffic")
	}
}

func TestTheDeadlineAllowsForTheWaitForALeader(t *testing.T) {
	s := newSite()
	s.outage(func() { s.run(5) })
	s.run(plan.PeriodS)
	s.command(60, 100)
	s.run(1)
	assert.Equal(t, planner.Short, s.last.Status.State, "a sender that has tried for 5 s would get the cut too late")
}

func TestANewLeaderDoesNotTakeAShortfallForNoise(t *testing.T) {
	s := newSite()
	cutKW := s.command(12, 100)
	s.run(40)
	s.outage(func() { s.run(1) })
	s.beforeStep = func() { s.order.CutKW = cutKW() / 0.87 }
	s.run(plan.PeriodS)
	assert.Equal(t, planner.Short, s.last.Status.State)
}

// Reports can age past silence while a new leader gathers those of a large fleet.
func TestANewLeadersFirstPlanCountsMachinesThatAreAlreadySilent(t *testing.T) {
	s := newSite()
	encoded, err := json.Marshal(s.Memory()) // the wire drops what is derived
	require.NoError(t, err)
	var memory planner.Memory
	require.NoError(t, json.Unmarshal(encoded, &memory))
	s.Planner = newPlanner(s.roster)
	s.Restore(s.nowS, memory)
	s.serve()
	s.nowS += 1.2
	for m := range 20 {
		s.silent[m] = true
	}
	s.router = &report.Router{Name: "router"}
	s.run(plan.PeriodS)
	assert.InDelta(t, s.trueKW(), s.last.Status.PowerKW, 3)
}

func TestASuccessorOnAnotherMachineGetsTheWholeMemory(t *testing.T) {
	s := newSite()
	s.command(60, 100)
	s.run(20)
	sent := s.Memory()
	encoded, err := cbor.Marshal(sent)
	require.NoError(t, err)
	var received planner.Memory
	require.NoError(t, cbor.Unmarshal(encoded, &received))
	assert.Equal(t, sent, received)
}

func TestAHoldIsAnnouncedOnlyWhenItIsClearOfTheEstimatesError(t *testing.T) {
	for _, held := range []bool{true, false} {
		s := newSite()
		cutKW := s.command(40, 100)
		s.run(12)
		s.beforeStep = func() { s.order.CutKW = cutKW() / map[bool]float64{true: 1, false: 0.8}[held] }
		for m := range 4 {
			s.silent[m] = true
		}
		s.run(1.2)
		s.beforeStep = func() { s.order.CutKW = s.last.Status.DeliveredKW / 0.94 }
		s.run(plan.PeriodS)
		assert.Equal(t, held, s.last.Status.State == planner.Holding)
	}
}

func TestAHoldEndsWhenSilentMachinesMayHaveTakenItUnderItsShare(t *testing.T) {
	for silent, holds := range map[int]bool{0: true, 8: false} {
		s := newSite()
		s.command(40, 100)
		s.run(12)
		for m := range silent {
			s.silent[m] = true
		}
		s.run(3)
		require.Equal(t, planner.Holding, s.last.Status.State)
		s.order.CutKW = s.last.Status.DeliveredKW / 0.93
		s.run(plan.PeriodS)
		assert.Equal(t, holds, s.last.Status.State == planner.Holding, "%d silent", silent)
	}
}

func TestNoCutIsFirmWhileGatesAreOutOfTouch(t *testing.T) {
	for name, fault := range map[string]func(*site) *bool{
		"no report arrives": func(s *site) *bool { return &s.unheard },
		"no plan arrives":   func(s *site) *bool { return &s.deaf },
	} {
		s := newSite()
		s.router = &report.Router{Name: "router"}
		for _, broken := range []bool{false, true, false} {
			*fault(s) = broken
			s.run(3)
			assert.Equal(t, broken, s.last.Status.OutOfTouch, name)
			assert.Equal(t, !broken, s.Preview(10).Firm, name)
		}
	}
}

func TestTheRestOfASiteIsInTouchWhenMostMachinesDie(t *testing.T) {
	s := newSite()
	for m := range 60 {
		s.silent[m] = true
	}
	s.run(3)
	assert.False(t, s.last.Status.OutOfTouch)
}
