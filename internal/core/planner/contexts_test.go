package planner

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/profiles"
)

// keeperPool has 40 large instances, of which the first 20 hold contexts, and every other one of those is answering.
func keeperPool() *pool {
	p := newPool(0, fleet.Large, fleet.DefaultClasses(), &traffic{})
	p.keepers = &keepers{}
	spec := &plan.Instance{Pool: fleet.Large, Profile: profiles.Larkspur(fleet.Large)}
	for at := range 40 {
		i := &instance{up: true, pool: p}
		i.Slot, i.Role = plan.Slot(at), plan.Quick
		if at < 20 {
			i.Role, i.keptTokens, i.hotTokens = plan.Keeper, uint32(keeperFill*float64(spec.Profile.KVTokens)), 100_000
			i.Answers = make([]report.Answer, at%2)
		}
		p.add(i, spec)
	}
	p.Typical = spec.Profile
	return p
}

// planKeepers makes a minute's plans, and returns the keepers that the last one lent.
func (p *pool) planKeepers(commanded bool) (lent []*instance) {
	for range 300 {
		p.usable = p.usable[:0]
		for _, i := range p.all {
			p.use(i)
		}
		lent = p.takeKeepers(100, plan.PeriodS, commanded)
	}
	return lent
}

func TestMostIdleKeepersAreLentAndTheirSolosAreNotTheContextsDraw(t *testing.T) {
	p := keeperPool()
	lent := p.planKeepers(false)
	assert.Len(t, p.keepers.chosen, 20)
	assert.InDelta(t, 8, len(lent), 1)
	assert.False(t, slices.ContainsFunc(lent, func(i *instance) bool { return i.Running() > 0 }))

	drawW, taken := p.keepers.aside.nowW, lent[len(lent)-1]
	taken.followLoan(&report.Instance{Started: []report.Started{{Solo: true}}})
	taken.Answers = make([]report.Answer, 1)
	assert.Contains(t, p.planKeepers(false), taken)
	assert.InDelta(t, drawW, p.keepers.aside.nowW, 1)

	taken.followLoan(&report.Instance{Started: []report.Started{{Kept: true}}})
	assert.NotContains(t, p.planKeepers(false), taken)
	assert.Greater(t, p.keepers.aside.nowW, drawW+1000)
}

func TestASlowKeeperGivesWayToAFastInstanceOnlyOutsideACut(t *testing.T) {
	p := keeperPool()
	slow, packed, fast := p.all[0], p.all[20], p.all[21]
	slow.Slowdown, packed.Slowdown, fast.Slowdown = 1.05, 0.95, 0.96
	packed.Role = plan.Open
	p.planKeepers(true)
	assert.Equal(t, plan.Keeper, slow.Role)

	p.planKeepers(false)
	assert.Equal(t, []plan.Role{plan.Closed, plan.Open, plan.Keeper}, []plan.Role{slow.Role, packed.Role, fast.Role})
	assert.Len(t, p.keepers.chosen, 20)
}

func TestABusyPoolSetsAsideOnlyAsManyKeepersAsTheirWorkFills(t *testing.T) {
	wanted := func(use, guestShare float64) float64 {
		p := keeperPool()
		tokens := use * 40 * drawS / p.Typical.PrefillS(1)
		k := p.keepers
		k.kept.prefillTokens, k.rest.prefillTokens, k.found.keptTokens = 0.06*tokens, 0.94*tokens, 20*float64(p.Typical.KVTokens)
		k.restGuestShare, k.rest.prefillTokens = guestShare, k.rest.prefillTokens/(1-guestShare)
		return k.wanted(&p.Typical, p.all)
	}
	assert.InDelta(t, 6, wanted(0.1, 0), 0)
	assert.InDelta(t, 2, wanted(0.5, 0), 0)
	assert.InDelta(t, 6, wanted(0.1, 0.8), 0, "guests' short requests take no keeper away")
}
