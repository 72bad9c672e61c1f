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

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

const planFile = "plan.json"

// campusLinks is how many gates a router of a large site links to, if it may open 20,000 files. With fewer, it keeps fewer.
const campusLinks = 8000

// Plan is what all hosts of a drill on separate machines know. Each also has a folder of its own beside it.
type Plan struct {
	// Build is the program that wrote the plan. No other may run it.
	Build string        `json:"build"`
	Hosts []PlannedHost `json:"hosts"`
	Sites []PlannedSite `json:"sites"`
	// Fleet is nil for a site alone. Only its names, round trips and events are kept.
	Fleet *scenario.MultiSite `json:"fleet,omitempty"`
	// DelaySites is as in PlanOptions.
	DelaySites bool           `json:"delay_sites,omitempty"`
	Outside    []OutsideFault `json:"outside,omitempty"`
	// EndS is when clients hang up on the answers that are still running.
	EndS float64 `json:"end_s"`
}

// PlannedSite is what the hosts of one site play.
type PlannedSite struct {
	Scenario *scenario.Scenario `json:"scenario"`
	Run      record.Run         `json:"run"`
	Cluster  local.Manifest     `json:"cluster"`
	Shards   int                `json:"shards"`

	seats map[string]local.Seat
}

// PlannedHost is one host's timetable.
type PlannedHost struct {
	Host
	Nodes []string `json:"nodes,omitempty"`
	// Shards are its parts of its site's traffic.
	Shards []int `json:"shards,omitempty"`
	// Files is how many the busiest of its processes must be able to open. It needs MostFiles if all that may wait does.
	Files     int `json:"files,omitempty"`
	MostFiles int `json:"most_files,omitempty"`
	// Echo is where it answers other hosts' probes, and the witnesses of faults from outside.
	Echo string `json:"echo,omitempty"`
	// Faults are its site's events, from 0, that it may have to inject.
	Faults []int `json:"faults,omitempty"`
}

// PlanOptions add to Options what a drill on separate hosts needs.
type PlanOptions struct {
	Hosts     []Host
	Build     string
	FirstPort int
	// TailS is how long answers may run after the last arrival.
	TailS float64

	// Fleet, if set, takes the place of Options.Scenario. ClockScale is then as in FleetOptions.
	Fleet      *scenario.MultiSite
	ClockScale float64
	// DelaySites adds the fleet's round trips to the hosts' own.
	DelaySites bool
}

func partDir(planDir string, host int) string {
	return filepath.Join(planDir, "hosts", strconv.Itoa(host))
}

// scenarios has each site's.
func (o *PlanOptions) scenarios(alone *scenario.Scenario) ([]*scenario.Scenario, error) {
	if o.Fleet == nil {
		return []*scenario.Scenario{alone.Clone()}, checkSites(o.Hosts, nil)
	}
	all, err := o.Fleet.Scenarios()
	return all, cmp.Or(err, shareClock(all, o.ClockScale), checkSites(o.Hosts, o.Fleet.Locations()))
}

// WritePlan fills Options.OutDir, which must be new or hold an earlier plan.
func WritePlan(options Options, spread PlanOptions) (*Plan, error) {
	scenarios, err := spread.scenarios(options.Scenario)
	if err != nil {
		return nil, err
	}
	plan := &Plan{Build: spread.Build, Fleet: spread.Fleet, DelaySites: spread.DelaySites, EndS: scenarios[0].DurationS + spread.TailS}
	where := &local.Spread{FirstPort: spread.FirstPort}
	for _, host := range spread.Hosts {
		plan.Hosts = append(plan.Hosts, PlannedHost{Host: host, Echo: net.JoinHostPort(host.Name, where.Port(host.Name))})
		where.Hosts = append(where.Hosts, host.Name)
	}
	var sites []local.SpreadSite
	for _, options.Scenario = range scenarios {
		site, err := plan.addSite(options)
		if err != nil && plan.Fleet != nil {
			err = fmt.Errorf("site %s: %w", options.Scenario.Name, err)
		}
		if err != nil {
			return nil, err
		}
		sites = append(sites, site)
	}
	if view := plan.fleetView(); view != nil {
		plan.planOutsideLinks()
		where.ProxyPeers = plan.DelaySites || view.impairsLinks()
	}
	if err := emptyPlanDir(options.OutDir); err != nil {
		return nil, err
	}
	staging, err := os.MkdirTemp(options.OutDir, "staging")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(staging)
	clusters, err := local.WriteParts(staging, sites, where, func(host int) string { return partDir(options.OutDir, host) })
	if err != nil {
		return nil, err
	}
	for i, cluster := range clusters {
		cluster.Machines = nil // only their own hosts reach them
		plan.Sites[i].Cluster = cluster
	}
	return plan, plan.write(options.OutDir)
}

