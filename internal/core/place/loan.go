package place

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/campus"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// The plan packs the whole site, so it holds only if each window is about as full as the site. A busy router, or too few routers, would
// fill their windows and wake instances while others stood idle. So a pool that is fuller here than at the site borrows distant
// instances. Lanes, prices and the order of overflow then treat those as the window's own.

const (
	// A pool is hot if its load is over hotFactor times what the site's mean for each role would give, plus hotSlack an instance.
	hotFactor, hotSlack = 1.05, 0.5
	// With each plan a hot pool doubles its loan, from firstLoan up to its window's size, and any other gives back returnedShare.
	firstLoan, returnedShare = 32, 0.02
	// Each plan, it also changes up to changedShare of them for others, if they have filled. More would be more dials.
	changedShare = 1.0 / 16
)

// loan describes the last of a pool's instances, which are not of the placer's window.
type loan struct {
	count int
	hot   bool
}

// roleLoads sums the loads of some instances, by their roles.
type roleLoads [plan.Resting + 1]struct{ count, load int }

func (r *roleLoads) add(p *Placer, slot plan.Slot) {
	if roles := p.held.Plan.Roles; int(slot) < len(roles) && int(roles[slot]) < len(r) && lends(roles[slot]) {
		r[roles[slot]].count++
		r[roles[slot]].load += int(p.plannedLoad(slot))
	}
}

func (r *roleLoads) mean(role plan.Role) float64 {
	return float64(r[role].load) / float64(max(r[role].count, 1))
}

func lends(role plan.Role) bool {
	return role != plan.Out && role != plan.Barred && role != plan.Resting && role != plan.Capped
}

// hotBeside reports whether some instances are fuller than the site's, or too few of them take work.
func (r *roleLoads) hotBeside(site *roleLoads) bool {
	var load, due float64
	count, siteCount := 0, 0
	for role := range r {
		load += float64(r[role].load)
		due += float64(r[role].count) * (hotFactor*site.mean(plan.Role(role)) + hotSlack)
		count, siteCount = count+r[role].count, siteCount+site[role].count
	}
	return load > due || count < min(siteCount, firstLoan)/4
}

// borrow brings a pool's loan up to date with the plan. With no fresh plan and loads, it stays as it is.
func (p *Placer) borrow(nowS float64, pool *pool) {
	if !p.distant.index.Large() {
		return
	}
	seats, own := p.distant.index.Seats(pool.name), len(pool.instances)-pool.loan.count
	if len(seats) == own || p.held.Unsteered(nowS) || p.held.Plan.Numbering != p.roster.Numbering || nowS-p.loadsAtS > plan.StaleS {
		return
	}
	var site, near roleLoads
	for _, seat := range seats {
		site.add(p, seat.Slot)
	}
	for _, slot := range pool.slots[:own] {
		near.add(p, slot)
	}
	wanted := int(float64(pool.loan.count) * (1 - returnedShare))
	if pool.loan.hot = near.hotBeside(&site); pool.loan.hot {
		wanted = max(min(2*pool.loan.count, own), firstLoan)
	}
	changes := int(changedShare*float64(pool.loan.count)) + 1
	for at := len(pool.instances) - 1; at >= own; at-- {
		i := pool.instances[at]
		role := p.role(nowS, i)
		filled := pool.loan.hot && changes > 0 && (!lends(role) || float64(p.plannedLoad(i.slot)) > near.mean(role))
		if filled || pool.loan.count > wanted {
			changes--
			p.giveBack(pool, at)
		}
	}
	for draws := 2 * (wanted - pool.loan.count); draws > 0 && pool.loan.count < wanted; draws-- {
		p.takeOnLoan(nowS, pool, seats[p.random.IntN(len(seats))])
	}
}

func (p *Placer) takeOnLoan(nowS float64, pool *pool, seat campus.Seat) {
	if p.bySlot[seat.Slot] != nil || !lends(p.held.Role(nowS, p.roster.Numbering, seat.Slot)) {
		return
	}
	p.bySlot[seat.Slot] = p.instanceIn(seat)
	pool.add(p.bySlot[seat.Slot])
	pool.loan.count++
}

// giveBack moves the pool's last instance to the place of the one that it drops.
func (p *Placer) giveBack(pool *pool, at int) {
	last := len(pool.instances) - 1
	p.bySlot[pool.slots[at]] = nil
	pool.instances[at], pool.slots[at], pool.hashes[at] = pool.instances[last], pool.slots[last], pool.hashes[last]
	pool.instances, pool.slots, pool.hashes = slices.Delete(pool.instances, last, last+1), pool.slots[:last], pool.hashes[:last]
	pool.loan.count--
}

// loans lists the places of all the borrowed instances, which outlast a roster.
func (p *Placer) loans() (borrowed []*instance) {
	for _, pool := range p.pools {
		borrowed = append(borrowed, pool.instances[len(pool.instances)-pool.loan.count:]...)
	}
	return borrowed
}

// renewLoans borrows again, from a new roster, what was borrowed from the last.
func (p *Placer) renewLoans(borrowed []*instance) {
	for _, before := range borrowed {
		member := p.distant.index.Named(before.member.Name)
		if member != nil && before.index < len(member.Instances) && p.distant.index.Large() {
			seat := campus.Seat{Member: member, Slot: member.FirstSlot + plan.Slot(before.index)}
			if pool := p.poolNamed(seat.Spec().Pool); len(pool.instances) > 0 {
				p.takeOnLoan(p.held.MadeAtS, pool, seat)
			}
		}
	}
}
