package forecast

// Prices keep long contexts off a pool's packed lanes. In the deepest cut the few other open instances are full, so those contexts
// keep instances awake beyond the allocation. See journal/contexts-beside-lanes.md.

// closedHomeShare of the instances that run a tied turn are closed, or have been opened in place of one that is still draining.
// In drills it was from 0.15 to 0.35. An offer must err low, so this is the most.
const closedHomeShare = 0.35

// readApart is how many long contexts a pool with lanes is reading at a time, each on an instance that it has woken.
func (p *Pool) readApart() float64 {
	if !p.HasContexts || p.Priced {
		return 0
	}
	return p.LongContexts
}

// lanedVariance is the part of prefillVariance that the fewest instances need room for. They are packed, so no such context comes to them.
func (p *Pool) lanedVariance(moves Moves) float64 {
	variance := p.prefillVariance(moves)
	if p.HasContexts && !p.Priced {
		for _, f := range p.Flows {
			variance -= p.Share(f, moves) * f.ContextsVariance
		}
	}
	return max(variance, 0)
}

// straysW is the power of those instances at a horizon, when draining of the closed ones have yet to empty.
// A pool that gives up its lanes has few, which tiedWakesW counts.
func (p *Pool) straysW(a Allocation, draining, horizonS float64) float64 {
	if !a.Deepest || !p.HasContexts || p.Priced {
		return 0
	}
	tied := float64(a.Awake(p)) * p.Tied.share(p.heldTokensAfter(a.Moves, float64(a.Busy[p.ID]), horizonS))
	return min(p.readApart()+closedHomeShare*tied, max(float64(a.Idle(p))-draining, 0)) * p.WakeW()
}
