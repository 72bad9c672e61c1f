package drill

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

func hostsOf(t *testing.T, countsAndCores ...int) []Host {
	t.Helper()
	var text strings.Builder
	for i := 0; i < len(countsAndCores); i += 2 {
		text.WriteString(strings.Repeat(fmt.Sprintf("127.0.0.1 %d # a comment\r\n\n", countsAndCores[i+1]), countsAndCores[i]))
	}
	hosts, err := ReadHosts(strings.NewReader(text.String()))
	require.NoError(t, err)
	return hosts
}

func plan(t *testing.T, name string, hosts []Host) (*Plan, string, error) {
	t.Helper()
	s, err := scenario.Load(name)
	require.NoError(t, err)
	s, err = s.Scaled(0.01)
	require.NoError(t, err)
	dir := t.TempDir()
	p, err := WritePlan(Options{Scenario: s, OutDir: dir}, PlanOptions{Hosts: hosts, Build: "this", FirstPort: 7000, TailS: 60})
	return p, dir, err
}

func TestRolesFollowCores(t *testing.T) {
	fleet := scenario.Fleet{Routers: 40, Machines: 1000, Controllers: 3}
	weights := make([]float64, fleet.Routers)
	for i := range weights {
		weights[i] = 1 / float64(i+1)
	}
	hosts := hostsOf(t, 900, 1, 58, 4, 2, 8)
	chooseRoles(hosts, fleet)
	seats, err := seatNodes(hosts, fleet, weights)
	require.NoError(t, err)
	assert.Equal(t, 8, seats["router-0"].Cores, "the busiest router has a largest host")
	assert.Equal(t, 4, seats["controller-2"].Cores)
	assert.Equal(t, 4, seats[local.MeterName].Cores)
	assert.Len(t, indexesOf(hosts, GateHost), 900)

	hosts = hostsOf(t, 60, 8)
	chooseRoles(hosts, fleet)
	seats, err = seatNodes(hosts, fleet, weights)
	require.NoError(t, err)
	gates := map[int]int{}
	for name, seat := range seats {
		if strings.HasPrefix(name, "gate-") {
			gates[seat.Host]++
		}
	}
	for _, host := range indexesOf(hosts, GateHost) {
		assert.InDelta(t, 1000.0/float64(len(gates)), gates[host], 1)
	}
}

func TestAPlanCarriesItsScenarioAndTimesItsFaults(t *testing.T) {
	written, dir, err := plan(t, "faults/production-with-faults", hostsOf(t, 15, 1))
	require.NoError(t, err)
	read, err := readPlan(dir, "this")
	require.NoError(t, err)
	run, err := record.Describe(read.Sites[0].Scenario)
	require.NoError(t, err)
	assert.Equal(t, written.Sites[0].Run.PlannedRequests, run.PlannedRequests)
	for _, host := range read.Hosts {
		switch host.Role {
		case ControllerHost:
			assert.Equal(t, []int{1}, host.Faults, "any of them may lead")
		case GateHost:
			assert.Equal(t, []int{4}, host.Faults)
		case LoadHost, MeterHost:
			assert.Empty(t, host.Faults)
		case RouterHost:
		}
	}

	options := HostOptions{PlanDir: dir, OutDir: t.TempDir(), Build: "another", Progress: io.Discard}
	require.ErrorContains(t, PlayPart(t.Context(), options), "write it again")
	options.Build, options.Index = "this", 15
	require.ErrorContains(t, PlayPart(t.Context(), options), "hosts are 0 to 14")
	options.Index, options.Start = 0, time.Now().Add(-time.Minute)
	require.ErrorContains(t, PlayPart(t.Context(), options), "the start is in -1m")
}

func TestAPlanRefusesWhatHostsCannotPlay(t *testing.T) {
	_, _, err := plan(t, "faults/island", hostsOf(t, 5, 1))
	require.ErrorContains(t, err, "cannot be played on separate hosts")
	_, _, err = plan(t, "larkspur-peak", hostsOf(t, 3, 1))
	require.ErrorContains(t, err, "the site has 3 hosts")
	for text, want := range map[string]string{
		"a 1\nb eight":  "line 2: write a name",
		"a 1 gpu":       `the role is "gpu"`,
		"a 1 gate\nb 1": "every host a role, or none",
	} {
		_, err := ReadHosts(strings.NewReader(text))
		assert.ErrorContains(t, err, want)
	}
}

func TestARackHasHostsOfItsOwnForAFaultFromOutside(t *testing.T) {
	s, err := scenario.Load("larkspur-peak")
	require.NoError(t, err)
	s.DurationS, s.Fleet = 1, scenario.Fleet{Large: 40, Routers: 2, Machines: 40, Controllers: 1}
	s.Events = []scenario.Event{{AtS: 1, Isolate: scenario.Targets{"rack/2-3", "router/1"}, Outside: true, BackAfterS: 40}}
	lines := "h 1 meter\nh 1 load\nh 1 controller\nh 1 router\nh 1 router\n" + strings.Repeat("h 1 gate\n", 20)
	hosts, err := ReadHosts(strings.NewReader(lines))
	require.NoError(t, err)
	p, err := WritePlan(Options{Scenario: s, OutDir: t.TempDir()}, PlanOptions{Hosts: hosts, FirstPort: 7000})
	require.NoError(t, err)
	var text strings.Builder
	p.Describe(&text)
	assert.Contains(t, text.String(), "isolate hosts 4,7-8 from hosts 2-3,5-6,9-24, for 40 s. They run 5 nodes, and the event names 5.")
	assert.Equal(t, 2, p.Outside[0].Witness)
}
