package place

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/campus"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// refusalCost counts the proposals of a search that every gate refuses. Each prompt should be shorter than the last,
// or the router would remember the refusals.
func refusalCost(placer *Placer, promptTokens int) int {
	proposals, _ := exhaust(placer, Request{Class: large, PromptTokens: promptTokens}, fleet.RefusedPrefill)
	return len(proposals)
}

func TestARefusalInAnOverloadCostsTheSameOnAnySizeOfPool(t *testing.T) {
	var costs []int
	for _, machines := range []int{50, 200, campus.WindowGates} {
		placer, current := site(1, machines, plan.Open)
		current.Cut = &plan.Cut{CommandID: "cut", LeftS: 100}
		assert.Greater(t, refusalCost(placer, 100), machines, "the first refusal follows a whole search")
		refusalCost(placer, 99)
		refusalCost(placer, 98)
		costs = append(costs, refusalCost(placer, 97))
	}
	assert.Equal(t, []int{30, 30, 30}, costs)
}

func TestAShortSearchGoesPastTheEmptiestOnceTheyHaveFilled(t *testing.T) {
	placer, _ := site(1, campus.WindowGates, plan.Open)
	pool := placer.poolNamed(fleet.Large)
	for range 3 {
		pool.fullness.add(nowS, 100)
	}
	order := placer.emptiestOf(nowS, pool)
	for _, filled := range order[:campus.WindowGates-1] {
		filled.heard, filled.heardAtS = plan.FullLoad, nowS
	}
	proposals, _ := exhaust(placer, Request{Class: large, PromptTokens: 100}, fleet.RefusedPrefill)
	assert.Equal(t, order[campus.WindowGates-1].slot, proposals[len(proposals)-1].Slot)
}

func TestAMovedAnswerSearchesAllOfAFullPool(t *testing.T) {
	placer, _ := site(1, campus.WindowGates, plan.Open)
	for tokens := 100; tokens > 90; tokens-- {
		refusalCost(placer, tokens)
	}
	moved := Request{Class: large, Recovery: &Recovery{Pool: fleet.Large, Model: "big", Revision: "r0"}}
	proposals, _ := exhaust(placer, moved, fleet.RefusedPrefill)
	assert.Greater(t, len(proposals), campus.WindowGates/10, "a tenth of the pool has its revision")
}

func TestAPoolIsFullOnlyWhileSearchesKeepFailing(t *testing.T) {
	var pool fullness
	for atS := 0.0; atS < 10; atS += 0.5 {
		pool.add(atS, 1000)
		assert.False(t, pool.full(atS, 1000))
	}
	for range 1000 {
		pool.add(10, 1000)
	}
	assert.True(t, pool.full(10.9, 1000))
	assert.True(t, pool.full(10.9, 50_000))
	assert.False(t, pool.full(10.9, 400), "a shorter prompt may still fit")
	assert.False(t, pool.full(11, 1000))
}
