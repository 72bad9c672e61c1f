package allocate

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A feed's ceiling is met by capping instances. The rest of its instances could all be busy at once within the ceiling, so routers
// need know nothing of feeds but to leave the capped ones for last. Capped instances go to the end of their pool's ranking,
// where the rest of the plan takes them only if latency targets cannot be met without them.

const (
	// feedAheadS is how far ahead a feed is steered. Closing acts over seconds and waking at once, as for the site.
	feedAheadS = 2.0
	// feedDeviations of a feed's noise are left under its ceiling.
	feedDeviations = 1.0
)

// Ceiling is a limit on one of the estimate's feeds.
type Ceiling struct {
	Feed int
	KW   float64
	// LiftedShare is how far its release has gone, toward the power at which it would cap nothing.
	LiftedShare float64
}

// budget is the power that a feed has left for keeping instances busy, once they have all settled and in feedAheadS.
type budget struct {
	// spent is set once it has been too small for a claim.
	limited, spent   bool
	settledW, aheadW float64
	// wholeW is what it would take to keep them all busy, and variance that of the power of each, summed.
	wholeW, variance float64
}

// claim is what it would add to its feeds to leave an instance uncapped.
type claim struct {
	*forecast.Instance
	pool int
	// Claims are met in order of place.
	place, settledW, aheadW float64
	// pinned is set if it would be busy even if it were capped.
	pinned bool
}

// Cap chooses the instances to cap, and moves them to the end of the estimate's pools. Call it before the forecaster's Update.
// It returns each feed's aim in kW, which is infinite for one with nothing capped.
func (a *Allocator) Cap(e *forecast.Estimate, ceilings []Ceiling) (aimsKW []float64) {
	aimsKW = slices.Repeat([]float64{math.Inf(1)}, len(e.Feeds))
	a.lasting = a.lasting[:0]
	for _, p := range e.Pools {
		p.Capped, a.lasting = 0, append(a.lasting, len(p.Instances))
	}
	if len(ceilings) == 0 {
		return aimsKW
	}
	budgets := make([]budget, len(e.Feeds))
	for _, c := range ceilings {
		budgets[c.Feed].limited = true
	}
	claims := a.claims(e, budgets, surgeW)
	levelsW := levels(e, ceilings, budgets)
	for id := range budgets {
		budgets[id].settledW += levelsW[id]
		budgets[id].aheadW += levelsW[id]
	}

	capped := make([]bool, len(e.FeedsOf))
	for at := range claims {
		c := &claims[at]
		lasts, granted := c.press(e.FeedsOf[c.Slot], budgets)
		capped[c.Slot] = !granted
		if !lasts {
			a.lasting[c.pool]--
		}
	}
	for _, p := range e.Pools {
		p.CapLast(func(i *forecast.Instance) bool { return capped[i.Slot] })
	}
	for id := range budgets {
		if budgets[id].spent {
			aimsKW[id] = levelsW[id] / 1000
		}
	}
	return aimsKW
}

// WouldCap gives each pool's instances that one ceiling would cap once their present work had ended. Call it after Step.
func (a *Allocator) WouldCap(ceiling Ceiling) []plan.SlotSet {
	if slots, known := a.wouldCap[ceiling]; known {
		return slots
	}
	e := a.f.Estimate
	budgets, slots := make([]budget, len(e.Feeds)), make([]plan.SlotSet, len(e.Pools))
	b := &budgets[ceiling.Feed]
	b.limited = true
	claims := a.claims(e, budgets, (*forecast.Pool).OpenW) // no room is left for a surge, since no controller could give it back
	leftW := b.settledW + levels(e, []Ceiling{ceiling}, budgets)[ceiling.Feed]
	for _, c := range claims {
		if c.pinned || c.settledW <= leftW {
			leftW -= c.settledW
		} else {
			slots[c.pool].Add(c.Slot)
		}
	}
	a.wouldCap[ceiling] = slots
	return slots
}

// press takes a claim from its feeds' budgets, if they all have enough. A claim that lasts may yet have to wait for others' answers to end.
func (c *claim) press(feeds []int, budgets []budget) (lasts, granted bool) {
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

// surgeW is what an open instance would draw if it always had work. At a quiet site most are idle, but a surge would wake them
// all before a plan could cap any.
func surgeW(p *forecast.Pool, i *forecast.Instance) float64 {
	return max(p.OpenW(i), p.BusyGain*i.Hardware.AloneW)
}

// claims lists those of the instances on limited feeds, in order. It takes from each budget what its feed would draw with all of them capped.
// openW gives the power of one that is left uncapped.
func (a *Allocator) claims(e *forecast.Estimate, budgets []budget, openW func(*forecast.Pool, *forecast.Instance) float64) (claims []claim) {
	for id, feed := range e.Feeds {
		budgets[id].settledW, budgets[id].aheadW = -1000*feed.UnsteeredKW, -1000*feed.UnsteeredKW
	}
	for _, p := range e.Pools {
		for at, i := range p.Instances {
			feeds := e.FeedsOf[i.Slot]
			if !slices.ContainsFunc(feeds, func(id int) bool { return budgets[id].limited }) {
				continue
			}
			idleW := p.IdleGain * i.Hardware.Profile.IdleW
			c := claim{Instance: i, pool: p.ID, place: a.place(p, at), settledW: max(openW(p, i)-idleW, 0), pinned: at < p.Pinned}
			// One that will hardly empty by a cut's deadline keeps its lane, unless the ceiling needs it in the end.
			stays := e.Outlasts(p, i, feedAheadS)
			if stays > forecast.DeadlineShare && e.Outlasts(p, i, forecast.DeadlineS) > 0.5 {
				stays = 1
			}
			c.aheadW = (1 - stays) * c.settledW
			for _, id := range feeds {
				b := &budgets[id]
				b.settledW -= idleW
				b.aheadW -= idleW + c.settledW - c.aheadW
				b.wholeW += c.settledW
				b.variance += c.settledW * c.settledW / 4
			}
			claims = append(claims, c)
		}
	}
	slices.SortStableFunc(claims, func(x, y claim) int { return cmp.Compare(x.place, y.place) })
	return claims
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

// levels is the power to aim for on each feed, in watts.
func levels(e *forecast.Estimate, ceilings []Ceiling, budgets []budget) []float64 {
	levelsW := slices.Repeat([]float64{math.Inf(1)}, len(e.Feeds))
	for _, c := range ceilings {
		b := &budgets[c.Feed]
		levelW := 1000 * (c.KW - e.Feeds[c.Feed].MarginKW)
		busyShare := numeric.Clamp(numeric.Ratio(levelW+b.settledW, b.wholeW), 0, 1)
		levelW -= feedDeviations * math.Sqrt(busyShare*b.variance)
		levelW = numeric.Between(levelW, max(b.wholeW-b.settledW, levelW), c.LiftedShare)
		levelsW[c.Feed] = min(levelsW[c.Feed], levelW)
	}
	return levelsW
}

// leavesRoom returns a test of whether an option lets the work fit on the instances that feeds leave uncapped in the end.
// It asks that only of the pools that the levers can relieve.
func (a *Allocator) leavesRoom() func(option) bool {
	all := a.deepest().uses.atLeast(Uses{Nearby: a.most[Nearby]})
	packed, deepest := a.f.Fewest(nil, 0), a.f.Fewest(a.moves(all), 0)
	return func(o option) bool {
		for id, count := range a.f.Fewest(a.moves(o.uses), 0).Busy {
			if count > a.lasting[id] && deepest.Busy[id] < packed.Busy[id] {
				return false
			}
		}
		return true
	}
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
