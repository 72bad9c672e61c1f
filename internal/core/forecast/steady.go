package forecast

import "math"

// SteadyFewest is how many typical instances the pool's traffic takes in the end, however many the pool has.
func (p *Pool) SteadyFewest(moves Moves) float64 {
	load := p.SteadyLoad(moves)
	tokenS := p.PaceWithin(load, p.PackedS())
	return p.needsWithBursts(load, p.prefillVariance(moves), tokenS).Over(p.RoomAt(tokenS))
}

// needsWithBursts adds to a load's needs the room for its long prompts, and for prompts that come together with some variance.
func (p *Pool) needsWithBursts(load Load, variance, tokenS float64) Room {
	needed := load.Needs(&p.Typical, tokenS)
	if !p.Priced { // the answers of long prompts have seconds of slack, so no room is kept for stalls
		needed.WorkS += p.burstRoomS(load, variance)
	}
	return needed
}

// burstRoomS is that room, in engine time a second. Contexts that are read apart stall no open instance.
func (p *Pool) burstRoomS(load Load, variance float64) float64 {
	return max(load.StallS(&p.Typical)-p.readApart(), 0) + p.Typical.PrefillS(burstDeviations*math.Sqrt(variance))
}
