package drill

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// Role is what a host of a drill runs.
type Role string

// The roles. The meter's host is also the operator's. Only a large site needs relays, which have a host each.
const (
	ControllerHost Role = "controller"
	RelayHost      Role = "relay"
	MeterHost      Role = "meter"
	RouterHost     Role = "router"
	LoadHost       Role = "load"
	GateHost       Role = "gate"
)

var (
	neededRoles = []Role{ControllerHost, MeterHost, RouterHost, LoadHost, GateHost}
	roles       = append([]Role{RelayHost}, neededRoles...)
)

// Host is one line of a list of hosts.
type Host struct {
	Name  string `json:"name"`
	Cores int    `json:"cores"`
	Role  Role   `json:"role"`
	// Site is empty but in a fleet.
	Site string `json:"site,omitempty"`
}

func (h *Host) title() string { return strings.TrimSpace(h.Site + " " + string(h.Role)) }

const (
	maxHosts     = 10_000
	maxHostCores = 4096
)

// ReadHosts reads lines of "NAME CORES", or "NAME CORES ROLE". In a fleet each ends in "site/NAME". A # starts a comment.
func ReadHosts(text io.Reader) (hosts []Host, err error) {
	lines := bufio.NewScanner(text)
	for number := 1; lines.Scan(); number++ {
		line, _, _ := strings.Cut(lines.Text(), "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		site, inFleet := strings.CutPrefix(fields[len(fields)-1], "site/")
		if inFleet {
			fields = fields[:len(fields)-1]
		} else {
			site = ""
		}
		words := slices.Concat(fields, []string{"", "", ""})
		cores, _ := strconv.Atoi(words[1])
		host := Host{Name: words[0], Cores: cores, Role: Role(strings.ToLower(words[2])), Site: site}
		switch {
		case len(fields) > 3 || cores < 1 || cores > maxHostCores:
			return nil, fmt.Errorf("line %d: write a name, its cores, and perhaps a role and a site, such as \"gpu-17 8 gate site/south-1\"", number)
		case host.Role != "" && !slices.Contains(roles, host.Role):
			return nil, fmt.Errorf("line %d: the role is %q, but must be one of %q", number, host.Role, roles)
		case len(hosts) > 0 && (host.Role == "") != (hosts[0].Role == ""):
			return nil, fmt.Errorf("line %d: give every host a role, or none", number)
		case len(hosts) == maxHosts:
			return nil, fmt.Errorf("lists more than %d hosts", maxHosts)
		}
		hosts = append(hosts, host)
	}
	return hosts, lines.Err()
}

// checkSites checks that each host is at one of a fleet's sites, or at none if there is no fleet, and that each site has enough.
func checkSites(hosts []Host, sites []larkspur.Location) error {
	counts := map[string]int{}
	for i, host := range hosts {
		counts[host.Site]++
		switch {
		case sites == nil && host.Site != "":
			return fmt.Errorf("host %d is at site/%s, but the scenario is not a fleet's", i, host.Site)
		case sites != nil && !slices.ContainsFunc(sites, func(site larkspur.Location) bool { return site.Name == host.Site }):
			return fmt.Errorf("host %d is at none of the fleet's sites: end its line with one, such as site/%s", i, sites[0].Name)
		}
	}
	if sites == nil {
		sites = []larkspur.Location{{}}
	}
	for _, site := range sites {
		if count := counts[site.Name]; count < len(neededRoles) {
			return fmt.Errorf("%s has %d hosts, but needs one for each of %q", cmp.Or(site.Name, "the site"), count, neededRoles)
		}
	}
	return nil
}

// Of the cores that carry tokens, these shares go to routers and to load, as measured with the kernel's part.
const (
	routerShare = 0.28
	loadShare   = 0.17
	// controlCores is enough for a controller or the meter.
	controlCores = 4
	maxLoadHosts = 16
	// gatesPerRelay is beyond the first twice as many, as docs/feed.md advises.
	gatesPerRelay = 1000
)

// chooseRoles gives the largest hosts to routers and the next to load, since those have the most packets.
func chooseRoles(hosts []Host, fleet scenario.Fleet) {
	free := indexesOf(hosts, "")
	slices.SortStableFunc(free, func(a, b int) int { return cmp.Compare(hosts[b].Cores, hosts[a].Cores) })
	take := func(at int, role Role) int {
		host := &hosts[free[at]]
		host.Role, free = role, slices.Delete(free, at, at+1)
		return host.Cores
	}
	leastForControl := func() int {
		least := 0
		for at, i := range free {
			if hosts[i].Cores >= controlCores && hosts[i].Cores < hosts[free[least]].Cores {
				least = at
			}
		}
		return least
	}
	for range min(fleet.Controllers, max(len(hosts)/len(neededRoles), 1)) {
		take(leastForControl(), ControllerHost)
	}
	for range min((fleet.Machines-1)/gatesPerRelay-1, len(hosts)/len(roles)) {
		take(leastForControl(), RelayHost)
	}
	take(leastForControl(), MeterHost)
	cores := float64(coresOf(hosts, free))
	fill := func(role Role, share float64, most, leave int) {
		for got, count := 0, 0; count == 0 || count < most && len(free) > leave && float64(got+hosts[free[0]].Cores/2) < share*cores; count++ {
			got += take(0, role)
		}
	}
	fill(RouterHost, routerShare, fleet.Routers, 2)
	fill(LoadHost, loadShare, maxLoadHosts, 1)
	for len(free) > 0 {
		take(0, GateHost)
	}
}

func indexesOf(hosts []Host, role Role) (indexes []int) {
	for i, host := range hosts {
		if host.Role == role {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func coresOf(hosts []Host, indexes []int) (cores int) {
	for _, i := range indexes {
		cores += hosts[i].Cores
	}
	return cores
}

// seatNodes deals each role's nodes to its hosts. routerWeights is each router's share of the work.
func seatNodes(hosts []Host, fleet scenario.Fleet, routerWeights []float64) (map[string]local.Seat, error) {
	for _, role := range neededRoles {
		if len(indexesOf(hosts, role)) == 0 {
			return nil, fmt.Errorf("no host has the role %s", role)
		}
	}
	meters := indexesOf(hosts, MeterHost)
	if len(meters) > 1 {
		return nil, errors.New("only one host can have the role meter")
	}
	seats := map[string]local.Seat{local.MeterName: {Host: meters[0], Cores: hosts[meters[0]].Cores}}
	for index, host := range indexesOf(hosts, RelayHost) {
		seats[local.RelayName(index)] = local.Seat{Host: host, Cores: hosts[host].Cores}
	}
	equal := func(count int) []float64 { return slices.Repeat([]float64{1}, count) }
	deal(seats, hosts, ControllerHost, scenario.Controller, equal(fleet.Controllers))
	deal(seats, hosts, RouterHost, scenario.Router, routerWeights)
	deal(seats, hosts, GateHost, scenario.Machine, equal(fleet.Machines))
	return seats, nil
}

// deal gives each node, the heaviest first, to the host that it leaves with the least work a core.
func deal(seats map[string]local.Seat, hosts []Host, role Role, nodeRole scenario.Role, weights []float64) {
	const maxCores = 8
	order := make([]int, len(weights))
	hostOf := make([]int, len(weights))
	work := make([]float64, len(hosts))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(weights[b], weights[a]) })
	candidates := indexesOf(hosts, role)
	for _, node := range order {
		after := func(host int) float64 { return (work[host] + weights[node]) / float64(hosts[host].Cores) }
		hostOf[node] = slices.MinFunc(candidates, func(a, b int) int { return cmp.Compare(after(a), after(b)) })
		work[hostOf[node]] += weights[node]
	}
	if nodeRole == scenario.Machine {
		slices.Sort(hostOf) // they weigh the same, and so a rack is on hosts of its own
	}
	for node, host := range hostOf {
		cores := math.Ceil(float64(hosts[host].Cores) * weights[node] / work[host])
		seats[local.NodeName(scenario.Node{Role: nodeRole, Index: node})] = local.Seat{Host: host, Cores: min(int(cores), maxCores)}
	}
}
