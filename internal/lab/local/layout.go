package local

import (
	"cmp"
	"fmt"
	"net/netip"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/lab/fitted"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/machine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/meter"
	"github.com/ebbgate/ebbgate/profiles"
)

// layout builds a cluster's config, certificates and command lines. It keeps
// its first error, so that the steps read as a list.
type layout struct {
	*Cluster
	site         *config.Config
	authority    *pki.Authority
	profileNames [larkspur.PoolCount]string
	err          error
}

func (c *Cluster) layOut() (*config.Config, error) {
	site := config.Default()
	site.Name, site.Area = c.Site, c.Area
	site.ClockScale = c.options.ClockScale
	site.Models = config.Models{fleet.Large: {profiles.LarkspurName(fleet.Large)}, fleet.Small: {profiles.LarkspurName(fleet.Small)}}
	site.Gates = map[string]config.Gate{}
	authority, err := pki.EnsureAuthority(filepath.Join(c.Dir, site.Certificates))
	if err != nil {
		return nil, err
	}
	l := &layout{Cluster: c, site: site, authority: authority}
	l.addProfiles()
	l.addMeter()
	for i := range c.options.Fleet.Controllers {
		l.addController(i)
	}
	for i := 0; l.spread != nil && l.spread.seats[RelayName(i)].Cores > 0; i++ {
		l.addRelay(i)
	}
	for i, instances := range l.instancesByMachine() {
		l.addMachine(i, instances)
	}
	for i := range c.options.Fleet.Routers {
		l.addRouter(i)
	}
	if c.options.Edit != nil {
		c.options.Edit(site)
	}
	if site.RestMachines.Rests() && !site.PowerHook.Enabled() {
		l.addHook()
	}
	return site, l.err
}

func (l *layout) port(use string) string {
	if l.spread != nil {
		return l.spread.address(use)
	}
	address, err := l.ports.reserve(use)
	l.err = cmp.Or(l.err, err)
	return address
}

// process is one of count that run a command, which share the cores among them.
func (l *layout) process(command, name string, count int) *Process {
	const maxCores = 8
	address := l.port(name)
	p := &Process{
		Name: name, URL: "http://" + address, LogPath: filepath.Join(l.Dir, "logs", name+".log"),
		binary: l.options.Binary, cores: min(max(runtime.GOMAXPROCS(0)/count, 1), maxCores),
		args: []string{command, "--name", name, "--listen", ListenAt(address)},
	}
	if l.spread != nil {
		p.cores = l.spread.seat(name).Cores
	}
	if l.options.Profile {
		p.flag("pprof", l.port(name+"/pprof"))
	}
	return p
}

func (p *Process) flag(name string, value any) { p.args = append(p.args, "--"+name, fmt.Sprint(value)) }

func (l *layout) siteNode(role pki.Role, index, count int) *Process {
	p := l.process(string(role), fmt.Sprintf("%s-%d", role, index), count)
	p.Index = index
	p.flag("config", l.ConfigPath)
	if l.spread != nil && role != pki.Gate { // A drill's keys and prompts are made up.
		p.args = append(p.args, "--allow-plain-http")
	}
	if l.options.Skewable {
		p.flag("clock-skew-file", l.SkewPath(p))
	}
	if source := l.join(p); source.IsValid() {
		p.flag("source-address", source)
	}
	if l.options.Enrol && role.Enrols() {
		pin, err := pki.ReadPin(filepath.Join(l.Dir, l.site.Certificates))
		p.flag("join-token-file", l.TokenPath(role))
		p.flag("ca-pin", pin)
		l.err = cmp.Or(l.err, err)
		return p
	}
	_, err := l.authority.Issue(pki.Peer{Role: role, Name: p.Name}, pki.DefaultLifetime)
	l.err = cmp.Or(l.err, err)
	return p
}

// join returns the address by which the site's network, and the one between sites, know a node. It has none if there is neither.
func (l *layout) join(p *Process) (source netip.Addr) {
	if l.spread != nil {
		return l.spread.source(p.Name)
	}
	if l.options.Network != nil {
		source = l.options.Network.Join(p.Name)
	}
	switch {
	case l.member == nil || l.member.network == nil:
	case source.IsValid():
		l.member.network.Know(l.Site, source)
	default:
		source = l.member.network.Join(l.Site)
	}
	return source
}

func (l *layout) simulator(command, name string, count int) *Process {
	p := l.process(command, name, count)
	p.flag("seed", l.options.Seed)
	p.flag("clock-scale", l.options.ClockScale)
	if l.options.Witness {
		p.flag("log", l.RecordPath(p))
	}
	return p
}

// front returns the address at which other nodes reach a listener of p's.
func (l *layout) front(p *Process, use, address string) string {
	return l.proxy(l.options.Network, p.Name, p, use, address)
}

