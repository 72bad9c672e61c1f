package place

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// askedOf lists the models that a request is proposed to, in order, on a site with one gate for each instance.
func askedOf(request Request, moves plan.Moves, instances ...plan.Instance) (models []string, refusal fleet.Refusal) {
	var roster plan.Roster
	for at, instance := range instances {
		instance.Profile = model.Profile{ContextTokens: 1000}
		roster = roster.Join(plan.Gate{Name: fmt.Sprint(at), Instances: []plan.Instance{instance}})
	}
	placer := New(1)
	placer.SetRoster(roster)
	placer.SetPlan(plan.Held{Plan: &plan.Plan{Roles: slices.Repeat([]plan.Role{plan.Open}, len(instances)), Moves: moves}, MadeAtS: nowS})
	proposals, refusal := exhaust(placer, request, fleet.RefusedBatch)
	for _, proposal := range proposals {
		models = append(models, proposal.Member.Instances[0].Model)
	}
	return slices.Compact(models), refusal
}

func TestAClassGoesThroughItsPoolsInOrder(t *testing.T) {
	instances := []plan.Instance{{Pool: "d", Model: "D"}, {Pool: "c", Model: "C"}, {Pool: "b", Model: "B"}, {Pool: "a", Model: "A"}}
	request := Request{Class: &fleet.Class{Name: "any", Pools: []fleet.Pool{"a", "absent", "b", "c"}}}
	for to, want := range map[fleet.Pool][]string{"": {"A", "B", "C"}, "c": {"C", "A", "B"}, "d": {"A", "B", "C"}} {
		models, _ := askedOf(request, plan.Moves{"any": {To: to, Share: 1}}, instances...)
		assert.Equal(t, want, models, "the plan moves it to %q", to)
	}
}

func TestAGateWithAnotherConfigCannotChangeTheModel(t *testing.T) {
	instances := []plan.Instance{{Pool: "a", Model: "A"}, {Pool: "a", Model: "B"}}
	for _, class := range []*fleet.Class{{Pools: []fleet.Pool{"a"}, Only: []string{"A"}}, {Pools: []fleet.Pool{"a"}, Never: []string{"B"}}} {
		models, _ := askedOf(Request{Class: class}, nil, instances...)
		assert.Equal(t, []string{"A"}, models)
	}
}

func TestAnAdapterGoesOnlyWhereItIsLoaded(t *testing.T) {
	instances := []plan.Instance{{Pool: fleet.Large, Model: "plain"}, {Pool: fleet.Large, Model: "tuned", Adapters: []string{"sql"}}}
	models, _ := askedOf(Request{Class: large, Adapter: "sql"}, nil, instances...)
	assert.Equal(t, []string{"tuned"}, models)
	models, refusal := askedOf(Request{Class: large, Adapter: "other"}, nil, instances...)
	assert.Empty(t, models)
	assert.Equal(t, fleet.RefusedDown, refusal)
}
