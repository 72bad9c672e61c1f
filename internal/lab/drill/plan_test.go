package drill

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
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
		case LoadHost, MeterHost, RelayHost:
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

func TestARouterNeedsFilesForItsOpenStreams(t *testing.T) {
	s, err := scenario.Read(strings.NewReader(`
fleet: {large: 10, small: 0, routers: 1, machines: 10}
duration_s: 50
traffic: {rate: 395, classes: {large: 1, small: 0, flex: 0}, prompt_tokens: {mean: 10}, output_tokens: {mean: 200}}`), "")
	require.NoError(t, err)
	p, err := WritePlan(Options{Scenario: s, OutDir: t.TempDir()}, PlanOptions{Hosts: hostsOf(t, 5, 1), FirstPort: 7000})
	require.NoError(t, err)
	assert.InEpsilon(t, 395*10, p.Hosts[p.Sites[0].Run.Seats.Routers[0]].Files, 0.1, "each answer may take 10 s")
}

func TestAFleetsPlanKeepsItsSitesApart(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "site.yaml"), []byte("based_on: larkspur-peak\nfleet: {large: 2, small: 0, routers: 1, machines: 2}\n"+
		"traffic: {rate: 1, classes: {large: 1, small: 0, flex: 0}}\nevents: []"), 0o600))
	fleet, err := scenario.ReadMultiSite(strings.NewReader(`
duration_s: 30
sites: [{name: a, area: x, scenario: site.yaml}, {name: b, area: x, scenario: site.yaml}, {name: c, area: y, scenario: site.yaml}]
events:
  - {at_s: 5, isolate: [site/a], from: sites, outside: true, back_after_s: 5}
  - {at_s: 20, kill: site/c, outside: true}`), dir)
	require.NoError(t, err)
	write := func(sites ...string) (*Plan, error) {
		var lines strings.Builder
		for _, site := range sites {
			for _, role := range neededRoles {
				fmt.Fprintln(&lines, "h", 1, role, site)
			}
		}
		hosts, err := ReadHosts(strings.NewReader(lines.String()))
		require.NoError(t, err)
		return WritePlan(Options{OutDir: t.TempDir()}, PlanOptions{Hosts: hosts, FirstPort: 7000, Fleet: fleet})
	}
	p, err := write("site/a", "site/b", "site/c")
	require.NoError(t, err)
	var text strings.Builder
	p.Describe(&text)
	assert.Contains(t, text.String(), "at 20 s: kill hosts 10,12,14.", "its clients and its meter keep their power")
	assert.Contains(t, text.String(), "at 5 s: isolate hosts 0,2,4 from hosts 5,7,9-10,12,14, for 5 s.")
	assert.Equal(t, 2, strings.Count(text.String(), "Inject"))
	var witnesses []int
	for _, fault := range p.Outside {
		witnesses = append(witnesses, fault.Witness)
	}
	assert.Equal(t, []int{11, 0, 5, 10}, witnesses)
	assert.Equal(t, []string{"h:7007", "h:7008", "h:7009", "h:7005"}, p.probed(6), "another site's distance is no stall")

	_, err = write("site/a", "site/b")
	require.ErrorContains(t, err, "c has 0 hosts")
	_, err = write("site/a", "site/b", "")
	require.ErrorContains(t, err, "host 10 is at none of the fleet's sites")
	_, err = write("site/a", "site/b", "site/c", "site/d")
	require.ErrorContains(t, err, "host 15 is at none")
}

func TestACampusesHostsEachHaveTheirOwnPortsGatesAndGatherer(t *testing.T) {
	s, err := scenario.Load("larkspur-peak")
	require.NoError(t, err)
	s.DurationS, s.Fleet, s.Events = 1, scenario.Fleet{Large: 1002, Routers: 1, Machines: 1002, Controllers: 1}, nil
	hosts, err := ReadHosts(strings.NewReader("a 1 gate\nb 1 gate\nc 1 relay\nd 1 meter\nd 1 load\nd 1 controller\nd 1 router\n"))
	require.NoError(t, err)
	dir := t.TempDir()
	_, err = WritePlan(Options{Scenario: s, OutDir: dir}, PlanOptions{Hosts: hosts, FirstPort: 64_000})
	require.NoError(t, err, "one host's ports fit, though two hosts' would not")
	site, err := config.Load(filepath.Join(partDir(dir, 1), config.FileName))
	require.NoError(t, err)
	assert.Len(t, site.Gates, 501)
	assert.Equal(t, []config.Relay{{Name: "relay-0", Feed: "c:64002"}}, site.Relays)
	commands, err := os.ReadFile(filepath.Join(partDir(dir, 1), "commands.json"))
	require.NoError(t, err)
	assert.Equal(t, 1, strings.Count(string(commands), "http://d:"), "only its gatherer calls the meter")
}
