package place

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Of twelve machines, only the first four could take the request over.
func TestOnlyInstancesThatCouldTakeAnAnswerOverAreRoomForALoss(t *testing.T) {
	for name, c := range map[string]struct {
		role  plan.Role
		other func(*plan.Instance)
		share float32
	}{
		"all could":        {plan.Closed, func(*plan.Instance) {}, 1.0 / 11},
		"cordoned":         {plan.Barred, func(*plan.Instance) {}, 1.0 / 3},
		"down":             {plan.Out, func(*plan.Instance) {}, 1.0 / 3},
		"no adapter":       {plan.Closed, func(i *plan.Instance) { i.Adapters = nil }, 1.0 / 3},
		"another revision": {plan.Closed, func(i *plan.Instance) { i.Revision = "next" }, 1.0 / 3},
		"a short context":  {plan.Closed, func(i *plan.Instance) { i.Profile.ContextTokens = 4000 }, 1.0 / 3},
		"a long enough":    {plan.Closed, func(i *plan.Instance) { i.Profile.ContextTokens = 6000 }, 1.0 / 11},
	} {
		var gates []plan.Gate
		var before, after plan.Plan
		for m := range 12 {
			spec := plan.Instance{Pool: fleet.Large, Model: "big", Adapters: []string{"sql"}, Profile: model.Profile{ContextTokens: 10_000}}
			role, earlierRole := plan.Open, plan.Open
			if m >= 4 {
				role, earlierRole = c.role, plan.Closed
				c.other(&spec)
			}
			gates = append(gates, plan.Gate{Name: fmt.Sprint("gate-", m), Instances: []plan.Instance{spec}})
			before.Roles, after.Roles = append(before.Roles, earlierRole), append(after.Roles, role)
		}
		placer, request := New(1), Request{Class: large, Adapter: "sql", PromptTokens: 5000}
		placer.SetRoster(plan.Roster{}.Join(gates...))
		placer.SetPlan(plan.Held{Plan: &before, MadeAtS: nowS})
		first(t, placer, request)
		placer.SetPlan(plan.Held{Plan: &after, MadeAtS: nowS})
		assert.InDelta(t, c.share, first(t, placer, request).InheritShare, 1e-6, name)
	}
}
