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
