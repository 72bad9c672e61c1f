// Package local runs a whole site on this machine, each node a process of the
// ebbgate binary on loopback ports, with simulated engines and a simulated meter.
//
// The cluster's directory holds ebbgate.yaml, certs/, credentials.yaml, each
// controller's data under data/, each node's log under logs/, and cluster.json
// while it serves.
package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

// MaxProcesses bounds a cluster, so that a slip of the keyboard cannot swamp the machine.
const MaxProcesses = 1000

// These are in real time.
const (
	startTimeout = 2 * time.Minute
	// stopGrace is what each tier of nodes gets to drain.
	stopGrace = 2 * time.Second
)

// Options describe a cluster.
type Options struct {
	Dir string
	// Binary is the ebbgate program; by default, the one that is running.
	Binary     string
	Fleet      scenario.Fleet
	ClockScale float64
	Seed       uint64
	Engines    scenario.Engines
	Facility   physics.Overheads
	// WakeFactor, unless 0, multiplies the time that machines take to wake. Drills leave it so.
	WakeFactor float64
	// Feeds label their machines' gates, and the meter serves each at meter.FeedURL.
	Feeds []scenario.Feed
	// Tenants names the API keys to make beside the cluster's own. They are new at each start.
	Tenants []string
	// TenantTerms has the settings of any of those.
	TenantTerms map[string]Terms
	// SimArgs, if set, gives more arguments for a machine's simulator.
	SimArgs func(machine int) []string
	// StreamIntervalMs is as in machine.Config.
	StreamIntervalMs float64
	// Witness makes the engines and the meter write records for the scorer.
	Witness bool
	// Observe has the gates only observe, into RequestLogPath.
	Observe bool
	// LogRequests gives each router a request log there.
	LogRequests bool
	// Enrol has gates and routers enrol with join tokens. A cluster's directory keeps this setting.
	Enrol bool
	// Profile gives each node a port for Go's profiler; its log says which.
	Profile bool

	// Skewable lets the nodes' wall clocks be set wrong, through SkewPath.
	Skewable bool
	// Network, if set, carries what is sent to controllers, and with ProxyGates to gates too.
	Network    *netfault.Network
	ProxyGates bool
	// Edit, if set, changes the site config before it is written.
	Edit func(*config.Config)
}

// Cluster is a running site.
type Cluster struct {
	// Location is empty, and ResidencyKeys nil, unless the site is one of a fleet's. Those are secrets, by their keys' may_run_in.
	fleet.Location
	ResidencyKeys map[fleet.Residency]string

	Dir         string
	ConfigPath  string
	Routers     []*Process
	Controllers []*Process
	// Relays are only on separate hosts.
	Relays   []*Process
	Machines []Machine
	Meter    *Process
	// Hook is nil unless the site rests machines.
	Hook *Process

	APIKey        string
	OperatorToken string
	// TenantKeys holds the secret of each of Options.Tenants.
	TenantKeys map[string]string

	options Options
	member  *membership
	// site is the config, once the cluster has been laid out.
	site *config.Config
	// spread is set while a cluster for separate hosts is laid out.
	spread *seating
	ports  ports
	lock   *os.File

	proxyCtx    context.Context
	stopProxies context.CancelFunc
	proxies     sync.WaitGroup
	// returning is set if its directory has held a cluster before.
	returning bool
}

// Machine is a gate and the simulator of its engines.
type Machine struct{ Gate, Sim *Process }

// Start returns once every node is ready. A directory that has held a cluster
// keeps its commands, credentials and, where they are free, its ports.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c, err := newCluster(ctx, options)
	if err != nil {
		return nil, err
	}
	if err = c.prepare(); err == nil {
		err = c.launch(ctx)
	}
	if err != nil {
		c.Kill()
		return nil, err
	}
	return c, nil
}

func newCluster(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.complete(); err != nil {
		return nil, err
	}
	c := &Cluster{Dir: options.Dir, ConfigPath: filepath.Join(options.Dir, config.FileName), options: options}
	c.proxyCtx, c.stopProxies = context.WithCancel(context.WithoutCancel(ctx))
	return c, nil
}

// CheckSize says whether sites of these sizes have too many processes for one machine.
func CheckSize(sites ...scenario.Fleet) error {
	count := 0
	for _, site := range sites {
		count += 2*site.Machines + site.Routers + site.Controllers + 1
	}
	if count > MaxProcesses {
		return fmt.Errorf("this fleet needs %d processes, and the limit on one machine is %d: "+
			"use fewer machines or routers, a smaller --scale, or --virtual", count, MaxProcesses)
	}
	return nil
}

