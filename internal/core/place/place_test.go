package place

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/campus"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const nowS = 100.0

var (
	classes            = fleet.DefaultClasses()
	large, small, flex = &classes[0], &classes[1], &classes[2]
)

func toSmall(share float64) plan.Moves { return plan.Moves{"flex": {To: fleet.Small, Share: share}} }

// site returns a placer over machines that each have a large instance, in an
// even slot, and a small one. Every instance has the given role.
func site(seed uint64, machines int, role plan.Role) (*Placer, *plan.Plan) {
	var gates []plan.Gate
	profile := model.Profile{ContextTokens: 10_000}
	for m := range machines {
		gates = append(gates, plan.Gate{Name: fmt.Sprint("gate-", m), Instances: []plan.Instance{
			{Pool: fleet.Large, Model: "big", Revision: fmt.Sprint("r", m%10), Profile: profile},
			{Pool: fleet.Small, Model: "little", Profile: profile},
		}})
	}
	current := &plan.Plan{Roles: make([]plan.Role, 2*machines), Pools: map[fleet.Pool]plan.PoolPlan{}}
	for slot := range current.Roles {
		current.Roles[slot] = role
	}
	placer := New(seed)
	placer.SetRoster(plan.Roster{}.Join(gates...))
	placer.SetPlan(plan.Held{Plan: current, MadeAtS: nowS})
	placer.SetLoads(nowS, make(plan.Loads, 2*machines))
	return placer, current
}

func first(t *testing.T, placer *Placer, request Request) Candidate {
	t.Helper()
	candidate, found := placer.Begin(nowS, request).Next(nowS)
	require.True(t, found)
	return candidate
}

// exhaust refuses every proposal, and returns them with the verdict.
func exhaust(placer *Placer, request Request, refusal fleet.Refusal) ([]Candidate, fleet.Refusal) {
	var proposals []Candidate
	search := placer.Begin(nowS, request)
	for candidate, found := search.Next(nowS); found; candidate, found = search.Next(nowS) {
		proposals = append(proposals, candidate)
		search.Heard(nowS, candidate, refusal, 0)
	}
	return proposals, search.Refusal()
}

func poolsOf(proposals []Candidate) map[fleet.Pool]bool {
	pools := map[fleet.Pool]bool{}
	for _, proposal := range proposals {
		pools[proposal.Member.Instances[proposal.Index].Pool] = true
	}
	return pools
}

func TestOnlyFlexibleWorkChangesPool(t *testing.T) {
	for request, want := range map[Request]map[fleet.Pool]bool{
		{Class: large}:                      {fleet.Large: true},
		{Class: small}:                      {fleet.Small: true},
		{Class: flex}:                       {fleet.Large: true, fleet.Small: true},
		{Class: flex, NeverDowngrade: true}: {fleet.Large: true},
	} {
		placer, current := site(1, 50, plan.Open)
		current.Moves = toSmall(1)
		proposals, refusal := exhaust(placer, request, fleet.RefusedBatch)
		assert.Equal(t, want, poolsOf(proposals), "%+v", request)
		assert.Equal(t, fleet.RefusedBatch, refusal)
	}
}

func TestAConversationKeepsItsPoolOnEveryRouter(t *testing.T) {
	one, onePlan := site(1, 20, plan.Open)
	two, twoPlan := site(2, 20, plan.Open)
	onePlan.Moves, twoPlan.Moves = toSmall(0.3), toSmall(0.3)
	moved := 0
	for conversation := range uint64(2000) {
		request := Request{Class: flex, Conversation: conversation + 1}
		index := first(t, one, request).Index
		require.Equal(t, index, first(t, two, request).Index)
		moved += index
	}
	assert.InDelta(t, 600, moved, 70)
}

func TestASuspectMachineIsOnlyALastResort(t *testing.T) {
	placer, current := site(1, 3, plan.Closed)
	current.Roles[0] = plan.Open
	current.Pools[fleet.Large] = plan.PoolPlan{Overflow: []plan.Slot{2, 4}}
	proposals, _ := exhaust(placer, Request{Class: large, Suspect: "gate-0"}, fleet.RefusedBatch)

	at := slices.IndexFunc(proposals, func(proposal Candidate) bool { return proposal.Member.Name == "gate-0" })
	require.GreaterOrEqual(t, at, 2, "it is asked, but after both other machines")
	assert.True(t, proposals[at].LastResort)
}

func TestClosedInstancesAreOnlyAskedToOverflow(t *testing.T) {
	placer, current := site(1, 50, plan.Closed)
	current.Roles[0], current.Roles[2], current.Roles[4] = plan.Open, plan.Open, plan.Barred
	proposals, _ := exhaust(placer, Request{Class: large}, fleet.RefusedBatch)

	require.Greater(t, len(proposals), 4)
	assert.ElementsMatch(t, []plan.Slot{0, 2}, []plan.Slot{proposals[0].Slot, proposals[1].Slot})
	for at, proposal := range proposals {
		assert.Equal(t, at >= 2, proposal.Overflow)
		assert.NotEqual(t, plan.Barred, current.Roles[proposal.Slot])
	}
}

