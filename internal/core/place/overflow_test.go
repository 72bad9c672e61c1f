package place

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const rackMachines = 50

// inACut returns a router of a site with 1,000 machines in racks. Every tenth is open, and the rest are closed and empty.
func inACut(seed uint64) *Placer {
	var gates []plan.Gate
	current := &plan.Plan{Schedule: &plan.Schedule{Stages: []plan.Stage{{CommandID: "cut"}}}}
	loads := make(plan.Loads, 1000)
	for m := range loads {
		gates = append(gates, plan.Gate{
			Name: fmt.Sprint("gate-", m), Labels: map[string]string{"rack": fmt.Sprint(m / rackMachines)},
			Instances: []plan.Instance{{Pool: fleet.Large, Model: "big", Profile: model.Profile{ContextTokens: 10_000}}},
		})
		current.Roles = append(current.Roles, plan.Closed)
		if m%10 == 0 {
			current.Roles[m], loads[m] = plan.Open, 100
		}
	}
	placer := New(seed)
	placer.SetRoster(plan.Roster{}.Join(gates...))
	placer.SetPlan(plan.Held{Plan: current, MadeAtS: nowS})
	placer.SetLoads(nowS, loads)
	return placer
}

var moved = Request{Class: large, Recovery: &Recovery{Pool: fleet.Large, Model: "big"}}

func TestFortyRoutersFillBusyInstancesAndWakeFewOthers(t *testing.T) {
	const routers, answers, places = 40, 1200, 8 // so 100 busy instances are not enough, and 50 more would be
	var placers []*Placer
	for seed := range uint64(routers) {
		placers = append(placers, inACut(seed))
	}
	taken, asked := map[plan.Slot]int{}, map[plan.Slot]int{}
	for answer := range answers {
		search := placers[answer%routers].Begin(nowS, moved)
		for {
			candidate, found := search.Next(nowS)
			require.True(t, found)
			asked[candidate.Slot]++
			if taken[candidate.Slot] < places {
				taken[candidate.Slot]++
				break
			}
			search.Heard(nowS, candidate, fleet.RefusedPrefill, 100)
		}
	}
	for slot := plan.Slot(0); slot < 1000; slot += 10 {
		assert.Equal(t, places, taken[slot], "busy instance %d", slot)
	}
	assert.Less(t, len(taken), 100+65)
	for slot, count := range asked {
		assert.Less(t, count, answers/3, "instance %d", slot)
	}
}

func TestASearchOnASlowNetworkAsksBusyInstancesUntilItWouldBeLate(t *testing.T) {
	const roundTripS = 0.025
	// reachesEmptyS is when the search first asks an instance that it would wake.
	reachesEmptyS := func(spareS float64) float64 {
		search := inACut(1).Begin(nowS, Request{Class: large, SpareS: spareS, RoundTripS: roundTripS})
		for tookS := 0.0; ; tookS += roundTripS {
			candidate, found := search.Next(nowS + tookS)
			require.True(t, found)
			if candidate.Slot%10 != 0 {
				return tookS
			}
			search.Heard(nowS+tookS, candidate, fleet.RefusedMemory, 100)
		}
	}
	assert.InDelta(t, 0.3-2*roundTripS, reachesEmptyS(0.3), 1.1*roundTripS)
	assert.InDelta(t, 0.6-2*roundTripS, reachesEmptyS(0.6), 1.1*roundTripS)
}

func TestARoundHasOneEmptyInstanceUntilItsRequestWouldBeLate(t *testing.T) {
	search := inACut(1).Begin(nowS, Request{Class: large, SpareS: 0.5})
	for candidate := (Candidate{}); !candidate.EndsRound; search.Heard(nowS, candidate, fleet.RefusedMemory, 100) {
		candidate, _ = search.Next(nowS)
		require.Equal(t, candidate.Slot%10 != 0, candidate.EndsRound)
	}
	late, _ := search.Next(nowS + 0.6)
	assert.False(t, late.EndsRound)
}