func (o *Options) complete() (err error) {
	if o.Dir == "" {
		return errors.New("a cluster needs a directory")
	}
	if err := CheckSize(o.Fleet); err != nil {
		return err
	}
	if o.Binary == "" {
		o.Binary, err = os.Executable()
		if err != nil {
			return err
		}
	}
	o.Dir, err = filepath.Abs(o.Dir)
	return err
}

// prepare claims the directory and the ports, and starts nothing.
func (c *Cluster) prepare() (err error) {
	c.lock, err = claim(c.Dir)
	if err != nil {
		return err
	}
	saved, err := loadState(c.Dir)
	if err != nil {
		return err
	}
	c.returning = saved.ClockScale > 0
	if c.options.Enrol && !saved.Enrol && c.returning {
		return fmt.Errorf("the gates of %s have certificate files, whose names no token may take: enrol in a new directory", c.Dir)
	}
	saved.Enrol = saved.Enrol || c.options.Enrol
	c.ports.byUse, c.options.Enrol = saved.Ports, saved.Enrol
	if err := c.writeCredentials(saved); err != nil {
		return err
	}
	c.site, err = c.layOut()
	if err != nil {
		return err
	}
	saved.Fleet, saved.ClockScale = c.options.Fleet, c.options.ClockScale
	return saved.save(c.Dir)
}

func (c *Cluster) launch(ctx context.Context) error {
	if err := c.site.Write(c.ConfigPath, "Written by each start of this local cluster; edits are lost."); err != nil {
		return err
	}
	c.ports.handOver()
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	// In this order each tier finds what it needs, and routers start with a full roster.
	tiers := [][]*Process{slices.Concat(c.Controllers, c.Sims(), c.facility()), c.Gates(), c.Routers}
	if c.returning { // Controllers that come back in a cut are not ready until a gate reports.
		tiers[0], tiers[1] = slices.Concat(c.Sims(), c.facility()), slices.Concat(c.Controllers, c.Gates())
	}
	for _, tier := range tiers {
		if err := startAll(ctx, tier); err != nil {
			return err
		}
	}
	return writeJSON(filepath.Join(c.Dir, ManifestFile), c.Manifest())
}

func startAll(ctx context.Context, processes []*Process) error {
	for _, process := range processes {
		if err := process.Start(); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, process := range processes {
		group.Go(func() error { return process.WaitReady(ctx) })
	}
	return group.Wait()
}

// Gates lists each machine's gate.
func (c *Cluster) Gates() []*Process {
	return each(c.Machines, func(m Machine) *Process { return m.Gate })
}

// Sims lists each machine's simulator.
func (c *Cluster) Sims() []*Process {
	return each(c.Machines, func(m Machine) *Process { return m.Sim })
}

// URLs lists the nodes' HTTP addresses.
func URLs(processes []*Process) []string {
	return each(processes, func(p *Process) string { return p.URL })
}

func each[From, To any](values []From, convert func(From) To) []To {
	converted := make([]To, len(values))
	for i, value := range values {
		converted[i] = convert(value)
	}
	return converted
}

// tiers lists the nodes in the order in which to stop them.
func (c *Cluster) tiers() [][]*Process {
	return [][]*Process{c.Routers, c.Gates(), slices.Concat(c.Controllers, c.Relays, c.Sims(), c.facility())}
}

// facility lists the meter and the hook, if there are such.
func (c *Cluster) facility() []*Process {
	return slices.DeleteFunc([]*Process{c.Meter, c.Hook}, func(p *Process) bool { return p == nil })
}

// Processes lists every node.
func (c *Cluster) Processes() []*Process { return slices.Concat(c.tiers()...) }

// Crashes describes the nodes that ended without being asked to, or is nil.
func (c *Cluster) Crashes() error {
	var crashes []error
	for _, process := range c.Processes() {
		if process.Crashed() {
			crashes = append(crashes, fmt.Errorf("%s crashed (see %s): %s", process.Name, process.LogPath, process.LogTail()))
		}
	}
	return errors.Join(crashes...)
}

// Stop ends the nodes in order, giving each a moment to drain.
func (c *Cluster) Stop() {
	for _, tier := range c.tiers() {
		ctx, cancel := context.WithTimeout(context.Background(), stopGrace)
		var stopping sync.WaitGroup
		for _, process := range tier {
			stopping.Go(func() { process.Stop(ctx) })
		}
		stopping.Wait()
		cancel()
	}
	c.Kill()
}

// Kill ends every node at once, and frees the ports and the directory.
func (c *Cluster) Kill() {
	var dying sync.WaitGroup
	for _, process := range c.Processes() {
		dying.Go(process.Kill)
	}
	dying.Wait()
	c.stopProxies()
	c.proxies.Wait()
	c.ports.release()
	if c.lock != nil {
		_ = os.Remove(filepath.Join(c.Dir, ManifestFile)) // absent if the cluster never served
		c.lock.Close()
		c.lock = nil
	}
}
