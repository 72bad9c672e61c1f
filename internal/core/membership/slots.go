package membership

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// HoldS is how long a gate's slots stay unused after it has left. Plans bar them meanwhile, so a router
// whose roster is a little old sends the gate nothing, and does not read another gate's role as this one's.
const HoldS = 60.0

// Slots is a run of Count slots.
type Slots struct {
	First plan.Slot `json:"first"`
	Count int       `json:"count"`
}

func (s Slots) end() plan.Slot { return s.First + plan.Slot(s.Count) }

// HeldSlots were those of Gate, and go to no gate before Until.
type HeldSlots struct {
	Slots
	Gate  string    `json:"gate"`
	Until time.Time `json:"until"`
}

func (g *Gate) slots() Slots { return Slots{g.FirstSlot, len(g.Instances)} }

func (r *Record) hold(gate *Gate, until time.Time) {
	r.Held = append(r.Held, HeldSlots{gate.slots(), gate.Name, until})
}

func (r *Record) holdsSlotsOf(gate string) bool {
	return slices.ContainsFunc(r.Held, func(held HeldSlots) bool { return held.Gate == gate })
}

// takenSlots lists the runs that gates have, or that are held. None is empty.
func (r *Record) takenSlots() []Slots {
	taken := make([]Slots, 0, len(r.Gates)+len(r.Held))
	for i := range r.Gates {
		taken = append(taken, r.Gates[i].slots())
	}
	for _, held := range r.Held {
		taken = append(taken, held.Slots)
	}
	return slices.DeleteFunc(taken, func(run Slots) bool { return run.Count == 0 })
}

// slotCount is the length of a plan's lists.
func (r *Record) slotCount() (count int) {
	for _, run := range r.takenSlots() {
		count = max(count, int(run.end()))
	}
	return count
}

// freeList has the runs that nobody has, in order. The last has no end.
type freeList []Slots

func (r *Record) freeSlots() (free freeList) {
	taken := r.takenSlots()
	slices.SortFunc(taken, func(a, b Slots) int { return cmp.Compare(a.First, b.First) })
	next := plan.Slot(0)
	for _, run := range taken {
		if run.First > next {
			free = append(free, Slots{next, int(run.First - next)})
		}
		next = run.end()
	}
	return append(free, Slots{next, math.MaxInt32})
}

// take returns the lowest run that is long enough, so that plans shrink when the fleet does.
func (f freeList) take(count int) plan.Slot {
	if count == 0 {
		return 0
	}
	run := &f[slices.IndexFunc(f, func(run Slots) bool { return run.Count >= count })]
	first := run.First
	run.First, run.Count = first+plan.Slot(count), run.Count-count
	return first
}
