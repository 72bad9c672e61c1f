package place

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Work that its lane cannot take, and answers that have lost their machine, must not each wake an instance. All routers put a pool's
// instances in the same order, by what more work on them costs. A request goes down that order, and asks one instance at random
// from each band of it. So the cheapest fill first, and routers spread over a band instead of all asking the same instance.

// bands sizes those bands: the first of each cost is firstShare of the pool, and each is wider by growth times those before it.
// A search has at least hurryS for the busy instances, and at least hurryS more for the empty ones, before it skips to its last resorts.
type bands struct{ firstShare, growth, hurryS float64 }

var (
	// A new request has little time. It passes 400 busy instances of a thousand in about 25 proposals, or 6 rounds.
	newBands = bands{0.0025, 0.15, 0.06}
	// Recoveries come by the hundred, and have seconds. They take about 35, and leave fewer instances part full.
	recoveryBands = bands{0.005, 0.05, 0.25}
)

// A request that is about to be late leaves emptyTrips round trips for finding an empty instance, and has up to hurryTrips for that.
const emptyTrips, hurryTrips = 2, 2.5

// busyS is how long the search may ask busy instances. A slow search does not show that they are full, so a new request
// leaves them only when it would otherwise be late.
func (s *Search) busyS(size bands) float64 {
	if s.request.Recovery != nil {
		return size.hurryS
	}
	return max(s.request.SpareS-emptyTrips*s.request.RoundTripS, size.hurryS)
}

// cost ranks an instance by how much longer more work would keep it busy.
type cost uint8

const (
	// listedBusy is for those that the plan expects to be busy longest, though they take no lingering work.
	listedBusy cost = iota
	staysOpen
	busy
	empty
	// otherRevision is for those of canaries, the open ones first.
	otherRevision
	// capped is for those on a feed that is at its ceiling.
	capped
)

// position is how far down the order a search has got.
type position struct {
	cost   cost
	passed int
}

// Packs reports whether the pool is in a cut, or prepared for one. Recoveries then queue on busy instances, up to their deadlines.
func (p *Placer) Packs(nowS float64, pool fleet.Pool) bool {
	return p.held.CommandID(nowS) != "" || p.lanesOf(nowS, p.poolNamed(pool)).terms != nil
}

// overflowOf lists the instances to overflow onto, by their cost.
func (p *Placer) overflowOf(nowS float64, pool *pool) [][]*instance {
	l := p.lanesOf(nowS, pool)
	if l.overflow != nil || l.plan == nil || l.plan.Numbering != p.roster.Numbering {
		return l.overflow
	}
	var listed []*instance
	for _, slot := range l.plan.Pools[pool.name].Overflow {
		if int(slot) < len(p.bySlot) && p.bySlot[slot] != nil {
			listed = append(listed, p.bySlot[slot])
		}
	}
	l.overflow = [][]*instance{listed}
	if p.Packs(nowS, pool.name) || l.anyCapped {
		l.overflow = p.byCost(nowS, pool, listed)
	}
	return l.overflow
}

// byCost orders the whole pool. It goes by the controllers' loads, and not by this router's own, so that all routers agree.
func (p *Placer) byCost(nowS float64, pool *pool, listed []*instance) [][]*instance {
	type priced struct {
		*instance
		cost cost
		// within orders instances of one cost.
		within float32
	}
	places := make(map[*instance]int, len(listed))
	for at, i := range listed {
		places[i] = at
	}
	all := make([]priced, 0, len(pool.instances))
	for _, i := range pool.instances {
		var load plan.Load
		if int(i.slot) < len(p.loads) {
			load = p.loads[i.slot]
		}
		at, isListed := places[i]
		role := p.role(nowS, i)
		switch {
		case role == plan.Out || role == plan.Barred:
		case role == plan.Capped:
			all = append(all, priced{i, capped, i.rank - float32(load)})
		case i.canary != 0:
			all = append(all, priced{i, otherRevision, i.rank - float32(role)})
		case role == plan.Open || role == plan.Heavy:
			all = append(all, priced{i, staysOpen, i.rank})
		case load > 0 && role == plan.Batch: // one long answer would keep it from emptying in a cut
			all = append(all, priced{i, busy, i.rank})
		case load > 0 && isListed:
			all = append(all, priced{i, listedBusy, float32(at)})
		case load > 0:
			all = append(all, priced{i, busy, i.rank - float32(load)})
		default: // by rank, which unlike the plan's list is the same in the next plan
			all = append(all, priced{i, empty, i.rank})
		}
	}
	slices.SortFunc(all, func(a, b priced) int { return cmp.Or(cmp.Compare(a.cost, b.cost), cmp.Compare(a.within, b.within)) })
	order := make([][]*instance, capped+1)
	for _, i := range all {
		order[i.cost] = append(order[i.cost], i.instance)
	}
	return order
}

// overflow draws from the next band that has a usable instance, and returns nil after the last.
func (s *Search) overflow(nowS float64) *instance {
	if s.shortened(nowS) {
		s.overflowed.cost = max(s.overflowed.cost, busy)
		return nil
	}
	order, size := s.placer.overflowOf(nowS, s.pool), newBands
	if s.request.Recovery != nil {
		size = recoveryBands
	}
	if s.inSurge() {
		order = s.surgeOrder(nowS, order)
	}
	switch {
	case s.hurriedS == 0 && nowS > s.beganS+s.busyS(size): // the empty instances have their turn in order, however late that comes
		s.hurriedS = nowS
	case s.hurriedS > 0 && nowS > s.hurriedS+max(size.hurryS, hurryTrips*s.request.RoundTripS):
		return nil
	}
	if s.hurriedS > 0 && s.overflowed.cost < empty {
		s.overflowed, s.doubtsRooms = position{cost: empty}, true
	}
	first := max(int(size.firstShare*float64(len(s.pool.instances))), 1)
	for at := &s.overflowed; int(at.cost) < len(order); {
		if at.cost >= empty && len(order[at.cost]) > 0 && s.needTokens > 0 && !s.doubtsRooms { // the busy ones have a second pass first
			s.doubtsRooms, *at = true, position{}
		}
		rest := order[at.cost][min(at.passed, len(order[at.cost])):]
		if len(rest) == 0 {
			*at = position{cost: at.cost + 1}
			continue
		}
		width := first + int(size.growth*float64(at.passed))
		if len(rest) < width+first { // a few left over would each be asked by too many
			width = len(rest)
		}
		at.passed += width
		if chosen := s.fromWindow(nowS, rest[:width], width); chosen != nil {
			return chosen
		}
	}
	return nil
}
