package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/attempt/trail"
)

func TestUnderChaosATrailHasAllOfARequestsTimeAndEachMovesCause(t *testing.T) {
	spentS := map[trail.Kind]float64{}
	for seed := range uint64(100) {
		c, arrivedS := newChaos(t, seed), map[*attempt.Request]float64{}
		c.router.Hook = func(r *attempt.Request, nowS float64, e event.Event, actions []action.Action) {
			if _, known := arrivedS[r]; !known {
				arrivedS[r] = nowS
			}
			if len(actions) == 0 {
				return
			}
			way, awaited := r.Trail(), actions[len(actions)-1]
			legs := way.Legs()
			if _, ends := awaited.(*action.Respond); ends {
				totalS := 0.0
				for kind := range trail.Move + 1 {
					totalS, spentS[kind] = totalS+way.SpentS(kind), spentS[kind]+way.SpentS(kind)
				}
				require.InDelta(t, nowS-arrivedS[r], totalS, 1e-6, "seed %d", seed)
			} else if failed, is := e.(event.Failed); is {
				move := legs[len(legs)-1]
				if _, forwards := awaited.(*action.Forward); forwards {
					move = legs[len(legs)-2]
				}
				require.Equal(t, trail.Move, move.Kind, "seed %d", seed)
				require.Equal(t, failed.Failure.Cause, move.Cause, "seed %d", seed)
			}
		}
		c.play(200)
	}
	for kind, s := range spentS {
		assert.Positive(t, s, "chaos spends time in legs of kind %d", kind)
	}
}

func TestALongTrailKeepsItsEndsAndItsSums(t *testing.T) {
	var way trail.Trail
	for at := range 1000 {
		way.Wait(float64(at), []trail.Kind{trail.Queue, trail.Search}[at%2], way.Placing)
	}
	way.End(1000, way.Placing)
	legs := way.Legs()
	assert.Len(t, legs, 64)
	assert.Equal(t, []float64{0, 1000, 500}, []float64{legs[0].FromS, legs[63].ToS, way.SpentS(trail.Queue)})
}
