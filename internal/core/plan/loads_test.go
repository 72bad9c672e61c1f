package plan_test

import (
	"math"
	"testing"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestARoomSurvivesItsTable(t *testing.T) {
	const slots, slot = 7, 5
	given := plan.Room{Tokens: plan.RoughOf(3000), LeftTokens: 410, HeldShare: 0.6, Crowding: 0.3, SlackS: 9}
	table := plan.NewRooms(slots, true)
	table.Set(slot, 40, &given)
	got := table.Loads.Rooms(slots).Of(slot)
	for name, ratio := range map[string]float64{
		"tokens": got.Tokens.Count() / 3000, "left": got.LeftTokens / given.LeftTokens, "held": got.HeldShare / given.HeldShare,
		"crowding": got.Crowding / given.Crowding, "slack": got.SlackS / given.SlackS,
	} {
		if math.Abs(ratio-1) > 0.05 {
			t.Errorf("%s came back at %.2f times its value", name, ratio)
		}
	}
	if table.Loads[slot] != 40 {
		t.Errorf("a router that knows only of loads reads %d, want 40", table.Loads[slot])
	}
}

func TestNoRoomIsToldFromUnknownRoom(t *testing.T) {
	const slots = 7
	table := plan.NewRooms(slots, false)
	table.Set(1, plan.FullLoad, &plan.Room{Tokens: plan.RoughOf(0)})
	if room := table.Tokens(1); !room.Known() || room.Count() != 0 || table.Priced() {
		t.Errorf("a full instance has room %v in a table that is priced: %v", room, table.Priced())
	}
	for name, room := range map[string]plan.Rough{
		"a table of loads alone": table.Loads[:slots].Rooms(slots).Tokens(1),
		"another roster's table": table.Loads.Rooms(slots + 1).Tokens(1),
		"a slot beyond it":       table.Tokens(slots),
	} {
		if room.Known() {
			t.Errorf("%s gives a room", name)
		}
	}
}
