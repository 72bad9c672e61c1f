package reach

import (
	"math"
	"slices"
)

// A search asks several gates in a round, and goes on without one that is silent for longer than replies usually take.
// It then seldom waits long enough to find that gate down, so a ping takes over that duty.

const (
	// A round lasts for roundPathTrips of the path's round trip, or tailFactor times the tail of the replies, and then roundSlackS.
	roundPathTrips, tailFactor, roundSlackS = 2, 1.5, 0.01
	// The tail is the time within which tailShare of replies come. Each reply moves its logarithm by up to tailStep.
	tailShare, tailStep, leastTailS = 0.9, 0.1, 0.001
	// mostDoubted bounds the pings that doubts add to one tick.
	mostDoubted = 8
)

// rounds is what a router knows for the sake of its searches' rounds.
type rounds struct {
	tailS float64
	// doubted are the gates to ping at the next tick.
	doubted []Gate
}

// observe takes the round trip of a reply that did not lag. Those that lag are the ones that a round should not wait for.
func (r *rounds) observe(roundTripS float64) {
	step := tailStep * tailShare
	if roundTripS <= r.tailS {
		step -= tailStep
	}
	r.tailS = max(r.tailS*math.Exp(step), leastTailS)
}

// RoundS is how long a search waits for a gate's reply before it prefers another gate.
func (r *Reach) RoundS() float64 {
	return min(max(roundPathTrips*r.RoundTripS(), tailFactor*r.rounds.tailS)+roundSlackS*r.stretch, r.WaitS())
}

// Doubt has a gate pinged, since a search has gone on without its reply.
func (r *Reach) Doubt(gate Gate) {
	if doubted := r.rounds.doubted; len(doubted) < mostDoubted && !r.IsDown(gate) && !slices.Contains(doubted, gate) {
		r.rounds.doubted = append(r.rounds.doubted, gate)
	}
}

// addDoubted adds the doubted gates to a tick's pings.
func (r *rounds) addDoubted(pings []Gate) []Gate {
	for _, gate := range r.doubted {
		if !slices.Contains(pings, gate) {
			pings = append(pings, gate)
		}
	}
	r.doubted = r.doubted[:0]
	return pings
}
