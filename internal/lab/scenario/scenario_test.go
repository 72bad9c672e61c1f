package scenario_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

const base = `
fleet: {large: 100, small: 400, routers: 40, machines: 100}
duration_s: 200
traffic:
  rate: 250
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5}
`

func withEvents(events ...string) string {
	return base + "events:\n  - {" + strings.Join(events, "}\n  - {") + "}\n"
}

func read(t *testing.T, text string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Read(strings.NewReader(text), "dir")
	require.NoError(t, err)
	return s
}

func TestEveryShippedScenarioLoads(t *testing.T) {
	paths, err := scenario.Find("../../../scenarios")
	require.NoError(t, err)
	assert.Greater(t, len(paths), 60)
	for _, path := range paths {
		_, err := scenario.Load(path)
		require.NoError(t, err)
	}
	_, err = scenario.Find("../../../scenarios/data")
	assert.ErrorContains(t, err, "holds no scenario")
}

func TestErrorsNameTheCause(t *testing.T) {
	change := func(old, replacement string) string { return strings.Replace(base, old, replacement, 1) }
	for want, text := range map[string]string{
		"durration_s":                        change("duration_s", "durration_s"),
		"format: is 2":                       base + "format: 2\n",
		"fleet.routers: is 0":                change("routers: 40", "routers: 0"),
		"fleet.machines: is 501":             change("machines: 100", "machines: 501"),
		"traffic.rate: is NaN":               change("rate: 250", "rate: .nan"),
		"shares add up to 1.5":               change("large: 0.25", "large: 0.75"),
		"traffic.output_tokens.sigma":        change("sigma: 0.5", "sigma: -1"),
		"either traffic or trace":            base + "trace: t.csv\n",
		"events[0]: does nothing":            withEvents("at_s: 1"),
		"burst.class: is missing":            withEvents("at_s: 1, burst: {requests: 5}"),
		"clients: goes only with":            change("rate: 250", "rate: 250\n  clients: {table: c.csv}"),
		"trace_classes: has no meaning":      base + "trace_classes: {large: 1}\n",
		"commitment_kw: is -1":               base + "commitment_kw: -1\n",
		"both kill and pause":                withEvents("at_s: 1, kill: router/1, pause: router/2"),
		"events[1]: at_s: is 201":            withEvents("at_s: 1, release: true", "at_s: 201, release: true"),
		`unknown target "rooter/1"`:          withEvents("at_s: 1, kill: rooter/1"),
		`unknown target "router/-1"`:         withEvents("at_s: 1, kill: router/-1"),
		"router/40: the fleet has 40":        withEvents("at_s: 1, kill: router/40"),
		"cannot strike a node of type route": withEvents("at_s: 1, slow: router/1, factor: 2"),
		"factor: is 0":                       withEvents("at_s: 1, slow: machine/1"),
		"factor: has no meaning for kill":    withEvents("at_s: 1, kill: machine/1, factor: 2"),
		"curtail.cut_kw: is -5":              withEvents("at_s: 1, curtail: {cut_kw: -5, for_s: 60}"),
		"cut_kw, limit_kw: give one":         withEvents("at_s: 1, curtail: {cut_kw: 5, limit_kw: 5, for_s: 60}"),
		`meter: is "broken"`:                 withEvents("at_s: 1, meter: broken"),
		"disk_from_s: is 9":                  withEvents("at_s: 5, restore: controller/1, disk_from_s: 9"),
	} {
		_, err := scenario.Read(strings.NewReader(text), ".")
		assert.ErrorContains(t, err, want)
	}
}

func TestScalingKeepsRoutersAndLeavesTheOriginal(t *testing.T) {
	s := read(t, withEvents("at_s: 70, kill: machine/12", "at_s: 60, curtail: {cut_kw: 120, for_s: 60}", "at_s: 80, traffic: {rate: 500}",
		"at_s: 90, burst: {requests: 200, class: small, prompt_tokens: {mean: 1}, output_tokens: {mean: 1}}"))
	s.CommitmentKW = new(100.0)
	small, err := s.Scaled(0.1)
	require.NoError(t, err)

	assert.Equal(t, scenario.Fleet{Large: 10, Small: 40, Routers: 40, Machines: 10, Controllers: 3}, small.Fleet)
	assert.InDelta(t, 25, small.Traffic.Rate, 1e-9)
	assert.InDelta(t, 12, small.Events[0].Curtail.CutKW, 1e-9, "events are sorted by time")
	assert.Equal(t, []scenario.Node{{Role: scenario.Machine, Index: 2}}, small.Nodes(1, 0), "targets wrap")
	assert.InDelta(t, 50, *small.Events[2].Traffic.Rate, 1e-9)
	assert.InDelta(t, 10, *small.CommitmentKW, 1e-9)
	assert.Equal(t, []int{20, 200}, []int{small.Events[3].Burst.Requests, s.Events[3].Burst.Requests})
	assert.Equal(t, []float64{250, 120, 500}, []float64{s.Traffic.Rate, s.Events[0].Curtail.CutKW, *s.Events[2].Traffic.Rate})

	_, err = s.Scaled(0)
	assert.ErrorContains(t, err, "scale")
}

