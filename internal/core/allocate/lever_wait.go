package allocate

import "github.com/ebbgate/ebbgate/internal/core/forecast"

// waitLever holds back requests that can wait. Its use is a share of every such flow, as Admit has sized those (backlog.go).
// It is let go quickly, since nothing is lost by starting and stopping such work.
func waitLever() *lever {
	return &lever{
		name: "wait", harm: 20, undoS: 10, Traits: Traits{fine: true},
		next: func(use float64) float64 { return use + 0.25 },
		tell: func(use float64, routing *Routing) { routing.Held = use },
		weigh: func(e *forecast.Estimate) (most float64) {
			if hasDemand(e) {
				return 1
			}
			return 0
		},
		pull: func(e *forecast.Estimate, use float64, a *forecast.Allocation) {
			for id, f := range e.Flows {
				if f != nil && f.ID.Waits() {
					a.Moves[id].Taken, a.Moves[id].Held = use, use
				}
			}
		},
		mostInRelease: mostWaitInRelease,
	}
}

// mostWaitInRelease bounds the use as a release nears normal operation. The margin for steering would otherwise hold back
// a third of the arrivals until the ramp's last moment. They would then come at once, and overflow lanes that had not grown for them.
func mostWaitInRelease(r *release) float64 {
	const lastShare = 2.0 / 3 // of the ramp, over which the bound falls to 0
	if !r.toNormal {
		return 1
	}
	return (1 - r.share) / lastShare
}
