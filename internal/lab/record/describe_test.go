package record_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

func small(t *testing.T, name string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load(name)
	require.NoError(t, err)
	s, err = s.Scaled(0.02)
	require.NoError(t, err)
	return s
}

func TestAReferenceRunIsKnownByItsTrafficAndNotItsName(t *testing.T) {
	for name, want := range map[string]bool{"larkspur-peak": true, "production": true, "workloads/heavy-tail": false} {
		s := small(t, name)
		s.Name = map[bool]string{true: "mine", false: "production"}[want]
		run, err := record.Describe(s)
		require.NoError(t, err)
		assert.Equal(t, want, run.Reference, name)
	}
}

func TestAFaultListsOnlyWhatItHurts(t *testing.T) {
	type targets = scenario.Targets
	for name, c := range map[string]struct {
		event                           scenario.Event
		routers, instances, controllers int
	}{
		"a rack dies":                 {scenario.Event{Kill: targets{"rack/3"}}, 0, 5, 0},
		"a graceful stop":             {scenario.Event{Stop: targets{"machine/3", "router/1"}}, 0, 0, 0},
		"an island":                   {scenario.Event{Isolate: targets{"rack/3", "router/1"}}, 1, 5, 0},
		"gates lose the controllers":  {scenario.Event{Isolate: targets{"machines"}, From: targets{"controllers"}}, 0, 0, 0},
		"controllers lose all others": {scenario.Event{Isolate: targets{"controllers"}}, 0, 0, 0},
		"two controllers lose one":    {scenario.Event{Isolate: targets{"controller/0-1"}}, 0, 0, 1},
	} {
		s := small(t, "larkspur-peak")
		s.Events = []scenario.Event{c.event}
		fault := record.DescribeFault(s, 0, s.Nodes(0, 0), 0)
		listed := []int{len(fault.Routers), len(fault.Instances), len(fault.Controllers)}
		assert.Equal(t, []int{c.routers, c.instances, c.controllers}, listed, name)
	}
}
