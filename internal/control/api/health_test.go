package api

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

func TestHealth(t *testing.T) {
	const open, idle, silent, cordoned = planner.Open, planner.Idle, planner.Silent, planner.Cordoned
	roster := plan.Roster{}.Join(
		plan.Gate{Name: "a", Instances: []plan.Instance{{Pool: fleet.Small}, {Pool: fleet.Small}}},
		plan.Gate{Name: "b", Instances: []plan.Instance{{Pool: fleet.Large}, {Pool: fleet.Small}}},
		plan.Gate{Name: "c", Instances: []plan.Instance{{Pool: fleet.Large}}},
	)
	whole := []planner.Activity{open, open, idle, open, open}
	for name, c := range map[string]struct {
		activity        []planner.Activity
		deadGates       []string
		deadControllers []string
		routers         int
		warned          bool
		want            Condition
		spareGates      int
		outages         []string
	}{
		"whole":           {activity: whole, routers: 2, want: Healthy, spareGates: 1},
		"a warning":       {activity: whole, routers: 2, warned: true, want: Degraded, spareGates: 1},
		"a controller":    {activity: whole, routers: 2, deadControllers: []string{"c1"}, want: Degraded, spareGates: 1},
		"a gate":          {activity: []planner.Activity{open, open, silent, silent, open}, deadGates: []string{"b"}, routers: 2, want: Degraded},
		"every router":    {activity: whole, want: Outage, spareGates: 1, outages: []string{"no router is reporting"}},
		"a cordoned pool": {activity: []planner.Activity{open, open, cordoned, open, cordoned}, routers: 1, want: Outage, outages: []string{"no instance of the pool large is in service"}},
		"every gate":      {deadGates: []string{"a", "b", "c"}, routers: 1, want: Outage, outages: []string{"no gate is reporting"}},
	} {
		account := loop.Account{Status: planner.Status{Activity: c.activity, Silent: c.deadGates}, Roster: &roster, DeadGates: c.deadGates, LiveRouters: c.routers}
		got := new(Config).healthOf(account, c.deadControllers, 0, c.warned, nil)
		assert.Equal(t, c.want, got.Condition, name)
		assert.Equal(t, c.spareGates, got.SpareGates, name)
		assert.ElementsMatch(t, c.outages, got.Outages, name)
	}
	withoutLarge := Config{Removed: func(pool fleet.Pool) bool { return pool == fleet.Large }}
	stopped := loop.Account{Status: planner.Status{Activity: []planner.Activity{open, open, silent, open, silent}}, Roster: &roster, LiveRouters: 1}
	assert.Empty(t, withoutLarge.healthOf(stopped, nil, 0, false, nil).Outages, "the config no longer has that pool")
	assert.Equal(t, Outage, new(Config).healthOf(loop.Account{Roster: &plan.Roster{}, LiveRouters: 1}, nil, 1, false, nil).Condition,
		"dead gates are forgotten in time")
}