// addSite deals a site's nodes, traffic and faults to its hosts.
func (p *Plan) addSite(options Options) (laid local.SpreadSite, err error) {
	s := options.Scenario
	site := PlannedSite{Scenario: s}
	if site.Run, laid.Options, err = prepare(options); err != nil {
		return laid, err
	}
	needs, err := demandOf(s, site.Run.Targets)
	if err != nil {
		return laid, err
	}
	hosts := p.chooseHosts(site.Run.Site, s.Fleet)
	if site.seats, err = seatNodes(hosts, s.Fleet, needs.tokens); err != nil {
		return laid, err
	}
	p.seat(&site, hosts, &needs)
	if err := cmp.Or(p.timeFaults(&site), p.planOutside(&site)); err != nil {
		return laid, err
	}
	p.Sites = append(p.Sites, site)
	for _, role := range roles {
		laid.Hosts = append(laid.Hosts, indexesOf(hosts, role)...)
	}
	laid.Network, laid.Seats, laid.Location = nil, site.seats, fleet.Location{Site: site.Run.Site, Area: site.Run.Here().Area}
	return laid, nil
}

// chooseHosts gives roles to a site's hosts, if they have none. In the list that it returns, all other hosts are blank.
func (p *Plan) chooseHosts(site string, nodes scenario.Fleet) []Host {
	var own []Host
	for _, host := range p.Hosts {
		if host.Site == site {
			own = append(own, host.Host)
		}
	}
	if own[0].Role == "" {
		chooseRoles(own, nodes)
	}
	all := make([]Host, len(p.Hosts))
	for i := range p.Hosts {
		if p.Hosts[i].Site == site {
			p.Hosts[i].Host, all[i], own = own[0], own[0], own[1:]
		}
	}
	return all
}

// fleetView is nil for a site alone.
func (p *Plan) fleetView() *fleetView {
	if p.Fleet == nil {
		return nil
	}
	view := &fleetView{plan: p.Fleet}
	for i := range p.Sites {
		view.scenarios, view.routers = append(view.scenarios, p.Sites[i].Scenario), append(view.routers, local.EndpointURLs(p.Sites[i].Cluster.Routers))
	}
	return view
}

func (p *Plan) siteOf(host *PlannedHost) *PlannedSite {
	return &p.Sites[slices.IndexFunc(p.Sites, func(site PlannedSite) bool { return site.Run.Site == host.Site })]
}

func emptyPlanDir(dir string) error {
	entries, _ := os.ReadDir(dir) // it may not exist
	if len(entries) > 0 && !slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == planFile }) {
		return fmt.Errorf("%s holds other files than a plan: choose another directory", dir)
	}
	return cmp.Or(os.RemoveAll(dir), os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, planFile), nil, 0o600))
}

// seat lists each host's nodes, and deals the traffic to load hosts in proportion to their cores.
func (p *Plan) seat(site *PlannedSite, hosts []Host, needs *demand) {
	recorded, nodes := &record.Seats{}, site.Scenario.Fleet
	site.Run.Seats, site.Run.Hosts = recorded, len(hosts)-len(indexesOf(hosts, ""))
	hostsOf := map[scenario.Role]*[]int{scenario.Router: &recorded.Routers, scenario.Machine: &recorded.Machines}
	for _, host := range hosts {
		recorded.Roles, recorded.Cores = append(recorded.Roles, string(host.Role)), append(recorded.Cores, host.Cores)
	}
	for _, role := range []scenario.Role{scenario.Controller, scenario.Router, scenario.Machine} {
		for index := range nodes.Count(role) {
			name := local.NodeName(scenario.Node{Role: role, Index: index})
			host := site.seats[name].Host
			p.Hosts[host].Nodes = append(p.Hosts[host].Nodes, name)
			if list := hostsOf[role]; list != nil {
				*list = append(*list, host)
			}
		}
	}
	for index, host := range indexesOf(hosts, RelayHost) {
		p.Hosts[host].Nodes = []string{local.RelayName(index)}
	}
	for router, host := range recorded.Routers {
		files := min(nodes.Machines, campusLinks) + needs.streams[router]
		p.Hosts[host].Files = max(p.Hosts[host].Files, files)
		p.Hosts[host].MostFiles = max(p.Hosts[host].MostFiles, files+needs.waiting[router])
	}
	meter := &p.Hosts[site.seats[local.MeterName].Host]
	if meter.Files = nodes.Machines; site.Run.Tier != nil && site.Run.Tier.Shared { // each follows its switch, and links to the tier
		meter.Files *= 2
	}
	meter.MostFiles = meter.Files
	loaders := indexesOf(hosts, LoadHost)
	leastCores := hosts[slices.MinFunc(loaders, func(a, b int) int { return cmp.Compare(hosts[a].Cores, hosts[b].Cores) })].Cores
	for _, host := range loaders {
		for range hosts[host].Cores / leastCores {
			p.Hosts[host].Shards = append(p.Hosts[host].Shards, site.Shards)
			site.Shards, recorded.Shards = site.Shards+1, append(recorded.Shards, host)
		}
	}
	for _, host := range loaders {
		p.Hosts[host].Files = needs.allStreams * len(p.Hosts[host].Shards) / site.Shards
		p.Hosts[host].MostFiles = (needs.allStreams + needs.allWaiting) * len(p.Hosts[host].Shards) / site.Shards
	}
}

