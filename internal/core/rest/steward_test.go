package rest_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

// rig is a leader whose ledger, gates and hook answer at once. Its 100 machines have one instance each, and are in racks of ten.
type rig struct {
	*rest.Steward
	rest.Site
	record *rest.Record
	nowS   float64
	// The gates of mute machines never confirm, the hook refuses to switch refused ones, and none comes back from a wake.
	mute, refused map[string]bool
	hookless      bool
}

func newRig() *rig {
	r := &rig{Steward: rest.NewSteward(rest.Settings{Mode: rest.InCuts}), mute: map[string]bool{}, refused: map[string]bool{}}
	r.Known, r.LackKW = true, 1000
	r.keep(40)
	for index := range 100 {
		r.Machines = append(r.Machines, &rest.Machine{
			Name: fmt.Sprint("m", index), Rack: uint16(1 + index/10), Instances: []int{1}, SavesKW: 3, BootKW: 0.4, Heard: true, Up: true, Empty: true,
		})
	}
	return r
}

func (r *rig) keep(instances float64) {
	r.Keep = []rest.Keep{{Least: instances, Ample: instances, Wanted: math.Inf(1), Calm: math.Inf(1)}}
}

func (r *rig) run(forS int) {
	for range forS {
		r.nowS++
		r.Follow(r.nowS, rest.Ledger{Record: r.record, Now: at(r.nowS), Records: true, HeldUntil: at(20_000)})
		var readings rest.Readings
		for _, m := range r.Machines {
			switch recorded := r.record.All()[m.Name]; {
			case recorded.State == rest.Clearing && !r.mute[m.Name]:
				m.Cleared = r.record.Revision
			case recorded.State == rest.Stopping && r.refused[m.Name]:
				readings.Machines = append(readings.Machines, rest.Reading{Machine: m.Name, Rest: recorded.ID, Power: rest.PowerOn, Over: true})
			case recorded.State == rest.Stopping:
				m.Heard, m.Up = false, false
				readings.Machines = append(readings.Machines, rest.Reading{Machine: m.Name, Rest: recorded.ID, Power: rest.PowerOff})
			}
		}
		if !r.hookless {
			r.Read(r.nowS, readings)
		}
		r.Step(r.Site)
		if change := r.Change(); change != nil {
			r.record = r.record.Apply(at(r.nowS), change)
		}
	}
}

func (r *rig) count(state rest.State) int { return r.Status(r.Machines).Count(state) }

func TestMachinesRestInStagesDownToTheReserveAndEvenlyByRack(t *testing.T) {
	r := newRig()
	r.run(15)
	assert.Equal(t, 25, r.count(rest.Off))
	r.run(60)
	racks := map[uint16]int{}
	for _, m := range r.Machines {
		if m.Up {
			racks[m.Rack]++
		}
	}
	require.Len(t, racks, 10)
	for _, awake := range racks {
		assert.Equal(t, 4, awake)
	}
}

func TestRacksStayEvenAsMachinesWakeAndAsTheyRestWithNoLimit(t *testing.T) {
	fullestRack := func(r *rig) int {
		racks := make([]int, 11)
		for _, m := range r.Machines {
			if state := r.State(m.Name, m.Up); state == rest.Awake || state == rest.Waking {
				racks[m.Rack]++
			}
		}
		return slices.Max(racks)
	}
	r := newRig()
	r.run(100)
	r.keep(58)
	r.run(100)
	assert.Equal(t, 6, fullestRack(r))

	r = newRig()
	r.Steward, r.LackKW, r.Lasting = rest.NewSteward(rest.Settings{Mode: rest.Always}), math.Inf(-1), true
	r.Keep[0].Wanted, r.Keep[0].Calm = 50, 50
	for _, m := range r.Machines[:10] {
		m.Backlog = 1
	}
	r.run(100)
	assert.Equal(t, 5, fullestRack(r))
}

func TestOnlyAsManyCloseAsALimitLacksAndTheEmptiestFirst(t *testing.T) {
	r := newRig()
	for index, m := range r.Machines {
		m.Backlog, m.Empty = float64(100-index), false
	}
	r.Machines[99].Needed, r.LackKW = true, 5
	r.run(30)
	status := r.Status(r.Machines)
	assert.Equal(t, []rest.MachineStatus{{Name: "m97", State: rest.Closing}, {Name: "m98", State: rest.Closing}}, status.Machines)
	assert.Len(t, status.CouldRest, 58)
	assert.Nil(t, r.record, "nothing is recorded of a machine that still has work")
}

