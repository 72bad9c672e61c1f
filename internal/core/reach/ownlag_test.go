package reach_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/reach"
)

type lagging struct {
	senses
	lagS float64
}

func (l *lagging) OwnLagS() float64 { return l.lagS }

func TestARoutersOwnLagIsNotBlamedOnItsNetwork(t *testing.T) {
	const distanceS = 0.02
	for name, c := range map[string]struct {
		lagS, addedS float64
		refuses      bool
	}{
		"only its own lag":                    {0.04, 0.1, false},
		"only a queue":                        {0, 0.1, true},
		"a queue that its lag cannot explain": {0.015, 0.15, true},
	} {
		own, gates := new(lagging), []reach.Gate{{Name: "a"}, {Name: "b"}}
		r := reach.New(own, rand.New(rand.NewPCG(1, 1)), 1)
		r.SetGates(gates)
		hear := func(roundTripS float64) {
			for range 10 {
				for _, gate := range gates {
					r.Answered(gate, roundTripS)
				}
				r.Tick()
			}
		}
		hear(distanceS)
		own.lagS = c.lagS
		hear(distanceS + c.addedS)
		assert.Equal(t, c.refuses, r.RefusingQueue().RefusedShare() > 0, name)
		assert.GreaterOrEqual(t, r.RoundTripS(), distanceS, "%s: the gates are no nearer", name)
	}
}
