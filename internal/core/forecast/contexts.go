package forecast

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A turn is tied to its home if moving its context costs more than waking that instance. Tied turns land on instances as if at
// random, whatever the plan says. Other work rides on the instances that they keep busy, and needs few of its own.
// See journal/one-price-for-a-context.md.

// Contexts describes a pool's long contexts that are likely to return. It is zero in a pool that places none by price.
type Contexts struct {
	// HasContexts is set while the pool has any. Priced is set while they are so much of its work that a deep cut
	// gives up its lanes, and places every request by price.
	HasContexts, Priced bool
	// Gathers is set in a Priced pool whose tier lets its contexts move. Its turns then gather between cuts too.
	Gathers bool
	Tied    Tied
	// Near and Far are plan.Prices'.
	Near, Far plan.Fetch
	// WaitedTokens hit the cache each second only because their turns waited for room at their homes.
	WaitedTokens float64
	// Crowding is the recent mean of its instances' plan.Room.Crowding.
	Crowding float64
	// Herd is the most that it has lately had of long contexts to read at once, beyond its mean.
	Herd float64
	// Loading is the recent mean of how many have requests, but only wait for their contexts. Those draw no more than idle ones do.
	Loading float64
}

// Tied describes a pool's tied turns. It is zero where a cache tier lets every context move.
type Tied struct {
	// Exposure is -ln of the share of instances that run none. It was measured while the pool's answers held HeldTokens.
	Exposure, HeldTokens float64
	// WorkShare is their share of the pool's work.
	WorkShare float64
}

// pricedFill is the share of KV memory that a packed instance's answers use when each context takes about a sixth of it.
// Two thirds is held, and a tenth of that by prompts that are being loaded or read.
const pricedFill = 0.6

// A plan opens an instance only after a tied turn has woken it, and meanwhile other work keeps another awake. So a priced pool has
// strayShare more instances busy, for each that runs a tied turn, than its allocation.
const strayShare = 0.04

// kvFill is the share of its KV memory that a packed instance uses.
func (p *Pool) kvFill() float64 {
	if p.Priced {
		return pricedFill
	}
	return packedFill
}

// HeldTokens is the KV memory that the pool's answers take with some moves, on so many busy instances.
func (p *Pool) HeldTokens(moves Moves, busy float64) float64 {
	return p.heldTokensAfter(moves, busy, math.Inf(1))
}

// heldTokensAfter counts only the answers that begin within a horizon. Tied turns stay when other work leaves the area,
// so it takes each flow to leave only as far as its long contexts do.
func (p *Pool) heldTokensAfter(moves Moves, busy, horizonS float64) float64 {
	tokenS := min(p.SteadyLoad(moves).TokenS(&p.Profile, busy), p.PerTokenS)
	var load Load
	for _, f := range p.Flows {
		share := p.Share(f, moves)
		if f.FirstPool == p.ID && int(f.ID) < len(moves) {
			share += (moves[f.ID].Away - moves[f.ID].Contexts) * (1 - p.CanaryShare)
		}
		if share > 0 {
			f.addComing(&load, horizonS/tokenS, share)
		}
	}
	return load.KVReads * tokenS
}

// share of the instances run a tied turn, while the pool's answers hold so many tokens.
func (t *Tied) share(heldTokens float64) float64 {
	return -math.Expm1(-t.Exposure * numeric.Ratio(heldTokens, t.HeldTokens))
}

// withTied is the fewest busy instances, if so many would have the room for all the work.
func (p *Pool) withTied(roomy int, moves Moves) int {
	if p.Tied.Exposure == 0 {
		return roomy
	}
	all, busy := float64(len(p.Instances)), float64(max(p.Busy, roomy))
	for range 3 { // packing slows the tied turns, so that more of them run at once
		tiedShare := p.Tied.share(p.HeldTokens(moves, busy))
		busy = max(tiedShare*all+(1-tiedShare)*(1-p.Tied.WorkShare)*float64(roomy), float64(roomy))
	}
	return int(math.Round(busy))
}

// tiedVariance is that of the power of the instances that only tied turns keep awake. The deepest cut cannot offset it.
func (p *Pool) tiedVariance(a Allocation) float64 {
	busy := float64(a.Busy[p.ID])
	if p.Tied.Exposure == 0 || busy == 0 {
		return 0
	}
	return (float64(a.Awake(p)) - busy) * p.Tied.share(p.HeldTokens(a.Moves, busy)) * p.WakeW() * p.WakeW()
}

