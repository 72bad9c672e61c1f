package score

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// togetherS is how far apart the commands to an area's sites may be sent, and still be one call.
const togetherS = 2

// FleetReport is a fleet's score, as its own report.json holds it.
type FleetReport struct {
	Format int `json:"format"`
	// Passed is true when there are no Violations. Those and Misses are of all the sites, and of the fleet's own rules.
	Passed     bool      `json:"passed"`
	Violations []Finding `json:"violations"`
	Misses     []Finding `json:"misses"`
	// Requests adds up the sites'.
	Requests Requests `json:"requests"`
	// Areas has those that were called.
	Areas []Area        `json:"areas"`
	Sites []SiteOutline `json:"sites"`
	// Faults lists each once.
	Faults []FaultSpan  `json:"faults,omitempty"`
	Run    record.Fleet `json:"run"`
}

// Area is a called area's score, on the sum of its sites' power. So power that moves between them is no cut.
type Area struct {
	Name string `json:"name"`
	// Sites are those in the sum: each that was called, and each that took work from another in the area.
	Sites []string `json:"sites"`
	Steps []Step   `json:"steps"`
}

// SiteOutline is what a fleet's report says of one site.
type SiteOutline struct {
	larkspur.Location
	Passed bool `json:"passed"`
	// Guests counts the runs of other sites' requests here.
	Guests int `json:"guests"`
	// BeforeKW is its mean power in the 30 s before the fleet's first command, or before the run's end. HighestKW is its highest 10 s mean.
	BeforeKW  float64 `json:"before_kw"`
	HighestKW float64 `json:"highest_kw"`
	LimitKW   float64 `json:"limit_kw,omitempty"`
	// Cache is of the turns that were served here, wherever they arrived. During is while any site had a command.
	Cache *Cache `json:"cache,omitempty"`
	// Uncalled is of the same traffic with no command, if that was played. Cache.Before has far fewer turns, and other ones.
	Uncalled *Turns `json:"uncalled,omitempty"`

	// Report is the site's own, which has a file of its own.
	Report *Report `json:"-"`
}

// Fleet ends the runs of a fleet's sites, and judges them alone and together.
func Fleet(run record.Fleet, sites []*Scorer) *FleetReport {
	f := &FleetReport{Format: ReportFormat, Run: run, Areas: []Area{}, Violations: []Finding{}, Misses: []Finding{}}
	var everyOrder orders
	for _, site := range sites {
		everyOrder = append(everyOrder, site.siteOrders()...)
	}
	slices.SortStableFunc(everyOrder, func(a, b *order) int { return cmp.Compare(a.beganS, b.beganS) })
	for _, site := range sites {
		r := site.Report()
		f.Requests.add(&r.Requests)
		f.addFaults(site.run.Site, r.Faults)
		(*findings)(&f.Violations).merge(site.run.Site, r.Violations)
		(*findings)(&f.Misses).merge(site.run.Site, r.Misses)
	}
	for i, site := range sites {
		f.Sites = append(f.Sites, site.outline(sites, &everyOrder))
		f.checkBaselines(site, sites)
		for _, home := range sites {
			site.slack.checkWaits(home.requests.waitsAt(site.run.Site), (*findings)(&f.Violations))
		}
		area := site.run.Here().Area
		if inArea := func(other *Scorer) bool { return other.run.Here().Area == area }; slices.IndexFunc(sites, inArea) == i {
			f.judgeArea(area, slices.DeleteFunc(slices.Clone(sites), func(other *Scorer) bool { return !inArea(other) }))
		}
	}
	f.checkLeases(sites)
	f.Passed = len(f.Violations) == 0
	return f
}

func (f *FleetReport) addFaults(site string, spans []FaultSpan) {
	for _, span := range spans {
		same := func(other FaultSpan) bool {
			return other.Site == "" && other.AtS == span.AtS && other.Kind == span.Kind && other.Target == span.Target
		}
		switch {
		case span.Site != "":
		case span.Links == nil:
			span.Site = site
			f.Faults = append(f.Faults, span)
		case !slices.ContainsFunc(f.Faults, same): // both ends of a link record its fault
			span.Links = nil
			f.Faults = append(f.Faults, span)
		}
	}
}

