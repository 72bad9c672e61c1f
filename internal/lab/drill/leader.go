package drill

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// leaderWatch learns who leads from the status that the operator reads.
type leaderWatch struct {
	record.Tee // empty: it ignores every other record
	index      atomic.Int64
}

func (w *leaderWatch) Status(status record.Status) {
	var index int64
	if _, err := fmt.Sscanf(status.Leader, "controller-%d", &index); err == nil {
		w.index.Store(index)
	}
}

// last is the controller that most recently led.
func (w *leaderWatch) last() int { return int(w.index.Load()) }

// followsLeader reports whether any of the events depends on who leads.
func (d *drill) followsLeader(events []int) bool {
	return slices.ContainsFunc(events, func(i int) bool {
		return dependsOnLeader(d.Scenario, i)
	})
}

func dependsOnLeader(s *scenario.Scenario, i int) bool {
	return !slices.Equal(s.Nodes(i, 0), s.Nodes(i, 1)) || !slices.Equal(s.Peers(i, 0), s.Peers(i, 1))
}
