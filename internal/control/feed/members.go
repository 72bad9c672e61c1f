package feed

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// batchPeriodS is the least time between two changes of the roster, since each is sent whole to every router.
	batchPeriodS = 0.5
	// A change is one entry in the ledger, or up to mostEntries while a site starts. Commands pass between them.
	mostEntries = 8
)

// Ledger is where a leader keeps the roster.
type Ledger interface {
	// Membership returns the record, which is nil until a leader has made one, and the ledger's epoch.
	Membership() (record *membership.Record, epoch uint64)
	// ChangeMembership returns once a quorum has the change and Membership shows it. After an error it may or may not be recorded.
	ChangeMembership(context.Context, *membership.Change) error
}

// members is the shell around a Lead's membership.Tracker. It has at most one change on its way to the ledger.
type members struct {
	hub *Hub
	// ledger is nil on a stand-in, which changes nothing.
	ledger Ledger
	// routerLeft tells the planner of a name that no router has any longer.
	routerLeft func(name string)
	// begun is raised once enough gates have reported for a plan.
	begun signal
	// next is the roster for the next plan. It is nil until there may be one.
	next atomic.Pointer[packedRoster]

	mu      sync.Mutex
	tracker *membership.Tracker
	// waiting has the declarations that came since the last change, by process id. recording is set from when a change is
	// drawn up until the ledger has answered, and next has any new roster.
	waiting   map[uint64]declared
	recording bool
}

func newMembers(hub *Hub, ledger Ledger) *members {
	return &members{hub: hub, ledger: ledger, begun: newSignal(), tracker: membership.NewTracker(hub.Clock.NowS()), waiting: map[uint64]declared{}}
}

// inherited is the record from which a lead starts. A leader takes the ledger's record of this epoch. Without one, and on
// a stand-in, the last plan's roster is preferred: nodes are following that roster, and hubs send up no declaration that
// it already has.
func (m *members) inherited() *membership.Record {
	var record *membership.Record
	if m.ledger != nil {
		var epoch uint64
		if record, epoch = m.ledger.Membership(); record != nil && record.Epoch == epoch {
			return record
		}
	}
	if roster := m.hub.View().confirmedRoster(); roster != nil {
		return membership.Import(roster.Roster)
	}
	if record == nil {
		record = m.hub.importSavedRoster()
	}
	return record
}

// newNumbering is never 0, which is the numbering of a gate that has no seat.
func newNumbering() uint64 { return rand.Uint64() | 1 }

// begin reports whether there is a roster to plan by. Only the first leader of an epoch must wait for the ledger.
func (m *members) begin() bool {
	if m.next.Load() != nil {
		return true
	}
	m.begun.raise()
	if roster := m.hub.View().roster; m.ledger == nil && roster != nil {
		m.next.Store(roster)
	} else if m.ledger == nil {
		m.adopt(m.inherited())
	} else if record, epoch := m.ledger.Membership(); record != nil && record.Epoch == epoch {
		m.adopt(record)
	}
	return m.next.Load() != nil
}

// adopt makes a record's roster the one for the next plan, unless that is already as new.
func (m *members) adopt(record *membership.Record) {
	for {
		current := m.next.Load()
		if current != nil && current.Revision >= record.Revision {
			break
		}
		roster := packRoster(record.Roster())
		if held := m.hub.View().roster; held.name() == roster.digest {
			roster = held // A follower's planner was prepared with this one.
		}
		if m.next.CompareAndSwap(current, roster) {
			break
		}
	}
	m.track(func(t *membership.Tracker, _ float64) { t.SetRecord(record) })
}

// run records changes until ctx ends.
func (m *members) run(ctx context.Context) {
	if m.ledger != nil && m.begun.wait(ctx) {
		m.record(ctx)
		m.hub.Clock.Every(ctx, batchPeriodS, func() { m.record(ctx) })
	}
}

