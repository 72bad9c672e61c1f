package feed

import (
	"cmp"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// ForgetS is how long a gate may be silent before it leaves the roster. It
	// outlasts a reboot, so that the gate keeps its slots. One that comes back later joins anew.
	ForgetS = 15 * 60.0
	// minUnusedSlots keeps a small site from being renumbered for next to no gain.
	minUnusedSlots = 1024
)

// members is the leader's roster and the changes that wait to enter it.
type members struct {
	log *slog.Logger
	// author is random, and marks its revisions.
	author uint64
	// holds says whether a process speaks for a gate's name, given the address that the roster lists for it.
	holds func(gate *declared, listed string) bool
	// retired, if set, says whether a gate that is gone was retired, and has not stopped for good by itself.
	retired func(gate string) bool
	// released, if set, says whether any token may have the name of a gate that is gone.
	released func(gate string) bool
	// filed, if set, says whether a roster's member is known to have a certificate file.
	filed func(gate *plan.Gate, roster *plan.Roster) bool
	// will, if set, gives the last word of a gate that is stopping for good.
	will func(gate string) (will plan.Will, given bool)
	// fence, if set, has the last say on each revision.
	fence func(plan.Roster) plan.Roster
	// arbiters, if set, replace the roster's.
	arbiters []plan.Arbiter
	// next is the roster for the next plan.
	next atomic.Pointer[packedRoster]

	revising sync.Mutex // held for the whole of a revision, which is slow on a large fleet
	// seen has the roster's recent revisions, oldest first. revising guards it.
	seen []seenRevision

	mu      sync.Mutex
	joining map[uint64]declared
}

// seenRevision is a revision of the roster that had been made by atS.
type seenRevision struct {
	revision uint64
	atS      float64
}

// settle takes the changes that were fenced over plan.SettleS ago out of the roster.
// It does so only when the last change is that old, or the first twice so, to spare revisions.
func (m *members) settle(nowS float64) {
	m.revising.Lock()
	defer m.revising.Unlock()
	current := m.next.Load()
	if current == nil || len(current.Changes) == 0 || current.Changes[0].Revision > current.Fenced {
		return
	}
	latest := current.Fenced
	if len(m.seen) == 0 || m.seen[len(m.seen)-1].revision < latest {
		m.seen = append(m.seen, seenRevision{latest, nowS})
	}
	recent := slices.IndexFunc(m.seen, func(seen seenRevision) bool { return nowS < seen.atS+plan.SettleS })
	if recent < 0 {
		recent = len(m.seen)
	} else if nowS < m.seen[0].atS+2*plan.SettleS {
		return
	}
	m.next.Store(packRoster(current.By(m.author).Settle(m.seen[recent-1].revision)))
	m.seen = m.seen[recent:]
}

func (m *members) regain(lost *plan.Lost, heard plan.Heard) {
	m.revising.Lock()
	defer m.revising.Unlock()
	current := m.next.Load()
	if current == nil || !current.Misses(lost.Edition()) {
		return
	}
	own := current.By(m.author)
	base := own.Base
	own.Base = min(base, lost.Revision-1) // what it has inherited may itself have parted from the lost one
	usable := *lost
	usable.Missing = slices.DeleteFunc(slices.Clone(lost.Missing), func(gate plan.Gate) bool { return checkDeclaration(&gate) != nil })
	if roster := own.Regain(&usable, heard); roster.Revision != current.Revision {
		roster.Base = max(roster.Base, base)
		m.log.Info("a node has had a later roster, so this one now follows it", "gates", len(roster.Members))
		m.next.Store(packRoster(m.noteAbsent(roster, current)))
	}
}

func (m *members) declare(gates []declared) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, gate := range gates {
		m.joining[gate.Boot] = gate
	}
}

// settledAt reports whether roster is the newest, and no gate is waiting to enter it.
func (m *members) settledAt(roster *packedRoster) bool {
	if !m.revising.TryLock() {
		return false
	}
	defer m.revising.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.joining) == 0 && m.next.Load() == roster
}

// inherit starts from a predecessor's roster, or from an empty one under a new numbering.
func (m *members) inherit(roster *packedRoster) {
	m.revising.Lock()
	defer m.revising.Unlock()
	if roster == nil {
		roster = packRoster(plan.Roster{Numbering: newNumbering()})
	}
	m.next.CompareAndSwap(nil, roster)
}

// newNumbering is never 0, which is the numbering of a gate that has no seat.
func newNumbering() uint64 { return rand.Uint64() | 1 }

