package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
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

// fleetDrill is one run of a fleet on one machine.
type fleetDrill struct {
	fleetView
	sites   []*drill
	between *netfault.Network
}

// RunFleet is Run for a fleet.
func RunFleet(ctx context.Context, options FleetOptions) (*score.FleetReport, error) {
	scenarios, err := localScenarios(options.Plan)
	if err != nil {
		return nil, err
	}
	if err := shareClock(scenarios, options.ClockScale); err != nil {
		return nil, err
	}
	siteClock := clock.New(scenarios[0].ClockScale)
	f := &fleetDrill{fleetView: fleetView{plan: options.Plan, scenarios: scenarios}, between: netfault.New(options.Plan.Seed, siteClock.Real(retransmitS))}
	layout := local.SitesOptions{Dir: filepath.Join(options.OutDir, NodesDir), Network: f.between}
	runs := make([]record.Run, len(scenarios))
	for i, s := range scenarios {
		site := local.SiteOptions{Location: fleet.Location{Site: s.Name, Area: f.plan.Sites[i].Area}}
		options.Scenario = s
		if runs[i], site.Options, err = prepare(options.Options); err != nil {
			return nil, fmt.Errorf("site %s: %w", s.Name, err)
		}
		if err := local.Forget(filepath.Join(layout.Dir, s.Name)); err != nil {
			return nil, err
		}
		layout.Sites = append(layout.Sites, site)
		f.sites = append(f.sites, &drill{Scenario: s, network: site.Network, clock: siteClock, fleet: &f.fleetView})
	}
	f.sites[0].delaySites(f.between)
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

// shareClock gives all sites one scale, or with 0 checks that theirs are the same.
func shareClock(scenarios []*scenario.Scenario, scale float64) error {
	for _, s := range scenarios {
		if s.ClockScale = cmp.Or(scale, s.ClockScale); s.ClockScale != scenarios[0].ClockScale {
			return fmt.Errorf("%s and %s have different clock scales: give one with --clock-scale", scenarios[0].Name, s.Name)
		}
	}
	return nil
}

// localScenarios checks the fleet's size before anything else, since a large one's traffic takes minutes to count.
func localScenarios(plan *scenario.MultiSite) ([]*scenario.Scenario, error) {
	scenarios, err := plan.Scenarios()
	var sizes []scenario.Fleet
	for _, s := range scenarios {
		sizes, err = append(sizes, s.Fleet), cmp.Or(err, checkInjectable(s.Events...))
	}
	for _, link := range plan.Links() {
		err = cmp.Or(err, checkInjectable(*link.Event))
	}
	return scenarios, cmp.Or(err, local.CheckSize(sizes...))
}

func (f *fleetDrill) record(ctx context.Context, options FleetOptions, clusters local.Sites, runs []record.Run) (err error) {
	for i, d := range f.sites {
		d.cluster = clusters[i]
		if d.routers, err = d.routerURLs(ctx); err != nil {
			return err
		}
		f.routers = append(f.routers, d.routers)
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
	var links errgroup.Group
	f.sites[0].impairLinks(ctx, &links, f.between)
	return errors.Join(playing.Wait(), links.Wait()) // The first Wait ends ctx.
}