func TestARackIsALastResortOnceTwoOfItsGatesHaveFailed(t *testing.T) {
	asksRack := func(placer *Placer) (early, last bool) {
		proposals, _ := exhaust(placer, moved, fleet.RefusedPrefill)
		for _, proposal := range proposals {
			if proposal.Slot < rackMachines {
				early, last = early || !proposal.LastResort, last || proposal.LastResort
			}
		}
		return early, last
	}
	earlyWithOne := 0
	for seed := range uint64(10) {
		placer := inACut(seed)
		placer.Avoid(nowS, "gate-1")
		placer.Avoid(nowS, "gate-1")
		placer.Avoid(nowS, "gate-999")
		if early, _ := asksRack(placer); early {
			earlyWithOne++
		}
		placer = inACut(seed)
		placer.Avoid(nowS, "gate-1")
		placer.Avoid(nowS, "gate-2")
		early, last := asksRack(placer)
		assert.False(t, early)
		assert.True(t, last)
	}
	assert.Greater(t, earlyWithOne, 5)
}

func TestNoRequestIsRefusedWhileAnInstanceThatMayBeHalfEmptyIsUnasked(t *testing.T) {
	placer := inACut(1)
	lastResorts := func(tokens int) int {
		proposals, _ := exhaust(placer, Request{Class: large, PromptTokens: tokens}, fleet.RefusedPrefill)
		return len(slices.DeleteFunc(proposals, func(proposal Candidate) bool { return !proposal.LastResort }))
	}
	assert.Equal(t, 1000, lastResorts(2000))
	assert.Equal(t, len(blindWindows), lastResorts(3000), "they have all just refused a shorter prompt")
	assert.Equal(t, 1000, lastResorts(1000))

	search, proposals := placer.Begin(nowS, Request{Class: large}), 0
	for atS := float64(nowS); ; atS += 0.01 { // a slow network
		candidate, found := search.Next(atS)
		if !found {
			break
		}
		search.Heard(atS, candidate, fleet.RefusedPrefill, 0)
		proposals++
	}
	assert.Less(t, proposals, 60)
}

func TestAGateThatIsSlowToReachIsALastResort(t *testing.T) {
	placer, _ := site(1, 3, plan.Open)
	placer.Suspect(nowS, "gate-0")
	proposals, _ := exhaust(placer, Request{Class: large}, fleet.RefusedBatch)
	at := slices.IndexFunc(proposals, func(proposal Candidate) bool { return proposal.Member.Name == "gate-0" })
	require.GreaterOrEqual(t, at, 2)
	assert.True(t, proposals[at].LastResort)
}

func TestInACutFlexibleWorkTriesTheCheaperPoolBeforeItWakesAnInstance(t *testing.T) {
	const machines = 20
	placer, current := site(1, machines, plan.Closed)
	placer.poolNamed(fleet.Large).prefillW, placer.poolNamed(fleet.Small).prefillW = 2780, 690
	current.Roles[0] = plan.Open
	current.Schedule = &plan.Schedule{Stages: []plan.Stage{{CommandID: "cut"}}}
	poolsInTurn := func(request Request) (pools []fleet.Pool) {
		proposals, _ := exhaust(placer, request, fleet.RefusedPrefill)
		assert.Zero(t, proposals[0].Slot, "the open instance comes first")
		for _, proposal := range proposals[1:] {
			pools = append(pools, proposal.Member.Instances[proposal.Index].Pool)
		}
		return slices.Compact(pools)
	}
	assert.Equal(t, []fleet.Pool{fleet.Small, fleet.Large}, poolsInTurn(Request{Class: flex}))
	assert.Equal(t, []fleet.Pool{fleet.Large}, poolsInTurn(Request{Class: flex, NeverDowngrade: true}))
	draining := slices.Repeat(plan.Loads{10}, len(current.Roles))
	placer.SetLoads(nowS, draining)
	placer.poolNamed(fleet.Large).lanes = lanes{}
	assert.Equal(t, []fleet.Pool{fleet.Small, fleet.Large}, poolsInTurn(Request{Class: flex}), "while instances drain")
	current.Schedule = nil
	assert.Equal(t, []fleet.Pool{fleet.Large, fleet.Small}, poolsInTurn(Request{Class: flex}), "with no cut")
}
