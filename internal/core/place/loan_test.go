package place

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/campus"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// replan gives the placer so many plans, with one load in its window and another beyond. It returns the share of requests that leave the window.
func replan(t *testing.T, placer *Placer, current *plan.Plan, plans int, near, far plan.Load) (leftShare float64) {
	loads := make(plan.Loads, placer.roster.SlotCount)
	for _, member := range placer.roster.Members {
		loads[member.FirstSlot] = far
	}
	for _, member := range placer.Members() {
		loads[member.FirstSlot] = near
	}
	placer.SetLoads(nowS, loads)
	for range plans {
		placer.SetPlan(plan.Held{Plan: new(*current), MadeAtS: nowS})
		first(t, placer, Request{Class: large})
	}
	const requests = 400
	for range requests {
		if placer.gates[first(t, placer, Request{Class: large}).Member.Name] == nil {
			leftShare += 1.0 / requests
		}
	}
	return leftShare
}

func TestAPoolBorrowsOnlyWhileItsWindowIsFullerThanTheSite(t *testing.T) {
	placer, current := site(1, 4*campus.WindowGates, plan.Open)
	assert.Zero(t, replan(t, placer, current, 10, 100, 100))
	assert.Greater(t, replan(t, placer, current, 10, 200, 50), 0.6)
	assert.LessOrEqual(t, len(placer.poolNamed(fleet.Large).instances), 2*campus.WindowGates)

	placer.SetRoster(placer.roster.Leave(placer.Members()[0].Name))
	assert.Greater(t, replan(t, placer, current, 0, 200, 50), 0.6, "the loan outlasts a roster")
	assert.Zero(t, replan(t, placer, current, 200, 100, 100))
}

func TestAPoolBorrowsWhenItsWindowIsDown(t *testing.T) {
	placer, current := site(1, 4*campus.WindowGates, plan.Open)
	for _, member := range placer.Members() {
		current.Roles[member.FirstSlot] = plan.Out
	}
	assert.InDelta(t, 1, replan(t, placer, current, 1, 0, 0), 1e-9)
}

func TestARequestThatItsWindowRefusesAsksBeyondIt(t *testing.T) {
	placer, _ := site(1, 4*campus.WindowGates, plan.Open)
	proposals, _ := exhaust(placer, Request{Class: large}, fleet.RefusedBatch)
	beyond := 0
	for _, proposal := range proposals {
		if placer.gates[proposal.Member.Name] == nil {
			beyond++
			assert.True(t, proposal.LastResort)
		}
	}
	assert.Equal(t, afarProposals, beyond)
}

func TestTheOnlyInstanceWithAnAdapterIsFoundFromEveryRouter(t *testing.T) {
	for seed := range uint64(8) {
		placer, _ := site(seed, 4*campus.WindowGates, plan.Open)
		placer.roster.Members[77].Instances[0].Adapters = []string{"rare"}
		placer.SetRoster(placer.roster.Join())
		require.Equal(t, "gate-77", first(t, placer, Request{Class: large, Adapter: "rare"}).Member.Name)
	}
}
