package allocate

import "github.com/ebbgate/ebbgate/internal/core/forecast"

// awayLever sends requests to other grid areas. Its use is a share of the requests that may leave the area, the same in every flow.
// Those whose long contexts are cached here are left to contextsLever.
// A conversation therefore leaves whole, whichever tiers its turns are in, and peers get the mix of work that they have granted room for.
// Routers send very long prompts last (plan.Away.Draw). That changes the mix, but not the share of the work.
//
// The lever is let go quickly: a site that has sent away too much cannot draw its aim, however it spreads the rest.
func awayLever() *lever {
	return &lever{
		name: "away", harm: 30, undoS: 10, Traits: Traits{NeedsPeers: true, trims: true},
		next: func(use float64) float64 { return use + 0.1 },
		tell: func(use float64, routing *Routing) { routing.OtherAreas = use },
		weigh: func(e *forecast.Estimate) (most float64) {
			for _, p := range e.Pools {
				most = max(most, p.Away.LeasedShare)
			}
			return most
		},
		pull: pullAway,
	}
}

func pullAway(e *forecast.Estimate, use float64, a *forecast.Allocation) {
	for id, f := range e.Flows {
		if f == nil {
			continue
		}
		move, leaving := &a.Moves[id], e.Pools[f.FirstPool].Away.Leaving(use)
		move.Away = leaving * f.MovableShare * (1 - f.ContextShare) * (1 - move.Held)
		move.Taken = min(move.Taken+move.Away, 1)
	}
}