func TestTargets(t *testing.T) {
	s := read(t, withEvents(
		"at_s: 1, curtail: {cut_kw: 1, for_s: 1}",
		"at_s: 2, kill: [controller/leader, controller/follower, Router/3-4, router/4]",
		"at_s: 3, kill: machine/5%",
		"at_s: 4, isolate: [router/0-9, machine/1]",
		"at_s: 5, isolate: controller/leader, from: controllers",
	))
	names := func(nodes []scenario.Node) (names []string) {
		for _, node := range nodes {
			names = append(names, node.String())
		}
		return names
	}
	assert.Equal(t, []string{"controller/0", "controller/2", "router/3", "router/4"}, names(s.Nodes(1, 2)))
	assert.Len(t, s.Nodes(2, 0), 5)
	assert.Equal(t, s.Nodes(2, 0), s.WithoutCommands().Nodes(2, 0), "the run with no command meets the same faults")
	assert.Len(t, s.Peers(3, 0), 30+99+3)
	assert.Equal(t, []string{"controller/0", "controller/2"}, names(s.Peers(4, 1)))
}

func TestARackIsATwentiethOfTheMachinesInARow(t *testing.T) {
	s := read(t, withEvents("at_s: 1, kill: rack/19", "at_s: 2, slow: rack/10%, factor: 2"))
	var want []scenario.Node
	for index := 95; index < 100; index++ {
		want = append(want, scenario.Node{Role: scenario.Machine, Index: index})
		assert.Equal(t, "r19", s.Fleet.Labels(index)["rack"])
	}
	assert.Equal(t, want, s.Nodes(0, 0))
	assert.Len(t, s.Nodes(1, 0), 10)
}

func TestEveryMachineGetsAnInstance(t *testing.T) {
	f := scenario.Fleet{Large: 3, Small: 4, Machines: 7}
	used := map[int]bool{}
	for _, pool := range larkspur.Pools {
		for index := range f.Instances(pool) {
			used[f.MachineOf(pool, index)] = true
		}
	}
	assert.Len(t, used, 7)
}

func TestRandomFaultsCoverEveryKindAndSurviveAFile(t *testing.T) {
	s := read(t, base)
	kinds := map[scenario.Kind]bool{}
	for seed := range uint64(100) {
		faulty, err := s.WithRandomFaults(seed+1, 8, 30, 150)
		require.NoError(t, err)
		lostDisks := 0
		for _, event := range faulty.Events {
			kinds[event.Kind()] = true
			if event.Kind() == scenario.Wipe || event.Kind() == scenario.Restore {
				lostDisks++
			}
		}
		assert.LessOrEqual(t, lostDisks, 1)

		text, err := yaml.Marshal(faulty)
		require.NoError(t, err)
		again, err := scenario.Read(bytes.NewReader(text), ".")
		require.NoError(t, err)
		assert.Equal(t, faulty, again)
	}
	assert.Len(t, kinds, 12)
	assert.Empty(t, s.Events)
}

func TestSchedulesPartEveryPairOfRolesEachWay(t *testing.T) {
	s := read(t, withEvents("at_s: 50, curtail: {cut_kw: 1, for_s: 60}"))
	links, seen := map[[2]scenario.Role]bool{}, map[string]bool{}
	for seed := range uint64(400) {
		faulty, err := s.Schedule(seed + 1)
		require.NoError(t, err)
		for i, e := range faulty.Events {
			seen[string(e.Kind())] = true
			seen["a rack"] = seen["a rack"] || len(e.Kill) > 0 && strings.HasPrefix(e.Kill[0], "rack/")
			seen["a leader's early end"] = seen["a leader's early end"] || len(e.Kill) > 0 && e.AtS < 10
			nodes, peers := faulty.Nodes(i, 0), faulty.Peers(i, 0)
			if e.Kind() != scenario.Isolate || e.OneWay == "" || len(peers) == 0 || peers[0].Role != peers[len(peers)-1].Role {
				continue
			}
			if e.OneWay == "in" {
				nodes, peers = peers, nodes
			}
			links[[2]scenario.Role{nodes[0].Role, peers[0].Role}] = true
		}
	}
	assert.Len(t, links, 7, "six between roles, and one among the controllers")
	for _, want := range []string{"a rack", "a leader's early end", "slow_disk", "traffic"} {
		assert.True(t, seen[want], want)
	}
}