func (s *Scorer) outline(sites []*Scorer, everyOrder *orders) SiteOutline {
	normalToS := min(everyOrder.firstS(), s.run.DurationS)
	o := SiteOutline{
		Location: s.run.Here(), Passed: s.report.Passed, Report: s.report,
		BeforeKW: s.power.meanKW(normalToS-baselineS, normalToS), LimitKW: s.run.LimitKW,
	}
	for _, runs := range s.report.Guests {
		o.Guests += runs
	}
	for _, meanKW := range s.power.movingMeans(deadlineS, s.run.DurationS) {
		o.HighestKW = max(o.HighestKW, meanKW)
	}
	served := &cacheTally{run: &s.run, orders: everyOrder}
	for _, home := range sites {
		for _, t := range home.requests.cache.turns {
			if cmp.Or(t.site, home.run.Site) == s.run.Site {
				served.turns = append(served.turns, t)
			}
		}
	}
	o.Cache = served.report()
	return o
}

// checkBaselines requires that no work ran at a site, while its baseline was taken, that its own site had no cause to send.
func (f *FleetReport) checkBaselines(host *Scorer, sites []*Scorer) {
	for _, o := range host.siteOrders() {
		toS := host.orders.baselineFromS(o)
		if toS != o.beganS {
			continue // it keeps an earlier command's baseline
		}
		for _, home := range sites {
			for _, t := range home.needlessTrips {
				if t.site == host.run.Site && t.startS < toS && toS-baselineS < t.endS {
					(*findings)(&f.Violations).add(DrawnIn, "request %d could have run at %s, but ran at %s from %.2f s, in the baseline of command %s",
						t.id, home.run.Site, t.site, t.startS, o.CommandID)
				}
			}
		}
	}
}

func (f *FleetReport) judgeArea(name string, sites []*Scorer) {
	area := Area{Name: name}
	var counted []*Scorer
	var everyOrder orders
	for _, site := range sites {
		tookWork := slices.ContainsFunc(sites, func(other *Scorer) bool { return site.report.Guests[other.run.Site] > 0 })
		if own := site.siteOrders(); len(own) > 0 || tookWork {
			area.Sites, counted, everyOrder = append(area.Sites, site.run.Site), append(counted, site), append(everyOrder, own...)
		}
	}
	for _, call := range f.Run.AreaCalls {
		if call.Area == name && !slices.ContainsFunc(everyOrder, func(o *order) bool { return o.SentS >= call.AtS-togetherS }) {
			(*findings)(&f.Violations).add(InvalidRun, "no site acknowledged a part of the call for %s at %.1f s", name, call.AtS)
		}
	}
	if len(everyOrder) == 0 {
		return
	}
	power := make(series, len(counted[0].power))
	for i, p := range counted[0].power {
		power[i].AtS = p.AtS
		for _, site := range counted {
			power[i].TrueKW += site.power.atKW(p.AtS)
		}
	}
	slices.SortStableFunc(everyOrder, func(a, b *order) int { return cmp.Compare(a.SentS, b.SentS) })
	for _, o := range everyOrder {
		last := len(area.Steps) - 1
		if o.Revises || last >= 0 && o.SentS <= area.Steps[last].AtS+togetherS {
			continue
		}
		if last >= 0 {
			area.Steps[last].ToS = min(area.Steps[last].ToS, o.SentS)
		}
		area.Steps = append(area.Steps, f.areaStep(name, o, counted))
	}
	scheduleSteps(area.Steps)
	for i := range area.Steps {
		misses, kind := &f.Misses, map[bool]Kind{true: NotFirm, false: StepMissed}[area.Steps[i].First]
		if len(counted) == 1 && slices.ContainsFunc(counted[0].report.Misses, func(miss Finding) bool { return miss.Kind == kind }) {
			misses = new([]Finding) // Its only site's miss has been counted.
		}
		area.Steps[i].judge(power, "area "+name+"'s", misses)
	}
	f.Areas = append(f.Areas, area)
}

