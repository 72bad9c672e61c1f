package planner

import (
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func (p *Planner) leasePool(pool *pool) *lease.Pool {
	seen := &lease.Pool{Name: pool.name, Members: p.roster.Members, Role: func(member, index int) plan.Role {
		return p.machines[member].instances[index].Role
	}}
	if pool.revisions != nil {
		seen.Weights = pool.revisions.Weights
	}
	return seen
}

// matchDemand says, for a peer's operator, why this site's routers would decline some of a demand. roomShare is the part of the pool's room
// that the demand could use, and 0 if it is to get none.
// A rare class costs only a warning. Otherwise its first request could end a lease in the middle of a cut.
func (p *Planner) matchDemand(demand *lease.Demand) (mismatch string, roomShare float64) {
	const rareShare = 0.05
	pool, whole := p.poolNamed(demand.Pool), lease.Terms{Pool: demand.Pool, Models: demand.Models}
	if pool == nil {
		return whole.Lack(nil), 0
	}
	lendable := p.leasePool(pool).Lendable()
	if lack := whole.Lack(lendable); lack != "" || len(demand.Classes) == 0 {
		return lack, p.servingShare(pool, &whole)
	}
	var served, crowding float64
	for terms, share := range demand.Terms {
		if why := terms.Mismatch(p.classes.Named(terms.Class), lendable); why != "" {
			mismatch = why
		} else if serving := p.servingShare(pool, &terms); serving > 0 { // otherwise only a canary could serve it
			served, crowding = served+share, crowding+share/serving
		}
	}
	if served > 1-rareShare {
		return mismatch, served / crowding
	}
	return mismatch, 0
}

// servingShare is the share of a pool's steered instances that meet a peer's terms. Only those take its requests,
// and the site's own work does not make way on them, so they have only that share of the pool's room.
func (p *Planner) servingShare(pool *pool, terms *lease.Terms) float64 {
	var serving, all float64
	for m, machine := range p.machines {
		for index, i := range machine.instances {
			if i.pool == pool && !i.cordoned && !pool.revisions.isCanary(i) {
				serving, all = serving+boolShare(terms.MetBy(&p.roster.Members[m].Instances[index])), all+1
			}
		}
	}
	return numeric.Ratio(serving, all)
}