// record puts the joins and leaves that are due in the ledger, and then makes one roster of them.
func (m *members) record(ctx context.Context) {
	defer m.track(func(*membership.Tracker, float64) { m.recording = false })
	change, gates := m.nextChange()
	var record *membership.Record
	for entries := 1; !change.Empty(); entries++ {
		change.HoldFor = m.hub.Clock.Real(membership.HoldS)
		if err := m.ledger.ChangeMembership(ctx, change); err != nil {
			m.hub.Log.Debug("cannot record a change of the roster yet", "error", err)
			break
		}
		record, _ = m.ledger.Membership()
		m.tellOf(change, record)
		if gates = leftOut(gates, change); len(gates) == 0 || len(change.Join) == 0 || entries == mostEntries {
			break
		}
		m.track(func(t *membership.Tracker, nowS float64) {
			t.SetRecord(record)
			change = t.Next(nowS, gates)
		})
	}
	if record != nil {
		m.adopt(record)
	}
}

// leftOut returns the gates that a change does not add. The tracker has zeroed those that it did not admit.
func leftOut(gates []membership.Gate, change *membership.Change) []membership.Gate {
	joined := make(map[string]bool, len(change.Join))
	for at := range change.Join {
		joined[change.Join[at].Name] = true
	}
	return slices.DeleteFunc(slices.Clone(gates), func(gate membership.Gate) bool { return gate.Name == "" || joined[gate.Name] })
}

// tellOf tells the planner and the log of a change that has led to a record.
func (m *members) tellOf(change *membership.Change, record *membership.Record) {
	for _, left := range change.LeaveRouters {
		if !hasRouter(record, left.Name) {
			m.routerLeft(left.Name)
		}
	}
	if len(change.Join) > 0 {
		m.hub.Log.Info("gates joined or changed", "count", len(change.Join), "first", change.Join[0].Name, "gates", len(record.Gates))
	}
	if len(change.Leave) > 0 {
		m.hub.Log.Info("gates left the roster", "count", len(change.Leave), "first", change.Leave[0], "gates", len(record.Gates))
	}
}

func hasRouter(record *membership.Record, name string) bool {
	return slices.ContainsFunc(record.Routers, func(router membership.Router) bool { return router.Name == name })
}

// nextChange also returns the declarations that the roster lacks.
func (m *members) nextChange() (change *membership.Change, gates []membership.Gate) {
	var waiting []declared
	m.track(func(*membership.Tracker, float64) {
		waiting, m.recording = slices.Collect(maps.Values(m.waiting)), true
		clear(m.waiting)
	})
	record, epoch := m.ledger.Membership()
	opened := record != nil && record.Epoch == epoch
	if opened {
		m.adopt(record) // an entry whose outcome was unknown may have been recorded
	}
	for _, gate := range waiting {
		if _, current := m.next.Load().seat(&gate.Gate); !current {
			gates = append(gates, membership.Gate{Member: plan.Member{Gate: gate.Gate}, Process: membership.ProcessID(gate.Boot)})
		}
	}
	if opened {
		m.track(func(t *membership.Tracker, nowS float64) { change = t.Next(nowS, gates) })
		return change, gates
	}
	inherited := m.inherited()
	numbering := inherited.Numbering
	if record != nil { // The ledger was recovered, so nodes may know of other gates in these slots.
		numbering = newNumbering()
	}
	m.track(func(t *membership.Tracker, nowS float64) {
		t.SetRecord(inherited)
		change = t.Open(nowS, epoch, numbering, gates)
		if record != nil && !t.Located(nowS, change) {
			change = &membership.Change{}
			for _, gate := range waiting {
				if _, newer := m.waiting[gate.Boot]; !newer {
					m.waiting[gate.Boot] = gate
				}
			}
		}
	})
	return change, gates
}

// track calls use with the tracker locked.
func (m *members) track(use func(t *membership.Tracker, nowS float64)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	use(m.tracker, m.hub.Clock.NowS())
}

// declare queues declarations for the next change. A stand-in drops them, since hubs will send them again.
func (m *members) declare(gates []declared) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, gate := range gates {
		if m.ledger != nil {
			m.waiting[gate.Boot] = gate
		}
	}
}

// settledAt reports whether roster is the newest, and no gate is waiting to enter it.
func (m *members) settledAt(roster *packedRoster) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return !m.recording && len(m.waiting) == 0 && m.next.Load() == roster
}
