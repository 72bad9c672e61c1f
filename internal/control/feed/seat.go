package feed

import "github.com/ebbgate/ebbgate/internal/core/plan"

// A leader may die before its successor has the roster that admitted a gate, and the successor may then give that
// gate's slots to another. A gate that gets plans only from other gates is told of no new seat.

// lineage is a roster, and the leader that planned by it.
type lineage struct {
	epoch, term uint64
	roster      digest
}

// checkSeat follows the taking of a plan by a view. If a gate's seat may be wrong for it, the gate follows no role,
// and so takes what routers send it. told is set if a seat came with the plan.
func (h *holder) checkSeat(view *View, signed *outline, told bool) {
	version := signed.Plan.Version
	if view.Seat == (plan.Seat{}) || view.Held.Version() != version {
		return
	}
	if told || h.seatedIn.roster == signed.Roster || h.seatedIn.epoch == version.Epoch && h.seatedIn.term == version.Term {
		h.seatedIn = lineage{version.Epoch, version.Term, signed.Roster}
		return
	}
	view.Held.Plan = view.Held.Plan.With(plan.Excerpt{}, nil)
}
