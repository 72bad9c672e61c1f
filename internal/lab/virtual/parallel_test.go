//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// The site is just large enough for its reports and its plans to be shared among cores. It is worth running with -race.
func TestADrillGivesTheSameReportOnManyCoresAsOnOne(t *testing.T) {
	t.Parallel()
	s := load(t, "agents", 1.01)
	s.Fleet.Small, s.DurationS, s.Events = 6500, 6, nil
	s.Feeds = []scenario.Feed{
		{Name: "tight", Machines: scenario.MachineRange{End: 200}, LimitKW: 1800},
		{Name: "slack", Machines: scenario.MachineRange{First: 100, End: 800}, LimitKW: 100_000},
	}
	onMany, err := virtual.Run(t.Context(), s, virtual.Options{StopAtEnd: true})
	require.NoError(t, err)
	// Any account of a policy's own keeps a drill on one core.
	own := func(in plan.Instance, classes fleet.Classes) virtual.Account {
		return admit.New(in.Profile, in.Pool, classes)
	}
	alone := func(settings planner.Settings) virtual.Planner {
		settings.Parallel = nil
		return planner.New(settings)
	}
	onOne, err := virtual.Run(t.Context(), s, virtual.Options{StopAtEnd: true, Policy: virtual.Policy{NewAccount: own, NewPlanner: alone}})
	require.NoError(t, err)
	assert.Greater(t, onOne.Requests.Completed, 1000)
	assert.Equal(t, onOne, onMany)
}
