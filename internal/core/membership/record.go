// Package membership decides which gates and routers belong to a site.
//
// The Record is in the ledger, so every roster that a plan names has been committed, and a new leader starts from the latest.
// Only the leader changes it. Its Tracker hears the nodes' reports, and turns what they show into one Change at a time.
package membership

import (
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// MaxAbsent bounds Record.Absent. Beyond it the oldest name is forgotten.
const MaxAbsent = 10000

// Record is the roster as the ledger keeps it. Its JSON form is a stored format. It is never modified: Apply returns a new one.
//
// Invariants: no two Gates have one name; no slot is in two of Gates and Held; no name is in both Gates and Absent;
// and Revision rises whenever Roster would return something new.
type Record struct {
	// Epoch is the ledger's epoch when a leader last opened the record. Another epoch means that the ledger has been recovered.
	Epoch     uint64   `json:"epoch"`
	Numbering uint64   `json:"numbering"`
	Revision  uint64   `json:"revision"`
	Gates     Gates    `json:"gates,omitzero"`
	Routers   []Router `json:"routers,omitempty"`
	// Held are the slots of gates that have lately left.
	Held []HeldSlots `json:"held,omitempty"`
	// Absent names the gates with certificate files that have left, oldest first. No join token may take these names.
	Absent []string `json:"absent,omitempty"`
	// Departed is set only by the entries of 0.7.0. Nothing acts on it.
	Departed []DepartedWorker `json:"departed,omitempty"`
	// Vacated is plan.Roster's.
	Vacated []plan.PoolContext `json:"vacated,omitempty"`
	// KeysHeld is set only by entries before format 8, during an upgrade from 0.5.0. Nothing acts on it.
	KeysHeld bool `json:"keys_held,omitempty"`
}

// ProcessID is random, and tells a node's process from others that have had its name. 0 is unknown.
type ProcessID uint64

// Gate is a member, and the process that last spoke for it.
type Gate struct {
	plan.Member
	Process ProcessID
}

// Router is one process. Two may have the same name.
type Router struct {
	Name    string    `json:"name"`
	Process ProcessID `json:"process"`
}

// Change is one entry in the ledger: a batch of joins and leaves. Its JSON form is a stored format.
type Change struct {
	// Open replaces the record, before the rest is applied. The first leader of each epoch sets it.
	Open *Record `json:"open,omitempty"`
	// Leave names gates.
	Leave []string `json:"leave,omitempty"`
	// Departed is set only by 0.7.0, to the prefill workers of the gates that leave or are replaced. Apply dates those that are then not listed.
	Departed []DepartedWorker `json:"departed,omitempty"`
	// Contexts has every pool's before the change, if any gate leaves or joins. Apply keeps those of the pools that are then empty.
	Contexts []plan.PoolContext `json:"contexts,omitempty"`
	// Join adds gates, or replaces those of the same names. Apply chooses their slots.
	Join Gates `json:"join,omitzero"`
	// Restarted gives the new process of each gate whose declaration is the same as before.
	Restarted    map[string]ProcessID `json:"restarted,omitempty"`
	JoinRouters  []Router             `json:"join_routers,omitempty"`
	LeaveRouters []Router             `json:"leave_routers,omitempty"`
	// Release takes names out of Absent.
	Release  []string `json:"release,omitempty"`
	KeysHeld *bool    `json:"keys_held,omitempty"`
	// HoldFor is how long the slots that this change frees stay unused, on the clock that dates the entries.
	HoldFor time.Duration `json:"hold_for_ns,omitempty"`
}

// Empty reports whether there is nothing to record.
func (c *Change) Empty() bool {
	return c.Open == nil && len(c.Leave)+len(c.Join)+len(c.Restarted)+len(c.JoinRouters)+len(c.LeaveRouters)+len(c.Release) == 0
}

// Apply returns the record after a change that was made at a time. r is nil in a ledger that has had no change.
func (r *Record) Apply(at time.Time, change *Change) *Record {
	var next Record
	if change.Open != nil {
		next = *change.Open
	} else if r != nil {
		next = *r
	}
	next.Gates, next.Absent = slices.Clone(next.Gates), slices.Clone(next.Absent)
	slotCount := next.slotCount()
	next.Held = slices.DeleteFunc(slices.Clone(next.Held), func(held HeldSlots) bool { return !held.Until.After(at) })

	holdUntil := at.Add(change.HoldFor)
	next.leave(change.Leave, holdUntil)
	next.join(change.Join, holdUntil)
	next.noteDeparted(at, change.Departed)
	next.noteVacated(change.Contexts)
	for i := range next.Gates {
		if process, restarted := change.Restarted[next.Gates[i].Name]; restarted {
			next.Gates[i].Process = process
		}
	}
	next.removeAbsent(change.Release)
	next.Routers = slices.DeleteFunc(slices.Concat(next.Routers, change.JoinRouters), func(router Router) bool {
		return slices.Contains(change.LeaveRouters, router)
	})
	if change.KeysHeld != nil {
		next.KeysHeld = *change.KeysHeld
	}
	if change.Open != nil || len(change.Leave)+len(change.Join)+len(change.Release) > 0 || next.slotCount() != slotCount {
		next.Revision++
	}
	return &next
}

func (r *Record) leave(names []string, holdUntil time.Time) {
	leaving := setOf(names)
	r.Gates = slices.DeleteFunc(r.Gates, func(gate Gate) bool {
		if !leaving[gate.Name] {
			return false
		}
		r.hold(&gate, holdUntil)
		if gate.EnrolledBy == "" {
			r.Absent = append(r.Absent, gate.Name)
		}
		return true
	})
	r.Absent = r.Absent[max(len(r.Absent)-MaxAbsent, 0):]
}

// join lets a gate keep its slots unless its pools have changed.
func (r *Record) join(gates Gates, holdUntil time.Time) {
	if len(gates) == 0 {
		return
	}
	position, free := r.positions(), r.freeSlots()
	samePool := func(a, b plan.Instance) bool { return a.Pool == b.Pool }
	var names []string
	for _, gate := range gates {
		names = append(names, gate.Name)
		i, known := position[gate.Name]
		switch {
		case !known:
			i, position[gate.Name] = len(r.Gates), len(r.Gates)
			r.Gates = append(r.Gates, Gate{})
			gate.FirstSlot = free.take(len(gate.Instances))
		case slices.EqualFunc(r.Gates[i].Instances, gate.Instances, samePool):
			gate.FirstSlot = r.Gates[i].FirstSlot
		default:
			r.hold(&r.Gates[i], holdUntil)
			gate.FirstSlot = free.take(len(gate.Instances))
		}
		r.Gates[i] = gate
	}
	r.removeAbsent(names)
}

func (r *Record) removeAbsent(names []string) {
	removed := setOf(names)
	r.Absent = slices.DeleteFunc(r.Absent, func(name string) bool { return removed[name] })
}

// positions has each gate's index, by name.
func (r *Record) positions() map[string]int {
	position := make(map[string]int, len(r.Gates))
	for i := range r.Gates {
		position[r.Gates[i].Name] = i
	}
	return position
}

// Roster is what the planner and routers are given.
func (r *Record) Roster() plan.Roster {
	roster := plan.Roster{
		Numbering: r.Numbering, Revision: r.Revision, SlotCount: r.slotCount(), Absent: r.Absent, Vacated: r.Vacated,
	}
	for i := range r.Gates {
		roster.Members = append(roster.Members, r.Gates[i].Member)
	}
	return roster
}

// Import makes a record of a roster that nodes have been following, with every gate in its slots.
func Import(roster *plan.Roster) *Record {
	record := &Record{Numbering: roster.Numbering, Revision: roster.Revision, Absent: roster.Absent, Vacated: roster.Vacated}
	for _, member := range roster.Members {
		record.Gates = append(record.Gates, Gate{Member: member})
	}
	return record
}

func setOf(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}
