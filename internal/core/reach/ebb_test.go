package reach_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/reach"
)

type calm struct{}

func (calm) Strained() bool               { return false }
func (calm) GateStrained(reach.Gate) bool { return false }
func (calm) OwnLagS() float64             { return 0 }
func (calm) Lost(reach.Gate) bool         { return false }

func TestRefusalsEaseOffOnlyAfterAQueueThatHasStoodForLong(t *testing.T) {
	for queuedTicks, eases := range map[int]bool{15: false, 60: true} {
		r := reach.New(calm{}, rand.New(rand.NewPCG(1, 1)), 1)
		hear(r, 10, 0.001)
		hear(r, queuedTicks, 0.12)
		hear(r, 20, 0.001)
		assert.Equal(t, eases, r.RefusingQueue().RefusedShare() > 0.5, "after %d ticks", queuedTicks)
		assert.Equal(t, eases, r.Distant(), "after %d ticks", queuedTicks)
		hear(r, 150, 0.001)
		assert.Negative(t, r.RefusingQueue().RefusedShare())
		assert.False(t, r.Distant())

		hear(r, queuedTicks, 0.12)
		for range 6 {
			hear(r, 92, 0.001)
			hear(r, 8, 0.12)
		}
		hear(r, 20, 0.001)
		assert.Negative(t, r.RefusingQueue().RefusedShare(), "blips do not keep it up")
	}
}

func TestARouterWhoseQueueComesBackKeepsItsClientsAway(t *testing.T) {
	r := reach.New(calm{}, rand.New(rand.NewPCG(1, 1)), 1)
	// distantTicks is for how long the router advises its clients to leave, after a queue of half a second.
	distantTicks := func() (ticks int) {
		hear(r, 5, 0.12)
		for ; r.Distant(); ticks++ {
			hear(r, 1, 0.001)
		}
		assert.Negative(t, r.RefusingQueue().RefusedShare(), "clients that cannot leave are served")
		hear(r, 10, 0.001)
		return ticks
	}
	hear(r, 10, 0.001)
	assert.Less(t, distantTicks(), 10, "one hiccup")
	second, third := distantTicks(), distantTicks()
	assert.Greater(t, second, 50)
	assert.Greater(t, third, second)
	hear(r, 1200, 0.001)
	assert.Less(t, distantTicks(), 10, "two calm minutes later")
}

// hear has sixteen gates reply in each of so many ticks.
func hear(r *reach.Reach, ticks int, roundTripS float64) {
	for tick := range ticks {
		for i := range 16 {
			r.Answered(reach.Gate{Name: fmt.Sprint(i)}, roundTripS*(1+0.1*float64(tick%2)))
		}
		r.Tick()
	}
}
