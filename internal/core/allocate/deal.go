package allocate

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// This file deals out the power of the feeds. Every instance on a feed that may bind makes a claim, and the claims are pressed in order.
// Side groups come first, up to their fair part. The ranked instances get what the feed has left beside what the side groups really draw.

const (
	// feedAheadS is how far ahead a feed is steered. Closing acts over seconds and waking at once, as for the site.
	feedAheadS = 2.0
	// feedDeviations of a feed's noise are left under its ceiling.
	feedDeviations = 1.0
	// A side instance that is not open needs reopenShare more than its own power, so that noise does not open and cap it in turn.
	reopenShare = 0.25
)

// budget is the power that one feed has left for keeping instances at work. A feed with no limit has an infinite one.
type budget struct {
	// limited is set if the feed has a limit, and spent once the budget has been too small for a ranked instance.
	limited, spent bool
	// aimW is the feed's power to aim for.
	aimW float64
	// settledW is what the ranked instances may add once all capped ones have emptied, and aheadW what they may add in feedAheadS.
	settledW, aheadW float64
	// wholeW is what it would take to keep them all busy, and variance that of the power of each, summed.
	wholeW, variance float64
	// aboveIdleW is what the ceiling leaves above the feed's idle power. Side groups have taken sidesW of that.
	aboveIdleW, sidesW float64
	// sideShare of it is their fair part. The last claim that they are granted may pass that part.
	sideShare float64
}

// claim is what it would add to its feeds to leave one instance uncapped.
type claim struct {
	slot plan.Slot
	pool int
	// The claims of ranked instances are pressed in order of place, and then of order.
	place            float64
	order            int
	settledW, aheadW float64
	// pinned is set if it would be busy even if it were capped.
	pinned bool
	// side is nil for a ranked instance.
	side *sideClaim
}

// sideClaim is the further part of a side instance's claim.
type sideClaim struct {
	open bool
	// wanted counts the instances that its group still has to open. The group's claims share it.
	wanted *int
}

type powerOf func(*forecast.Pool, *forecast.Instance) float64

// budget returns each feed's under some limits, and the claims on them in order. openW gives the power of a ranked instance that is uncapped.
func (a *Allocator) budget(e *forecast.Estimate, limits []Limit, openW powerOf) ([]budget, []claim) {
	budgets := make([]budget, len(e.Feeds))
	for id, feed := range e.Feeds {
		unsteeredW := 1000 * feed.UnsteeredKW
		budgets[id] = budget{aimW: math.Inf(1), aboveIdleW: math.Inf(1), settledW: -unsteeredW, aheadW: -unsteeredW, sideShare: feed.SideShare}
	}
	for _, limit := range limits {
		budgets[limit.Feed].limited = true
	}
	sumRanked(e, budgets, openW)
	for _, limit := range limits {
		budgets[limit.Feed].lower(&e.Feeds[limit.Feed], limit.KW(e.NowS), limit.release)
	}
	claims := append(sideClaims(e), a.rankedClaims(e, budgets, openW)...)
	for id := range budgets {
		b := &budgets[id]
		b.settledW, b.aheadW = b.settledW+b.aimW, b.aheadW+b.aimW
	}
	return budgets, claims
}

// lower brings the budget's aim under one more ceiling, which may be part of the way through its release.
func (b *budget) lower(feed *forecast.Feed, ceilingKW float64, lifting *release) {
	aimW, aboveIdleW := 1000*(ceilingKW-feed.MarginKW), 1000*(ceilingKW-feed.MarginKW-feed.IdleKW)
	busyShare := numeric.Clamp(numeric.Ratio(aimW+b.settledW, b.wholeW), 0, 1)
	aimW -= feedDeviations * math.Sqrt(busyShare*b.variance)
	if lifting != nil {
		aimW = numeric.Between(aimW, max(b.wholeW-b.settledW, aimW), lifting.share)
		aboveIdleW = numeric.Between(aboveIdleW, max(feed.OpenW, aboveIdleW), lifting.share)
	}
	b.aimW, b.aboveIdleW = min(b.aimW, aimW), min(b.aboveIdleW, aboveIdleW)
}

// press takes a claim from the budgets of its feeds, if they all have enough. A claim that lasts may yet have to wait for
// other instances' answers to end before it is granted.
func (c *claim) press(feeds []int, budgets []budget) (lasts, granted bool) {
	if c.side != nil {
		granted = c.pressSide(feeds, budgets)
		return granted, granted
	}
	lasts, granted = true, true
	for _, id := range feeds {
		b := &budgets[id]
		lacksSettled, lacksAhead := b.settledW < c.settledW, c.aheadW > 0 && b.aheadW < c.aheadW
		if !c.pinned && (lacksSettled || lacksAhead) {
			b.spent, lasts, granted = true, lasts && !lacksSettled, false
		}
	}
	for _, id := range feeds {
		if lasts {
			budgets[id].settledW -= c.settledW
		}
		if granted {
			budgets[id].aheadW -= c.aheadW
		}
	}
	return lasts, granted
}

