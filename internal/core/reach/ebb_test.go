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
		hear := func(ticks int, roundTripS float64) {
			for tick := range ticks {
				for i := range 16 {
					r.Answered(reach.Gate{Name: fmt.Sprint(i)}, roundTripS*(1+0.1*float64(tick%2)))
				}
				r.Tick()
			}
		}
		hear(10, 0.001)
		hear(queuedTicks, 0.12)
		hear(20, 0.001)
		assert.Equal(t, eases, r.RefusingQueue().RefusedShare() > 0.5, "after %d ticks", queuedTicks)
		assert.Equal(t, eases, r.Distant(), "after %d ticks", queuedTicks)
		hear(150, 0.001)
		assert.Negative(t, r.RefusingQueue().RefusedShare())
		assert.False(t, r.Distant())

		hear(queuedTicks, 0.12)
		for range 6 {
			hear(92, 0.001)
			hear(8, 0.12)
		}
		hear(20, 0.001)
		assert.Negative(t, r.RefusingQueue().RefusedShare(), "blips do not keep it up")
	}
}
