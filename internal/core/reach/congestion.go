package reach

import "github.com/ebbgate/ebbgate/internal/core/numeric"

// When a router's own path slows down, most of its links fall silent together, as they do on an island. Giving them up would run
// every answer again over the same path, and add the handshakes. So silence counts against gates only while some other gate
// shows that the path works, and not while the path still brings late bytes. See journal/a-congested-router.md.
const (
	// A silence is wide once it has wideShare of the links in use, and more than one.
	wideShare = 0.25
	// Pings make sure that a path which works is heard within witnessTicks.
	witnessTicks = 4
	// With no link heard, an answer waits for as long as leaves it handBackTicks to reach another router, and at most blackoutTicks.
	handBackTicks, blackoutTicks = 10, 15
	// Late bytes count for lateBytesTicks, and for as long as a queue stands.
	lateBytesTicks = 20
	// A congested router keeps a link for as long as its gate does, once that has been told.
	congestedSilentTicks = strainedFactor * routerSilentTicks

	// A move takes three round trips, so past slowPathS it cannot keep the recovery gap, and waiting loses nothing.
	slowPathS = 0.6
	// slowReplies in a row show such a path.
	slowReplies = 5
	// LatestReplyS is how long a ping is listened for.
	LatestReplyS = congestedSilentTicks * LinkTickS
)

// PathState is what a router's round trips say of its own path.
type PathState uint32

// The states.
const (
	Clear PathState = iota
	// Queued is for a path whose queue has new requests refused. Its links then stall unevenly, a few at a time.
	Queued
	// Slow is for one on which gates still answer, but all so late that no answer could move in time.
	Slow
)

// congestion is what a router's links together say of its own path.
type congestion struct {
	// unheardTicks counts up from when any link was heard. lateTicks counts down from the last late bytes.
	unheardTicks, lateTicks int
	// wide is set if the silence was at the last tick.
	wide bool
	path PathState
}

// tick takes the counts of links that are quiet, that were heard, and that have come back from a silence.
func (c *congestion) tick(quiet, heard, back int, path PathState) {
	c.path = path
	c.unheardTicks++
	if heard+back > 0 {
		c.unheardTicks = 0
	}
	c.lateTicks = max(c.lateTicks-1, 0)
	if back > 0 && c.wide || path == Queued && back+c.lateTicks > 0 || path == Slow {
		c.lateTicks = lateBytesTicks
	}
	c.wide = quiet > 1 && float64(quiet) >= wideShare*float64(quiet+heard+back)
}

// leastTicks is the silence that a stream with a need must bear before its gate may be blamed. It is 0 while the path works.
func (c *congestion) leastTicks(needS float64) float64 {
	switch {
	case c.lateTicks > 0:
		return congestedSilentTicks
	case c.wide && c.unheardTicks >= witnessTicks-1:
		return numeric.Clamp(spareTicks(needS)-handBackTicks, leastSilentTicks, blackoutTicks)
	}
	return 0
}

// witness is what a router's round trips say of its own path.
type witness struct {
	// sentTick is when the latest request left that has been answered in good time.
	sentTick int
	// slow counts the latest replies in a row that were not. The last of them came at slowTick.
	slow, slowTick int
}

func (w *witness) answered(tick int, roundTripS, stretch float64) {
	if roundTripS > slowPathS*stretch {
		w.slow, w.slowTick = w.slow+1, tick
	} else {
		w.slow, w.sentTick = 0, max(w.sentTick, tick-int(roundTripS/stretch/TickS))
	}
}

// PathState is for the router's SharedFailure.
func (r *Reach) PathState() PathState {
	switch {
	case r.witness.slow >= slowReplies && r.ticks-r.witness.slowTick <= retryTicks:
		return Slow
	case r.RefusingQueue().RefusedShare() > 0:
		return Queued
	}
	return Clear
}
