//go:build long

package virtual_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// outCounter counts the plans that give up on any instance.
type outCounter struct {
	*planner.Planner
	plans *int
}

func (c outCounter) Step(nowS float64, order *plan.Order) planner.Decision {
	decision := c.Planner.Step(nowS, order)
	if slices.Contains(decision.Plan.Roles, plan.Out) {
		*c.plans++
	}
	return decision
}

func TestAMachineThatRoutersReachStaysInThePlan(t *testing.T) {
	t.Parallel()
	const lost = "{at_s: 50, from: controllers, back_after_s: 15, isolate: "
	for name, faults := range map[string]string{
		"every gate":                     lost + "machines}",
		"only what gates send":           lost + "machines, one_way: out}",
		"only what gates are sent":       lost + "machines, one_way: in}",
		"every router and half of gates": lost + "[routers, machine/50%]}",
		"and most routers":               lost + "[router/1-3, machines]}",
		"and the leader later":           lost + "machines}, {at_s: 55, kill: controller/leader}",
		"and the leader at once":         lost + "machines}, {at_s: 50, kill: controller/leader}",
		"and the quorum":                 lost + "machines}, {at_s: 55, kill: [controller/0, controller/1]}",
		"and a router":                   lost + "machines}, {at_s: 55, pause: router/0, back_after_s: 5}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Read(strings.NewReader(`
fleet: {large: 40, small: 160, routers: 4, machines: 20}
duration_s: 70
traffic:
  rate: 100
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
events: [{at_s: 38, curtail: {cut_kw: 40, for_s: 32}}, `+faults+`]`), "")
			require.NoError(t, err)
			plansWithOut := 0
			report, err := virtual.Run(t.Context(), s, virtual.Options{Policy: virtual.Policy{
				NewPlanner: func(settings planner.Settings) virtual.Planner {
					return outCounter{planner.New(settings), &plansWithOut}
				},
			}})
			require.NoError(t, err)
			assert.Zero(t, plansWithOut)
			assert.Zero(t, report.Requests.Refused)
			assert.LessOrEqual(t, float64(report.Commands[0].T90S), 10.0, "the cut stays over 90%")
		})
	}
}