// areaStep is what an area was asked from the time of one order on: its own command, or else the sum of its sites'.
func (f *FleetReport) areaStep(area string, opening *order, sites []*Scorer) Step {
	step := Step{AtS: opening.SentS, DueS: opening.DueS, ToS: f.Run.DurationS}
	earliestS := math.Inf(1)
	var uncalled []*Scorer
	for _, site := range sites {
		o := site.orders.inForce(step.AtS + togetherS)
		if o == nil {
			uncalled = append(uncalled, site)
			continue
		}
		c := site.newCut(o, o.SentS)
		step.CutKW, step.BaselineKW, step.ToS = step.CutKW+c.targetKW, step.BaselineKW+c.baselineKW, min(step.ToS, site.partEndS(o))
		earliestS = min(earliestS, c.baselineToS)
	}
	earliestS = min(earliestS, step.AtS)
	for _, site := range uncalled {
		step.BaselineKW += site.power.meanKW(earliestS-baselineS, earliestS)
	}
	for _, call := range f.Run.AreaCalls {
		switch {
		case call.Area != area || math.Abs(call.AtS-step.AtS) > togetherS:
		case call.LimitKW > 0:
			step.CutKW = step.BaselineKW - call.LimitKW
		case call.CutKW > 0:
			step.CutKW = call.CutKW
		}
	}
	return step
}

// partEndS is when the last revision of an order ends.
func (s *Scorer) partEndS(o *order) float64 {
	own := s.siteOrders()
	at := slices.Index(own, o)
	for at+1 < len(own) && own[at+1].Revises {
		at++
	}
	return own[at].endS
}

// CompareRelease checks each site's releases against the same fleet with no command.
func (f *FleetReport) CompareRelease(uncut *FleetReport) bool {
	held := true
	for i, site := range f.Sites {
		if cache := uncut.Sites[i].Cache; cache != nil {
			f.Sites[i].Uncalled = &cache.Before
		}
		if !site.Report.CompareRelease(uncut.Sites[i].Report) {
			held = false
			released := slices.DeleteFunc(slices.Clone(site.Report.Misses), func(miss Finding) bool { return miss.Kind != BadRelease })
			(*findings)(&f.Misses).merge(site.Name, released)
		}
	}
	return held
}

// Write writes report.json into dir.
func (f *FleetReport) Write(dir string) error { return writeReport(dir, f) }

// Summary is the report for people, ending in the verdict.
func (f *FleetReport) Summary() string {
	p := &page{}
	p.line("%q: %d simulated sites at scale %g, %.0f s, seed %d", f.Run.Scenario, len(f.Sites), f.Run.Scale, f.Run.DurationS, f.Run.Seed)
	p.counts(&f.Requests, true)
	p.line("\n%-12s %10s %8s %6s %10s %8s %10s %10s %9s  %s",
		"Site", "sent", "refused", "late", "sent away", "guests", "before kW", "highest kW", "limit kW", "long turns' hits")
	for _, site := range f.Sites {
		n, cache := &site.Report.Requests, cmp.Or(site.Cache, &Cache{})
		p.line("%-12s %10d %8d %6d %10d %8d %10.0f %10.0f %9.0f  %.0f%%, then %.0f%%", site.Name, n.Sent, n.Refused, n.Late, n.SentAway,
			site.Guests, site.BeforeKW, site.HighestKW, site.LimitKW, 100*cache.Before.LongHitShare, 100*cache.During.LongHitShare)
	}
	for _, site := range f.Sites {
		p.steps("Site "+site.Name, site.Report.Steps)
		if commands := site.Report.Commands; len(commands) > 0 {
			p.line("  %.0f kW was on offer when it was first called", commands[0].AvailableKW)
		}
	}
	for _, area := range f.Areas {
		p.steps("Area "+area.Name, area.Steps)
	}
	for _, site := range f.Sites {
		if r := site.Report; r.Run.Hosts > 0 {
			p.line("\nThe hosts of %s", site.Name)
			p.stalls(r.Stalls)
			p.searches(r.Searches)
			p.phases(r.Phases)
		}
	}
	p.verdict(f.Misses, f.Violations)
	return p.String()
}

func (p *page) steps(whose string, steps []Step) {
	for i, s := range steps {
		if i == 0 || s.BaselineKW != steps[i-1].BaselineKW {
			p.line("\n%s, from a baseline of %.0f kW", whose, s.BaselineKW)
		}
		p.line("  %.0f kW at %.0f s, due at %.0f: %.0f kW then, mean %.0f and least %.0f; enough for %.0f; met: %s",
			s.CutKW, s.AtS, s.DueS, s.AtDueKW, s.MeanKW, s.LeastKW, s.SupportedKW, yes[s.Met])
	}
}
