package allocate

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// away is the Away lever. Its use is a share of the requests that may leave the area, the same in every flow. So a conversation
// leaves whole, whichever tiers its turns are in, and peers get the mix of work that they have granted room for.
// Routers send very long prompts last (plan.Away.Draw). That changes the mix, but not the share of the work.
type away struct{ e *forecast.Estimate }

// easePerS is quick: a site that has sent away too much cannot draw its target, however it spreads the rest.
func (*away) easePerS() float64 { return 0.1 }

func (*away) after(use float64) float64 { return use + 0.1 }

func (l *away) weigh(e *forecast.Estimate) (most float64) {
	l.e = e
	for _, p := range e.Pools {
		most = max(most, p.Away.LeasedShare)
	}
	return most
}

func (l *away) pull(use float64, moves forecast.Moves) {
	for id, f := range l.e.Flows {
		if f == nil {
			continue
		}
		pool, move := &l.e.Pools[f.FirstPool].Away, &moves[id]
		leaving := pool.Leaving(use)
		move.Away = leaving * f.MovableShare * (1 - f.ContextShare) * (1 - move.Held)
		move.Taken = min(move.Taken+move.Away, 1)
	}
}

// awayContexts is the AwayContexts lever. Each context that leaves is read again at its new site, and once more when it returns.
type awayContexts struct{ away }

// easePerS is slow, so that contexts do not go to and fro. Other work comes home in their place.
func (*awayContexts) easePerS() float64 { return 0.005 }

func (*awayContexts) after(use float64) float64 { return use + 0.25 }

func (l *awayContexts) weigh(e *forecast.Estimate) (most float64) {
	l.e = e
	for _, p := range e.Pools {
		if p.Away.MovableContexts > 0 {
			most = max(most, p.Away.LeasedShare)
		}
	}
	return most
}

func (l *awayContexts) pull(use float64, moves forecast.Moves) {
	for id, f := range l.e.Flows {
		if f != nil {
			pool := &l.e.Pools[f.FirstPool].Away
			away := pool.Leaving(use) * f.MovableShare * f.ContextShare * (1 - moves[id].Held)
			moves[id].Away, moves[id].Taken = moves[id].Away+away, min(moves[id].Taken+away, 1)
		}
	}
}

// alone is the same use of the levers, with no work sent to other sites.
func (u Uses) alone() Uses {
	u[Away], u[AwayContexts], u[Nearby] = 0, 0, 0
	return u
}

// NeededAway is the use of the levers to lease room for. That is all of them, if the leases are too small for the limits.
// Call it after Step, with the same order.
func (a *Allocator) NeededAway(uses Uses, order *plan.Order) Uses {
	targetKW := a.StandingKW()
	if a.Hold.Cutting(order) != nil {
		targetKW = min(targetKW, a.TargetKW(a.f.NowS, order))
	}
	if a.Steering.Uses[Away] > 0 {
		uses[Away] = min(uses[Away]+trimRoom, 1)
	}
	if !math.IsInf(targetKW, 1) && (uses[Downgrade] > a.aheadUses()[Downgrade] || !a.deepest().holds(targetKW)) {
		uses[Away], uses[AwayContexts] = 1, 1
	}
	if a.Standing.LacksRoom {
		uses[Away], uses[AwayContexts], uses[Nearby] = 1, 1, 1
	}
	return uses
}
