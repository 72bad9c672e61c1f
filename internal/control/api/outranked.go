package api

import (
	"fmt"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Controllers that were all restored cannot tell from each other that they have lost anything. But running nodes
// hold a plan of a later leader, so they take none of theirs, and may be holding a cut that the backup lacks.

// heldFor outlasts the time between a node's reports.
const heldFor = 5 * time.Second

// heldPlan is the latest plan that a node has reported lately.
type heldPlan struct {
	mu      sync.Mutex
	version plan.Version
	node    string
	heardAt time.Time
}

func (h *heldPlan) note(node string, version plan.Version) {
	version = plan.Version{Epoch: version.Epoch, Term: version.Term}
	h.mu.Lock()
	defer h.mu.Unlock()
	if version.Compare(h.version) >= 0 || time.Since(h.heardAt) > heldFor {
		h.version, h.node, h.heardAt = version, node, time.Now()
	}
}

// outranked returns an error while this controller leads, and a node holds a later leader's plan.
// One that has just been deposed may see that too, but it can neither record nor answer anything.
func (s *Server) outranked() error {
	lead, leading := s.cfg.Ledger.Leading()
	h := &s.held
	h.mu.Lock()
	defer h.mu.Unlock()
	if !leading || time.Since(h.heardAt) > heldFor || h.version.Compare(plan.Version{Epoch: lead.Epoch, Term: lead.Term}) <= 0 {
		return nil
	}
	return fmt.Errorf("%s holds a plan that is newer than the controllers' data, as after a restore, and takes none of theirs: "+
		"commands may be missing, and no change is taken until you run `ebbgate recover`", h.node)
}
