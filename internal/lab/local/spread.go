package local

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/campus"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// MeterName is the simulated meter's process.
const MeterName = "meter"

// NodeName is the name of a router, a controller, or a machine's gate.
func NodeName(node scenario.Node) string {
	if node.Role == scenario.Machine {
		node.Role = "gate"
	}
	return fmt.Sprintf("%s-%d", node.Role, node.Index)
}

// SimName is the name of a machine's simulator.
func SimName(machine int) string { return fmt.Sprint("sim-", machine) }

// Spread says where the nodes of a cluster on separate hosts run.
type Spread struct {
	// Hosts are the names by which they reach each other.
	Hosts []string
	// Ports count up from FirstPort on each host. Hosts of one name count together, and so do all on loopback.
	FirstPort int
	usedPorts map[string]int
	// ProxyPeers puts a proxy before each listener for other sites. It knows its own site and its callers' by their names.
	ProxyPeers bool
}

// Port takes one on a host.
func (s *Spread) Port(host string) string {
	if isLoopback(host) {
		host = loopback.String()
	}
	if s.usedPorts == nil {
		s.usedPorts = map[string]int{}
	}
	s.usedPorts[host]++
	return strconv.Itoa(s.FirstPort + s.usedPorts[host] - 1)
}

// RelayName is the name of a relay.
func RelayName(index int) string { return fmt.Sprint("relay-", index) }

// SpreadSite is one site of a Spread. It has no Location unless it is one of a fleet's.
type SpreadSite struct {
	SiteOptions
	// Hosts are its own among the Spread's, with a node or not.
	Hosts []int
	// Seats has each node, any relays and the meter, by name. A simulator sits with its gate, and the hook with the meter.
	Seats map[string]Seat
}

// seating is a site's share of a Spread, while the site is laid out.
type seating struct {
	*Spread
	hosts []int
	seats map[string]Seat
	// position is the site's in its fleet.
	position int
	// peerProxies are by the node that each stands before.
	peerProxies map[string]proxy
}

// Seat is one node's place.
type Seat struct {
	Host, Cores int
	// Proxied makes it reach the controllers through proxies on its own host.
	Proxied bool
}

func (s *seating) seat(process string) Seat {
	if process == HookName {
		process = MeterName
	}
	return s.seats[strings.Replace(process, "sim-", "gate-", 1)]
}

