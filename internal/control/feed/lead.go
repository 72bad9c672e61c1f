package feed

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	reviseS = 0.5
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
	names   *names
	// standsIn is set on a controller that does not lead. It leaves the roster alone.
	standsIn   bool
	keepsNodes atomic.Bool
	sinceS     float64
	// heardTooFewAtS is when the leader last heard too little of the site to tell a dead gate from one that routers still use.
	heardTooFewAtS float64
	stop           func()
	// roster is the one last given to the planner, and so the one that its plan is for.
	roster  *packedRoster
	kinds   *estimate.Table
	retired []plan.Retirement
	// members.revising guards these.
	forgetting plan.Forgetting
	unsealed   unsealed

	mu sync.Mutex
	// inbox has the reports in their order, some still being decoded. waiting counts them.
	inbox   []*reportBatch
	waiting int
}

// Lead makes this hub the root of the feed until Resign.
func (h *Hub) Lead(standsIn bool) *Lead {
	l := &Lead{hub: h, names: newNames(), standsIn: standsIn, sinceS: h.Clock.NowS()}
	l.heardTooFewAtS, l.unsealed.atS = l.sinceS, l.sinceS
	l.members = &members{log: h.Log, author: newNumbering(), joining: map[uint64]declared{}, holds: func(gate *declared, listed string) bool {
		return !standsIn && l.names.holds(gate, listed)
	}, will: l.names.will, released: l.names.retired}
	if !standsIn {
		l.members.filed = l.names.filed
		l.members.arbiters, l.members.retired, l.members.fence = h.Arbitration.Arbiters, l.names.retired, l.fence
	}
	ctx, cancel := context.WithCancel(context.Background())
	var revising sync.WaitGroup
	revising.Go(func() { h.Clock.Every(ctx, reviseS, l.revise) })
	l.stop = func() { cancel(); revising.Wait() }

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

// Expected is how many gates the last planner heard or, failing that, its roster lists.
func (l *Lead) Expected() int {
	roster := l.hub.View().roster
	if roster == nil {
		return 0
	}
	if left := l.hub.handover.Load(); left != nil && left.gatesHeard > 0 {
		return left.gatesHeard
	}
	return len(roster.Members)
}

// Begin takes over the newest roster that has reached this hub.
func (l *Lead) Begin() {
	l.members.inherit(l.hub.View().roster)
	l.members.revise(nil, 1)
}

// KeepNodes says whether nodes should stay on this hub, though it leads. They should while it needs every
// follower for its quorum: a crowd moving to one would delay its heartbeats, and bring an election.
func (l *Lead) KeepNodes(keep bool) { l.keepsNodes.Store(keep) }

func (l *Lead) revise() {
	nowS, held := l.hub.Clock.NowS(), l.hub.View().Held
	if held.Stale(nowS) || l.standsIn {
		l.members.revise(nil, 1)
		return
	}
	if roster := l.members.next.Load(); roster != nil {
		if lost := l.names.lost(roster.Roster); lost != nil {
			l.members.regain(lost, l.names)
		}
	}
	if roster := l.members.next.Load(); roster != nil && nowS > l.sinceS+stoppedS {
		if byGates, byRouter := l.names.ahead(nowS, roster.Roster); byGates != nil && !byRouter { // a router will say more
			l.members.regain(byGates, l.names)
		}
	}
	l.members.settle(nowS)
	patience := 1
	if held.Plan.Cut != nil {
		patience = cutPatience
	}
	forgetS := float64(patience) * ForgetS
	if !l.names.hearsSite(nowS-plan.StaleS, l.hub.View().roster) {
		l.heardTooFewAtS = nowS
	}
	forgets := nowS-l.heardTooFewAtS > forgetS
	if forgets {
		l.names.forget(nowS - forgetS)
	}
	var supplanted map[string]bool
	if roster := l.members.next.Load(); roster != nil && held.Plan.Cut == nil {
		supplanted = l.names.supplanted(nowS, l.sinceS, roster.Roster)
	}
	l.members.revise(func(name string) bool {
		return supplanted[name] || forgets && !l.names.known(name) || l.names.departed(nowS, l.sinceS, name)
	}, patience)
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
	signed := seal(l.hub.trust, p, l.roster.digest)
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