// revise applies the waiting joins. If gone is not nil it also removes the gates
// that gone names, and renumbers once patience slots are unused for each that is used.
func (m *members) revise(gone func(name string) bool, patience int) {
	m.revising.Lock()
	defer m.revising.Unlock()
	current := m.next.Load()
	if current == nil {
		return
	}
	roster := current.By(m.author)
	if m.arbiters != nil {
		roster = roster.WithArbiters(m.arbiters)
	}
	if gone != nil {
		roster = m.prune(roster, gone, patience)
	}
	if joining, boots := m.takeJoining(current); len(joining) > 0 {
		roster = roster.Join(joining...).WithOrigins(&roster, boots)
		m.log.Info("gates joined or changed", "count", len(joining), "first", joining[0].Name, "gates", len(roster.Members))
	}
	if m.fence != nil {
		roster = m.fence(roster)
	}
	roster = m.noteFiled(m.noteAbsent(roster, current), current)
	if roster.Revision != current.Revision {
		m.next.Store(packRoster(roster))
	}
}

// noteAbsent keeps the names of gates with certificate files that have left, until they return or are retired.
func (m *members) noteAbsent(roster plan.Roster, before *packedRoster) plan.Roster {
	absent := slices.Clone(before.Absent)
	if roster.Revision != before.Revision {
		listed := make(map[string]bool, len(roster.Members))
		for _, member := range roster.Members {
			listed[member.Name] = true
		}
		for _, member := range before.Members {
			if !listed[member.Name] && m.filed != nil && m.filed(&member.Gate, before.Roster) {
				absent = append(absent, member.Name)
			}
		}
		absent = slices.DeleteFunc(absent, func(name string) bool { return listed[name] })
	}
	if m.released != nil {
		absent = slices.DeleteFunc(absent, m.released)
	}
	if roster.Absent = absent; !slices.Equal(absent, before.Absent) {
		roster.Revision = max(roster.Revision, before.Revision+1)
	}
	return roster
}

// noteFiled tells later leaders what this one has heard from gates of 0.4.0.
func (m *members) noteFiled(roster plan.Roster, before *packedRoster) plan.Roster {
	if m.filed == nil {
		return roster
	}
	roster.Filed = nil
	for i := range roster.Members {
		if gate := &roster.Members[i].Gate; !gate.DeclaresEnrolment() && m.filed(gate, before.Roster) {
			roster.Filed = append(roster.Filed, gate.Name)
		}
	}
	if !slices.Equal(roster.Filed, before.Filed) {
		roster.Revision = max(roster.Revision, before.Revision+1)
	}
	return roster
}

func (m *members) takeJoining(current *packedRoster) (gates []plan.Gate, boots map[string]uint64) {
	m.mu.Lock()
	waiting := slices.Collect(maps.Values(m.joining))
	clear(m.joining)
	m.mu.Unlock()
	boots = map[string]uint64{}
	for _, gate := range waiting {
		if _, listed := current.seat(&gate.Gate); !listed && m.holds(&gate, current.address(gate.Name)) {
			gates, boots[gate.Name] = append(gates, gate.Gate), gate.Boot
		}
	}
	// Shorter names first puts gate-9 before gate-10, so that slots follow the racks.
	slices.SortFunc(gates, func(a, b plan.Gate) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	return gates, boots
}

func (m *members) prune(roster plan.Roster, gone func(string) bool, patience int) plan.Roster {
	var leaving, retiring, dropped []string
	var staying []plan.Gate
	byWill, usedSlots := map[plan.Will][]string{}, 0
	for _, member := range roster.Members {
		if !gone(member.Name) {
			staying = append(staying, member.Gate)
			usedSlots += len(member.Instances)
			continue
		}
		leaving = append(leaving, member.Name)
		if will, given := m.willOf(member.Name); given {
			byWill[will] = append(byWill[will], member.Name)
		} else if m.retired != nil && m.retired(member.Name) {
			retiring = append(retiring, member.Name)
		} else {
			dropped = append(dropped, member.Name)
		}
	}
	if len(leaving) > 0 {
		roster = roster.Retire(retiring...).Drop(dropped...)
		for will, names := range byWill {
			roster = roster.LeaveWith(will, names...)
		}
		m.log.Info("gates left the roster", "count", len(leaving), "first", leaving[0], "gates", len(roster.Members))
	}
	if roster.SlotCount-usedSlots > patience*max(usedSlots, minUnusedSlots) {
		m.log.Info("renumbering the fleet", "slots", roster.SlotCount, "used", usedSlots)
		before := roster
		roster.First, roster.Numbering, roster.Members, roster.SlotCount = roster.Lineage(), newNumbering(), nil, 0
		roster = roster.Join(staying...).WithOrigins(&before, nil)
		roster.Changes = before.Changes
	}
	return roster
}

func (m *members) willOf(gate string) (will plan.Will, given bool) {
	if m.will == nil {
		return will, false
	}
	return m.will(gate)
}
