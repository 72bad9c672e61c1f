// Package drill runs a scenario on real processes: it starts a local cluster,
// sends the traffic, gives the commands, injects the faults, and has the
// records scored. On separate machines, each host plays its part of a Plan.
package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/rest"
	"github.com/ebbgate/ebbgate/internal/lab/load"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/sim/meter"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// NodesDir is the folder in which a drill keeps its cluster's config, data and logs.
const NodesDir = "nodes"

// retransmitS is Linux's least wait before it sends a lost packet again.
const retransmitS = 0.2

// DefaultStreamIntervalMs lets one machine carry a larger fleet: a socket write
// for each token is most of a drill's CPU. Tokens only arrive later for it.
const DefaultStreamIntervalMs = 50

// Options describe a drill.
type Options struct {
	Scenario *scenario.Scenario
	OutDir   string
	// Placement is the config's default if empty.
	Placement config.Placement
	// Binary, Profile and StreamIntervalMs are as in local.Options.
	Binary           string
	Profile          bool
	StreamIntervalMs float64

	// Started, if set, is called when the cluster serves, just before the traffic starts.
	Started func(*local.Cluster)
	// Watcher, if set, also gets what this process records, from many goroutines: under heavy traffic, no requests.
	Watcher record.Sink
}

// drill is one run. Its times count from originS.
type drill struct {
	*scenario.Scenario
	cluster *local.Cluster
	network *netfault.Network
	clock   clock.Clock
	originS float64
	sink    record.Sink
	leader  *leaderWatch
	shards  []*local.Process
	// routers are the URLs that clients use.
	routers []string
	// switchesURL is the simulated facility's, which may be on another host.
	switchesURL string
	// fleet is nil for a site alone.
	fleet *fleetView
}

func (d *drill) nowS() float64 { return d.clock.NowS() - d.originS }

func (d *drill) sleepUntil(ctx context.Context, atS float64) bool {
	return d.clock.Sleep(ctx, atS-d.nowS()) && ctx.Err() == nil
}

// Run runs and scores a drill. If a node crashed of its own accord, it returns both a report and an error.
func Run(ctx context.Context, options Options) (*score.Report, error) {
	s := options.Scenario
	if err := checkInjectable(s.Events...); err != nil {
		return nil, err
	}
	run, clusterOptions, err := prepare(options)
	if err != nil {
		return nil, err
	}
	if err := local.Forget(clusterOptions.Dir); err != nil {
		return nil, err
	}
	cluster, err := local.Start(ctx, clusterOptions)
	if err != nil {
		return nil, err
	}
	defer cluster.Kill()
	if options.Started != nil {
		options.Started(cluster)
	}
	d := &drill{Scenario: s, cluster: cluster, network: clusterOptions.Network, clock: clock.New(s.ClockScale)}
	d.routers, err = d.routerURLs(ctx)
	if err != nil {
		return nil, err
	}
	defer d.killShards()
	if run.Start, err = d.startShards(options.Binary, run); err != nil {
		return nil, err
	}
	d.originS = d.clock.At(run.Start)
	if err := d.record(ctx, options, run); err != nil {
		return nil, errors.Join(err, cluster.Crashes())
	}
	crashes := cluster.Crashes()
	cluster.Kill()
	report, err := score.Files(options.OutDir, d.recordPaths()...)
	return report, errors.Join(err, crashes)
}

// prepare describes a site's run, and the cluster for it.
func prepare(options Options) (run record.Run, cluster local.Options, err error) {
	options.Placement = cmp.Or(options.Placement, config.Default().Placement)
	if run, err = record.Describe(options.Scenario); err != nil {
		return run, cluster, err
	}
	run.Policy, cluster = string(options.Placement), clusterFor(options)
	cluster.Tenants, err = traffic.Keys(options.Scenario)
	if err == nil {
		cluster.TenantTerms, err = termsOf(options.Scenario)
	}
	return run, cluster, err
}

// termsOf has the settings of each key that the traffic names. A trace that gives a key several gets the strictest.
func termsOf(s *scenario.Scenario) (map[string]local.Terms, error) {
	arrivals, err := traffic.Open(s)
	if err != nil {
		return nil, err
	}
	defer arrivals.Close()
	strictest, terms := map[string]traffic.Arrival{}, map[string]local.Terms{}
	for a, ok := arrivals.Next(); ok; a, ok = arrivals.Next() {
		if was, seen := strictest[a.Key]; seen {
			a.MayRunIn, a.MayWaitS = min(a.MayRunIn, was.MayRunIn), min(a.MayWaitS, was.MayWaitS)
		}
		strictest[a.Key], terms[a.Key] = a, local.Terms{MayRunIn: fleet.Residency(a.MayRunIn.String()), MayWaitS: a.MayWaitS}
	}
	return terms, arrivals.Err()
}

// recordPaths has this process's own records first.
func (d *drill) recordPaths() []string {
	paths := []string{filepath.Join(d.cluster.Dir, "logs", "drill.jsonl"), d.cluster.RecordPath(d.cluster.Meter)}
	for _, witness := range append(d.cluster.Sims(), d.shards...) {
		paths = append(paths, d.cluster.RecordPath(witness))
	}
	return paths
}

