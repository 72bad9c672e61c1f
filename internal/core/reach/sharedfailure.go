package reach

// One silent gate may only be paused. But if several fall silent together, while others are heard and no link has lately come
// back from a silence, then a rack or its switch has failed. Their answers are many, and need all the time that is left.
const (
	sharedFailureLinks = 3
	// It holds for a second, since the links to its machines are not all found silent in the same tick.
	sharedFailureTicks = 10
	// After a link has come back, the network counts as slow for 10 s.
	slowTicks = 100
)

// SharedFailure finds a failure that several of a router's links share.
type SharedFailure struct {
	found bool
	// wide is set if most links share it. The router may then be on an island, which it takes a little longer to find out.
	wide bool
	// quiet and heard count links in this tick.
	quiet, heard int
	// These count down.
	leftTicks, slowTicks int
}

// note takes one link's tick.
func (o *SharedFailure) note(heard, wasQuiet, quiet bool) {
	switch {
	case heard && wasQuiet:
		o.slowTicks = slowTicks
	case heard:
		o.Heard()
	case quiet:
		o.quiet++
	}
}

// Heard counts a link that carried something in this tick.
func (o *SharedFailure) Heard() { o.heard++ }

// Tick is due after all links have had theirs.
func (o *SharedFailure) Tick() {
	if o.quiet >= sharedFailureLinks && o.heard > 0 {
		o.leftTicks, o.wide = sharedFailureTicks, o.quiet >= o.heard
	}
	o.found = o.leftTicks > 0 && o.slowTicks == 0
	o.quiet, o.heard = 0, 0
	o.leftTicks = max(o.leftTicks-1, 0)
	o.slowTicks = max(o.slowTicks-1, 0)
}
