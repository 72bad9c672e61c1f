package api

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestAGateThatNoRouterReachesIsOutOfService(t *testing.T) {
	large := []plan.Instance{{Pool: fleet.Large}}
	roster := plan.Roster{}.Join(plan.Gate{Name: "a", Instances: large}, plan.Gate{Name: "b", Instances: large})
	account := loop.Account{Status: planner.Status{Activity: []planner.Activity{planner.Open, planner.Open}}, Roster: &roster, LiveRouters: 2}
	all, one, none := report.About{}, report.About{Unreached: []string{"a"}}, report.About{Unreached: []string{"a", "b"}, ReachesNone: true}
	for name, c := range map[string]struct {
		first, second            report.About
		want                     Condition
		spareGates, spareRouters int
	}{
		"all is reached":        {all, all, Healthy, 1, 1},
		"one router lacks one":  {one, all, Degraded, 1, 1},
		"both routers lack one": {one, one, Degraded, 0, 1},
		"one router lacks all":  {none, all, Degraded, 1, 0},
		"both routers lack all": {none, none, Outage, 0, 0},
	} {
		nodes := []report.Node{{Name: "c"}, {Name: "r1", Router: true, About: c.first}, {Name: "r2", Router: true, About: c.second}}
		var status Status
		status.describeNodes(nodes)
		got := new(Config).healthOf(account, nil, 0, len(status.Warnings) > 0, nodes)
		assert.Equal(t, c.want, got.Condition, name)
		assert.Equal(t, c.spareGates, got.SpareGates, name)
		assert.Equal(t, c.spareRouters, got.SpareRouters, name)
	}
}
