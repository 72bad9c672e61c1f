package allocate

import "github.com/ebbgate/ebbgate/internal/core/forecast"

// contextsLever sends to other grid areas even the requests whose long contexts are cached here. Each context that leaves is read again
// at its new site, and once more when it returns. The lever is let go slowly, so that contexts do not go to and fro.
func contextsLever() *lever {
	return &lever{
		name: "contexts", harm: 40, undoS: 200, Traits: Traits{NeedsPeers: true},
		next: func(use float64) float64 { return use + 0.25 },
		tell: func(use float64, routing *Routing) { routing.Contexts = use },
		weigh: func(e *forecast.Estimate) (most float64) {
			for _, p := range e.Pools {
				if p.Away.MovableContexts > 0 {
					most = max(most, p.Away.LeasedShare)
				}
			}
			return most
		},
		pull: func(e *forecast.Estimate, use float64, a *forecast.Allocation) {
			for id, f := range e.Flows {
				if f != nil {
					move := &a.Moves[id]
					move.Contexts = e.Pools[f.FirstPool].Away.Leaving(use) * f.MovableShare * (1 - move.Held)
					away := move.Contexts * f.ContextShare
					move.Away, move.Taken = move.Away+away, min(move.Taken+away, 1)
				}
			}
		},
		// Contexts come home all through the ramp, so that reading them again causes no rebound.
		mostInRelease: func(r *release) float64 { return 1 - r.share },
	}
}
