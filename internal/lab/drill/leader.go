package drill

import (
	"slices"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// leaderWatch learns who leads from the status that the operator reads.
type leaderWatch struct {
	record.Tee  // empty: it ignores every other record
	controllers []*local.Process
	index       atomic.Int64
}

func (w *leaderWatch) Status(status record.Status) {
	if i := slices.IndexFunc(w.controllers, func(p *local.Process) bool { return p.Name == status.Leader }); i >= 0 {
		w.index.Store(int64(i))
	}
}

// last is the controller that most recently led.
func (w *leaderWatch) last() int { return int(w.index.Load()) }