// timeFaults gives each fault to every host that it could strike, whoever leads then.
func (p *Plan) timeFaults(site *PlannedSite) error {
	for i, event := range site.Scenario.Events {
		names, err := injectors(site.Scenario, i)
		if err != nil {
			return fmt.Errorf("the %s at %g s %w: give it outside: true, and inject it yourself", event.Kind(), event.AtS, err)
		}
		for _, name := range names {
			seat := site.seats[name]
			seat.Proxied = seat.Proxied || event.Kind().OnLinks()
			site.seats[name] = seat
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

// files has the paths that the sites' scenarios name.
func (p *Plan) files() (paths []*string) {
	for i := range p.Sites {
		paths = append(paths, p.Sites[i].Scenario.Files()...)
	}
	return paths
}

// write copies those files into the plan, each once.
func (p *Plan) write(dir string) error {
	names, paths := map[string]string{}, p.files()
	for _, path := range paths {
		if names[*path] == "" {
			names[*path] = fmt.Sprintf("%d-%s", len(names), filepath.Base(*path))
			if err := copyInput(*path, filepath.Join(dir, names[*path])); err != nil {
				return err
			}
		}
	}
	for _, path := range paths {
		*path = cmp.Or(names[*path], *path) // Sites may share what holds a path, which then has its new name already.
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
	for _, path := range plan.files() {
		*path = filepath.Join(dir, *path)
	}
	return &plan, nil
}

// Describe prints the layout, a row for each run of hosts that are alike.
func (p *Plan) Describe(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "Hosts\tCores each\tRole\tNodes each\tOpen files\tOn the first")
	for first := 0; first < len(p.Hosts); {
		host, last := p.Hosts[first], first
		least, most, files, mostFiles := len(host.Nodes), len(host.Nodes), host.Files, host.MostFiles
		for last+1 < len(p.Hosts) && p.Hosts[last+1].Role == host.Role && p.Hosts[last+1].Cores == host.Cores && p.Hosts[last+1].Site == host.Site {
			last++
			least = min(least, len(p.Hosts[last].Nodes))
			most = max(most, len(p.Hosts[last].Nodes))
			files, mostFiles = max(files, p.Hosts[last].Files), max(mostFiles, p.Hosts[last].MostFiles)
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\n", span(first, last), host.Cores, host.title(),
			span(least, most), span(files, mostFiles), strings.Join(host.Nodes[:min(3, len(host.Nodes))], " "))
		first = last + 1
	}
	_ = table.Flush() // as for any other output
	p.describeOutside(out)
	requests, faults := 0, 0
	for i := range p.Sites {
		run := &p.Sites[i].Run
		requests, faults = requests+run.PlannedRequests+run.PlannedFollowUps, faults+run.PlannedFaults
	}
	fmt.Fprintf(out, "\n%d requests, and %d faults at sites. Every host ends %.0f s after the start.\n", requests, faults, (p.EndS+lingerS)/p.Sites[0].Run.ClockScale)
}

func span(low, high int) string {
	if low == high {
		return strconv.Itoa(low)
	}
	return fmt.Sprintf("%d-%d", low, high)
}
