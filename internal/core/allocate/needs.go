package allocate

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
)

// pullLevers returns a tier's use of the levers for this plan. It is never under floor, the use of the tiers before it.
// A lever is pulled at once as far as any limit needs, and is let go no faster than its undoS allows.
func (a *Allocator) pullLevers(s *Steering, limits []Limit, floor Uses, aimKW float64) Uses {
	d, lifting := &a.ladder, releaseOf(limits)
	var needed Uses
	for _, limit := range limits {
		a.track(limit.ID, func(tracking *Tracking) {
			tracking.LevelKW, tracking.AimKW = limit.KW(a.f.NowS), limit.aimKW(a.f.NowS, s.Noise)
			tracking.Needs, tracking.LacksRoom = a.needs(&limit, tracking.AimKW)
			needed = d.greater(needed, a.granted(&limit, tracking.Needs))
		})
	}
	if lifting != nil { // a release pulls no lever further, except the fine one: work that can wait may come in a burst
		needed = d.each(func(l *lever) float64 {
			if l.fine {
				return needed.of(l)
			}
			return min(needed.of(l), s.Uses.of(l))
		})
	}
	a.endBriefUse(s, needed)
	uses := d.each(func(l *lever) float64 {
		if !slices.ContainsFunc(limits, func(limit Limit) bool { return limit.may(l) }) {
			return floor.of(l)
		}
		use := min(max(needed.of(l), s.Uses.of(l)-1/l.undoS*a.f.ElapsedS), d.most.of(l))
		if lifting != nil && l.mostInRelease != nil {
			use = min(use, l.mostInRelease(lifting))
		}
		return max(use, floor.of(l))
	})
	if s.Arrived && lifting == nil { // work that can wait then takes up the power that a slower lever leaves while it is let go
		uses = d.greater(a.refine(uses, needed, limits, aimKW), floor)
	}
	if lifting == nil {
		uses = a.buyHeadroom(uses, limits, aimKW)
	}
	return uses
}

// needs is the least use of the levers that one limit needs, and whether more room at other sites would help it.
func (a *Allocator) needs(limit *Limit, aimKW float64) (uses Uses, lacksRoom bool) {
	deviations := forecast.HoldDeviations
	if limit.byMean {
		deviations = 0
	}
	holds := func(o option) bool {
		return o.holds(aimKW, deviations) && (limit.fits == nil || limit.fits(a.ladder.fewest(o.uses)))
	}
	if limit.cut == nil {
		return a.ladder.mildest(limit.may, holds)
	}
	uses, lacksRoom = a.cutNeeds(limit.cut, limit.may, holds)
	for _, l := range a.ladder.levers {
		if l.inEveryCut && !limit.cut.ceiling {
			uses = uses.with(l, 1)
		}
	}
	return uses, lacksRoom
}

// granted is as much of a limit's needs as it may pull.
func (a *Allocator) granted(limit *Limit, needs Uses) Uses {
	if limit.onlyKeeps == nil {
		return needs
	}
	return a.ladder.each(func(l *lever) float64 {
		if limit.onlyKeeps(l) {
			return min(needs.of(l), a.chosen.uses.of(l))
		}
		return needs.of(l)
	})
}

// cutNeeds is needs for a command. The cut must also be firm by its deadline, and should bear the loss of racks.
func (a *Allocator) cutNeeds(c *cut, may leverSet, holds func(option) bool) (uses Uses, lacksRoom bool) {
	// Racks share power and switches, so keptShare of the cut should outlast the loss of lostRacks.
	const lostRacks, keptShare = 2, 0.85
	d := &a.ladder
	meets := func(o option) bool {
		tooSlow := o.actS() >= forecast.DeadlineS // the deadline is lost by then, and such a lever serves only the hold
		return (c.deadlineS == 0 || tooSlow || o.FirmKW(c.baselineKW, c.deadlineS, 0) >= c.kw) && holds(o)
	}
	// The unused part of a fine lever is reserve enough, since it can be pulled as soon as a rack is lost.
	if fine := d.pulled(d.most, isFine); fine != nil {
		if uses, lacksRoom = d.mildest(may, meets); (1-uses.of(fine))*d.fineSpanKW(fine) > max((1-keptShare)*c.kw, 0) {
			return uses, lacksRoom
		}
	}
	// At a site where no lever has a reserveUse, none is pulled for the reserve: work that is sent away can be lost with its site.
	return d.mildest(may, func(o option) bool {
		reserveLeft := d.pulled(d.most, func(l *lever) bool { return o.uses.of(l) < l.reserveUse }) != nil
		return meets(o) && (!reserveLeft || o.worstHeld().Mean+lostRacks*o.RackLossKW <= c.baselineKW-keptShare*c.kw)
	})
}

// refine lowers the fine lever in uses to what its smaller margin allows, if the limits need no harsher lever.
// An option looks half a minute ahead, when cooling has followed further and every closed instance has emptied. That moment
// never comes, so the tightest packing must also meet the aim now.
func (a *Allocator) refine(uses, needed Uses, limits []Limit, aimKW float64) Uses {
	d := &a.ladder
	fine := d.pulled(uses, isFine)
	if fine == nil || d.pulled(needed, func(l *lever) bool { return l.harm > fine.harm && cuts(l) }) != nil {
		return uses
	}
	return d.leastFine(fine, 0, uses, func(o option) bool {
		if !o.holds(aimKW, fineDeviations) {
			return false
		}
		fewest := d.fewest(o.uses)
		return a.f.Power(fewest, forecast.Soon).Mean <= aimKW && !slices.ContainsFunc(limits, func(l Limit) bool { return l.fits != nil && !l.fits(fewest) })
	})
}

// endBriefUse lets go of a lever that degrades answers, once the limits have done without it for as long as they needed it.
// One huge prompt can pull such a lever in full at a small site, and its undoS would keep it pulled for most of a minute.
func (a *Allocator) endBriefUse(s *Steering, needed Uses) {
	if l := a.ladder.pulled(needed, degrades); l != nil {
		s.DegradedS = min(s.DegradedS+a.f.ElapsedS, l.undoS)
	} else if s.DegradedS = max(s.DegradedS-a.f.ElapsedS, 0); s.DegradedS == 0 {
		s.Uses = a.ladder.only(s.Uses, func(l *lever) bool { return !l.Degrades })
	}
}
