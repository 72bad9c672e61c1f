package place

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
)

const contextTokens = 60_000

var (
	sharedTier = plan.Fetch{Share: 0.99, TokenS: 15e-6}
	busyRoom   = plan.Room{LeftTokens: 5000, HeldShare: 0.2, SlackS: 20}
)

// pricedSite is in its deepest cut. Every instance is closed and empty, but for those that are given a room.
func pricedSite(prices plan.Prices, busy map[plan.Slot]plan.Room) (*Placer, *plan.Plan) {
	placer, current := cachingSite(plan.Closed)
	rooms := plan.NewRooms(len(current.Roles), true)
	for slot := range current.Roles {
		current.Roles[slot] = plan.Closed
	}
	for slot, room := range busy {
		current.Roles[slot] = plan.Quick
		rooms.Set(slot, 20, &room)
	}
	prices.Packing = 1
	current.Pools[fleet.Large] = plan.PoolPlan{Prices: &prices}
	placer.SetLoads(nowS, rooms.Loads)
	return placer, current
}

// knownTurn is a turn whose earlier ones an engine has read.
func knownTurn() Request {
	request := turn(contextTokens)
	request.Found.Read = prefix.Read{Tokens: request.Found.Tokens, Density: 1, Pool: fleet.Large}
	request.WaitsForHome = true
	return request
}

func firstOf(placer *Placer, atS float64, request Request) (*Search, Candidate) {
	search := placer.Begin(atS, request)
	search.job.Answer.Tokens = 400
	candidate, _ := search.Next(atS)
	return search, candidate
}

func TestATurnWakesItsHomeInACutUnlessATierCanMoveItsContext(t *testing.T) {
	busy := map[plan.Slot]plan.Room{20: busyRoom}
	placer, _ := pricedSite(plan.Prices{}, busy)
	_, candidate := firstOf(placer, nowS, knownTurn())
	assert.True(t, candidate.Slot == homeSlot && candidate.Home && candidate.Overflow && candidate.Passage.Tied, "%+v", candidate)

	placer, _ = pricedSite(plan.Prices{Near: sharedTier, Far: sharedTier}, busy)
	_, candidate = firstOf(placer, nowS, knownTurn())
	assert.True(t, candidate.Slot == 20 && !candidate.Home && !candidate.Passage.Tied, "%+v", candidate)

	placer, _ = pricedSite(plan.Prices{Near: sharedTier, Far: sharedTier}, busy)
	unread := knownTurn()
	unread.Found.Read.Tokens = 0
	_, candidate = firstOf(placer, nowS, unread)
	assert.Equal(t, homeSlot, candidate.Slot, "no tier has what its home is still reading")
}

func TestANewContextGoesWhereItPushesOutLeastAndFits(t *testing.T) {
	crowded, full, hurried := busyRoom, busyRoom, busyRoom
	crowded.Crowding, full.HeldShare, hurried.SlackS = 0.8, 0.95, 0.5
	placer, _ := pricedSite(plan.Prices{}, map[plan.Slot]plan.Room{20: crowded, 22: full, 24: hurried, 26: busyRoom})
	_, candidate := firstOf(placer, nowS, Request{Class: large, PromptTokens: contextTokens})
	assert.Equal(t, plan.Slot(26), candidate.Slot)
}

func TestAContextWithLittleTimeToLoadShunsAMachineWhoseLinkIsShared(t *testing.T) {
	for tokens, want := range map[int]plan.Slot{35_000: 22, 90_000: 20} {
		fuller, full := busyRoom, busyRoom
		fuller.LeftTokens, full.HeldShare = 8000, 0.9
		placer, _ := pricedSite(plan.Prices{Near: sharedTier, Far: sharedTier}, map[plan.Slot]plan.Room{20: fuller, 21: full, 22: busyRoom})
		request := turn(tokens)
		request.Found.Read = prefix.Read{Tokens: request.Found.Tokens, Density: 1, Pool: fleet.Large}
		_, candidate := firstOf(placer, nowS, request)
		assert.Equal(t, want, candidate.Slot, "%d tokens", tokens)
	}
}

