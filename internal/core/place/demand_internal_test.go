package place

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestOnlyAClearFallBeforeTheStartTightensACut(t *testing.T) {
	const madeS, startS = 1000, 1100
	for name, c := range map[string]struct{ plannedPerS, baselinePerS, laterPerS, want float64 }{
		"steady":                {40, 40, 40, 0},
		"a fall by a quarter":   {40, 30, 30, 0.5},
		"a fall to almost none": {40, 1, 1, 1},
		"a fall, and a return":  {40, 20, 40, 1},
		"a fall after":          {40, 40, 10, 0},
		"a rise":                {40, 80, 80, 0},
		"too few to tell":       {0.5, 0.25, 0.25, 0},
		"a new router":          {0, 20, 20, 0},
	} {
		p := New(1)
		serve := func(fromS, toS, perS float64) {
			for i := 0.0; i < (toS-fromS)*perS; i++ {
				p.followDemand(fromS+i/perS, true)
			}
		}
		serve(madeS-60, madeS, c.plannedPerS)
		p.SetPlan(plan.Held{MadeAtS: madeS, Plan: &plan.Plan{Version: plan.Version{Seq: 1}, Schedule: &plan.Schedule{
			Stages: []plan.Stage{{}, {AtS: startS - madeS, CommandID: "cut", Quiet: &plan.Quiet{BaselineAtS: startS - madeS}}},
		}}})
		serve(madeS, startS, c.baselinePerS)
		assert.Zero(t, p.held.Quiet, name)
		serve(startS, startS+60, c.laterPerS)
		assert.InDelta(t, c.want, p.held.Quiet, 0.01, name)
	}
}