// pressSide is press for a side instance. One that its group does not want takes nothing, since it will stay closed.
func (c *claim) pressSide(feeds []int, budgets []budget) (granted bool) {
	spareW := reopenShare * c.settledW
	if c.side.open {
		spareW = 0
	}
	lacks := func(id int) bool {
		b := &budgets[id]
		return b.limited && (b.sidesW+spareW >= b.aboveIdleW*b.sideShare || b.sidesW+spareW+c.settledW > b.aboveIdleW)
	}
	if slices.ContainsFunc(feeds, lacks) {
		return false
	}
	if *c.side.wanted > 0 {
		*c.side.wanted--
		for _, id := range feeds {
			budgets[id].sidesW += c.settledW
		}
	}
	return true
}

func sideClaims(e *forecast.Estimate) (claims []claim) {
	for _, group := range e.SideGroups {
		wanted := new(group.Wanted)
		for _, member := range group.Members {
			claims = append(claims, claim{slot: member.Slot, pool: group.Pool, settledW: member.OpenW, side: &sideClaim{member.Open, wanted}})
		}
	}
	return claims
}

// rankedPower gives a ranked instance's power when it is idle, and what it adds while it is uncapped.
func rankedPower(p *forecast.Pool, i *forecast.Instance, openW powerOf) (idleW, addedW float64) {
	idleW = p.IdleGain * i.Hardware.Profile.IdleW
	return idleW, max(openW(p, i)-idleW, 0)
}

// sumRanked takes from each budget what its feed would draw in the end with all of its ranked instances capped, and sums what they could add.
func sumRanked(e *forecast.Estimate, budgets []budget, openW powerOf) {
	for _, p := range e.Pools {
		for _, i := range p.Instances {
			idleW, addedW := rankedPower(p, i, openW)
			for _, id := range e.FeedsOf[i.Slot] {
				b := &budgets[id]
				b.settledW -= idleW
				b.wholeW += addedW
				b.variance += addedW * addedW / 4
			}
		}
	}
}

// mayBind reports whether a budget that lacks only its aim could be too small for all of its ranked instances' claims.
func (b *budget) mayBind() bool {
	const roundingW = 1
	return b.aimW+b.settledW < b.wholeW+roundingW
}

// rankedClaims lists those of the ranked instances on feeds that may bind, in order. All others would be granted.
// It takes from each budget what they would draw in feedAheadS if they were capped.
func (a *Allocator) rankedClaims(e *forecast.Estimate, budgets []budget, openW powerOf) (claims []claim) {
	if !slices.ContainsFunc(budgets, func(b budget) bool { return b.mayBind() }) {
		return nil
	}
	for _, p := range e.Pools {
		for at, i := range p.Instances {
			feeds := e.FeedsOf[i.Slot]
			if !slices.ContainsFunc(feeds, func(id int) bool { return budgets[id].mayBind() }) {
				continue
			}
			idleW, addedW := rankedPower(p, i, openW)
			c := claim{slot: i.Slot, pool: p.ID, place: a.place(p, at), order: len(claims), settledW: addedW, pinned: at < p.Pinned}
			// One that will hardly empty by a cut's deadline keeps its lane, unless the ceiling needs it in the end.
			stays := e.Outlasts(p, i, feedAheadS)
			if stays > forecast.DeadlineShare && e.Outlasts(p, i, forecast.DeadlineS) > 0.5 {
				stays = 1
			}
			c.aheadW = (1 - stays) * c.settledW
			for _, id := range feeds {
				budgets[id].aheadW -= idleW + c.settledW - c.aheadW
			}
			claims = append(claims, c)
		}
	}
	slices.SortFunc(claims, func(x, y claim) int { return cmp.Or(cmp.Compare(x.place, y.place), x.order-y.order) })
	return claims
}

// surgeW is what an open instance would draw if it always had work. At a quiet site most are idle, but a surge would wake them
// all before a plan could cap any.
func surgeW(p *forecast.Pool, i *forecast.Instance) float64 {
	return max(p.OpenW(i), p.BusyGain*i.Hardware.AloneW)
}

// place compares ranks across pools. Every pool gets the instances that latency needs, up to 1, before any gets those for readiness.
func (a *Allocator) place(p *forecast.Pool, rank int) float64 {
	if rank < p.Pinned {
		return -1
	}
	if a.fewest.Busy == nil {
		return float64(rank) / float64(len(p.Instances))
	}
	fewest := a.fewest.Busy[p.ID]
	if rank < fewest {
		return float64(rank) / float64(fewest)
	}
	return 1 + float64(rank-fewest)/float64(max(a.ready.Busy[p.ID]-fewest, 1))
}
