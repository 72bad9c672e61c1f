package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Every plan carries a bit a slot for each pair of a feed and a limit, so it has only the next mostScheduledCaps of those.
const mostScheduledCaps = 16

// scheduleCaps tells each pool's routers how to keep the feeds' ceilings, should plans stop.
func (p *Planner) scheduleCaps(nowS float64, pools []plan.PoolPlan) {
	orders := slices.DeleteFunc(slices.Clone(p.feedOrders), func(order plan.FeedOrder) bool {
		return order.StartS <= nowS || p.feedID(order.Feed) < 0
	})
	slices.SortStableFunc(orders, func(a, b plan.FeedOrder) int { return cmp.Compare(a.StartS, b.StartS) })
	type ceiling struct {
		feed string
		kw   float64
	}
	var ceilings []ceiling
	for _, order := range orders {
		asked := ceiling{order.Feed, order.LimitKW}
		if !slices.Contains(ceilings, asked) && len(ceilings) < mostScheduledCaps {
			ceilings = append(ceilings, asked)
			for id, slots := range p.allocator.WouldCap(p.feedID(order.Feed), order.LimitKW) {
				pools[id].Caps = append(pools[id].Caps, plan.ScheduledCap{Slots: slots})
			}
		}
		if at := slices.Index(ceilings, asked); at >= 0 {
			for id := range pools {
				pools[id].Caps[at].Spans = append(pools[id].Caps[at].Spans, spanOf(order, nowS))
			}
		}
	}
	p.capAbsent(nowS, pools)
}

// capsEndS is how soon the last of the feeds' ceilings in force is lifted. It is 0 if none is in force, or a standing limit
// could bind after that: a plan does not say which ceiling each of its caps is for.
func (p *Planner) capsEndS(nowS float64) (endS float32) {
	for _, order := range p.feedOrders {
		if span := spanOf(order, nowS); span.FromS <= 0 && p.feedID(order.Feed) >= 0 {
			endS = max(endS, span.ToS)
		}
	}
	if endS == 0 {
		return 0
	}
	for id, f := range p.feeds {
		if f.LimitKW > 0 && f.LimitKW < p.mostKW(id) {
			return 0
		}
	}
	return endS
}

// mostKW is what a feed draws with every instance open, and its margin.
func (p *Planner) mostKW(feed int) float64 {
	f := &p.latest.Feeds[feed]
	return f.IdleKW + f.MarginKW + f.OpenW/1000
}

// capAbsent caps the instances that are Out, for the time of each ceiling that leaves their feed less than it can draw. The
// others share all of that power, and once plans stop an instance that comes back would be open.
func (p *Planner) capAbsent(nowS float64, pools []plan.PoolPlan) {
	for id, f := range p.feeds {
		absent, mostKW := make([]plan.SlotSet, len(pools)), p.mostKW(id)
		for _, m := range f.machines {
			for _, i := range m.instances {
				if i.Role == plan.Out {
					absent[i.pool.ID].Add(i.Slot)
				}
			}
		}
		var spans []plan.Span
		if f.LimitKW > 0 && f.LimitKW < mostKW {
			spans = []plan.Span{{ToS: math.MaxFloat32}}
		}
		for _, order := range p.feedOrders {
			if order.Feed == f.Name && order.LimitKW < mostKW {
				spans = append(spans, spanOf(order, nowS))
			}
		}
		for at, slots := range absent {
			if slots != nil && spans != nil {
				pools[at].Caps = append(pools[at].Caps, plan.ScheduledCap{Slots: slots, Spans: spans})
			}
		}
	}
}

func spanOf(order plan.FeedOrder, nowS float64) plan.Span {
	return plan.Span{FromS: float32(order.StartS - feedLeadS - nowS), ToS: float32(order.EndS + order.ReleaseS - nowS)}
}
