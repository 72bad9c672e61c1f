package virtual

import (
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// countSearch adds to what finding room has cost the request. The searches that follow a failed run are left out.
func (r *request) countSearch(add func(*record.Search)) {
	if !r.placed {
		add(&r.Search)
	}
}

// countCommit ends the count, as the request's first commit leaves for an instance.
func (r *request) countCommit(to *instance) {
	m := to.machine
	role := m.held.Role(r.world.nowS, m.seat.Numbering, m.seat.FirstSlot+plan.Slot(to.position))
	r.countSearch(func(s *record.Search) { s.Woke = (role == plan.Closed || role == plan.Capped) && len(to.runs) == 0 })
	r.placed = true
}
