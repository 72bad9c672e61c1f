package allocate

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

// restLever switches off the machines that the reserve does not need. It has one step, which says only that machines may rest:
// RestLackKW says how many must, as packing does for instances. A machine that rests has left the estimate, so there is nothing
// to undo here. rest.Steward wakes it.
func restLever() *lever {
	return &lever{
		name: "rest", harm: 100, actS: forecast.RestS, undoS: 1,
		next: func(float64) float64 { return 1 },
		tell: func(float64, *Routing) {},
		weigh: func(e *forecast.Estimate) (most float64) {
			if slices.ContainsFunc(e.Pools, func(p *forecast.Pool) bool { return p.Rest.Spare > 0 }) {
				return 1
			}
			return 0
		},
		pull: func(e *forecast.Estimate, use float64, a *forecast.Allocation) {
			a.Resting = make([]forecast.Resting, len(e.Pools))
			for id, p := range e.Pools {
				a.Resting[id] = forecast.Resting{Count: int(use * float64(p.Rest.Spare)), SavedW: p.Rest.SavedW, InS: forecast.RestS}
			}
		},
		mostInRelease: func(*release) float64 { return 0 },
	}
}

// RestLackKW is how much more the site's ceiling and its commands in force need than all the quicker levers give, once the machines
// that are stopping have stopped. It is negative if they leave room, and infinitely so if there are none. commandsKW is for the commands alone.
func (a *Allocator) RestLackKW() (kw, commandsKW float64) {
	commandsKW = math.Inf(-1)
	for _, order := range a.order.All() {
		if a.f.NowS < order.EndS {
			commandsKW = max(commandsKW, a.restLackKW(a.commandLimit(order)))
		}
	}
	kw = commandsKW
	for _, limit := range a.siteLimits() {
		kw = max(kw, a.restLackKW(limit))
	}
	return kw, commandsKW
}

func (a *Allocator) restLackKW(limit Limit) float64 {
	// A fall may begin after shutdownS, and must not run ahead of a command's ramp.
	const shutdownS = 60
	// A ceiling is met as soon as it can be. A cut should not end too deep either, so it counts on the cooling that follows within cutS.
	const cutS = 240
	aheadS := forecast.RestS
	if limit.cut != nil && !limit.cut.ceiling {
		aheadS = cutS
	}
	noise := a.steering(commandTier).Noise
	noise.KW = max(noise.KW, a.steering(standingTier).Noise.KW)
	aimKW := limit.aimKW(a.f.NowS+shutdownS, noise)
	if lackKW := a.Deepest().At(aheadS).Above(forecast.MomentDeviations) - aimKW; lackKW > 0 {
		return lackKW
	}
	// A rest's harm is done once the machine is off, so no answer is degraded to wake one.
	return min(a.DeepestWithout(func(t Traits) bool { return t.Degrades }).At(aheadS).Above(forecast.MomentDeviations)-aimKW, 0)
}

// RestNeed is what a pool's reserve is sized by, as of the last Step.
func (a *Allocator) RestNeed(p *forecast.Pool) rest.Need {
	// Brief requests run alone, on instances beside the lanes.
	const briefShare = 1.15
	if len(p.Instances) == 0 {
		return rest.Need{}
	}
	d := &a.ladder
	// With every peer lost, guests go and work that can wait does. Flexible work must fit in its first pool, and where it is now.
	homebound := d.each(func(l *lever) float64 { return boolUse(l.fine || l.inEveryCut) })
	degraded := d.greater(homebound, d.only(a.chosen.uses, degrades))
	return rest.Need{
		Own:    max(p.SteadyFewest(d.pull(homebound).Moves), p.SteadyFewest(d.pull(degraded).Moves)) + float64(p.Pinned),
		Cached: cachingInstances(p),
		Here:   p.SteadyFewest(a.chosen.Moves) + float64(p.Pinned),
		Cut:    p.SteadyFewest(a.inDeepestCut().Moves) + float64(p.Pinned),
		Paced:  briefShare * float64(a.Lanes[p.ID].Least),
	}
}

// cachingInstances is how many instances a pool of long contexts keeps awake for what they and their hosts have cached.
// A machine that rests takes its part of the cache with it, and the turns that then miss need more instances than their work does now.
// That shows only minutes later, too late to undo. So the turns that are tied to their homes keep more than their share of the pool,
// and a tier keeps tierShare, which is about as far as one mix of agents has been tried (journal/resting-machines.md).
func cachingInstances(p *forecast.Pool) float64 {
	const tiedWeight, tierShare = 1.25, 0.5
	share := min(tiedWeight*p.Tied.WorkShare, 1)
	if p.Priced && p.Near.Share > 0 {
		share = max(share, tierShare)
	}
	return share * float64(len(p.Instances)+p.Rest.Out)
}

func boolUse(pulled bool) float64 {
	if pulled {
		return 1
	}
	return 0
}
