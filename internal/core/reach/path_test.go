package reach_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/reach"
)

func TestAGrowingQueueIsSeenAheadFromFewRepliesAndAHiccupIsNot(t *testing.T) {
	const healthyS = 0.002
	var path reach.Path[int]
	end := 0
	tick := func(replies int, queueS float64) {
		for range replies {
			end++
			path.Observe(end, healthyS+queueS)
		}
		path.Tick()
	}
	tick(16, 0)
	tick(8, 0.02)
	assert.LessOrEqual(t, path.QueueS(), 0.02)
	for range 3 {
		tick(16, 0)
	}
	for at := range 9 {
		tick(1, 0.01*float64(at+1))
	}
	assert.Greater(t, path.QueueS(), 0.09, "most of the ends were heard before it began")
}

func TestOneStepToALongerPathIsNoGrowingQueue(t *testing.T) {
	var path reach.Path[int]
	for tick := range 20 {
		for end := range 16 {
			path.Observe(end, 0.006+0.019*float64(min(tick/5, 1)))
		}
		path.Tick()
		assert.LessOrEqual(t, reach.Queue(path.QueueS()).RefusedShare(), 0.0, "at tick %d", tick)
	}
}

func TestOnlyAStandingDelayOnMostEndsIsAQueue(t *testing.T) {
	const healthyS, ends = 0.002, 12
	for name, c := range map[string]struct {
		ticks   int
		tripS   func(tick, end int) float64
		refuses bool
	}{
		"a queue that grows":  {30, func(tick, _ int) float64 { return 0.004 * float64(tick) }, true},
		"a queue that stands": {300, func(tick, _ int) float64 { return 0.15 + 0.01*float64(tick%7) }, true},
		"a sudden queue":      {2, func(int, int) float64 { return 0.5 }, true},
		"half of the ends":    {30, func(tick, end int) float64 { return healthyS + 0.01*float64(tick*(end%2)) }, false},
		"a longer route":      {25, func(_, end int) float64 { return 0.19 + 0.0001*float64(end) }, false},
	} {
		var path reach.Path[int]
		play := func(ticks int, tripS func(tick, end int) float64) {
			for tick := range ticks {
				for end := range ends {
					path.Observe(end, tripS(tick, end))
				}
				for range 100 { // one end has most of the traffic
					path.Observe(1, tripS(tick, 1))
				}
				path.Tick()
			}
		}
		healthy := func(int, int) float64 { return healthyS }
		play(10, healthy)
		play(c.ticks, c.tripS)
		assert.Equal(t, c.refuses, reach.Queue(path.QueueS()).RefusedShare() > 0, name)
		play(1, healthy)
		assert.False(t, reach.Queue(path.QueueS()).Pressed(), "%s, once it is over", name)
	}
}

func TestASlowClientCostsOthersNothing(t *testing.T) {
	// play gives each peer so many streams, and those named in slow a queue that grows.
	play := func(streams map[string]int, slow func(peer string) bool) *reach.Clients {
		var clients reach.Clients
		for tick := range 30 {
			var trips []reach.ClientTrip
			for peer, count := range streams {
				for conn := range count {
					trip := reach.ClientTrip{Peer: peer, Conn: fmt.Sprint(peer, conn), SmoothedS: 0.001, LeastS: 0.001}
					if slow(peer) {
						trip.SmoothedS += 0.01 * float64(tick)
					}
					trips = append(trips, trip)
				}
			}
			clients.Tick(trips)
		}
		return &clients
	}
	streams := map[string]int{"heavy": 20}
	for i := range 10 {
		streams[fmt.Sprint("light", i)] = 1
	}
	clients := play(streams, func(peer string) bool { return peer == "heavy" || peer == "light0" })
	assert.Positive(t, clients.Queue("heavy").RefusedShare())
	assert.False(t, clients.Queue("light1").Pressed())
	assert.False(t, clients.Queue("new").Pressed())

	assert.Positive(t, play(streams, func(string) bool { return true }).Queue("new").RefusedShare(), "a queue that all share is the router's")
	assert.False(t, play(map[string]int{"alone": 3}, func(string) bool { return true }).Worst().Pressed())
}
