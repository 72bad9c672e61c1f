package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/load"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// FleetOptions describe a fleet's drill. All of its clients run in this process.
type FleetOptions struct {
	Plan *scenario.MultiSite
	// Options are those of every site, but for Scenario, Started and Watcher.
	Options
	// ClockScale, if set, takes the place of the sites' own, which must otherwise be the same.
	ClockScale float64
	// SitesStarted and WatcherFor, if set, take the place of Started and Watcher.
	SitesStarted func(local.Sites)
	WatcherFor   func(site string) record.Sink
}

// fleetDrill is one run of a fleet. Its sites share a clock and a time 0.
type fleetDrill struct {
	plan    *scenario.MultiSite
	sites   []*drill
	between *netfault.Network
}

// RunFleet is Run for a fleet.
func RunFleet(ctx context.Context, options FleetOptions) (*score.FleetReport, error) {
	scenarios, err := localScenarios(options.Plan)
	if err != nil {
		return nil, err
	}
	siteClock := clock.New(cmp.Or(options.ClockScale, scenarios[0].ClockScale))
	f := &fleetDrill{plan: options.Plan, between: netfault.New(options.Plan.Seed, siteClock.Real(retransmitS))}
	layout := local.SitesOptions{Dir: filepath.Join(options.OutDir, NodesDir), Network: f.between}
	runs := make([]record.Run, len(scenarios))
	for i, s := range scenarios {
		if s.ClockScale = cmp.Or(options.ClockScale, s.ClockScale); s.ClockScale != siteClock.Scale() {
			return nil, fmt.Errorf("%s and %s have different clock scales: give one with --clock-scale", scenarios[0].Name, s.Name)
		}
		site := local.SiteOptions{Location: fleet.Location{Site: s.Name, Area: f.plan.Sites[i].Area}}
		options.Scenario = s
		if runs[i], site.Options, err = prepare(options.Options); err != nil {
			return nil, fmt.Errorf("site %s: %w", s.Name, err)
		}
		if err := local.Forget(filepath.Join(layout.Dir, s.Name)); err != nil {
			return nil, err
		}
		layout.Sites = append(layout.Sites, site)
		f.sites = append(f.sites, &drill{Scenario: s, network: site.Network, clock: siteClock, fleet: f})
		for other := range scenarios {
			f.between.Apply(&netfault.Rule{From: f.names(i), To: f.names(other), Delay: siteClock.Real(f.plan.RoundTripS(i, other) / 2)})
		}
	}
	clusters, err := local.StartSites(ctx, layout)
	if err != nil {
		return nil, err
	}
	defer clusters.Kill()
	if options.SitesStarted != nil {
		options.SitesStarted(clusters)
	}
	if err := f.record(ctx, options, clusters, runs); err != nil {
		return nil, errors.Join(err, clusters.Crashes())
	}
	crashes := clusters.Crashes()
	clusters.Kill()
	var paths [][]string
	for _, d := range f.sites {
		paths = append(paths, d.recordPaths())
	}
	report, err := score.FleetFiles(options.OutDir, record.DescribeFleet(f.plan), paths)
	return report, errors.Join(err, crashes)
}

// localScenarios checks the fleet's size before anything else, since a large one's traffic takes minutes to count.
func localScenarios(plan *scenario.MultiSite) ([]*scenario.Scenario, error) {
	scenarios, err := plan.Scenarios()
	var sizes []scenario.Fleet
	for _, s := range scenarios {
		sizes = append(sizes, s.Fleet)
	}
	return scenarios, cmp.Or(err, local.CheckSize(sizes...))
}

func (f *fleetDrill) record(ctx context.Context, options FleetOptions, clusters local.Sites, runs []record.Run) (err error) {
	for i, d := range f.sites {
		d.cluster = clusters[i]
		if d.routers, err = d.routerURLs(ctx); err != nil {
			return err
		}
	}
	start := time.Now()
	originS := f.sites[0].clock.At(start)
	playing, ctx := errgroup.WithContext(ctx)
	for i, d := range f.sites {
		own := options.Options
		own.OutDir, own.Watcher = filepath.Join(options.OutDir, d.Name), nil
		if options.WatcherFor != nil {
			own.Watcher = options.WatcherFor(d.Name)
		}
		d.originS, runs[i].Start = originS, start
		playing.Go(func() error { return d.record(ctx, own, runs[i]) })
	}
	return playing.Wait()
}

func (f *fleetDrill) names(sites ...int) (names []string) {
	for _, site := range sites {
		names = append(names, f.plan.Sites[site].Name)
	}
	return names
}

// playLinks plays one site's part of the faults between sites: it records each, and impairs what the site itself sends.
func (f *fleetDrill) playLinks(ctx context.Context, d *drill, faults *errgroup.Group) {
	during := func(e *scenario.Event, note func(over bool), rules ...*netfault.Rule) {
		faults.Go(func() error {
			if d.sleepUntil(ctx, e.AtS) {
				note(false)
				heal := f.between.Apply(rules...)
				if e.BackAfterS > 0 && d.sleepUntil(ctx, e.AtS+e.BackAfterS) {
					heal()
					note(true)
				}
			}
			return nil
		})
	}
	own := f.names(d.Location)
	for i, link := range f.plan.Links() {
		fault, struck := record.DescribeLinkFault(f.plan, i, d.Location)
		if !struck {
			continue
		}
		rule := &netfault.Rule{From: own, To: f.names(link.Across(d.Location)...), Block: link.Cuts(d.Location)}
		if link.OneWay == "" || (link.OneWay == "out") == slices.Contains(link.Struck, d.Location) {
			rule.Delay, rule.Loss = d.clock.Real(link.DelayMs/1000), link.Percent/100
		}
		during(link.Event, func(over bool) {
			fault.AtS, fault.Over = link.AtS, over // both ends give the same time, by which the fleet's report lists it once
			if over {
				fault.AtS += link.BackAfterS
			}
			d.sink.Fault(fault)
		}, rule)
	}
	var all []string
	for _, site := range f.plan.Sites {
		all = append(all, site.Name)
	}
	for i := range d.Events {
		if d.Events[i].Outage { // a site with no power closes no connection
			during(&d.Events[i], func(bool) {}, &netfault.Rule{From: own, To: all, Block: true}, &netfault.Rule{From: all, To: own, Block: true})
		}
	}
}

// fallbacks lists the other sites, nearest first. Clients find out for themselves which are up, and which their keys allow.
func (d *drill) fallbacks() (list []load.Fallback) {
	tripS := func(to *drill) float64 { return d.fleet.plan.RoundTripS(d.Location, to.Location) }
	for _, other := range slices.SortedStableFunc(slices.Values(d.fleet.sites), func(a, b *drill) int { return cmp.Compare(tripS(a), tripS(b)) }) {
		if other != d {
			list = append(list, load.Fallback{Site: other.Name, Routers: other.routers})
		}
	}
	return list
}
