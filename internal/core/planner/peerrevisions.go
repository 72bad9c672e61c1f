package planner

import (
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// servingShare is the share of a pool's steered instances whose revision a peer also has. Only those take its requests,
// and the site's own work does not make way on them, so they have only that share of the pool's room.
func (p *Planner) servingShare(pool *pool, demand *lease.Demand) float64 {
	var serving, all float64
	for m := range p.roster.Members {
		member := &p.roster.Members[m]
		for index := range member.Instances {
			spec := &member.Instances[index]
			if spec.Pool != pool.name || pool.revisions != nil && pool.revisions.bySlot[member.FirstSlot+plan.Slot(index)] != nil {
				continue
			}
			serving += boolShare(demand.Serves([]lease.Model{{Name: spec.Model, Revision: spec.Revision}}))
			all++
		}
	}
	return numeric.Ratio(serving, all)
}
