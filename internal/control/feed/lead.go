package feed

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

const (
	// maxInbox bounds the reports that wait for a planner that has fallen behind.
	maxInbox = 200_000
	// decodedTogether reports are about a millisecond of work.
	decodedTogether = 64
)

// Lead is a hub's time as the root of the feed. One goroutine drives it: Collect until
// enough gates have reported, Begin, and then Roster, Collect and Publish for each plan.
type Lead struct {
	hub     *Hub
	members *members
	// standsIn is set on a controller that does not lead. It leaves the roster alone.
	standsIn   bool
	keepsNodes atomic.Bool
	stop       func()
	// inheritedGates counts the gates in the roster from which this lead started.
	inheritedGates int
	rests          *rest.Record
	// roster is the one last given to the planner. The next published plan names it.
	roster  *packedRoster
	kinds   *estimate.Table
	retired []string

	mu sync.Mutex
	// inbox has the reports in their order, some still being decoded. waiting counts them.
	inbox   []*reportBatch
	waiting int
}

// Lead makes this hub the root of the feed until Resign. A stand-in gives no ledger.
func (h *Hub) Lead(ledger Ledger) *Lead {
	l := &Lead{hub: h, members: newMembers(h, ledger), standsIn: ledger == nil}
	inherited := l.members.inherited()
	l.members.tracker.SetRecord(inherited)
	l.inheritedGates, l.members.routerLeft = len(inherited.Gates), l.routerLeft
	ctx, cancel := context.WithCancel(context.Background())
	var recording sync.WaitGroup
	recording.Go(func() { l.members.run(ctx) })
	l.stop = func() { cancel(); recording.Wait() }

	h.Follow("")
	h.batcher.lead.Store(l)
	h.redeclare()
	h.batcher.replay()
	return l
}

// Resign ends the lead. The hub goes on serving the last plan.
func (l *Lead) Resign() {
	l.hub.batcher.lead.CompareAndSwap(l, nil)
	l.stop()
}

// Expected is how many gates the last planner heard or, failing that, the roster lists that do not rest.
func (l *Lead) Expected() int {
	if left := l.hub.handover.Load(); left != nil && left.gatesHeard > 0 && l.inheritedGates > 0 {
		return left.gatesHeard
	}
	return max(l.inheritedGates-len(l.rests.All()), 0)
}

// Begin reports whether there is a roster to plan by. If not, the ledger is recording one, and the caller must ask again.
func (l *Lead) Begin() bool { return l.members.begin() }

// KeepNodes says whether nodes should stay on this hub although it leads. They should while the quorum needs every
// follower: a crowd of nodes that moved to a follower would delay its heartbeats, and cause an election.
func (l *Lead) KeepNodes(keep bool) { l.keepsNodes.Store(keep) }

// Retire names the gates that must leave the roster once they have no work, and stay out.
func (l *Lead) Retire(gates []string) {
	if !slices.Equal(gates, l.retired) {
		l.retired = gates
		l.members.track(func(t *membership.Tracker, nowS float64) { t.Retire(nowS, gates) })
	}
}

// SetRests gives the machines that rest, whose gates keep their places in the roster while they are silent.
func (l *Lead) SetRests(rests *rest.Record) {
	if rests != l.rests {
		l.rests = rests
		l.members.track(func(t *membership.Tracker, _ float64) { t.SetRests(rests) })
	}
}

// Ask calls question with the lead's tracker of nodes locked. Any goroutine may call it, and question must be quick.
func Ask[Answer any](l *Lead, question func(t *membership.Tracker, nowS float64) Answer) (answer Answer) {
	l.members.track(func(t *membership.Tracker, nowS float64) { answer = question(t, nowS) })
	return answer
}

// Roster returns the roster for the next plan. The pointer changes when the roster does.
func (l *Lead) Roster() *plan.Roster {
	l.roster = l.members.next.Load()
	return l.roster.Roster
}

// RosterSettled reports whether the last Roster is still the newest, with no change on its way.
func (l *Lead) RosterSettled() bool { return l.members.settledAt(l.roster) }

// Publish signs and sends a plan for the last Roster. It fails, and sends nothing, if the hub has seen a later plan.
func (l *Lead) Publish(madeAtS float64, p *plan.Plan, loads plan.Loads, kinds *estimate.Table) error {
	signed := signPlan(l.hub.trust, p, l.roster.digest)
	packed := l.hub.View().kinds
	if kinds != nil && kinds != l.kinds {
		l.kinds, packed = kinds, &packedKinds{pack(kinds)}
	}
	loadTable := newTable(convert[byte](loads))
	var err error
	l.hub.change(func(view *View) bool {
		if held := view.Held.Version(); held.Compare(p.Version) >= 0 {
			err = fmt.Errorf("plan %+v is outranked by %+v, which this controller has already seen", p.Version, held)
			return false
		}
		view.setPlan(signed, madeAtS)
		view.setRoster(l.roster)
		view.setLoads(loadTable, madeAtS)
		view.kinds = packed
		return true
	})
	return err
}
