package allocate

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// tier is a set of limits that are met together. Each tier starts from what the tiers before it have left, and can only lower that.
// The order matters because a cut's baseline is measured under the standing limits, and its release climbs only as far as they allow.
type tier struct {
	// name is its key in State.Tiers.
	name string
	// followsAim is set if power must stay close under the aim, and not merely under it.
	followsAim bool
}

var (
	standingTier = &tier{name: "standing"}
	commandTier  = &tier{name: "commands", followsAim: true}
)

// Steering is what the limits of one tier share, since a lever has only one position and the site only one power.
// It is zero while the tier has no limit.
type Steering struct {
	// Uses is how far the levers are pulled.
	Uses  Uses
	Noise Noise
	// Arrived is set once power has come down to the aim.
	Arrived bool
	Misses  Misses
	// DegradedS rises while the limits need a lever that degrades answers, and falls while they do not.
	DegradedS float64
}

// outcome is an allocation that meets some tiers, with the use of the levers that gives it.
type outcome struct {
	forecast.Allocation
	uses Uses
	trim plan.Trim
	// limits are those of the last of the tiers.
	limits []Limit
}

func (a *Allocator) steering(t *tier) *Steering {
	if a.Tiers[t.name] == nil {
		a.Tiers[t.name] = &Steering{}
	}
	return a.Tiers[t.name]
}

// meet lowers an outcome until it meets a tier's limits. It pulls the mildest levers with which the tightest packing would meet
// them all, and then keeps as many instances busy as their lowest aim allows.
func (a *Allocator) meet(t *tier, limits []Limit, above outcome) outcome {
	s := a.steering(t)
	above.limits = limits
	if len(limits) == 0 {
		*s = Steering{}
		return above
	}
	aimKW := lowestAimKW(limits, a.f.NowS, s.Noise)
	s.Arrived = s.Arrived || a.f.Site.KW <= aimKW
	s.Uses = a.pullLevers(s, limits, above.uses, aimKW)
	a.fewest = a.ladder.fewest(s.Uses)

	met := outcome{Allocation: a.roomiestWith(s.Uses, limits, above), uses: s.Uses, trim: above.trim, limits: limits}
	over := a.f.Power(met.Allocation, forecast.Soon).Mean > aimKW
	for _, limit := range limits {
		a.track(limit.ID, func(tracking *Tracking) { tracking.Binds = over && tracking.AimKW == aimKW })
	}
	if t.followsAim {
		a.followAim(s, &met, above.uses, aimKW)
		return met
	}
	if over { // a site that saves power keeps fewer instances busy than the tightest packing counts
		met.Allocation = a.packWithHeadroom(a.fewest, met.Allocation, aimKW)
	}
	s.Noise.KW = a.f.NoiseKW(met.Allocation)
	return met
}

// roomiestWith is what remains of an outcome's allocation once the levers have a tier's uses, and its limits have capped instances.
func (a *Allocator) roomiestWith(uses Uses, limits []Limit, above outcome) forecast.Allocation {
	most := above.Allocation
	most.Busy = slices.Clone(most.Busy)
	for id, p := range a.f.Pools {
		if a.fewest.Resting != nil {
			most.Busy[id] = min(most.Busy[id], a.fewest.Awake(p))
		}
		for _, limit := range limits {
			if limit.mostBusy != nil {
				most.Busy[id] = min(most.Busy[id], limit.mostBusy(p))
			}
		}
	}
	if uses.equal(above.uses) && slices.Equal(most.Busy, above.Busy) {
		return most
	}
	return between(a.fewest, most, 1)
}

// followAim packs an outcome so that power stays close under its aim. Closing an instance acts over seconds, but waking one acts
// at once. Each plan therefore keeps as many busy as will draw the aim a short horizon ahead, which at first is as few as latency allows.
func (a *Allocator) followAim(s *Steering, met *outcome, floor Uses, aimKW float64) {
	f := a.f
	if f.UnheardS > 0 { // there are no reports to steer by
		met.Allocation = a.fewest
		return
	}
	least, most := a.fewest, met.Allocation
	held := a.pack(least, most, forecast.HorizonAt(forecast.HeldFromS), aimKW)
	s.Noise = Noise{KW: f.NoiseKW(held), PileUpKW: f.PileUpKW(held)}
	trimmer := a.ladder.pulled(s.Uses, trims)
	if trimmer != nil || s.Misses.Moment > 0 {
		// Once the first few long prompts are being read, the trim starts the rest elsewhere, so none pile up.
		s.Noise = Noise{KW: s.Misses.followNoise(f.Site.NowKW-aimKW, s.Noise.KW, a.largestWakeKW(), f.ElapsedS)}
	}
	inForce, soonKW := releaseOf(met.limits) == nil, lowestAimKW(met.limits, f.NowS+f.SoonS, s.Noise)
	if s.Arrived && inForce {
		least, most = a.aroundGroups(least, most, held, soonKW)
	}
	met.Allocation = a.packWithHeadroom(least, most, soonKW)
	if trimmer != nil && inForce {
		met.trim = a.trim(trimmer, s, met.Allocation, floor, aimKW)
	}
}

// releaseOf returns the release of the limit that is being lifted, or nil if none is.
func releaseOf(limits []Limit) *release {
	for at := range limits {
		if limits[at].release != nil {
			return limits[at].release
		}
	}
	return nil
}
