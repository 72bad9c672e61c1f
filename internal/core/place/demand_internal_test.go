package place

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestOnlyAClearFallBeforeTheStartTightensACut(t *testing.T) {
	for name, c := range map[string]struct {
		plannedPerS, baselinePerS, laterPerS float64
		want                                 plan.Lull
	}{
		"steady":                     {40, 40, 40, plan.Lull{}},
		"a fall by a quarter":        {40, 30, 30, plan.Lull{Fall: 0.5}},
		"a fall to almost none":      {40, 1, 1, plan.Lull{Fall: 1.95}},
		"a steep fall, and a return": {40, 4, 40, plan.Lull{Fall: 1.8, Back: 1.8}},
		"a fall, and a return":       {40, 20, 40, plan.Lull{Fall: 1, Back: 1}},
		"a fall, and half return":    {80, 40, 60, plan.Lull{Fall: 1, Back: 0.5}},
		"a fall after":               {40, 40, 10, plan.Lull{}},
		"a rise":                     {40, 80, 80, plan.Lull{}},
		"too few to tell":            {0.5, 0.25, 0.25, plan.Lull{}},
		"a new router":               {0, 20, 20, plan.Lull{}},
	} {
		p := New(1)
		serve(p, madeS-60, madeS, c.plannedPerS)
		p.SetPlan(cutAhead(0))
		serve(p, madeS, startS, c.baselinePerS)
		assert.Zero(t, p.held.Lull, name)
		serve(p, startS, startS+60, c.laterPerS)
		assert.InDelta(t, c.want.Fall, p.held.Lull.Fall, 0.01, name)
		assert.InDelta(t, c.want.Back, p.held.Lull.Back, 0.01, name)
	}
}

const madeS, startS = 1000, 1100

func serve(p *Placer, fromS, toS, perS float64) {
	for i := 0.0; i < (toS-fromS)*perS; i++ {
		p.followDemand(fromS + i/perS)
		p.demand.add(fromS + i/perS)
	}
}

func cutAhead(windowS float64) plan.Held {
	return plan.Held{MadeAtS: madeS, Plan: &plan.Plan{Version: plan.Version{Seq: 1}, Schedule: &plan.Schedule{
		Stages: []plan.Stage{{}, {AtS: startS - madeS, CommandID: "cut", Quiet: &plan.Quiet{BaselineAtS: startS - madeS, WindowS: windowS}}},
	}}}
}

func TestAFallCountsOverTheBaselinesOwnWindow(t *testing.T) {
	for windowS, want := range map[float64]float64{10: 1, 30: 2.0 / 3, 200: 0.1, 900: 0} {
		p := New(1)
		serve(p, madeS-300, madeS, 100)
		p.SetPlan(cutAhead(windowS))
		serve(p, madeS, startS-20, 100)
		serve(p, startS-20, startS+1, 50)
		assert.InDelta(t, want, p.held.Lull.Fall, 0.06, "over %g s", windowS)
	}
}

func TestRefusedRequestsAreNoPartOfDemand(t *testing.T) {
	p := New(1)
	p.SetRoster(plan.Roster{}.Join(plan.Gate{Name: "g", Instances: []plan.Instance{{Pool: fleet.Large}}}))
	for _, refusal := range []fleet.Refusal{fleet.RefusedBatch, fleet.Admitted, fleet.RefusedMemory} {
		s := p.Begin(madeS, Request{Class: &fleet.Class{Pools: []fleet.Pool{fleet.Large}}})
		s.tried = p.bySlot
		s.Heard(madeS, Candidate{}, refusal, 0)
	}
	requests, _ := p.demand.recent.over(madeS+1, 30)
	assert.Equal(t, 1.0, requests)
}
