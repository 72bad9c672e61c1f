package planner_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/profiles"
)

func TestAGateWithAnotherConfigIsReadByItsNames(t *testing.T) {
	profile := profiles.Larkspur(fleet.Small)
	p := newPlanner(plan.Roster{}.Join(plan.Gate{
		Name: "g", Classes: []string{"flex", "new"},
		Instances: []plan.Instance{{Pool: fleet.Small, Profile: profile}, {Pool: "new", Profile: profile}},
	}))
	started := []report.Started{{Flow: report.FlowOf(0, 0)}, {Flow: report.FlowOf(0, 0)}, {Flow: report.FlowOf(1, 0)}}
	var decision planner.Decision
	for step := range 20 {
		nowS := float64(step) * plan.PeriodS
		p.Gate(nowS, report.Gate{Name: "g", Instances: []report.Instance{
			{Up: true, Started: started},
			{Up: true, ModelW: 500, Running: []report.Answer{report.AnswerOf(report.FlowOf(1, 0), 5)}},
		}})
		decision = p.Step(nowS, nil)
	}
	var arrived [3]float64
	for _, flow := range p.Memory().Traffic.Flows {
		arrived[flow.ID.Class()] += flow.Arrived.Requests
	}
	assert.Zero(t, arrived[0], "large")
	assert.Positive(t, arrived[1], "an unknown class counts as its pool's own")
	assert.InEpsilon(t, 2*arrived[1], arrived[2], 1e-9, "flex")
	assert.Equal(t, []plan.Role{plan.Open, plan.Out}, decision.Plan.Roles)
	assert.Greater(t, decision.Status.PowerKW, 0.6, "a pool that is not steered still draws power")
	_, err := json.Marshal(decision.Status)
	require.NoError(t, err, "no figure is NaN")
}
