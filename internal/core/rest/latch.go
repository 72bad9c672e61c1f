package rest

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Latch is a gate's side of a rest. From when a plan rests its machine the gate takes no work, until a plan that was made
// from as new a record says otherwise. Neither time nor a stand-in with an old record opens it, since an order to switch
// off may be on its way. The zero value is open.
type Latch struct {
	shut bool
	// epoch and revision are those of the newest record that has rested the machine.
	epoch, revision uint64
}

// Follow takes the plan that the gate holds, and reports whether the gate is to take no work and pass on what it keeps.
func (l *Latch) Follow(held plan.Held, seat plan.Seat) (shut bool) {
	role, seated := held.Planned(seat.Numbering, seat.FirstSlot)
	if !seated || cmp.Or(cmp.Compare(held.Plan.Version.Epoch, l.epoch), cmp.Compare(held.Plan.Rests, l.revision)) < 0 {
		return l.shut
	}
	if l.shut = role == plan.Resting; l.shut {
		l.epoch, l.revision = held.Plan.Version.Epoch, held.Plan.Rests
	}
	return l.shut
}

// Shut is the last result of Follow.
func (l *Latch) Shut() bool { return l.shut }

// Cleared is report.Gate's, for a gate that has or has not finished its answers and passed them on.
func (l *Latch) Cleared(done bool) uint64 {
	if l.shut && done {
		return l.revision
	}
	return 0
}
