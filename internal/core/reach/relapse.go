package reach

// A router's queue drains once its clients have left, whether or not the cause has gone. If they came back as soon as it had,
// each wave of them would wait in the next queue, until it was too late for any other router. So a queue that has come back
// keeps them away for longer each time. That is only advice, and refuses nobody. See journal/a-stalling-gate.md.
const awayTicksPerRelapse, mostAwayTicks = 100, 300

// relapses remembers the spells in which a router's queue has had requests refused.
type relapses struct {
	// spells is a fading count. inSpell is set from a spell's start until the queue has drained.
	spells    float64
	inSpell   bool
	awayTicks int
}

func (r *relapses) tick(measured Queue) {
	r.spells *= 1 - 1.0/memoryTicks
	r.awayTicks = max(r.awayTicks-1, 0)
	if measured <= calmQueue {
		r.inSpell = r.inSpell && measured.Advises()
		return
	}
	if !r.inSpell {
		r.spells, r.inSpell = r.spells+1, true
	}
	r.awayTicks = max(r.awayTicks, min(int((r.spells-1)*awayTicksPerRelapse), mostAwayTicks))
}

// advises reports whether clients should still prefer other routers.
func (r *relapses) advises() bool { return r.awayTicks > 0 }
