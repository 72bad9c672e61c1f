package drill

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

const planFile = "plan.json"

// Plan is what all hosts of a drill on separate machines know. Each also has a folder of its own beside it.
type Plan struct {
	// Build is the program that wrote the plan. No other may run it.
	Build    string             `json:"build"`
	Hosts    []PlannedHost      `json:"hosts"`
	Scenario *scenario.Scenario `json:"scenario"`
	Run      record.Run         `json:"run"`
	Cluster  local.Manifest     `json:"cluster"`
	Shards   int                `json:"shards"`
	Outside  []OutsideFault     `json:"outside,omitempty"`
	// EndS is when clients hang up on the answers that are still running.
	EndS float64 `json:"end_s"`
}

// PlannedHost is one host's timetable.
type PlannedHost struct {
	Host
	Nodes []string `json:"nodes,omitempty"`
	// Shards are its parts of the traffic.
	Shards []int `json:"shards,omitempty"`
	// Echo is where it answers other hosts' probes, and the witnesses of faults from outside.
	Echo string `json:"echo,omitempty"`
	// Faults are the scenario's events, from 0, that it may have to inject.
	Faults []int `json:"faults,omitempty"`
}

// PlanOptions add to Options what a drill on separate hosts needs.
type PlanOptions struct {
	Hosts     []Host
	Build     string
	FirstPort int
	// TailS is how long answers may run after the last arrival.
	TailS float64
}

func partDir(planDir string, host int) string {
	return filepath.Join(planDir, "hosts", strconv.Itoa(host))
}

// WritePlan fills Options.OutDir, which must be new or hold an earlier plan.
func WritePlan(options Options, spread PlanOptions) (*Plan, error) {
	s, hosts := options.Scenario.Clone(), slices.Clone(spread.Hosts)
	options.Placement = cmp.Or(options.Placement, config.Default().Placement)
	if hosts[0].Role == "" {
		chooseRoles(hosts, s.Fleet)
	}
	weights, err := routerWeights(s)
	if err != nil {
		return nil, err
	}
	seats, err := seatNodes(hosts, s.Fleet, weights)
	if err != nil {
		return nil, err
	}
	plan := &Plan{Build: spread.Build, Scenario: s, EndS: s.DurationS + spread.TailS}
	plan.Run, err = record.Describe(s)
	if err != nil {
		return nil, err
	}
	plan.Run.Policy, plan.Run.Hosts = string(options.Placement), len(hosts)
	plan.seat(hosts, seats)
	if err := plan.timeFaults(seats); err != nil {
		return nil, err
	}
	if err := emptyPlanDir(options.OutDir); err != nil {
		return nil, err
	}
	cluster := clusterFor(options)
	cluster.Network = nil
	cluster.Tenants, err = traffic.Keys(s)
	if err != nil {
		return nil, err
	}
	cluster.Dir, err = os.MkdirTemp(options.OutDir, "staging")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(cluster.Dir)
	where := &local.Spread{Seats: seats, NextPort: spread.FirstPort}
	for i, host := range hosts {
		where.Hosts = append(where.Hosts, host.Name)
		plan.Hosts[i].Echo = net.JoinHostPort(host.Name, strconv.Itoa(where.NextPort))
		where.NextPort++
	}
	if err := plan.planOutside(where); err != nil {
		return nil, err
	}
	plan.Cluster, err = local.WriteParts(cluster, where, func(host int) string { return partDir(options.OutDir, host) })
	if err != nil {
		return nil, err
	}
	plan.Cluster.Machines = nil // only their own hosts reach them
	return plan, plan.write(options.OutDir)
}

func emptyPlanDir(dir string) error {
	entries, _ := os.ReadDir(dir) // it may not exist
	if len(entries) > 0 && !slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == planFile }) {
		return fmt.Errorf("%s holds other files than a plan: choose another directory", dir)
	}
	return cmp.Or(os.RemoveAll(dir), os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, planFile), nil, 0o600))
}

// routerWeights counts the tokens that each router will relay, and one more so that none weighs nothing.
func routerWeights(s *scenario.Scenario) ([]float64, error) {
	arrivals, err := traffic.Open(s)
	if err != nil {
		return nil, err
	}
	defer arrivals.Close()
	weights := slices.Repeat([]float64{1}, s.Fleet.Routers)
	for arrival, ok := arrivals.Next(); ok; arrival, ok = arrivals.Next() {
		weights[arrival.Router%len(weights)] += float64(arrival.AnswerTokens())
	}
	return weights, arrivals.Err()
}

// seat lists each host's nodes, and deals the traffic to load hosts in proportion to their cores.
func (p *Plan) seat(hosts []Host, seats map[string]local.Seat) {
	recorded := &record.Seats{}
	p.Run.Seats = recorded
	hostsOf := map[scenario.Role]*[]int{scenario.Router: &recorded.Routers, scenario.Machine: &recorded.Machines}
	for _, host := range hosts {
		p.Hosts, recorded.Roles = append(p.Hosts, PlannedHost{Host: host}), append(recorded.Roles, string(host.Role))
	}
	for _, role := range []scenario.Role{scenario.Controller, scenario.Router, scenario.Machine} {
		for index := range p.Scenario.Fleet.Count(role) {
			name := local.NodeName(scenario.Node{Role: role, Index: index})
			p.Hosts[seats[name].Host].Nodes = append(p.Hosts[seats[name].Host].Nodes, name)
			if list := hostsOf[role]; list != nil {
				*list = append(*list, seats[name].Host)
			}
		}
	}
	loaders := indexesOf(hosts, LoadHost)
	leastCores := hosts[slices.MinFunc(loaders, func(a, b int) int { return cmp.Compare(hosts[a].Cores, hosts[b].Cores) })].Cores
	for _, host := range loaders {
		for range hosts[host].Cores / leastCores {
			p.Hosts[host].Shards = append(p.Hosts[host].Shards, p.Shards)
			p.Shards, recorded.Shards = p.Shards+1, append(recorded.Shards, host)
		}
	}
}

