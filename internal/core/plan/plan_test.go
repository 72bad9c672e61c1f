package plan

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

func openCount(held Held, nowS float64) int {
	count := 0
	for slot := range held.Plan.Roles {
		if held.Role(nowS, held.Plan.Numbering, Slot(slot)) == Open {
			count++
		}
	}
	return count
}

// closedPlan closes 1,000 slots, of which the first 200 are the fallback set.
func closedPlan(cut *Cut) Held {
	plan := &Plan{Numbering: 7, Roles: make([]Role, 1000), Fallback: make([]bool, 1000), FlexToSmall: 0.8, Cut: cut}
	for slot := range plan.Roles {
		plan.Roles[slot], plan.Fallback[slot] = Closed, slot < 200
	}
	return Held{Plan: plan, MadeAtS: 100}
}

func TestAStaleCutHoldsUntilItsEndThenRampsBack(t *testing.T) {
	held := closedPlan(&Cut{LeftS: 50, ReleaseS: 60})
	assert.Equal(t, 0, openCount(held, 101))
	assert.Equal(t, 200, openCount(held, 149))
	assert.InDelta(t, 0.8, held.FlexToSmall(149), 1e-9)
	assert.InDelta(t, 600, openCount(held, 180), 10)
	assert.InDelta(t, 0.4, held.FlexToSmall(180), 1e-9)
	assert.Equal(t, 1000, openCount(held, 210))
	assert.Zero(t, held.FlexToSmall(210))
}

func TestAStaleReleaseFinishesOnTime(t *testing.T) {
	held := closedPlan(&Cut{LeftS: -40, ReleaseS: 60})
	assert.InDelta(t, 600, openCount(held, 110), 10)
	assert.Equal(t, 1000, openCount(held, 120))
}

func TestAStalePlanWithNoCutOpensAllButCordons(t *testing.T) {
	held := closedPlan(nil)
	held.Plan.Roles[3] = Barred
	assert.Equal(t, 999, openCount(held, 103))
	assert.Zero(t, held.FlexToSmall(103))
}

func TestAPlanSaysNothingAboutAnotherNumbering(t *testing.T) {
	assert.Equal(t, Open, closedPlan(nil).Role(100, 8, 0))
	assert.Equal(t, Open, Held{}.Role(100, 7, 0))
}

func TestATermOutranksAnySequence(t *testing.T) {
	assert.Equal(t, 1, Version{Term: 2}.Compare(Version{Term: 1, Seq: 99}))
	assert.Equal(t, 1, Version{Epoch: 1}.Compare(Version{Term: 99}))
}

func TestSlotsNeverChangeTheirMeaning(t *testing.T) {
	gate := func(name string, pool fleet.Pool) Gate {
		return Gate{Name: name, Instances: []Instance{{Pool: pool}, {Pool: pool}}}
	}
	first := Roster{}.Join(gate("a", fleet.Large), gate("b", fleet.Large), gate("c", fleet.Large))
	moved := gate("a", fleet.Large)
	moved.Address = "elsewhere"
	second := first.Join(moved, gate("b", fleet.Small)).Leave("c").Join(gate("d", fleet.Small))

	slots := map[string]Slot{}
	for _, member := range second.Members {
		slots[member.Name] = member.FirstSlot
	}
	assert.Equal(t, map[string]Slot{"a": 0, "b": 6, "d": 8}, slots)
	assert.Empty(t, first.Members[0].Address, "a published roster was modified")
}
