package reach

// One silent gate may only be paused. But if several fall silent together, while others are heard and no link has lately come
// back from a silence, then a rack or its switch has failed. Their answers are many, and need all the time that is left.
const (
	sharedFailureLinks = 3
	// It holds for a second, since the links to its machines are not all found silent in the same tick.
	sharedFailureTicks = 10
	// After a link has come back, the network counts as slow for 10 s.
	slowTicks = 100
	// A silence that a link survived is forgotten by this share in each tick, which halves it in 14 s.
	forgottenShare = 0.005
)

// SharedFailure finds a failure that several of a router's links share.
type SharedFailure struct {
	// BetweenSites is set for the links to another site's routers. When those fall silent together, it is that site that has failed.
	BetweenSites bool

	own   congestion
	found bool
	// wide is set if most links share it. The router may then be on an island, which it takes a little longer to find out.
	wide bool
	// These count links in this tick. back is for those heard after a silence.
	quiet, heard, back int
	// These count down, severalTicks from when more than one link was quiet.
	leftTicks, slowTicks, severalTicks int
	// survivedTicks is the longest silence that a link has lately come back from.
	survivedTicks float64
}

// note takes one link's tick.
func (o *SharedFailure) note(heard, wasQuiet, quiet bool) {
	switch {
	case heard && wasQuiet:
		o.slowTicks, o.back = slowTicks, o.back+1
	case heard:
		o.Heard()
	case quiet:
		o.quiet++
	}
}

// Heard counts a link that carried something in this tick.
func (o *SharedFailure) Heard() { o.heard++ }

// Congested reports whether the router's own path is slow or queued. Its pulses then ask gates for patience, since
// no word would get through once a link has stalled.
func (o *SharedFailure) Congested() bool { return o.own.lateTicks > 0 || o.own.path != Clear }

// Tick is due after all links have had theirs.
func (o *SharedFailure) Tick(path PathState) {
	if !o.BetweenSites {
		o.own.tick(o.quiet, o.heard, o.back, path)
	}
	if o.quiet >= sharedFailureLinks && o.heard > 0 {
		o.leftTicks, o.wide = sharedFailureTicks, o.quiet >= o.heard
	}
	o.found = o.leftTicks > 0 && o.slowTicks == 0
	o.severalTicks = max(o.severalTicks-1, 0)
	if o.quiet > 1 {
		o.severalTicks = sharedFailureTicks
	}
	o.survivedTicks *= 1 - forgottenShare
	o.quiet, o.heard, o.back = 0, 0, 0
	o.leftTicks = max(o.leftTicks-1, 0)
	o.slowTicks = max(o.slowTicks-1, 0)
}
