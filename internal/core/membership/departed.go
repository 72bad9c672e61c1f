package membership

import (
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// maxDeparted bounds Record.Departed. Beyond it the oldest is forgotten.
const maxDeparted = 1000

// workers has an entry for each of the gate's prefill workers.
func (g *Gate) workers() (workers []plan.DepartedWorker) {
	for i := range g.Instances {
		if in := &g.Instances[i]; in.Pool.Prefills() {
			workers = append(workers, plan.DepartedWorker{Gate: g.Name, Engines: g.Engines, Pool: in.Pool, Model: in.Model, Revision: in.Revision})
		}
	}
	return workers
}

// noteDeparted adds workers, and forgets those that can be asked again, since a gate of the same name or engines has as many in that pool.
func (r *Record) noteDeparted(at time.Time, workers []plan.DepartedWorker) {
	if len(r.Departed)+len(workers) == 0 {
		return
	}
	departed := slices.Clone(r.Departed)
	for _, worker := range workers {
		worker.LeftAtMS = at.UnixMilli()
		departed = append(departed, worker)
	}
	left := map[plan.DepartedWorker]int{}
	for _, worker := range departed {
		left[departure(worker)]++
	}
	listed := map[plan.DepartedWorker]int{}
	for i := range r.Gates {
		for _, worker := range r.Gates[i].workers() {
			byName, byEngines := plan.DepartedWorker{Gate: worker.Gate, Pool: worker.Pool}, plan.DepartedWorker{Engines: worker.Engines, Pool: worker.Pool}
			if listed[byName]++; worker.Engines != 0 { // gates that share their engines have the same workers
				listed[byEngines] = max(listed[byEngines], listed[byName])
			}
		}
	}
	departed = slices.DeleteFunc(departed, func(worker plan.DepartedWorker) bool {
		back := max(listed[plan.DepartedWorker{Gate: worker.Gate, Pool: worker.Pool}], listed[plan.DepartedWorker{Engines: worker.Engines, Pool: worker.Pool}])
		return back >= left[departure(worker)]
	})
	r.Departed = departed[max(len(departed)-maxDeparted, 0):]
}

// departure is the same for the workers that left one pool with one gate.
func departure(worker plan.DepartedWorker) plan.DepartedWorker {
	worker.Model, worker.Revision = "", ""
	return worker
}
