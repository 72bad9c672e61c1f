package allocate

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// The forecast's fewest instances carry the work on average. Whether routers can find the room on them shows only in gates' declines.
// So under a limit, a pool whose gates decline often gets more than its fewest, out of the power that the aim leaves and that of work
// which can wait. The limit comes first: headroom is given up before the aim is, no harsher lever is pulled for it, and no offer
// counts on it. Only a pool that draws more than forecast even so loses some of its offer (forecast.PastErrors' LooseShare).
// See journal/finding-room.md.

const (
	// aimedDeclines is how many declines a pool may have for each admission.
	aimedDeclines = 0.5
	// Work that can wait pays for boughtShare of it. The fine lever is set for the worst end of a hold, which usually leaves the rest to spare.
	boughtShare = 0.5
	// Headroom is at most mostHeadroom. With e times the aimed declines, it would rise by 1 in headroomS.
	mostHeadroom, headroomS = 0.4, 50.0
)

// followDeclines turns each pool's Headroom loop. It goes by the limits of the last plan.
func (a *Allocator) followDeclines() {
	limited := a.Command.InForce
	for _, limit := range a.Limits {
		limited = limited || limit.Binds || len(limit.Needs) > 0
	}
	for _, p := range a.f.Pools {
		excess := -1.0
		if limited {
			excess = numeric.Clamp(math.Log(p.DeclinesPerAdmission/aimedDeclines), -1, 2)
		}
		l := &a.Lanes[p.ID]
		l.Headroom = numeric.Clamp(l.Headroom+excess*a.f.ElapsedS/headroomS, 0, mostHeadroom)
	}
}

// headroomOf is how many instances a pool should have beyond its fewest.
func (a *Allocator) headroomOf(pool int, fewest forecast.Allocation) int {
	return int(a.Lanes[pool].Headroom * float64(fewest.Busy[pool]))
}

// withHeadroom returns the fewest instances with their headroom, but no more than most has, and what that adds to power.
func (a *Allocator) withHeadroom(fewest, most forecast.Allocation) (roomy forecast.Allocation, addedKW float64) {
	roomy = fewest
	roomy.Busy = slices.Clone(fewest.Busy)
	for id, busy := range fewest.Busy {
		added := min(a.headroomOf(id, fewest), max(most.Busy[id]-busy, 0))
		roomy.Busy[id] += added
		addedKW += float64(added) * a.f.Pools[id].WakeW() / 1000
	}
	return roomy, addedKW
}

// headroomKW is the power of the headroom that the last plan's fewest instances should have.
func (a *Allocator) headroomKW() float64 {
	_, kw := a.withHeadroom(a.fewest, a.ready.Allocation)
	return kw
}

// packWithHeadroom is pack for the next moment, but gives the pools their headroom before it shares out the rest.
func (a *Allocator) packWithHeadroom(least, most forecast.Allocation, mostKW float64) forecast.Allocation {
	if roomy, addedKW := a.withHeadroom(least, most); addedKW > 0 {
		if a.f.Power(roomy, forecast.Soon).Mean <= mostKW {
			least = roomy
		} else {
			most = roomy
		}
	}
	return a.pack(least, most, forecast.Soon, mostKW)
}

// buyHeadroom pulls the fine lever further than in uses, as far as pays for the headroom under some limits.
func (a *Allocator) buyHeadroom(uses Uses, limits []Limit, aimKW float64) Uses {
	d, headroomKW := &a.ladder, a.headroomKW()
	fine := d.pulled(d.most, isFine)
	if headroomKW == 0 || fine == nil || uses.of(fine) >= d.most.of(fine) || !slices.ContainsFunc(limits, func(l Limit) bool { return l.may(fine) }) {
		return uses
	}
	// While a cut's deadline can still be helped, declines come from the drain and say little of the hold.
	if slices.ContainsFunc(limits, func(l Limit) bool { return l.cut != nil && l.cut.deadlineS > 0 }) {
		return uses
	}
	return d.leastFine(fine, uses.of(fine), uses.with(fine, d.most.of(fine)), func(o option) bool {
		return o.holds(aimKW-boughtShare*headroomKW, fineDeviations) && !slices.ContainsFunc(limits, func(l Limit) bool {
			if l.fits == nil {
				return false
			}
			roomy, _ := a.withHeadroom(d.fewest(o.uses), a.ready.Allocation)
			return !l.fits(roomy)
		})
	})
}
