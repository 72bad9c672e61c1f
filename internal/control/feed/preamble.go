package feed

import (
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// preamble is what a stream has sent ahead of its next plan. It takes effect only
// together with a plan that it fits, so a stale hub cannot undo a newer roster.
type preamble struct {
	roster *packedRoster
	seat   *plan.Seat
	// detail and loads are kept after their plan, as the bases of the next patches. freshLoads and excerpt last for one
	// plan.
	detail, loads *table
	// patch has yet to be applied to detail. That work is put off, since the plan may turn out to be an old one.
	patch      []byte
	freshLoads bool
	excerpt    *plan.Excerpt
}

func (b *preamble) applyPatch(shared *Shared) (err error) {
	if b.patch != nil {
		b.detail, err = shared.patched(b.detail, b.patch)
		b.patch = nil
	}
	return err
}

// applyTo moves into view whatever fits its plan, and reports whether anything did.
// version and madeAtS are those of the plan that the preamble came with.
func (b *preamble) applyTo(view *View, version plan.Version, madeAtS float64) (changed bool) {
	unheld := b.roster != nil && b.roster.digest != view.roster.name()
	if unheld && view.whole != nil && (b.roster.digest == view.whole.Roster || view.roster == nil) {
		view.setRoster(b.roster)
		changed = true
	}
	newest := version == view.Held.Version()
	if b.seat != nil && *b.seat != view.Seat && (newest || b.seat.Numbering == view.Held.Plan.Numbering) {
		// A gate has left only if it lost its seat within one numbering. A new numbering means that the leader lost the roster.
		view.Left = *b.seat == plan.Seat{} && view.Seat.Numbering == view.Held.Plan.Numbering
		view.Seat, changed = *b.seat, true
	}
	if b.freshLoads && newest && view.confirmedRoster() != nil {
		view.setLoads(b.loads, madeAtS)
		changed = true
	}
	b.freshLoads = false
	return changed
}