// clusterFor puts proxies only on the links that the scenario breaks, since they cost time and CPU.
func clusterFor(options Options) local.Options {
	s := options.Scenario
	cluster := local.Options{
		Dir: filepath.Join(options.OutDir, NodesDir), Binary: options.Binary, Profile: options.Profile, Witness: true,
		Fleet: s.Fleet, ClockScale: s.ClockScale, Seed: s.Seed, Engines: s.Engines,
		Facility: s.Facility, Feeds: s.Feeds, StreamIntervalMs: options.StreamIntervalMs,
		Edit: func(site *config.Config) {
			site.Placement, site.Commitment.KW = options.Placement, options.Scenario.CommitmentKW
			site.BetweenCuts, site.FlexAheadShare = fleet.BetweenCuts(s.BetweenCuts), s.FlexAheadShare
			site.RestMachines = rest.Mode(s.RestMachines)
			if s.LimitKW > 0 {
				site.LimitKW = &s.LimitKW
			}
			if s.RampUpKWPerS > 0 {
				site.RampUpKWPerS = &s.RampUpKWPerS
			}
			if allowed := options.Scenario.LatencyAllowance; allowed != nil {
				site.LatencyAllowance = config.Stating(fleet.Allowances(*allowed))
			}
		},
	}
	for i := range s.Events {
		kind := s.Events[i].Kind()
		cluster.Skewable = cluster.Skewable || kind == scenario.Skew
		if kind.OnLinks() {
			cluster.Network = netfault.New(s.Seed, clock.New(s.ClockScale).Real(retransmitS))
			cluster.ProxyGates = cluster.ProxyGates || slices.ContainsFunc(s.Nodes(i, 0), func(struck scenario.Node) bool {
				return onRequestPath(struck, s.Peers(i, 0))
			})
		}
	}
	return cluster
}

func (d *drill) record(ctx context.Context, options Options, run record.Run) error {
	if err := os.MkdirAll(options.OutDir, 0o750); err != nil {
		return err
	}
	d.sleepUntil(ctx, 0)
	if err := meter.Settle(ctx, d.cluster.Meter.URL); err != nil {
		return err
	}
	records, err := record.Create(d.recordPaths()[0], record.Header{OriginS: d.originS, Run: &run})
	if err != nil {
		return err
	}
	d.leader, d.switchesURL = &leaderWatch{}, d.cluster.Meter.URL
	sinks := record.Tee{records, d.leader}
	if options.Watcher != nil {
		sinks = append(sinks, options.Watcher)
	}
	d.sink = sinks
	return errors.Join(d.play(ctx, filepath.Join(options.OutDir, ResourcesFile)), records.Close())
}

func (d *drill) faults() (events []int) {
	for i := range d.Events {
		if kind := d.Events[i].Kind(); kind.IsFault() || kind.Switches() {
			events = append(events, i)
		}
	}
	return events
}

func (d *drill) operator(controllers []string, token string, sink record.Sink) *load.Operator {
	return &load.Operator{Clock: d.clock, OriginS: d.originS, Sink: sink, Controllers: controllers, Token: token}
}

func (d *drill) generator(site *local.Manifest) *load.Generator {
	g := &load.Generator{
		Clock: d.clock, OriginS: d.originS, Sink: d.sink, Routers: d.routers, Fallbacks: d.fallbacks(), Targets: record.LarkspurTargets(),
		APIKey: site.APIKey, TenantKeys: site.TenantKeys, ResidencyKeys: map[string]string{},
	}
	for residency, secret := range site.ResidencyKeys {
		g.ResidencyKeys[string(residency)] = secret
	}
	return g
}

// play lasts until the scenario and the last answer have ended. Faults go on for as long.
func (d *drill) play(ctx context.Context, resourcesPath string) error {
	site := d.cluster.Manifest()
	operator, generator := d.operator(local.URLs(d.cluster.Controllers), site.OperatorToken, d.sink), d.generator(&site)
	all, allCtx := errgroup.WithContext(ctx)
	besideCtx, finish := context.WithCancel(allCtx)
	if d.fleet != nil {
		d.operateInFleet(besideCtx, all, operator)
	}
	all.Go(func() error { return newInjector(d).run(besideCtx, d.faults()) })
	all.Go(func() error { return d.sampleResources(besideCtx, resourcesPath) })
	all.Go(func() error {
		defer finish()
		users, usersCtx := errgroup.WithContext(allCtx)
		users.Go(func() error { return operator.Play(usersCtx, d.Scenario) })
		users.Go(func() error {
			if len(d.shards) > 0 {
				return d.waitForShards(usersCtx)
			}
			return generator.Play(usersCtx, d.Scenario)
		})
		return users.Wait()
	})
	err := all.Wait()
	if ctx.Err() != nil {
		return fmt.Errorf("interrupted at %.0f s, so there is no score", d.nowS())
	}
	return err
}
