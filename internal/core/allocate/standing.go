package allocate

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
)

// Standing follows the limits that are no command on the whole site: its LimitKW, and the feeds' ceilings.
// What they leave is normal operation, so a cut's baseline is measured under them, and its release climbs only as far as they allow.
type Standing struct {
	// Uses is how far the levers are pulled, for those limits or ahead of a cut.
	Uses Uses
	// NoiseKW is the standard deviation of power at LimitKW, and Binds is set while that limit holds the site back.
	NoiseKW float64
	Binds   bool
	// LacksRoom is set while the limits could use more room at other sites than is leased.
	LacksRoom bool
	// DowngradeS rises while the limits need the Downgrade lever, and falls while they do not.
	DowngradeS float64
}

// StandingKW is the facility power to aim for under LimitKW. It is infinite if the site has none.
func (a *Allocator) StandingKW() float64 {
	if a.LimitKW == 0 {
		return math.Inf(1)
	}
	// A ceiling is kept if no 10 s mean passes it by overShare. A noisy site uses that before it leaves over mostSpareShare unused.
	const overShare, mostSpareShare = 0.01, 0.015
	marginKW := forecast.MomentDeviations * a.Standing.NoiseKW
	return a.LimitKW - a.f.Site.UnconfirmedKW - min(marginKW, max(marginKW-overShare*a.LimitKW, mostSpareShare*a.LimitKW))
}

// keepsLimit reports whether an option is enough for LimitKW. While traffic is new, the forecast's margins are wide enough to pull
// every lever at a site that is well within its limit. So only its mean counts then.
func (a *Allocator) keepsLimit(o option) bool {
	return o.holds(a.StandingKW()) || a.f.TrafficAgeS < forecast.HeldFromS && o.worstHeld().Mean <= a.StandingKW()
}

// endBriefDowngrade lets go of that lever once the limits have done without it for as long as they needed it.
// One huge prompt can pull it in full at a small site, and it would otherwise take most of a minute to ease.
func (a *Allocator) endBriefDowngrade(needed Uses) {
	s := &a.Standing
	if needed[Downgrade] > 0 {
		s.DowngradeS = min(s.DowngradeS+a.f.ElapsedS, 1/a.levers[Downgrade].easePerS())
	} else if s.DowngradeS = max(s.DowngradeS-a.f.ElapsedS, 0); s.DowngradeS == 0 {
		s.Uses[Downgrade] = 0
	}
}

// keepStanding lowers the ready allocation as far as those limits need.
func (a *Allocator) keepStanding() forecast.Allocation {
	f, s := a.f, &a.Standing
	if a.LimitKW == 0 && !slices.ContainsFunc(f.Pools, func(p *forecast.Pool) bool { return p.Capped > 0 }) {
		*s = Standing{Uses: a.aheadUses()}
		return a.ready
	}
	targetKW, leavesRoom := a.StandingKW(), a.leavesRoom()
	needed, lacksRoom := a.mildestWithNearby(func(o option) bool { return a.keepsLimit(o) && leavesRoom(o) })
	s.LacksRoom = lacksRoom
	a.endBriefDowngrade(needed)
	s.Uses = a.follow(s.Uses, needed).atLeast(a.aheadUses())
	// Work that waits takes up the power that Downgrade leaves while that lets go.
	if s.Uses[Wait] > 0 && needed.movesNothing() {
		s.Uses = a.leastWait(Uses{}, s.Uses, func(o option) bool { return o.holdsByWaiting(targetKW) && leavesRoom(o) })
	}
	a.fewest = f.Fewest(a.moves(s.Uses), 0)

	most := a.each(func(p *forecast.Pool) int { return min(a.ready.Busy[p.ID], p.Uncapped()) })
	most.Moves = a.ready.Moves
	if s.Uses != a.aheadUses() || !slices.Equal(most.Busy, a.ready.Busy) {
		most = between(a.fewest, most, 1)
	}
	s.Binds = f.Power(most, forecast.Soon).Mean > targetKW
	if s.Binds {
		most = a.pack(a.fewest, most, forecast.Soon, targetKW)
	}
	s.NoiseKW = f.NoiseKW(most)
	return most
}
