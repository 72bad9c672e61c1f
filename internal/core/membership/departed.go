package membership

import (
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// maxDeparted bounds Record.Departed. Beyond it the oldest is forgotten.
const maxDeparted = 1000

// workers has an entry for each kind of prefill worker that the gate has.
func (g *Gate) workers() (workers []plan.DepartedWorker) {
	for i := range g.Instances {
		in := &g.Instances[i]
		worker := plan.DepartedWorker{Gate: g.Name, Engines: g.Engines, Pool: in.Pool, Model: in.Model, Revision: in.Revision}
		if in.Pool.Prefills() && !slices.Contains(workers, worker) {
			workers = append(workers, worker)
		}
	}
	return workers
}

// noteDeparted adds workers, and forgets those that can be asked again, since a gate of the same name or engines has a worker in that pool.
func (r *Record) noteDeparted(at time.Time, workers []plan.DepartedWorker) {
	if len(r.Departed)+len(workers) == 0 {
		return
	}
	departed := slices.Clone(r.Departed)
	for _, worker := range workers {
		worker.LeftAtMS = at.UnixMilli()
		departed = append(departed, worker)
	}
	listed := map[plan.DepartedWorker]bool{}
	for i := range r.Gates {
		for _, worker := range r.Gates[i].workers() {
			listed[plan.DepartedWorker{Gate: worker.Gate, Pool: worker.Pool}] = true
			listed[plan.DepartedWorker{Engines: worker.Engines, Pool: worker.Pool}] = worker.Engines != 0
		}
	}
	departed = slices.DeleteFunc(departed, func(worker plan.DepartedWorker) bool {
		return listed[plan.DepartedWorker{Gate: worker.Gate, Pool: worker.Pool}] || listed[plan.DepartedWorker{Engines: worker.Engines, Pool: worker.Pool}]
	})
	r.Departed = departed[max(len(departed)-maxDeparted, 0):]
}
