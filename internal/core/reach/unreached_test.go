package reach_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/reach"
)

func TestOnlyAGateThatStaysAtWorkIsUnreached(t *testing.T) {
	r, gates := newReach(3, senses{})
	atWork := map[reach.Gate]bool{gates[0]: true}
	r.Vouched = func(gate reach.Gate) bool { return atWork[gate] }
	refuseFor := func(ticks int) {
		for range ticks {
			r.Fail(gates[0], reach.DialRefused)
			r.Fail(gates[1], reach.DialRefused)
			r.Tick()
		}
	}
	refuseFor(30)
	assert.Equal(t, []string{"0"}, r.Unreached(), "the controllers know of a dead gate")
	assert.False(t, r.AllDown())

	atWork[gates[1]] = true
	refuseFor(10)
	r.Ponged(gates[0], 0.001)
	assert.Empty(t, r.Unreached(), "a gate that has just returned awaits its ping")
}

func TestGatesThatDieOneByOneMakeNoIsland(t *testing.T) {
	for name, c := range map[string]struct {
		ticksApart int
		atWork     bool
		want       reach.Position
	}{
		"they die in turn":                      {50, false, reach.Mainland},
		"they are lost to this router alone":    {50, true, reach.Island},
		"the controllers lose them all at once": {1, false, reach.Island},
	} {
		r, gates := newReach(9, senses{})
		r.Vouched = func(gate reach.Gate) bool { return c.atWork || !r.IsDown(gate) }
		pass := func(ticks int) {
			for range ticks {
				for _, gate := range r.Tick() {
					if !r.IsDown(gate) {
						r.Ponged(gate, 0.001)
					}
				}
			}
		}
		for _, gate := range gates[:5] {
			r.Fail(gate, reach.NoReply)
			pass(c.ticksApart)
		}
		pass(50)
		assert.Equal(t, c.want, r.Position(), name)
		assert.Equal(t, 5, r.Silent(), name)

		c.atWork = true
		pass(1)
		assert.Equal(t, reach.Island, r.Position(), "%s, and then work for the other routers", name)
	}
}
