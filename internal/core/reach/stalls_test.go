package reach_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/reach"
)

func TestAGateTellsItsOwnStallsFromItsRouters(t *testing.T) {
	for name, c := range map[string]struct {
		late, busy int
		want       bool
	}{"a few routers": {5, 35, false}, "a fifth": {7, 35, true}, "both of two": {2, 2, false}, "three of four": {3, 4, true}} {
		var gate reach.Stalls[int]
		for tick := range 100 {
			gate.Late(tick % c.late)
			gate.Tick(c.busy)
		}
		assert.Equal(t, c.want, gate.Stalling(), name)
		for range 200 {
			gate.Tick(c.busy)
		}
		assert.False(t, gate.Stalling(), "%s, once they have ended", name)
	}
}

func TestAStallingGateSaysSoEachSecondThoughItHasTokensToSend(t *testing.T) {
	for stalling, want := range map[bool]int{false: 0, true: 3} {
		l, pulses := reach.Liveness{AtGate: true}, 0
		for range 30 {
			if l.Tick(reach.Traffic{AwakeTicks: 1, Busy: true, Heard: true, Wrote: true, GateStalls: stalling}, new(reach.SharedFailure)) {
				pulses++
			}
		}
		assert.Equal(t, want, pulses)
	}
}

func TestACongestedRouterWaitsForGatesThatSeemBeyondAnIsland(t *testing.T) {
	for roundTripS, want := range map[float64]bool{0.002: true, 0.12: false} {
		r, gates := newReach(40, senses{})
		hear(r, 10, 0.002)
		for _, gate := range gates[16:] {
			r.Fail(gate, reach.NoReply)
		}
		hear(r, 5, roundTripS)
		assert.Equal(t, reach.Island, r.Position())
		assert.Equal(t, want, r.Beyond(gates[16]), "with a round trip of %g s to the others", roundTripS)
	}
}
