package planner

import (
	"maps"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// Backlog is the work that waits at the routers, unstarted.
type Backlog struct {
	// Requests wait now. The oldest that is first in its key's line has waited for LongestS.
	Requests int     `json:"requests"`
	LongestS float64 `json:"longest_s"`
	// ArrivingPerS counts the new requests that can wait, whether or not they do. HeldShare of them are held back for a limit.
	ArrivingPerS float64 `json:"arriving_per_s"`
	HeldShare    float64 `json:"held_share"`
}

// learnDemand gives the flows that can wait what routers last reported of them. Call it before the flows are described.
func (e *estimator) learnDemand(nowS float64) {
	var reports []*report.Waiting
	e.backlog, e.latest.Routers, e.latest.BacklogFromCut = Backlog{}, 0, false
	for _, name := range slices.Sorted(maps.Keys(e.routers)) { // so that sums round alike in every run
		if r := e.routers[name]; nowS-r.heardAtS <= plan.StaleS || e.contact.cutOff {
			e.latest.Routers++
			if r.waiting != nil {
				reports = append(reports, r.waiting)
				e.backlog.add(r.waiting)
			}
		}
	}
	// Until it has heard from them all, a new leader goes by its memory. Otherwise it would close the Batch lane, and then wake another.
	if nowS >= e.contact.beganS+silentS {
		e.sumDemand(reports)
	}
	for _, f := range e.traffic.Flows {
		e.latest.BacklogFromCut = e.latest.BacklogFromCut || f.Demand.FromCut
		if len(f.described.Sample) == 0 && f.Demand.Arriving.Requests+f.Demand.Backlog.Requests > 0 { // lanes are sized from a sample
			f.seed(e.pools[e.latest.Classes[f.ID.Class()][0]].QuickTokens())
		}
	}
}

func (b *Backlog) add(told *report.Waiting) {
	b.LongestS = max(b.LongestS, float64(told.LongestS))
	for _, sum := range told.Arriving {
		b.ArrivingPerS += float64(sum.Requests)
	}
	for _, sum := range told.Backlog {
		b.Requests += int(sum.Requests)
	}
}

func (e *estimator) sumDemand(reports []*report.Waiting) {
	for _, f := range e.traffic.Flows {
		if f.ID.Waits() {
			f.Demand = forecast.Demand{
				Choices: numeric.Ratio(f.sequences(), f.Arrived.Requests), StallShare: numeric.Ratio(f.Arrived.StallTokens, f.Arrived.PrefillTokens),
			}
		}
	}
	for _, told := range reports {
		for at := range told.Arriving {
			if f := e.waitingFlow(&told.Arriving[at]); f != nil {
				addRequests(&f.Demand.Arriving, &told.Arriving[at], 1)
			}
		}
		for at := range told.Backlog {
			if f := e.waitingFlow(&told.Backlog[at]); f != nil {
				addRequests(&f.Demand.Backlog, &told.Backlog[at], 1/plan.BacklogS)
				f.Demand.FromCut = f.Demand.FromCut || told.FromCut
			}
		}
	}
}

// waitingFlow returns nil for a class that the site does not have.
func (e *estimator) waitingFlow(a *report.Arrivals) *flow {
	class := e.classes.ID(a.Class)
	if renamed, _ := e.classes.Resolve(a.Class); class == fleet.NoClass && renamed != nil { // a request keeps the name that it came under
		class = e.classes.ID(renamed.Name)
	}
	if class == fleet.NoClass {
		return nil
	}
	return e.traffic.flow(report.FlowFor(class, a.Tier, true))
}

func addRequests(to *forecast.Requests, a *report.Arrivals, share float64) {
	load := forecast.LoadOf(a)
	to.Add(&load, share)
	to.PromptTokens += share * float64(a.PromptTokens)
}
