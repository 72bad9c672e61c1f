package allocate

import (
	"slices"
	"strconv"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A feed's ceiling is met by capping instances (deal.go). The rest of its instances could all be busy at once within the ceiling,
// so routers need know nothing of feeds but to leave the capped ones for last. Capped instances go to the end of their pool's ranking,
// where the rest of the plan takes them only if latency targets cannot be met without them.

// FeedLimit is the standing ceiling of one of the estimate's feeds.
func FeedLimit(feed int, kw float64) Limit {
	return Limit{ID: LimitID("feed/" + strconv.Itoa(feed)), Feed: feed, KW: steady(kw)}
}

// FeedOrderLimit is the ceiling that a command sets on one of the estimate's feeds. Its release rises toward the power at which it would cap nothing.
func FeedOrderLimit(feed int, order *plan.FeedOrder, nowS float64) Limit {
	limit := Limit{ID: CommandLimit(order.CommandID), Feed: feed, KW: steady(order.LimitKW)}
	if nowS > order.EndS {
		limit.release = &release{share: (nowS - order.EndS) / order.ReleaseS}
	}
	return limit
}

// Cap meets the limits on feeds. It moves the capped instances to the end of the estimate's pools, and returns those of its
// SideGroups that are capped. Call it before the forecaster's Update, since the forecast goes by that ranking.
func (a *Allocator) Cap(e *forecast.Estimate, limits []Limit) (cappedSides plan.SlotSet) {
	a.lasting = a.lasting[:0]
	for _, p := range e.Pools {
		p.Capped, a.lasting = 0, append(a.lasting, len(p.Instances))
	}
	if len(limits) == 0 {
		return nil
	}
	budgets, claims := a.budget(e, limits, surgeW)
	var capped plan.SlotSet
	for _, c := range claims {
		lasts, granted := c.press(e.FeedsOf[c.slot], budgets)
		switch {
		case !granted && c.side != nil:
			cappedSides.Add(c.slot)
		case !granted:
			capped.Add(c.slot)
		}
		if !lasts && c.side == nil {
			a.lasting[c.pool]--
		}
	}
	for _, p := range e.Pools {
		p.CapLast(func(i *forecast.Instance) bool { return capped.Has(i.Slot) })
	}
	for _, limit := range limits {
		b := &budgets[limit.Feed]
		a.track(limit.ID, func(t *Tracking) { t.LevelKW, t.AimKW, t.Binds = limit.KW(e.NowS), b.aimW/1000, b.spent })
	}
	return cappedSides
}

// feedLevel is a feed and a ceiling for it.
type feedLevel struct {
	feed int
	kw   float64
}

// WouldCap gives each pool's instances that one ceiling on a feed would cap, once their present work had ended.
// The caller must not edit the result.
func (a *Allocator) WouldCap(feed int, kw float64) []plan.SlotSet {
	if slots, known := a.wouldCap[feedLevel{feed, kw}]; known {
		return slots
	}
	e := a.f.Estimate
	// No room is left for a surge, since no controller could give it back.
	budgets, claims := a.budget(e, []Limit{FeedLimit(feed, kw)}, (*forecast.Pool).OpenW)
	slots := make([]plan.SlotSet, len(e.Pools))
	for _, c := range claims {
		if lasts, _ := c.press(e.FeedsOf[c.slot], budgets); !lasts {
			slots[c.pool].Add(c.slot)
		}
	}
	a.wouldCap[feedLevel{feed, kw}] = slots
	return slots
}

// uncappedLimits has what the feeds' ceilings together ask of the whole site, while they cap anything: its work must fit on the
// instances that they will leave uncapped. Feeds overlap, so that cannot be asked for each of them apart.
func (a *Allocator) uncappedLimits() []Limit {
	if !slices.ContainsFunc(a.f.Pools, func(p *forecast.Pool) bool { return p.Capped > 0 }) {
		return nil
	}
	d := &a.ladder
	all := d.greater(d.deepest(anyLever).uses, d.only(d.most, func(l *lever) bool { return !cuts(l) }))
	packed, deepest := d.fewest(nil), d.fewest(all)
	fits := func(tried forecast.Allocation) bool {
		for id, count := range tried.Busy {
			if relievable := deepest.Busy[id] < packed.Busy[id]; relievable && count > a.lasting[id] {
				return false
			}
		}
		return true
	}
	return []Limit{{ID: "uncapped instances", Feed: wholeSite, KW: steady(unboundedKW), may: anyLever, fits: fits, mostBusy: (*forecast.Pool).Uncapped}}
}

// Crowded reports whether the feeds leave some pool fewer instances than its latency targets need.
func (a *Allocator) Crowded() bool {
	for id, count := range a.fewest.Busy {
		if count > a.lasting[id] {
			return true
		}
	}
	return false
}
