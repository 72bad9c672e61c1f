package planner

import "github.com/ebbgate/ebbgate/internal/core/plan"

// Like canaries, prefill workers are not among the allocator's instances. They get their fair part of a feed's power, and it deals out the rest.

// unpowered lists the workers of a pool that the budgets have no power for, and takes the others' from them.
func (p *Planner) unpowered(pool *pool, budgets []asideBudget) (lacking []*instance) {
	for _, i := range pool.workers.all {
		if i.Role != plan.Out && i.Role != plan.Barred && !p.fitsFeeds(i, budgets, true) {
			lacking = append(lacking, i)
		}
	}
	return lacking
}

// capWorkers follows openWorkers. For each open one that it caps, it opens a closed one.
func (p *pool) capWorkers(capped []*instance) {
	owed := 0
	for _, i := range capped {
		if i.Role == plan.Open {
			owed++
		}
		i.Role = plan.Capped
	}
	for _, i := range p.workers.usable {
		if owed > 0 && i.Role == plan.Closed {
			i.Role, owed = plan.Open, owed-1
		}
	}
}