func TestWithNoHookNothingRestsButStatusSaysWhatCould(t *testing.T) {
	r := newRig()
	r.hookless = true
	r.run(30)
	status := r.Status(r.Machines)
	assert.Empty(t, status.Machines)
	assert.Len(t, status.CouldRest, 60)
	assert.Contains(t, status.Problems[0], "does not answer")
}

func TestAMachineThatDoesNotClearOrStopIsPassedOver(t *testing.T) {
	r := newRig()
	r.mute["m0"], r.refused["m10"] = true, true
	r.run(300)
	assert.Equal(t, rest.Awake, r.State("m0", true))
	assert.Equal(t, rest.Waking, r.State("m10", true), "its order may yet act, whatever the hook says")
	r.run(400)
	assert.Equal(t, rest.Awake, r.State("m10", true))
	assert.Equal(t, 60, r.count(rest.Off))
	assert.Contains(t, r.Status(r.Machines).Problems[0], "m0, m10")
}

func TestAMachineThatIsCordonedWhileOffWakesWithTheOthers(t *testing.T) {
	r := newRig()
	r.run(100)
	require.Equal(t, rest.Off, r.State("m0", false))
	r.Machines[0].Needed, r.Machines[0].Instances = true, []int{0} // as the planner gives a cordoned machine
	r.LackKW, r.SurgeKW = math.Inf(-1), 1000
	r.run(600)
	assert.Zero(t, r.count(rest.Off))
}

func TestOnlyACommandThatNeedsRestsGivesThemItsEndAsTheirTimeToWake(t *testing.T) {
	r := newRig()
	r.run(100)
	require.Equal(t, at(20_000), r.record.WakeAt)
	r.CommandsLackKW = -500 // the site's standing ceiling keeps them off, and the command that is left has room for all
	r.run(5)
	require.Equal(t, 60, r.count(rest.Off))
	assert.WithinRange(t, r.record.WakeAt, at(105), at(400))

	r.Known, r.CommandsLackKW = false, 0
	r.run(5)
	assert.WithinRange(t, r.record.WakeAt, at(105), at(400), "a new leader cannot tell yet")
}

func TestAMachineWakesOnlyWithinItsFeedsCeilingUnlessTheReserveHasNoOther(t *testing.T) {
	r := newRig()
	r.run(100)
	require.Equal(t, rest.Off, r.State("m0", false))
	r.Machines[0].Feeds, r.Feeds = []int{0}, []rest.Feed{{RoomKW: 1, IdleRoomKW: 2, SavedKW: 3}}
	r.keep(50)
	r.run(60)
	r.LackKW, r.SurgeKW = math.Inf(-1), 1000
	r.run(300)
	assert.Equal(t, 1, r.count(rest.Off))
	assert.Contains(t, r.Status(r.Machines).Problems[0], "ceiling of a feed has no room for their idle power: m0")

	r.Feeds[0].IdleRoomKW = 4
	r.run(5)
	assert.Equal(t, rest.Off, r.State("m0", false))
	assert.InDelta(t, 3.4, r.MakeWayKW(0), 1e-9, "the feed's work is to move first")

	r.keep(100)
	r.run(5)
	assert.Equal(t, rest.Waking, r.State("m0", false))
}

func TestRoomUnderALimitWakesMachinesOnlyAsFarAsItLasts(t *testing.T) {
	r := newRig()
	r.run(100)
	for range 20 {
		r.LackKW = -30
		r.run(20)
		r.LackKW = -2
		r.run(5)
	}
	assert.Zero(t, r.count(rest.Waking))
	r.LackKW = -10
	r.run(200)
	assert.Equal(t, 1, r.count(rest.Waking))
}

func TestAFewMoreWakeThanAreNeededAndOthersWhenThoseAreStuck(t *testing.T) {
	r := newRig()
	r.run(100)
	r.keep(58)
	r.run(30)
	assert.InDelta(t, 10, r.count(rest.Waking), 1, "a fifth of the machines wake in a minute")
	r.run(100)
	assert.InDelta(t, 20, r.count(rest.Waking), 1)
	r.run(850)
	assert.InDelta(t, 20, r.count(rest.Stuck), 1)
	assert.InDelta(t, 20, r.count(rest.Waking), 1)
}

func TestWakesThatCanWaitKeepToTheRampAndDrawNoMoreThanIdleMachines(t *testing.T) {
	r := newRig()
	r.run(100)
	r.LackKW, r.RiseKWPerS = math.Inf(-1), 0.34
	r.run(200)
	assert.InDelta(t, 20, r.count(rest.Waking), 1)
	r.run(500)
	assert.Equal(t, 8, r.count(rest.Off), "these save what the other 52 add while they boot")
}