func TestOnlyASmallContextGathersBesideOthersAndOnlyWhereTheCacheHasRoom(t *testing.T) {
	for _, c := range []struct {
		tokens   int
		crowding float64
		gathers  bool
	}{{15_000, 0, true}, {15_000, 0.1, false}, {contextTokens, 0, false}} {
		shared := plan.Room{LeftTokens: 400, HeldShare: 0.5, SlackS: 20, TiedTurns: 3, Crowding: c.crowding}
		// It is as loaded as such an instance is, so an empty one is otherwise the cheaper.
		placer, current := pricedSite(plan.Prices{ContextsOnly: true}, map[plan.Slot]plan.Room{20: shared, 22: {}})
		current.Pools[fleet.Large].Prices.Packing = 0
		for slot := range current.Roles { // so that the other choice is an open instance that stands empty
			current.Roles[slot] = plan.Quick
		}
		placer.loads[20] = plan.FullLoad / 2
		_, candidate := firstOf(placer, nowS, Request{Class: large, PromptTokens: c.tokens, Returning: true})
		assert.Equal(t, c.gathers, candidate.Slot == 20, "%+v", c)
	}
}

func TestAPoolWithLanesPricesOnlyItsLongContextsAndKeepsThemOffPackedLanes(t *testing.T) {
	placer, current := pricedSite(plan.Prices{ContextsOnly: true}, map[plan.Slot]plan.Room{20: busyRoom, 22: busyRoom})
	current.Roles[22] = plan.Open
	current.Pools[fleet.Large] = plan.PoolPlan{Prices: current.Pools[fleet.Large].Prices, Lanes: &plan.Lanes{RoomS: 1}}
	homeless := knownTurn()
	homeless.Found = prefix.Found{}
	_, candidate := firstOf(placer, nowS, homeless)
	assert.True(t, candidate.Keep && candidate.Slot == 20, "%+v", candidate)
	search, _ := firstOf(placer, nowS, Request{Class: large, PromptTokens: 500})
	assert.False(t, search.priced(nowS))
}

func TestATurnWaitsForItsHomeOnlyIfItWouldBeReadAgainElsewhere(t *testing.T) {
	for fetch, waits := range map[plan.Fetch]bool{{}: true, sharedTier: false} {
		placer, _ := pricedSite(plan.Prices{Near: fetch, Far: fetch}, map[plan.Slot]plan.Room{homeSlot: busyRoom, 20: busyRoom})
		proposals, _ := exhaust(placer, knownTurn(), fleet.RefusedPrefill)
		assert.True(t, proposals[0].Home)
		assert.Equal(t, waits, len(proposals) == 1, "%+v", fetch)
		if !waits {
			assert.True(t, proposals[1].Passage.Displaced)
		}
	}
}

func TestWithNoPlansATurnWakesItsHomeOnlyIfItIsTied(t *testing.T) {
	for fetch, tied := range map[plan.Fetch]bool{{}: true, sharedTier: false} {
		placer, current := pricedSite(plan.Prices{Near: fetch, Far: fetch}, nil)
		current.Schedule = &plan.Schedule{Groups: make([]uint8, len(current.Roles)), Stages: []plan.Stage{{CommandID: "cut", Open: []float32{0}}}}
		search, candidate := firstOf(placer, nowS+2*plan.StaleS, knownTurn())
		assert.False(t, search.priced(nowS+2*plan.StaleS))
		assert.Equal(t, tied, candidate.Home, "%+v", fetch)
	}
}

func TestAnOldLeadersKeepersAreOpen(t *testing.T) {
	for _, role := range []plan.Role{plan.Heavy + 1, plan.Heavy + 2} {
		placer, _ := cachingSite(role)
		assert.Len(t, placer.lanesOf(nowS, placer.poolNamed(fleet.Large)).byRole[plan.Open], 50)
		assert.True(t, first(t, placer, turn(contextTokens)).Home)
	}
}
