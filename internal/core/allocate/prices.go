package allocate

import (
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Routers place long contexts by price (plan.Prices). A pool where those are much of the work places every request so in a deep cut:
// a lane's fixed instances would churn their caches, and short requests can ride on the instances that the contexts keep awake.
// Between cuts it has lanes like any other, since only they gather the answers that would outlast a cut's deadline.

const (
	// A pool gives up its lanes once it is under pricedUncut of the way from its deepest cut to none, and has them again from lanedUncut.
	pricedUncut, lanedUncut = 0.5, 0.9
	// Of the instances beyond the fewest, vacantShare stand empty at any moment, until a report and a plan have shown them to routers.
	vacantShare = 0.1
	// Gathered contexts keep the pace that long answers are allowed. Steps get gatheredStepShare of it, and stalls for prompts the rest.
	// The lanes' trims do not apply, since the slowest answers are short ones in those lanes.
	gatheredStepShare = 0.85
	// FillWorth would change by 1 in fillWorthS if every open instance stood empty.
	fillWorthS, mostFillWorth = 0.25, 2
)

// followDepth decides whether the pool places every request by price.
func (l *Lanes) followDepth(p *forecast.Pool, uncut float64) {
	l.Priced = p.Priced && (uncut < pricedUncut || l.Priced && uncut < lanedUncut)
}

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

// prices are a pool's terms, or nil if it has no long contexts. whole is set if it was laid out by layOutPriced, and laned if it has lanes.
func (a *Allocator) prices(p *forecast.Pool, s *shape, whole, laned bool) *plan.Prices {
	if !p.HasContexts {
		return nil
	}
	prices := &plan.Prices{ContextsOnly: !whole, Packing: float32(1 - s.uncut), Near: p.Near, Far: p.Far}
	if whole {
		prices.FillWorth = float32(a.Lanes[p.ID].FillWorth)
	}
	if laned && p.Gathers {
		allowed := allowedPaces(p, a.Allowances)
		prices.GatheredStepS = float32(gatheredStepShare * min(allowed.LongS, allowed.TailS/mostTailSpread))
	}
	return prices
}