func TestARequestTakesItsCheapestLane(t *testing.T) {
	placer, current := site(1, 50, plan.Closed)
	current.Roles[0], current.Roles[2], current.Roles[4], current.Roles[6] = plan.Heavy, plan.Open, plan.Solo, plan.Quick
	// A stranger's answer would linger 10 s, and is 0.1 s of work beside its prompt.
	terms := &plan.Lanes{TokenS: 0.02, PerTokenS: 1e-4, PerPromptTokenS: 1e-3, RoomS: 0.5, HeavyFromS: 1, StallFromS: 100, SoloBelow: -1}
	current.Pools[fleet.Large] = plan.PoolPlan{Lanes: terms}
	slotFor := func(tokens int) plan.Slot { return first(t, placer, Request{Class: large, PromptTokens: tokens}).Slot }

	assert.Equal(t, plan.Slot(2), slotFor(100), "packed")
	assert.Equal(t, plan.Slot(0), slotFor(2000), "packed, with the others that are most work")
	assert.Contains(t, []plan.Slot{4, 6}, slotFor(7000), "more work than its lingering is worth")

	terms.SoloBelow = 0.3
	assert.Equal(t, plan.Slot(2), slotFor(100), "alone, it would linger for half its time")
	assert.Equal(t, plan.Slot(4), slotFor(3000), "alone")
	assert.Equal(t, plan.Slot(0), slotFor(3000), "a vacancy was offered twice")
}

func TestRoutersOnTheSameStaleViewDoNotHerd(t *testing.T) {
	const routers, each, machines = 40, 25, 100
	placed := map[plan.Slot]int{}
	for router := range uint64(routers) {
		placer, _ := site(router, machines, plan.Open)
		loads := make(plan.Loads, 2*machines)
		for slot := 2; slot < len(loads); slot++ {
			loads[slot] = 50 // slot 0 looks by far the best to everyone
		}
		placer.SetLoads(nowS, loads)
		for range each {
			placed[first(t, placer, Request{Class: large}).Slot]++
		}
	}
	assert.Less(t, placed[0], 3*routers*each/machines)
	assert.Greater(t, placed[0], routers*each/machines)
}

func TestARecoveryStaysOnItsRevisionAndAsksTheFailedGateLast(t *testing.T) {
	placer, _ := site(1, 50, plan.Closed)
	placer.Avoid(nowS, "gate-3")
	request := Request{Class: flex, Recovery: &Recovery{Pool: fleet.Large, Model: "big", Revision: "r3"}}
	proposals, _ := exhaust(placer, request, fleet.RefusedBatch)

	var names []string
	for _, proposal := range proposals {
		names = append(names, proposal.Member.Name)
		assert.Equal(t, proposal.Member.Name == "gate-3", proposal.Avoided)
	}
	require.Len(t, names, 5)
	assert.ElementsMatch(t, []string{"gate-13", "gate-23", "gate-33", "gate-43"}, names[:4])
	assert.Equal(t, "gate-3", names[4], "it may be back")
}

func TestRefusalsNameTheirCause(t *testing.T) {
	placer, _ := site(1, 1, plan.Open)
	proposals, refusal := exhaust(placer, Request{Class: large, PromptTokens: 10_000}, fleet.RefusedBatch)
	assert.Empty(t, proposals)
	assert.Equal(t, fleet.RefusedContext, refusal)

	for range 2 { // the second time, the only gate is being avoided
		proposals, refusal = exhaust(placer, Request{Class: large}, fleet.RefusedDown)
		assert.Len(t, proposals, 1)
		assert.Equal(t, fleet.RefusedDown, refusal)
	}
}

func TestLargeSitesGiveEachRouterItsOwnWindow(t *testing.T) {
	users := map[string]int{}
	for router := range uint64(40) {
		placer, _ := site(router, 2*campus.WindowGates, plan.Open)
		require.Len(t, placer.Members(), campus.WindowGates)
		for _, member := range placer.Members() {
			users[member.Name]++
		}
	}
	require.Len(t, users, 2*campus.WindowGates)
	for name, count := range users {
		require.InDelta(t, 20, count, 14, name)
	}
}

func TestProposalsSayWhenTheirPoolHasJustRefusedSomeone(t *testing.T) {
	placer, _ := site(1, 3, plan.Open)
	proposals, _ := exhaust(placer, Request{Class: large}, fleet.RefusedPrefill)
	assert.False(t, proposals[len(proposals)-1].Overloaded)
	assert.True(t, first(t, placer, Request{Class: large}).Overloaded)
	assert.False(t, first(t, placer, Request{Class: small}).Overloaded)
	later, _ := placer.Begin(nowS+overloadedS, Request{Class: large}).Next(nowS + overloadedS)
	assert.False(t, later.Overloaded)
}