// address takes a port for a use such as "gate-3/link".
func (s *seating) address(use string) string {
	process, listener, _ := strings.Cut(use, "/")
	host := s.Hosts[s.seat(process).Host]
	port := s.Port(host)
	onMachine := strings.HasPrefix(process, "sim-") || strings.HasPrefix(process, "gate-")
	if listener == "pprof" || listener == "proxy" || listener == "" && onMachine {
		host = loopback.String()
	}
	return net.JoinHostPort(host, port)
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// source is the address from which a node must call, or none if its host's own will tell its site. Hosts on loopback all have the same.
func (s *seating) source(process string) netip.Addr {
	if !s.ProxyPeers || !isLoopback(s.Hosts[s.seat(process).Host]) {
		return netip.Addr{}
	}
	return netip.AddrFrom4([4]byte{127, byte(1 + s.position), 0, 1})
}

// frontPeer returns the address at which other sites reach a node that listens for them at address.
func (s *seating) frontPeer(site, process, address string) string {
	if !s.ProxyPeers {
		return address
	}
	front := s.address(process + "/peer/proxy")
	s.peerProxies[process] = proxy{To: site, Listen: ListenAt(front), Target: address}
	return front
}

// ListenAt is where to listen so as to be reached at address. A host may know its own name as a loopback address.
func ListenAt(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if isLoopback(host) {
		return address
	}
	return net.JoinHostPort("0.0.0.0", port)
}

// WriteParts lays out a site or a fleet, and starts nothing. Host i gets the folder partDir(i), for StartPart: its
// config, its nodes' certificates and their commands. workDir is only for work in progress.
func WriteParts(workDir string, sites []SpreadSite, spread *Spread, partDir func(host int) string) (manifests []Manifest, err error) {
	var clusters Sites
	member := &membership{secrets: map[string]string{}, tenants: tenantsOf(each(sites, func(site SpreadSite) Options { return site.Options })...)}
	for at, site := range sites {
		dir := filepath.Join(workDir, site.Site)
		c := &Cluster{Location: site.Location, Dir: dir, ConfigPath: filepath.Join(dir, config.FileName), options: site.Options}
		c.spread = &seating{Spread: spread, hosts: site.Hosts, seats: site.Seats, position: at, peerProxies: map[string]proxy{}}
		if c.Site != "" {
			c.member = member
		}
		if err := cmp.Or(os.MkdirAll(dir, 0o700), c.writeCredentials(&state{})); err != nil {
			return nil, err
		}
		if c.site, err = c.layOut(); err != nil {
			return nil, err
		}
		clusters = append(clusters, c)
	}
	callers, err := clusters.callers()
	if sites[0].Site != "" {
		err = cmp.Or(err, clusters.introduce())
	}
	for _, c := range clusters {
		err, manifests = cmp.Or(err, c.writeParts(partDir, callers)), append(manifests, c.Manifest())
	}
	if last := spread.FirstPort + slices.Max(slices.Collect(maps.Values(spread.usedPorts))) - 1; last > 65535 {
		return nil, fmt.Errorf("the nodes need ports up to %d: choose a lower first port", last)
	}
	return manifests, err
}

// callers maps each name or address from which a proxy between sites may be called to that caller's site.
func (s Sites) callers() (map[string]string, error) {
	sites := map[string]string{}
	for _, c := range s {
		for node := range c.spread.peerProxies {
			host := c.spread.Hosts[c.spread.seat(node).Host]
			if source := c.spread.source(node); source.IsValid() {
				host = source.String()
			}
			if other := sites[host]; other != "" && other != c.Site {
				return nil, fmt.Errorf("%s has routers or controllers of both %s and %s, so the links between those cannot be impaired", host, other, c.Site)
			}
			sites[host] = c.Site
		}
	}
	return sites, nil
}

func (c *Cluster) writeParts(partDir func(host int) string, callers map[string]string) (err error) {
	byHost := map[int][]*Process{}
	for _, host := range c.spread.hosts {
		byHost[host] = nil
	}
	for _, p := range c.Processes() {
		host := c.spread.seat(p.Name).Host
		byHost[host] = append(byHost[host], p)
	}
	for host, processes := range byHost {
		err = cmp.Or(err, c.writePart(partDir(host), *c.site, processes, callers))
	}
	return err
}

// fitToCampus lightens one host's part of a site of more gates than a router's window. Any other site's hosts have the whole config, as
// real ones do. But a real campus has machine types where a drill has an entry for each gate, and 12,000 of those take each reader seconds.
// Status warns that the configs differ.
func (c *Cluster) fitToCampus(site *config.Config, own *part) {
	if len(site.Gates) <= campus.WindowGates {
		return
	}
	gates := map[string]config.Gate{}
	for _, p := range own.Processes {
		if gate, isGate := site.Gates[p.Name]; isGate {
			gates[p.Name] = gate
		}
		if at := slices.Index(p.Args, "--meter"); at >= 0 {
			if own.Gatherer == nil {
				own.Gatherer = &gatherer{Listen: c.spread.address(p.Name + "/proxy"), MeterURL: c.Meter.URL, ClockScale: site.ClockScale}
			}
			p.Args[at+1] = "http://" + own.Gatherer.Listen
		}
	}
	if c.options.Fleet.Prefill == 0 { // a gate learns from the others' entries that its pool has workers
		site.Gates = gates
	}
}

func (c *Cluster) writePart(dir string, site config.Config, processes []*Process, callers map[string]string) error {
	const heading = "One host's part of a drill."
	if err := os.MkdirAll(filepath.Join(dir, site.Certificates), 0o700); err != nil {
		return err
	}
	own := part{}
	files := map[string]bool{filepath.Join(site.Certificates, "ca.crt"): true}
	for _, p := range processes {
		args := each(p.args, func(arg string) string { return strings.TrimPrefix(arg, c.Dir+string(filepath.Separator)) })
		own.Processes = append(own.Processes, command{Name: p.Name, Index: p.Index, URL: p.URL, Cores: p.cores, Args: args})
		if p == c.Hook {
			files[hookFile] = true
		}
		if !slices.Contains(args, "--config") {
			continue
		}
		files[filepath.Join(site.Certificates, p.Name+".pem")] = true
		if _, isGate := site.Gates[p.Name]; !isGate {
			files[site.Credentials] = true
		}
	}
	if c.Hook != nil {
		files[hookTokenFile] = true
	}
	c.fitToCampus(&site, &own)
	for _, gate := range site.Gates {
		for _, engine := range gate.Engines {
			files[engine.Profile] = true
		}
	}
	var err error
	for name := range maps.Keys(files) {
		err = cmp.Or(err, os.Link(filepath.Join(c.Dir, name), filepath.Join(dir, name)))
	}
	for i, p := range own.Processes {
		if front, proxied := c.spread.peerProxies[p.Name]; proxied {
			own.Proxies, own.Callers = append(own.Proxies, front), callers
		}
		if !c.spread.seats[p.Name].Proxied {
			continue
		}
		for _, controller := range site.Controllers {
			listen := c.spread.address(p.Name + "/proxy")
			own.Proxies = append(own.Proxies, proxy{From: p.Name, To: controller.Name, Listen: listen, Target: controller.Feed})
			own.Processes[i].Args = append(own.Processes[i].Args, "--feeds", listen)
		}
	}
	return errors.Join(err, site.Write(filepath.Join(dir, config.FileName), heading), writeJSON(filepath.Join(dir, partFile), own))
}
