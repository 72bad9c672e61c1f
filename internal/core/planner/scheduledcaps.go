package planner

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/allocate"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Every plan carries a bit a slot for each pair of a feed and a limit, so it has only the next mostScheduledCaps of those.
const mostScheduledCaps = 16

// scheduleCaps tells each pool's routers how to keep the feeds' ceilings that have yet to start, should plans stop.
func (p *Planner) scheduleCaps(nowS float64, pools []plan.PoolPlan) {
	orders := slices.DeleteFunc(slices.Clone(p.feedOrders), func(order plan.FeedOrder) bool {
		return order.StartS <= nowS || p.feedID(order.Feed) < 0
	})
	slices.SortStableFunc(orders, func(a, b plan.FeedOrder) int { return cmp.Compare(a.StartS, b.StartS) })
	var ceilings []allocate.Ceiling
	for _, order := range orders {
		ceiling := allocate.Ceiling{Feed: p.feedID(order.Feed), KW: order.LimitKW}
		if !slices.Contains(ceilings, ceiling) && len(ceilings) < mostScheduledCaps {
			ceilings = append(ceilings, ceiling)
			budgets := p.asideBudgets([]allocate.Ceiling{ceiling})
			for id, slots := range p.allocator.WouldCap(ceiling) {
				slots = slices.Clone(slots) // the allocator keeps its own
				for _, worker := range p.unpowered(p.pools[id], budgets) {
					slots.Add(worker.Slot)
				}
				pools[id].Caps = append(pools[id].Caps, plan.ScheduledCap{Slots: slots})
			}
		}
		if at := slices.Index(ceilings, ceiling); at >= 0 {
			span := plan.Span{FromS: float32(order.StartS - feedLeadS - nowS), ToS: float32(order.EndS + order.ReleaseS - nowS)}
			for id := range pools {
				pools[id].Caps[at].Spans = append(pools[id].Caps[at].Spans, span)
			}
		}
	}
}