// tiedWakesW is what tied turns add by a horizon, by waking instances beyond those of an allocation and those that have yet to empty.
// all is what remains of the whole pool's present work by then, and open of the allocation's instances'.
func (p *Pool) tiedWakesW(all, open *remains, a Allocation, horizonS float64) float64 {
	if p.Tied.Exposure == 0 {
		return 0
	}
	count, busy, draining := float64(a.Awake(p)), float64(a.Busy[p.ID]), all.busy-open.busy
	share := p.Tied.share(p.heldTokensAfter(a.Moves, max(busy, all.busy), horizonS))
	if a.Unsteered { // no plan opens the instances that they have woken, in place of others
		return share * max(count-busy-draining, 0) * p.WakeW()
	}
	woken := max(all.busy+share*(count-all.busy)-busy-draining, 0)
	if p.Priced {
		woken += strayShare * share * count
	}
	return woken * p.WakeW()
}

// LooseFactor is the power of the pool's work in its deepest cut, over what that would be if every context could move.
func (p *Pool) LooseFactor() float64 {
	roomy := p.SteadyFewest(nil)
	if p.Tied.Exposure == 0 || roomy < 1 {
		return 1
	}
	load := p.SteadyLoad(nil)
	watts := func(busy float64) float64 {
		return busy*p.WakeW() + p.WorkW(load, busy, load.Running(&p.Profile, p.PackedS()))
	}
	return max(watts(float64(p.withTied(int(roomy), nil)))/watts(roomy), 1)
}

// ReadingErrorW is the standard deviation of the estimate of the pool's power, for the seconds in which no meter has corrected it.
// Gates know neither whether a long prompt has hit nor how far it has been read until its first token.
func (p *Pool) ReadingErrorW() float64 {
	const readingError = 0.12 // of the power of its prompts
	if !p.Priced {
		return 0
	}
	return readingError * p.Present(nil).PrefillS(&p.Profile) * p.BusyGain * p.promptW(1)
}

// blindMissTokens is what other routers would read again each second, beyond the readTokens that any does. Turns find returnedTokens cached here.
// They do not wait for a home that has no room, and a home mostly lacks room because it is reading, so each such prompt causes more.
// Nor do they see which caches are crowded. A tier makes up for both.
func (p *Pool) blindMissTokens(readTokens, returnedTokens float64) float64 {
	const mostCascade = 0.5
	// From fullCrowding, they push out pushedShare of what hits here. That is about half of what the sticky rival was seen to, so the baseline errs low.
	const fullCrowding, pushedShare = 0.1, 0.06
	if !p.Priced {
		return 0
	}
	unloadedShare := 1 - float64(p.Near.Share)
	waitedTokens := (1 - float64(p.Far.Share)) * p.WaitedTokens
	pushedTokens := unloadedShare * pushedShare * min(p.Crowding/fullCrowding, 1) * returnedTokens
	return pushedTokens + waitedTokens/(1-min(numeric.Ratio(waitedTokens, readTokens), mostCascade))
}

// sparedW is what the pool's tier takes off the power of an allocation's instances, were they all at work from now on.
func (f *Forecaster) sparedW(p *Pool, a Allocation, h Horizon) float64 {
	switch {
	case h == Soon:
		return p.Loading * p.WakeW()
	case p.Gathers && a.Deepest:
		return (1 - p.Tied.WorkShare) * f.neverFilled(p, a, h) * p.WakeW()
	}
	return 0
}

// neverFilled is how many of the fewest instances empty by a horizon after all, while others that are stuck anyway take their work.
// New work that goes by price fills one instance after another, each from among those that are still busy. So a later one is likelier to be stuck.
func (f *Forecaster) neverFilled(p *Pool, a Allocation, h Horizon) float64 {
	drains, fewest, steady := &f.drains[p.ID], float64(a.Busy[p.ID]), p.SteadyLoad(a.Moves)
	busyAt := func(h Horizon) float64 { return drains[h].of(drains[h].count).busy }
	tokenS := p.PaceWithin(steady, p.PackedS())
	var filled, keptAwake float64
	for step := Horizon(1); step <= h; step++ {
		more := fewest*numeric.Ratio(p.Coming(a.Moves, HorizonsS[step]/tokenS).KVReads, steady.KVReads) - filled
		stuckShare := numeric.Ratio(busyAt(h), (busyAt(step-1)+busyAt(step))/2)
		filled, keptAwake = filled+more, keptAwake+more*(1-stuckShare)
	}
	stuckOpen := drains[h].of(a.Busy[p.ID]).busy
	return max(min(fewest-stuckOpen-keptAwake, busyAt(h)-stuckOpen), 0)
}

// herdW is what another herd would add, were it a standard deviation of the usual count larger than the last.
// Its prompts wake an instance each, since those of a pool that Gathers are full in a cut.
func (p *Pool) herdW(a Allocation) float64 {
	if !p.Gathers {
		return 0
	}
	reading := p.Herd + math.Sqrt(p.LongContexts)
	woken := min(reading, float64(max(len(p.Instances)-a.Busy[p.ID], 0)))
	return woken*p.WakeW() + reading*p.BusyGain*p.promptW(1)
}
