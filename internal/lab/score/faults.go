package score

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// FaultSpan is a fault as it fired.
type FaultSpan struct {
	Kind   string  `json:"kind"`
	Target string  `json:"target"`
	AtS    float64 `json:"at_s"`
	OverS  Seconds `json:"over_s"`
	// Site is set for a fault at another site of the fleet, and Links for one on the links to others.
	Site  string   `json:"site,omitempty"`
	Links []string `json:"links,omitempty"`

	onEngines, silent bool
	sparesTier        bool
	// tierUsers is nil for a fault of a shared tier, which all of its site's instances use.
	tierUsers      []record.Instance
	controllers    []int
	sizeKW, factor float64
}

// faultStampS allows for a fault being stamped just after it took effect.
const faultStampS = 0.1

// faults says which components were failing when. Its lists hold indexes into fired.
type faults struct {
	fired     []FaultSpan
	byID      map[faultID]int
	routers   map[int][]int
	instances map[record.Instance][]int
	// onTier has the faults of cache tiers.
	onTier []int
	// workers has the instances that have logged a prefill worker's run.
	workers map[record.Instance]bool
	// ways has the faults on the way to another site's engines: on the link to it, or on any of its routers. No witness can tell which of those a request used.
	ways map[string][]int
	// outages has each site's losses of power, and this one's under no name.
	outages map[string][]int
}

type faultID struct {
	site string
	id   int
}

func newFaults() *faults {
	return &faults{
		byID: map[faultID]int{}, routers: map[int][]int{}, instances: map[record.Instance][]int{}, ways: map[string][]int{}, outages: map[string][]int{},
		workers: map[record.Instance]bool{},
	}
}

func (f *faults) note(fault record.Fault) {
	id := faultID{fault.Site, fault.ID}
	if fault.Over {
		if index, ok := f.byID[id]; ok {
			f.fired[index].OverS = Seconds(fault.AtS)
		}
		return
	}
	index, begun := f.byID[id]
	if !begun || f.fired[index].OverS != never {
		index = len(f.fired)
		f.byID[id] = index
		f.fired = append(f.fired, FaultSpan{
			Kind: fault.Kind, Target: fault.Target, AtS: fault.AtS, OverS: never, Site: fault.Site, Links: fault.Links,
			silent: fault.Silent, sizeKW: fault.SizeKW, factor: fault.Factor, sparesTier: fault.SparesTier,
		})
		if scenario.Kind(fault.Kind).OnTier() {
			f.onTier = append(f.onTier, index)
		}
	}
	span := &f.fired[index]
	span.onEngines = span.onEngines || len(fault.Instances) > 0
	span.tierUsers = append(span.tierUsers, fault.TierUsers...)
	span.controllers = append(span.controllers, fault.Controllers...)
	if fault.Site == "" {
		for _, router := range fault.Routers {
			f.routers[router] = append(f.routers[router], index)
		}
	} else if len(fault.Routers) > 0 {
		f.ways[fault.Site] = append(f.ways[fault.Site], index)
	}
	for _, site := range fault.Links {
		f.ways[site] = append(f.ways[site], index)
	}
	if fault.Outage {
		f.outages[fault.Site] = append(f.outages[fault.Site], index)
	}
	for _, instance := range fault.Instances {
		f.instances[instance] = append(f.instances[instance], index)
	}
}

// own counts the faults within this site.
func (f *faults) own() (count int) {
	for i := range f.fired {
		if f.fired[i].Site == "" && f.fired[i].Links == nil {
			count++
		}
	}
	return count
}

// inOutage reports whether a site had no power, or was only just back, at some time in the request's life.
func (f *faults) inOutage(site string, r *record.Request) bool {
	return f.overlap(f.outages[site], r.SentS-rejoinS, r.EndS)
}

// under lists the faults on a run's engine, and on the way to it.
func (f *faults) under(run *engineRun) []int {
	if run.Site == "" {
		return f.onLegs(run)
	}
	indexes := slices.Concat(f.onLegs(run), f.ways[run.Site])
	for _, site := range run.via {
		indexes = append(indexes, f.ways[site]...)
	}
	return indexes
}

func (s *FaultSpan) overlaps(fromS, toS float64) bool {
	return s.AtS-faultStampS <= toS && Seconds(fromS) <= s.OverS
}

func (s *FaultSpan) inForce(atS float64) bool { return s.AtS <= atS && Seconds(atS) < s.OverS }

func (s *FaultSpan) is(kinds ...scenario.Kind) bool {
	return slices.Contains(kinds, scenario.Kind(s.Kind))
}

func (f *faults) overlap(indexes []int, fromS, toS float64) bool {
	return slices.ContainsFunc(indexes, func(index int) bool { return f.fired[index].overlaps(fromS, toS) })
}

