package place

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A pool's prefill workers are searched as a pool of their own. They have the prefix caches, so homes and openings lead there.

// Decoder describes the instance for which a prefill worker is sought. A context is of use only to the very weights that made it.
type Decoder struct {
	Pool     fleet.Pool
	Model    string
	Revision string
}

// pairWorkers gives each pool its prefill workers, after a change of the roster.
func (p *Placer) pairWorkers() {
	for _, served := range p.pools {
		served.workers, served.workerSpecs = nil, nil
		workers := p.poolNamed(served.name.Workers())
		for _, i := range workers.instances {
			served.workers = workers
			if !served.hasWorkersFor(i.spec) {
				served.workerSpecs = append(served.workerSpecs, i.spec)
			}
		}
	}
}

func (p *pool) hasWorkersFor(spec *plan.Instance) bool {
	return slices.ContainsFunc(p.workerSpecs, func(w *plan.Instance) bool {
		return w.Model == spec.Model && fleet.Continues(w.Revision, spec.Revision)
	})
}

// readers is the pool whose instances read and cache this one's prompts.
func (p *pool) readers() *pool {
	if p.workers != nil {
		return p.workers
	}
	return p
}
