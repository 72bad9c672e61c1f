package allocate

import (
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Routers place long contexts by price (plan.Prices). In a pool where those are most of the work they place every request so,
// since a lane's fixed instances would churn their caches, and short requests can ride on the instances that agents keep awake.

const (
	// Of the instances beyond the fewest, vacantShare stand empty at any moment, until a report and a plan have shown them to routers.
	vacantShare = 0.1
	// FillWorth would change by 1 in fillWorthS if every open instance stood empty.
	fillWorthS, mostFillWorth = 0.25, 2
)

// layOutPriced opens the instances that will be busy longest, and turns the FillWorth loop.
func (a *Allocator) layOutPriced(p *forecast.Pool, busy int, roles []plan.Role) {
	l := &a.Lanes[p.ID]
	vacant := vacantShare * float64(max(busy-a.f.Fewest(forecast.Allocation{Moves: a.chosen.Moves}, 0).Busy[p.ID], 0))
	l.FillWorth = numeric.Clamp(l.FillWorth+(p.Vacant-vacant)/float64(busy)*a.f.ElapsedS/fillWorthS, 0, mostFillWorth)
	l.BriefBusy = 0
	for _, i := range p.Instances[:min(busy+int(vacant), max(p.Uncapped(), busy))] {
		roles[i.Slot] = plan.Quick
	}
}

// prices are a pool's terms, or nil if it has no long contexts. whole is set if it was laid out by layOutPriced.
func (a *Allocator) prices(p *forecast.Pool, whole bool, uncut float64) *plan.Prices {
	if !p.HasContexts {
		return nil
	}
	prices := &plan.Prices{ContextsOnly: !whole, Packing: float32(1 - uncut), Near: p.Near, Far: p.Far}
	if whole {
		prices.FillWorth = float32(a.Lanes[p.ID].FillWorth)
	}
	return prices
}
