package rest

import (
	"maps"
	"time"
)

// State is where a machine is in a rest. The Record has only Clearing, Stopping, Off and Waking.
type State string

// The states, which the package's comment describes. The zero value is a machine in service.
const (
	Awake    State = ""
	Closing  State = "closing"
	Clearing State = "clearing"
	Stopping State = "stopping"
	Off      State = "off"
	Waking   State = "waking"
	Stuck    State = "stuck"
)

// States are those of a machine that is not in service, in their order.
var States = []State{Closing, Clearing, Stopping, Off, Waking, Stuck}

// orderedOff reports whether the hook is to keep the machine off.
func (s State) orderedOff() bool { return s == Stopping || s == Off }

// Record lists the machines that are out of service. Its JSON form is a stored format. It is never modified, and nil is an empty one.
type Record struct {
	// Revision counts the changes.
	Revision uint64          `json:"revision"`
	Machines map[string]Rest `json:"machines,omitempty"`
	// WakeAt is when every machine that is ordered off wakes, unless a later change renews its rest.
	WakeAt time.Time `json:"wake_at,omitzero"`
}

// Rest is one machine's.
type Rest struct {
	// ID is the Revision at which it began, or was last ordered on afresh. It tells it from the machine's other rests.
	ID    uint64    `json:"id"`
	State State     `json:"state"`
	Since time.Time `json:"since"`
	// OrderedAt is when it was ordered off, and WasOff is set once it has been seen to be.
	OrderedAt time.Time `json:"ordered_at,omitzero"`
	WasOff    bool      `json:"was_off,omitempty"`
}

// Change is one entry in the ledger. Its JSON form is a stored format.
type Change struct {
	// From is the Revision that it was decided on. It does nothing to any other, so it may be proposed again, or arrive late.
	From uint64 `json:"from"`
	// To has the next state of each machine that changes. Awake takes it out of the record.
	To map[string]State `json:"to,omitempty"`
	// WakeAt, unless zero, replaces the record's.
	WakeAt time.Time `json:"wake_at,omitzero"`
}

// Number is the record's Revision.
func (r *Record) Number() uint64 {
	if r == nil {
		return 0
	}
	return r.Revision
}

// All has the rests by machine. The caller must not change it.
func (r *Record) All() map[string]Rest {
	if r == nil {
		return nil
	}
	return r.Machines
}

// Has reports whether a machine is out of service. Its gate may then be silent, and must keep its place in the roster.
func (r *Record) Has(machine string) bool {
	_, found := r.All()[machine]
	return found
}

// Apply returns the record after a change that was recorded at a time.
func (r *Record) Apply(at time.Time, c *Change) *Record {
	if c.From != r.Number() {
		return r
	}
	next := &Record{Revision: c.From + 1, Machines: map[string]Rest{}, WakeAt: c.WakeAt}
	maps.Copy(next.Machines, r.All())
	if r != nil {
		next.endLapsed(at, r.WakeAt)
		if c.WakeAt.IsZero() {
			next.WakeAt = r.WakeAt
		}
	}
	for name, to := range c.To {
		next.move(at, name, to)
	}
	return next
}

// endLapsed keeps a late renewal from ordering off a machine that has woken by itself, and may be serving.
func (r *Record) endLapsed(at, wakeAt time.Time) {
	if at.Before(wakeAt) {
		return
	}
	for name, rest := range r.Machines {
		if rest.State.orderedOff() {
			rest.State, rest.Since = Waking, wakeAt
			r.Machines[name] = rest
		}
	}
}

// move ignores a step that no rest takes.
func (r *Record) move(at time.Time, name string, to State) {
	rest := r.Machines[name]
	switch from := rest.State; {
	case to == Awake && (from == Clearing || from == Waking):
		delete(r.Machines, name)
		return
	case to == Clearing && from == Awake:
		rest.ID = r.Revision
	case to == Stopping && from == Clearing && at.Before(r.WakeAt):
		rest.OrderedAt = at
	case to == Off && from == Stopping:
		rest.WasOff = true
	case to == Waking && from.orderedOff():
	case to == Waking && from == Waking: // to the hook this is a new order
		rest.ID = r.Revision
	default:
		return
	}
	rest.State, rest.Since = to, at
	r.Machines[name] = rest
}
