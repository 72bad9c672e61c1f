package allocate

import "github.com/ebbgate/ebbgate/internal/core/forecast"

// guestsLever takes back the room that other sites have been granted. Its use is the share by which their grants are lowered.
// A cut turns all guests away, since they would only move power within the called area.
func guestsLever() *lever {
	return &lever{
		name: "guests", harm: 10, undoS: 10, Traits: Traits{inEveryCut: true},
		next: func(use float64) float64 { return use + 0.25 },
		tell: func(use float64, routing *Routing) { routing.TurnedAway = use },
		weigh: func(e *forecast.Estimate) (most float64) {
			const leastShare = 1e-3
			for _, f := range e.Flows {
				if f != nil && f.GuestShare > leastShare {
					return 1
				}
			}
			return 0
		},
		pull: func(e *forecast.Estimate, use float64, a *forecast.Allocation) {
			for id, f := range e.Flows {
				if f != nil {
					a.Moves[id].Taken += use * f.GuestShare
				}
			}
		},
	}
}
