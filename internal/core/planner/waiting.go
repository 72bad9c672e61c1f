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
	for _, f := range e.traffic.Flows {
		if f.ID.Waits() {
			f.described.Demand = forecast.Demand{
				Choices: numeric.Ratio(f.sequences(), f.Arrived.Requests), StallShare: numeric.Ratio(f.Arrived.StallTokens, f.Arrived.PrefillTokens),
			}
		}
	}
	e.backlog, e.latest.BacklogFromCut, e.latest.Routers = Backlog{}, false, 0
	var reports map[string]*report.Waiting
	for name, r := range e.routers {
		if nowS-r.heardAtS > plan.StaleS && !e.contact.cutOff {
			continue
		}
		e.latest.Routers++
		if r.waiting != nil {
			if reports == nil {
				reports = map[string]*report.Waiting{}
			}
			reports[name] = r.waiting
		}
	}
	for _, name := range slices.Sorted(maps.Keys(reports)) { // so that sums round alike in every run
		e.addDemand(reports[name])
	}
}

func (e *estimator) addDemand(told *report.Waiting) {
	e.latest.BacklogFromCut = e.latest.BacklogFromCut || told.FromCut
	e.backlog.LongestS = max(e.backlog.LongestS, float64(told.LongestS))
	for at := range told.Arriving {
		e.backlog.ArrivingPerS += float64(told.Arriving[at].Requests)
		if f := e.waitingFlow(&told.Arriving[at]); f != nil {
			addRequests(&f.described.Demand.Arriving, &told.Arriving[at], 1)
		}
	}
	for at := range told.Backlog {
		e.backlog.Requests += int(told.Backlog[at].Requests)
		if f := e.waitingFlow(&told.Backlog[at]); f != nil {
			addRequests(&f.described.Demand.Backlog, &told.Backlog[at], 1/plan.BacklogS)
		}
	}
}

// waitingFlow returns nil for a class that the site does not have. Lanes are sized from a sample, so a flow that has never started gets one.
func (e *estimator) waitingFlow(a *report.Arrivals) *flow {
	class := e.classes.ID(a.Class)
	if class == fleet.NoClass || a.Requests <= 0 {
		return nil
	}
	f := e.traffic.flow(report.FlowFor(class, a.Tier, true))
	if len(f.described.Sample) == 0 {
		f.seedWith(a.PromptTokens/a.Requests, a.PrefillTokens/a.Requests, e.pools[e.latest.Classes[class][0]].QuickTokens())
	}
	return f
}

func addRequests(to *forecast.Requests, a *report.Arrivals, share float64) {
	load := loadOf(a)
	to.Add(&load, share)
	to.PromptTokens += share * float64(a.PromptTokens)
}

func loadOf(a *report.Arrivals) forecast.Load {
	return forecast.Load{
		Requests: float64(a.Requests), PrefillTokens: float64(a.PrefillTokens), Positions: float64(a.Positions),
		Tokens: float64(a.AnswerTokens), KVReads: float64(a.KVReads),
	}
}
