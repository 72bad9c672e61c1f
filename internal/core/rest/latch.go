package rest

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Latch is a gate's side of a rest. From when a plan rests its machine the gate takes no work, since an order to switch off
// may be on its way. A stand-in with an old record cannot open it. Only a plan from as new a record does, or so long a time
// with no such plan that the rest has ended and no order can still act. The zero value is open.
type Latch struct {
	// epoch and revision are those of the newest record that has rested the machine, in a plan that was made at madeAtS.
	epoch, revision uint64
	madeAtS         float64
	// forS is how long from then it stays shut.
	forS float64
}

// Follow takes the plan that the gate holds.
func (l *Latch) Follow(held plan.Held, seat plan.Seat) {
	role, seated := held.Planned(seat.Numbering, seat.FirstSlot)
	switch {
	case !seated || cmp.Or(cmp.Compare(held.Plan.Version.Epoch, l.epoch), cmp.Compare(held.Plan.Rests, l.revision)) < 0:
	case role == plan.Resting:
		*l = Latch{held.Plan.Version.Epoch, held.Plan.Rests, held.MadeAtS, max(float64(held.Plan.RestsEndS), unseenLapsedS)}
	default:
		l.forS = 0
	}
}

// Shut reports whether the gate is to take no work, and to pass on what it keeps.
func (l *Latch) Shut(nowS float64) bool { return l.forS > 0 && nowS < l.madeAtS+l.forS }

// Cleared is report.Instance's, for a gate that has finished its answers and passed them on. One that lacks fresh plans confirms nothing,
// since time will open its latch.
func (l *Latch) Cleared(nowS float64) uint64 {
	if l.Shut(nowS) && nowS < l.madeAtS+plan.StaleS {
		return l.revision
	}
	return 0
}
