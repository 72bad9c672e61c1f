package place

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// The pool spreads, so nothing but the capped instances gives its overflow an order.
func TestCappedInstancesAreAskedOnlyAfterAllOthers(t *testing.T) {
	for seed := range uint64(20) {
		placer, current := site(seed, 12, plan.Capped)
		copy(current.Roles, []plan.Role{0: plan.Open, 2: plan.Open, 4: plan.Closed, 6: plan.Closed})
		isCapped := func(c Candidate) bool { return current.Roles[c.Slot] == plan.Capped }

		proposals, _ := exhaust(placer, Request{Class: large}, fleet.RefusedBatch)
		firstCapped := slices.IndexFunc(proposals, isCapped)
		require.Equal(t, 4, firstCapped, "power is never a reason to refuse, but the four others come first")
		assert.True(t, proposals[firstCapped].Overflow)
	}
}

func TestCappedInstancesStayClosedWhenPlansStop(t *testing.T) {
	placer, current := site(1, 12, plan.Capped)
	current.Roles[6] = plan.Closed
	for range 50 {
		candidate, found := placer.Begin(nowS+60, Request{Class: large}).Next(nowS + 60)
		require.True(t, found)
		assert.Equal(t, plan.Slot(6), candidate.Slot)
	}
}

func TestOnlyABriefRequestRunsAloneOnAClosedInstance(t *testing.T) {
	for worthS, wantAlone := range map[float32]bool{1e6: true, -1: false} {
		placer, current := site(1, 12, plan.Closed)
		current.Roles[0] = plan.Open
		current.Pools[fleet.Large] = plan.PoolPlan{Lanes: &plan.Lanes{TokenS: 0.02, RoomS: 0.5, SoloBelow: -1}, Brief: &plan.Brief{WorthS: worthS}}
		candidate := first(t, placer, Request{Class: large})
		assert.Equal(t, []bool{wantAlone, wantAlone, wantAlone}, []bool{candidate.Slot != 0, candidate.Solo, candidate.Overflow})
	}
}

func TestARequestThatCanWaitWakesNoCappedInstance(t *testing.T) {
	placer, _ := site(1, 12, plan.Capped)
	request := Request{Class: large, Queues: true}
	request.Traits.Waits = true
	search := placer.Begin(nowS, request)
	_, found := search.Next(nowS)
	assert.False(t, found)
	assert.True(t, search.Refusal().Overload(), "so it is queued, and not told that the pool is down")
}

func TestAScheduledCeilingCapsACanaryWhenPlansStop(t *testing.T) {
	placer := weighted(1, 1)
	pool := placer.held.Plan.Pools[fleet.Large]
	pool.Caps = []plan.ScheduledCap{{Spans: []plan.Span{{FromS: 30, ToS: 90}}}}
	for range 200 {
		pool.Caps[0].Slots.Add(first(t, placer, Request{Class: large}).Slot)
	}
	placer.held.Plan.Pools[fleet.Large] = pool
	candidate, _ := placer.Begin(nowS+60, Request{Class: large}).Next(nowS + 60)
	assert.False(t, onCanary(candidate))
}