// timeFaults gives each fault to every host that it could strike, whoever leads then.
func (p *Plan) timeFaults(seats map[string]local.Seat) error {
	for i, event := range p.Scenario.Events {
		names, err := injectors(p.Scenario, i)
		if err != nil {
			return fmt.Errorf("the %s at %g s %w: give it outside: true, and inject it yourself", event.Kind(), event.AtS, err)
		}
		for _, name := range names {
			seat := seats[name]
			seat.Proxied = seat.Proxied || event.Kind().OnLinks()
			seats[name] = seat
			if !slices.Contains(p.Hosts[seat.Host].Faults, i) {
				p.Hosts[seat.Host].Faults = append(p.Hosts[seat.Host].Faults, i)
			}
		}
	}
	return nil
}

// injectors names the nodes whose hosts may have to inject event i.
func injectors(s *scenario.Scenario, i int) (names []string, err error) {
	kind := s.Events[i].Kind()
	switch {
	case s.Events[i].Outside:
		return nil, nil
	case kind == scenario.SlowDisk:
		return nil, errors.New("cannot be injected by a drill")
	case kind == scenario.Meter || kind == scenario.OtherLoad:
		return []string{local.MeterName}, nil
	}
	for leader := range s.Fleet.Controllers {
		nodes, playable := s.Nodes(i, leader), true
		if kind.OnLinks() {
			nodes, playable = feedCallers(nodes, s.Peers(i, leader))
		}
		if !playable {
			return nil, errors.New("cannot be played on separate hosts, which break only the links from routers or machines to controllers")
		}
		for _, node := range nodes {
			names = append(names, local.NodeName(machineOf(s.Fleet, node)))
		}
	}
	return names, nil
}

// feedCallers returns the side that is not controllers, if one side is only controllers and the other has none.
func feedCallers(nodes, peers []scenario.Node) (callers []scenario.Node, ok bool) {
	isController := func(node scenario.Node) bool { return node.Role == scenario.Controller }
	if slices.ContainsFunc(nodes, isController) {
		nodes, peers = peers, nodes
	}
	isOther := func(node scenario.Node) bool { return !isController(node) }
	return nodes, !slices.ContainsFunc(nodes, isController) && !slices.ContainsFunc(peers, isOther)
}

// write copies the files that the scenario names into the plan.
func (p *Plan) write(dir string) error {
	for i, path := range p.Scenario.Files() {
		name := fmt.Sprintf("%d-%s", i, filepath.Base(*path))
		if err := copyInput(*path, filepath.Join(dir, name)); err != nil {
			return err
		}
		*path = name
	}
	text, err := json.MarshalIndent(p, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, planFile), text, 0o600)
}

func copyInput(from, to string) error {
	source, err := scenario.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	copied, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(copied, source)
	return errors.Join(err, copied.Close())
}

func readPlan(dir, build string) (*Plan, error) {
	text, err := os.ReadFile(filepath.Join(dir, planFile))
	if err != nil {
		return nil, fmt.Errorf("%w; give the folder that \"ebbgate drill --hosts\" wrote", err)
	}
	var plan Plan
	if err := json.Unmarshal(text, &plan); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, planFile), err)
	}
	if plan.Build != build {
		return nil, fmt.Errorf("the plan was written by ebbgate %s, but this is %s: write it again", plan.Build, build)
	}
	for _, path := range plan.Scenario.Files() {
		*path = filepath.Join(dir, *path)
	}
	return &plan, nil
}

// Describe prints the layout, a row for each run of hosts that are alike.
func (p *Plan) Describe(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "Hosts\tCores each\tRole\tNodes each\tOn the first")
	for first := 0; first < len(p.Hosts); {
		host, last := p.Hosts[first], first
		least, most := len(host.Nodes), len(host.Nodes)
		for last+1 < len(p.Hosts) && p.Hosts[last+1].Role == host.Role && p.Hosts[last+1].Cores == host.Cores {
			last++
			least = min(least, len(p.Hosts[last].Nodes))
			most = max(most, len(p.Hosts[last].Nodes))
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", span(first, last), host.Cores, host.Role,
			span(least, most), strings.Join(host.Nodes[:min(3, len(host.Nodes))], " "))
		first = last + 1
	}
	_ = table.Flush() // as for any other output
	p.describeOutside(out)
	fmt.Fprintf(out, "\n%d requests and %d faults. Every host ends %.0f s after --start.\n",
		p.Run.PlannedRequests+p.Run.PlannedFollowUps, p.Run.PlannedFaults, (p.EndS+lingerS)/p.Scenario.ClockScale)
}

func span(low, high int) string {
	if low == high {
		return strconv.Itoa(low)
	}
	return fmt.Sprintf("%d-%d", low, high)
}