func (f *faults) onInstance(instance record.Instance, fromS, toS float64) bool {
	return f.overlap(f.instances[instance], fromS, toS)
}

func (f *faults) onRouters(r *record.Request) bool {
	hit := func(router int) bool { return f.overlap(f.routers[router], r.SentS, r.EndS) }
	return hit(r.Router) || slices.ContainsFunc(r.Retries, hit)
}

// explainsRuns reports whether there was a fault for each time that the request ran again: one on its routers, or one
// on as many of its engines. They are counted, and not taken in order, since a paused engine logs its start late.
// An eviction is a failure of its engine, and explains one run that starts after it. It excuses no lateness.
func (f *faults) explainsRuns(r *record.Request, runs []engineRun) bool {
	failing := 0
	for at, run := range runs {
		movedOn := at < len(runs)-1 && runs[at+1].startS >= run.endS-faultStampS
		if movedOn && (run.evicted || f.slowLoad(&run, &runs[at+1])) || f.overlap(f.under(&run), r.SentS, r.EndS) {
			failing++
		}
	}
	return failing >= len(runs)-1 || f.onRouters(r)
}

// onLastRouter reports whether the router that had the last word on a request was failing or slow then.
func (f *faults) onLastRouter(r *record.Request) bool {
	last := r.Router
	if len(r.Retries) > 0 {
		last = r.Retries[len(r.Retries)-1]
	}
	return f.overlap(f.routers[last], r.SentS, r.EndS)
}

// stopAdmittingS is the time that Ebbgate gets to stop admitting to a component that is failing or slow.
const stopAdmittingS = 5

// onlySlows reports whether the fault leaves its targets working.
func (s *FaultSpan) onlySlows() bool {
	return s.is(scenario.Slow, scenario.Delay, scenario.Loss, scenario.Cap)
}

// onFailing reports whether the request was on a component when that failed or was slowed, or came to it within stopAdmittingS.
func (f *faults) onFailing(r *record.Request, runs []engineRun) bool {
	if len(f.fired) == 0 {
		return false
	}
	struck := func(indexes []int, admittedS, leftS float64) bool {
		return slices.ContainsFunc(indexes, func(index int) bool {
			span := &f.fired[index]
			return span.overlaps(r.SentS, leftS) && admittedS <= span.AtS+stopAdmittingS
		})
	}
	onRouter := func(router int) bool { return struck(f.routers[router], r.SentS, r.EndS) }
	if onRouter(r.Router) || slices.ContainsFunc(r.Retries, onRouter) {
		return true
	}
	if slices.ContainsFunc(r.Sites, func(site string) bool { return struck(f.outages[site], r.SentS, r.EndS) }) {
		return true
	}
	leftS := r.EndS
	for at, run := range slices.Backward(runs) {
		if struck(f.under(&run), run.startS, leftS) || struck(f.onLoadOf(r, &run, at > 0), run.startS, leftS) {
			return true
		}
		leftS = run.startS
	}
	return false
}

// placingS bounds the time that a router takes to place a request on a healthy site.
const placingS = 0.1

// placedAsMachineFailed reports whether a machine failed while the request was being placed. It may have been that machine's gate
// that had admitted it, and no witness can tell, since an engine logs only what it starts. So it is with another site that the request may use.
func (f *faults) placedAsMachineFailed(r *record.Request, runs []engineRun, mayRunAt func(*record.Request, string) bool) bool {
	usable := func(site string) bool { return mayRunAt(r, site) }
	return slices.ContainsFunc(f.fired, func(span FaultSpan) bool {
		placing := r.SentS <= span.AtS && span.AtS <= r.SentS+placingS && (len(runs) == 0 || span.AtS <= runs[0].startS)
		return placing && !span.onlySlows() && (span.onEngines && usable(span.Site) || slices.ContainsFunc(span.Links, usable))
	})
}

// failureUnder returns the fault that stopped a run's engine, or cut it off, before the next run began.
func (f *faults) failureUnder(run, next engineRun) *FaultSpan {
	for _, index := range f.under(&run) {
		if span := &f.fired[index]; !span.onlySlows() && span.overlaps(run.startS, next.startS) {
			return span
		}
	}
	return nil
}

// engineFailures counts the request's runs that had such a fault.
func (f *faults) engineFailures(runs []engineRun) (count int) {
	for i := range len(runs) - 1 {
		if f.failureUnder(runs[i], runs[i+1]) != nil {
			count++
		}
	}
	return count
}

// aroundFaultS is how long after a fault latency is reported apart.
const aroundFaultS = 10

func (f *faults) around(r *record.Request) bool {
	for i := range f.fired {
		if atS := f.fired[i].AtS; f.fired[i].Site == "" && atS <= r.EndS && r.SentS <= atS+aroundFaultS {
			return true
		}
	}
	return false
}