// peerPort gives a node of a fleet a listener for other sites, and returns the address at which they reach it.
func (l *layout) peerPort(p *Process) string {
	if l.member == nil {
		return ""
	}
	address := l.port(p.Name + "/peer")
	p.flag("peer-listen", ListenAt(address))
	if l.spread != nil {
		return l.spread.frontPeer(l.Site, p.Name, address)
	}
	return l.proxy(l.member.network, l.Site, p, "peer", address)
}

// proxy puts a network, unless that is nil, before a listener of p's, which it knows by name.
func (l *layout) proxy(network *netfault.Network, name string, p *Process, use, address string) string {
	if network == nil {
		return address
	}
	listener, err := node.Listen(l.proxyCtx, "proxy", l.port(p.Name+"/"+use+"/proxy"))
	if err != nil {
		l.err = cmp.Or(l.err, err)
		return address
	}
	l.proxies.Go(func() { network.Proxy(l.proxyCtx, listener, name, address) })
	return listener.Addr().String()
}

const workerProfile = "larkspur-prefill.yaml"

// addProfiles gives the site what calibration finds on its engines.
func (l *layout) addProfiles() {
	fits, err := fitted.Profiles(l.options.Fleet, l.options.Engines)
	l.err = cmp.Or(l.err, err)
	save := func(name string, profile model.Profile) string {
		l.err = cmp.Or(l.err, profiles.Save(filepath.Join(l.Dir, name), profile, "Written by each start of this local cluster; edits are lost."))
		return name
	}
	if l.options.Fleet.Prefill > 0 {
		worker, err := fitted.Worker(l.options.Engines)
		l.err = cmp.Or(l.err, err)
		save(workerProfile, worker)
		fits[larkspur.Large].NoPrefixCache = worker.NoPrefixCache // a machine's engines all have a cache, or none has
	}
	for pool, profile := range fits {
		l.profileNames[pool] = save(profile.Name+".yaml", profile)
	}
}

func (l *layout) addMeter() {
	l.Meter = l.simulator("meter", MeterName, runtime.GOMAXPROCS(0))
	l.Meter.flag("machines", l.options.Fleet.Machines)
	l.Meter.flag("host-factor", cmp.Or(l.options.Facility.HostFactor, 1))
	l.Meter.flag("cooling-factor", cmp.Or(l.options.Facility.CoolingFactor, 1))
	if l.options.WakeFactor != 0 {
		l.Meter.flag("wake-factor", l.options.WakeFactor)
	}
	if share := l.options.Facility.StuckShare; share != nil {
		l.Meter.flag("stuck-share", *share)
	}
	if tier := l.options.Engines.Tier(); tier != nil {
		l.Meter.flag("tier-link-ms", tier.LinkMs)
		l.Meter.args = append(l.Meter.args, fmt.Sprint("--tier-duplex=", tier.Duplex))
	}
	for _, declared := range l.options.Feeds {
		feed := meter.Feed{Name: declared.Name}
		for index := declared.Machines.First; index < declared.Machines.End; index++ {
			feed.Machines = append(feed.Machines, SimName(index))
		}
		l.Meter.flag("feed", feed)
		l.site.PowerFeeds = append(l.site.PowerFeeds, l.configured(declared))
	}
	l.site.Meter.URL = l.Meter.URL + "/power"
}

// configured is a feed as the site's config gives it.
func (l *layout) configured(declared scenario.Feed) config.Feed {
	key, value := declared.Label()
	feed := config.Feed{Name: declared.Name, Labels: map[string]config.LabelValues{key: {value}}}
	if declared.LimitKW > 0 {
		feed.LimitKW = &declared.LimitKW
	}
	if declared.Meter {
		feed.Meter.URL = meter.FeedURL(l.Meter.URL, declared.Name)
	}
	return feed
}

func (l *layout) addController(index int) {
	p := l.siteNode(pki.Controller, index, 4*l.options.Fleet.Controllers)
	raft, feed := l.port(p.Name+"/raft"), l.port(p.Name+"/feed")
	p.flag("data-dir", l.DataDir(p))
	p.flag("raft-listen", ListenAt(raft))
	p.flag("feed-listen", ListenAt(feed))
	l.Controllers = append(l.Controllers, p)
	l.site.Controllers = append(l.site.Controllers, config.Controller{
		Name: p.Name,
		Raft: l.front(p, "raft", raft),
		Feed: l.front(p, "feed", feed),
		URL:  "http://" + l.front(p, "api", strings.TrimPrefix(p.URL, "http://")),
		Peer: l.peerPort(p),
	})
}

func (l *layout) addRelay(index int) {
	p := l.siteNode(pki.Relay, index, 1)
	feed := l.port(p.Name + "/feed")
	p.args[0] = string(pki.Controller)
	p.flag("feed-listen", ListenAt(feed))
	l.Relays, l.site.Relays = append(l.Relays, p), append(l.site.Relays, config.Relay{Name: p.Name, Feed: feed})
}