func TestAChangeDoesNothingToAnotherRevisionAndCannotRenewALapsedRest(t *testing.T) {
	var record *rest.Record
	record = record.Apply(at(0), &rest.Change{To: map[string]rest.State{"a": rest.Clearing, "b": rest.Stopping}})
	assert.False(t, record.Has("b"), "no machine is ordered off before it has cleared")
	record = record.Apply(at(1), &rest.Change{From: 1, To: map[string]rest.State{"a": rest.Stopping}, WakeAt: at(100)})
	assert.Same(t, record, record.Apply(at(2), &rest.Change{From: 1, To: map[string]rest.State{"a": rest.Awake}}))
	assert.Equal(t, []rest.Order{{Machine: "a", Rest: 1, Off: true, BeginInS: 100, WakeInS: 79}}, record.Orders(1, at(21), rest.Settings{}).Machines)

	record = record.Apply(at(101), &rest.Change{From: 2, WakeAt: at(400)})
	assert.Equal(t, []rest.Order{{Machine: "a", Rest: 1}}, record.Orders(1, at(102), rest.Settings{}).Machines)
}

func TestOnlyAPlanFromAsNewARecordOrALongTimeOpensAGate(t *testing.T) {
	var latch rest.Latch
	follow := func(epoch, revision uint64, role plan.Role) bool {
		held := plan.Held{Plan: &plan.Plan{Version: plan.Version{Epoch: epoch}, Numbering: 1, Rests: revision, Roles: []plan.Role{role}}}
		latch.Follow(held, plan.Seat{Numbering: 1})
		return latch.Shut(1)
	}
	assert.True(t, follow(1, 5, plan.Resting))
	assert.EqualValues(t, 5, latch.Cleared(1))
	assert.Zero(t, latch.Cleared(10), "its plan is stale")
	assert.True(t, latch.Shut(590))
	assert.False(t, latch.Shut(610), "no order can still act")
	assert.True(t, follow(1, 4, plan.Open), "a stand-in's record is older")
	assert.False(t, follow(1, 6, plan.Open))
	assert.Zero(t, latch.Cleared(1))
	assert.True(t, follow(1, 7, plan.Resting))
	assert.False(t, follow(2, 0, plan.Open), "the ledger has been recovered")
}

func TestTheReserve(t *testing.T) {
	watch := func(r *rest.Reserve, forS int, need rest.Need) *rest.Reserve {
		for range forS {
			r.Follow(1, need)
		}
		return r
	}
	alone, sending := rest.Need{Own: 100, Here: 100, Cut: 100}, rest.Need{Own: 100, Here: 30, Cut: 30}
	assert.InDelta(t, 125, watch(new(rest.Reserve), 100, alone).Keep(rest.InCuts, true, 5).Least, 0.5, "20% and a rack")
	assert.InDelta(t, 110, watch(new(rest.Reserve), 100, sending).Keep(rest.InCuts, true, 5).Least, 0.5, "as if every peer were lost")
	assert.True(t, math.IsInf(watch(new(rest.Reserve), 30, alone).Keep(rest.InCuts, true, 5).Ample, 1), "the need is not known yet")

	quiet := rest.Need{Own: 50, Here: 50, Cut: 50}
	r := watch(watch(new(rest.Reserve), 700, alone), 400, quiet)
	assert.InDelta(t, 175, r.Keep(rest.Always, false, 5).Wanted, 0.5, "70% over the last ten minutes' peak")
	keep := watch(r, 600, quiet).Keep(rest.Always, false, 5)
	assert.InDelta(t, 90, keep.Wanted, 0.5)
	assert.Greater(t, keep.Calm, 175.0, "no machine rests yet that would have to wake for that peak's return")

	bursty := watch(watch(new(rest.Reserve), 1500, quiet), 200, alone)
	assert.InDelta(t, 200, bursty.Keep(rest.InCuts, true, 5).Least, 5, "a site whose work has doubled may double again")
}

func TestAMachineThatIsClearingReturnsAtOnceIfTheReserveGrows(t *testing.T) {
	r := newRig()
	r.run(10)
	require.Equal(t, 35, r.count(rest.Clearing))
	r.keep(70)
	r.run(60)
	assert.Equal(t, 30, r.count(rest.Off))
	assert.Zero(t, r.count(rest.Waking)+r.count(rest.Clearing))
}
