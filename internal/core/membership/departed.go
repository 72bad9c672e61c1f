package membership

import (
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// maxDeparted bounds Record.Departed. Beyond it the oldest is forgotten.
const maxDeparted = 1000

// DepartedWorker is a prefill worker whose gate has left. It is kept only so that the entries of 0.7.0 replay as they did.
// The ledger stores its fields under their Go names.
type DepartedWorker struct {
	Gate            string
	Engines         uint64 `json:",omitempty"`
	Pool            fleet.Pool
	Model, Revision string
	LeftAtMS        int64 `json:",omitempty"`
}

// noteDeparted adds workers, and forgets those for which a gate of the same name or engines has a worker in that pool.
func (r *Record) noteDeparted(at time.Time, workers []DepartedWorker) {
	if len(r.Departed)+len(workers) == 0 {
		return
	}
	departed := slices.Clone(r.Departed)
	for _, worker := range workers {
		worker.LeftAtMS = at.UnixMilli()
		departed = append(departed, worker)
	}
	listed := map[DepartedWorker]bool{}
	for _, gate := range r.Gates {
		for _, instance := range gate.Instances {
			if instance.Pool.Prefills() {
				listed[DepartedWorker{Gate: gate.Name, Pool: instance.Pool}] = true
				listed[DepartedWorker{Engines: gate.Engines, Pool: instance.Pool}] = gate.Engines != 0
			}
		}
	}
	departed = slices.DeleteFunc(departed, func(worker DepartedWorker) bool {
		return listed[DepartedWorker{Gate: worker.Gate, Pool: worker.Pool}] || listed[DepartedWorker{Engines: worker.Engines, Pool: worker.Pool}]
	})
	r.Departed = departed[max(len(departed)-maxDeparted, 0):]
}