func (l *layout) addRouter(index int) {
	p := l.siteNode(pki.Router, index, l.options.Fleet.Routers)
	p.flag("data-dir", l.DataDir(p))
	if l.options.LogRequests {
		p.flag("request-log", l.RequestLogPath(p))
	}
	if address := l.peerPort(p); address != "" {
		p.flag("peer-advertise", address)
	}
	l.Routers = append(l.Routers, p)
}

func (l *layout) instancesByMachine() [][larkspur.PoolCount][]int {
	machines := make([][larkspur.PoolCount][]int, l.options.Fleet.Machines)
	for _, pool := range larkspur.Pools {
		for index := 0; index < l.options.Fleet.Instances(pool); index += l.options.Fleet.RanksAt(pool, index) {
			on := &machines[l.options.Fleet.MachineOf(pool, index)][pool]
			*on = append(*on, index)
		}
	}
	return machines
}

func (l *layout) addMachine(index int, instances [larkspur.PoolCount][]int) {
	sim := l.simulator("sim", SimName(index), l.options.Fleet.Machines)
	sim.Index = index
	sim.flag("meter", l.Meter.URL)
	engines := l.options.Engines
	sim.args = append(sim.args,
		fmt.Sprint("--prefix-cache=", engines.PrefixCache),
		fmt.Sprint("--drops-reasoning=", engines.DropsReasoning),
		fmt.Sprint("--reset-connections=", engines.ResetsConnections),
		fmt.Sprint("--padded-batches=", engines.PaddedBatches),
		fmt.Sprint("--prefill-slows=", engines.PrefillSlows))
	sim.flag("prefill-tokens-per-step", engines.PrefillTokensPerStep)
	if group := l.options.Fleet.Group; group > 1 {
		sim.args = append(sim.args, fmt.Sprint("--group=", group), fmt.Sprint("--picks-rank=", engines.PicksRank))
	}
	if engines.Tier() != nil {
		sim.flag("cache-tier", engines.CacheTier)
	}
	if engines.IdleClock != "" {
		sim.flag("idle-clock", engines.IdleClock)
	}
	sim.flag("linger-w", engines.LingerW)
	sim.flag("linger-s", engines.LingerS)
	sim.flag("stream-interval-ms", l.options.StreamIntervalMs)
	sim.flag("time-error", cmp.Or(engines.StepFactor, 1)-1)
	sim.flag("power-error", cmp.Or(engines.PowerFactor, 1)-1)
	if more := l.options.SimArgs; more != nil {
		sim.args = append(sim.args, more(index)...)
	}
	entry := config.Machine{PowerURL: sim.URL + "/metrics", Labels: l.options.Fleet.LabelsWith(l.options.Feeds, index)}
	nextGPU := 0
	for _, pool := range larkspur.Pools {
		if len(instances[pool]) == 0 {
			continue
		}
		sim.flag(pool.String(), strings.Join(each(instances[pool], strconv.Itoa), ","))
		for _, instance := range instances[pool] {
			engine := config.Engine{
				Name: fmt.Sprintf("%s/%d", pool, instance), URL: machine.InstanceURL(sim.URL, pool, instance),
				Pool: pool.Name(), Profile: l.profileNames[pool],
			}
			if l.options.Fleet.IsWorker(pool, instance) {
				engine.Role, engine.Profile = config.RolePrefill, workerProfile
				sim.flag("prefill", instance)
			}
			for range l.options.Fleet.RanksAt(pool, instance) * engines.Physics()[pool].Accelerators {
				engine.GPUs = append(engine.GPUs, nextGPU)
				nextGPU++
			}
			entry.Engines = append(entry.Engines, engine)
		}
	}

	gate := l.siteNode(pki.Gate, index, l.options.Fleet.Machines)
	link := l.port(gate.Name + "/link")
	gate.flag("data-dir", l.DataDir(gate))
	gate.flag("link-listen", ListenAt(link))
	if l.options.ProxyGates {
		link = l.front(gate, "link", link)
	}
	gate.flag("advertise", link)
	if l.options.Observe {
		gate.flag("observe", l.RequestLogPath(gate))
	}
	l.site.Gates[gate.Name] = config.Gate{Machine: entry}
	l.Machines = append(l.Machines, Machine{Gate: gate, Sim: sim})
}

// DataDir is a controller's or a router's disk.
func (c *Cluster) DataDir(p *Process) string {
	return filepath.Join(c.Dir, "data", p.Name)
}

// RecordPath is where a simulator or the meter writes its records, with Options.Witness.
func (c *Cluster) RecordPath(p *Process) string { return filepath.Join(c.Dir, "logs", p.Name+".jsonl") }

// RequestLogPath is a router's request log with Options.LogRequests, or a gate's with Options.Observe.
func (c *Cluster) RequestLogPath(p *Process) string {
	return filepath.Join(c.Dir, "logs", p.Name+".csv")
}

// SkewPath is the file that says how wrong a node's wall clock is, with Options.Skewable.
func (c *Cluster) SkewPath(p *Process) string { return filepath.Join(c.Dir, "logs", p.Name+".skew") }
