package place

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/profiles"
)

var longPrompt = Request{Class: large, PromptTokens: 3000, SpareS: 1}

// withRooms is inACut, where each instance has said how many tokens it has room for.
func withRooms(seed uint64, tokens func(slot plan.Slot) float64) *Placer {
	placer := inACut(seed)
	rooms := plan.NewRooms(len(placer.bySlot), false)
	for _, i := range placer.bySlot {
		i.spec.Profile = profiles.Larkspur(fleet.Large)
		rooms.Set(i.slot, placer.loads[i.slot], &plan.Room{Tokens: plan.RoughOf(tokens(i.slot))})
	}
	placer.SetLoads(nowS, rooms.Loads)
	return placer
}

func isOpen(slot plan.Slot) bool { return slot%10 == 0 }

func TestASearchAsksInstancesWithRoomFirstAndOtherBusyOnesBeforeAWake(t *testing.T) {
	placer := withRooms(1, func(slot plan.Slot) float64 {
		if isOpen(slot) && slot%50 != 0 {
			return 0
		}
		return 100_000
	})
	proposals, _ := exhaust(placer, Request{Class: large, PromptTokens: 200, SpareS: 1}, fleet.RefusedMemory)
	firstFull := slices.IndexFunc(proposals, func(c Candidate) bool { return isOpen(c.Slot) && c.Slot%50 != 0 })
	firstEmpty := slices.IndexFunc(proposals, func(c Candidate) bool { return !isOpen(c.Slot) })
	assert.GreaterOrEqual(t, firstFull, 10, "of the 20 with room")
	assert.Greater(t, firstEmpty, firstFull+10, "they may have gained the room since")
}

func TestARefusalAsksAllButThoseThatAreFarShortOfRoom(t *testing.T) {
	request := Request{Class: large, PromptTokens: 40_000, SpareS: 1}
	needTokens := withRooms(1, func(plan.Slot) float64 { return 0 }).Begin(nowS, request).needTokens
	for share, want := range map[float64]int{0: len(blindWindows), 0.5: len(blindWindows), 0.9: 1000, 5: 1000} {
		placer := withRooms(1, func(plan.Slot) float64 { return share * needTokens })
		proposals, _ := exhaust(placer, request, fleet.RefusedPrefill)
		lastResorts := len(slices.DeleteFunc(proposals, func(c Candidate) bool { return !c.LastResort }))
		assert.InEpsilon(t, want, lastResorts, 0.05, "with %g of the room", share)
	}
}

func TestAPromptWhoseOpeningIsKnownAsksItsGroupForLessRoom(t *testing.T) {
	placer := withRooms(1, func(plan.Slot) float64 { return 500 })
	request := longPrompt
	for request.Opening = 100; request.Opening < 200; request.Opening++ {
		placer.Begin(nowS, request)
	}
	request.Opening = 7
	assert.False(t, first(t, placer, request).Grouped)
	assert.True(t, first(t, placer, request).Grouped)
}

func TestRoomThatIsUnknownOrOldKeepsNoRequestAway(t *testing.T) {
	assert.False(t, first(t, inACut(1), longPrompt).Overflow, "gates of release 0.7.0 give none")
	full := withRooms(1, func(plan.Slot) float64 { return 0 })
	assert.True(t, first(t, full, longPrompt).Overflow)
	full.SetLoads(nowS-roomsS, full.loads)
	assert.False(t, first(t, full, longPrompt).Overflow)
}

func TestANoticeIsFollowedOnceAndOnlyInALaneThatDeclines(t *testing.T) {
	const noticedSlot = 420
	placer := withRooms(1, func(plan.Slot) float64 { return 100_000 })
	follows := func(afterS float64) bool {
		candidate, found := placer.Begin(nowS+afterS, longPrompt).Next(nowS + afterS)
		require.True(t, found)
		return candidate.Slot == noticedSlot
	}
	notify := func(tokens float64) {
		placer.SetRoom(nowS, prefix.Place{Gate: fmt.Sprint("gate-", noticedSlot)}, plan.RoughOf(tokens), true)
	}
	notify(100_000)
	assert.False(t, follows(0), "the lane has room to spare")

	placer.poolNamed(fleet.Large).declines.byRole[plan.Open] = 0.3
	assert.True(t, follows(0))
	assert.False(t, follows(0))
	notify(1000)
	assert.False(t, follows(0), "the prompt is too long for it")
	notify(100_000)
	placer.bySlot[noticedSlot].canary = 1
	assert.False(t, follows(0), "a canary is in no lane")
	placer.bySlot[noticedSlot].canary = 0
	assert.False(t, follows(0.25), "it has lapsed")
}
