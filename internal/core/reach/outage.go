package reach

// One silent gate may only be paused. But if several fall silent together, while others are heard and no link has lately come
// back from a silence, then a rack or its switch has failed. Their answers are many, and need all the time that is left.
const (
	outageLinks = 3
	// An outage holds for a second, since the links to its machines are not all found silent in the same tick.
	outageTicks = 10
	// After a link has come back, the network counts as slow for 10 s.
	slowTicks = 100
)

// Outage finds a failure that several of a router's links share.
type Outage struct {
	found bool
	// wide is set if most links share it. The router may then be on an island, which it takes a little longer to find out.
	wide bool
	// quiet and heard count links in this tick.
	quiet, heard int
	// These count down.
	outageTicks, slowTicks int
}

// note takes one link's tick.
func (o *Outage) note(heard, wasQuiet, quiet bool) {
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
func (o *Outage) Heard() { o.heard++ }

// Tick is due after all links have had theirs.
func (o *Outage) Tick() {
	if o.quiet >= outageLinks && o.heard > 0 {
		o.outageTicks, o.wide = outageTicks, o.quiet >= o.heard
	}
	o.found = o.outageTicks > 0 && o.slowTicks == 0
	o.quiet, o.heard = 0, 0
	o.outageTicks, o.slowTicks = max(o.outageTicks-1, 0), max(o.slowTicks-1, 0)
}
