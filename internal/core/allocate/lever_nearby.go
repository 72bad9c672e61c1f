package allocate

import "github.com/ebbgate/ebbgate/internal/core/forecast"

// nearbyLever sends requests to other sites of the same grid area. Its use is a share of the requests that may run there,
// and that milder levers leave here.
func nearbyLever() *lever {
	return &lever{
		name: "nearby", harm: 50, undoS: 10, Traits: Traits{NeedsPeers: true, StaysInArea: true},
		next: func(use float64) float64 { return use + 0.1 },
		tell: func(use float64, routing *Routing) { routing.SameArea = use },
		weigh: func(e *forecast.Estimate) (most float64) {
			for _, p := range e.Pools {
				most = max(most, p.Nearby.LeasedShare)
			}
			return most
		},
		pull: func(e *forecast.Estimate, use float64, a *forecast.Allocation) {
			for id, f := range e.Flows {
				if f == nil {
					continue
				}
				move := &a.Moves[id]
				eligible := max((f.MovableShare+f.InAreaShare)*(1-move.Held)-move.Away, 0)
				move.Taken = min(move.Taken+e.Pools[f.FirstPool].Nearby.Leaving(use)*eligible, 1)
			}
		},
	}
}
