package drill

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/lab/load"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// fleetView is what a site's drill knows of its fleet, on one machine or on many. All sites share a clock and a time 0.
type fleetView struct {
	plan *scenario.MultiSite
	// scenarios and routers have each site's.
	scenarios []*scenario.Scenario
	routers   [][]string
}

func (f *fleetView) names(sites ...int) (names []string) {
	for _, site := range sites {
		names = append(names, f.plan.Sites[site].Name)
	}
	return names
}

// during calls begin at an event's time, and what that returns at its end.
func (d *drill) during(ctx context.Context, tasks *errgroup.Group, e *scenario.Event, begin func() (end func())) {
	tasks.Go(func() error {
		if d.sleepUntil(ctx, e.AtS) {
			if end := begin(); e.BackAfterS > 0 && d.sleepUntil(ctx, e.AtS+e.BackAfterS) {
				end()
			}
		}
		return nil
	})
}

// delaySites gives the network between sites the fleet's round trips.
func (d *drill) delaySites(between *netfault.Network) {
	f := d.fleet
	for from := range f.plan.Sites {
		for to := range f.plan.Sites {
			between.Apply(&netfault.Rule{From: f.names(from), To: f.names(to), Delay: d.clock.Real(f.plan.RoundTripS(from, to) / 2)})
		}
	}
}

// impairsLinks reports whether impairLinks has anything to do.
func (f *fleetView) impairsLinks() bool {
	return slices.ContainsFunc(f.plan.Events, func(e scenario.FleetEvent) bool { return e.Site == "" && e.Area == "" && !e.Outside })
}

// impairLinks plays on the network between sites all the faults there that do not come from outside.
func (d *drill) impairLinks(ctx context.Context, tasks *errgroup.Group, between *netfault.Network) {
	f := d.fleet
	apply := func(e *scenario.Event, rules ...*netfault.Rule) {
		if !e.Outside {
			d.during(ctx, tasks, e, func() func() { return between.Apply(rules...) })
		}
	}
	var all []string
	for _, site := range f.plan.Sites {
		all = append(all, site.Name)
	}
	for site, s := range f.scenarios {
		own := f.names(site)
		for _, link := range f.plan.Links() {
			rule := &netfault.Rule{From: own, To: f.names(link.Across(site)...), Block: link.Cuts(site)}
			if link.OneWay == "" || (link.OneWay == "out") == slices.Contains(link.Struck, site) {
				rule.Delay, rule.Loss = d.clock.Real(link.DelayMs/1000), link.Percent/100
			}
			apply(link.Event, rule)
		}
		for i := range s.Events {
			if s.Events[i].Outage { // a site with no power closes no connection
				apply(&s.Events[i], &netfault.Rule{From: own, To: all, Block: true}, &netfault.Rule{From: all, To: own, Block: true})
			}
		}
	}
}

// operateInFleet is a site's operator's part: it records the faults on the site's links, follows the site's parts of its
// area's calls and, at one site, gives those.
func (d *drill) operateInFleet(ctx context.Context, tasks *errgroup.Group, operator *load.Operator) {
	plan := d.fleet.plan
	for i, link := range plan.Links() {
		fault, struck := record.DescribeLinkFault(plan, i, d.Location)
		note := func(atS float64, over bool) { // Both ends give the same time, by which the fleet's report lists it once.
			fault.AtS, fault.Over = atS, over
			d.sink.Fault(fault)
		}
		if struck && !link.Outside {
			d.during(ctx, tasks, link.Event, func() func() {
				note(link.AtS, false)
				return func() { note(link.AtS+link.BackAfterS, true) }
			})
		}
	}
	area := plan.Sites[d.Location].Area
	if events, taker := plan.AreaEvents(area); events != nil {
		tasks.Go(func() error { operator.WatchParts(ctx, area, events); return nil })
		if taker == d.Location {
			tasks.Go(func() error { return operator.CallArea(ctx, area, events, d.DurationS) })
		}
	}
}

// fallbacks lists the other sites, nearest first. Clients find out for themselves which are up, and which their keys allow.
func (d *drill) fallbacks() (list []load.Fallback) {
	if d.fleet == nil {
		return nil
	}
	var others []int
	for site := range d.fleet.plan.Sites {
		if site != d.Location {
			others = append(others, site)
		}
	}
	tripS := func(to int) float64 { return d.fleet.plan.RoundTripS(d.Location, to) }
	slices.SortStableFunc(others, func(a, b int) int { return cmp.Compare(tripS(a), tripS(b)) })
	for _, site := range others {
		list = append(list, load.Fallback{Site: d.fleet.plan.Sites[site].Name, Routers: d.fleet.routers[site]})
	}
	return list
}
