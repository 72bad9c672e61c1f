package feed

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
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
	// deafAtS is when the leader last heard too little of the site to tell a dead gate from one that routers still use.
	deafAtS float64
	stop    func()
	// roster is the one last given to the planner, and so the one that its plan is for.
	roster  *packedRoster
	kinds   *estimate.Table
	retired []string

	mu sync.Mutex
	// inbox has the reports in their order, some still being decoded. waiting counts them.
	inbox   []*part
	waiting int
}

// part is some reports that are decoded together.
type part struct {
	Reports
	size    int
	decoded atomic.Bool
}

// Reports are in the order of their arrival.
type Reports struct {
	Gates   []Heard[report.Gate]
	Routers []Heard[report.Router]
}

// Heard is a report and the time that it reached the leader.
type Heard[R any] struct {
	AtS    float64
	Report R
}

// Lead makes this hub the root of the feed until Resign.
func (h *Hub) Lead(standsIn bool) *Lead {
	l := &Lead{hub: h, names: newNames(), standsIn: standsIn, sinceS: h.Clock.NowS()}
	l.deafAtS = l.sinceS
	l.members = &members{log: h.Log, joining: map[uint64]declared{}, holds: func(gate string, boot uint64) bool {
		return !standsIn && l.names.holds(gate, boot)
	}}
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
	patience := 1
	if held.Plan.Cut != nil {
		patience = cutPatience
	}
	forgetS := float64(patience) * ForgetS
	if !l.names.hearsSite(nowS-plan.StaleS, l.hub.View().roster) {
		l.deafAtS = nowS
	}
	forgets := nowS-l.deafAtS > forgetS
	if forgets {
		l.names.forget(nowS - forgetS)
	}
	l.members.revise(func(name string) bool {
		return forgets && !l.names.known(name) || l.names.departed(nowS, l.sinceS, name)
	}, patience)
}

// Roster returns the roster for the next plan. The pointer changes when the roster does.
func (l *Lead) Roster() *plan.Roster {
	l.roster = l.members.next.Load()
	return l.roster.Roster
}

// RosterSettled reports whether the last Roster is still the newest, with no change on its way.
func (l *Lead) RosterSettled() bool { return l.members.settledAt(l.roster) }

// Collect returns the reports that have arrived since the last call, up to the first that is still being decoded.
func (l *Lead) Collect() (reports Reports) {
	l.mu.Lock()
	count, size := 0, 0
	for ; count < len(l.inbox) && l.inbox[count].decoded.Load(); count++ {
		size += l.inbox[count].size
	}
	ready := slices.Clone(l.inbox[:count])
	l.inbox, l.waiting = slices.Delete(l.inbox, 0, count), l.waiting-size
	l.mu.Unlock()

	reports.Gates = make([]Heard[report.Gate], 0, size)
	for _, next := range ready {
		reports.Gates = append(reports.Gates, next.Gates...)
		reports.Routers = append(reports.Routers, next.Routers...)
	}
	return reports
}

// Publish signs and sends a plan for the last Roster. It fails, and sends nothing, if the hub has seen a later plan.
func (l *Lead) Publish(madeAtS float64, p *plan.Plan, loads plan.Loads, kinds *estimate.Table) error {
	signed, packed := seal(l.hub.trust, p, l.roster.digest), l.hub.View().kinds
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

// hear has reports decoded on other cores, while their stream reads on.
// A large fleet's come on one or two streams, and a new leader's all at once.
func (l *Lead) hear(nowS float64, envelopes []envelope) {
	roster := l.hub.View().roster
	heard := make([]envelope, 0, len(envelopes))
	for _, cover := range envelopes {
		if (l.names.hear(nowS, &cover, roster) || cover.Router) && !cover.Hub {
			heard = append(heard, cover)
		}
	}
	for covers := range slices.Chunk(heard, decodedTogether) {
		switch next := l.enqueue(len(covers)); {
		case next == nil:
			return
		case len(covers) < decodedTogether: // the last few are not worth another core's waking
			l.decode(nowS, covers, next)
		default:
			go l.decode(nowS, covers, next)
		}
	}
}

// enqueue keeps a place for so many reports, or returns nil if too many wait.
func (l *Lead) enqueue(size int) *part {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting >= maxInbox {
		return nil
	}
	next := &part{size: size}
	l.inbox, l.waiting = append(l.inbox, next), l.waiting+size
	return next
}

func (l *Lead) decode(nowS float64, covers []envelope, into *part) {
	defer into.decoded.Store(true)
	into.Gates = make([]Heard[report.Gate], 0, len(covers))
	for _, cover := range covers {
		if err := into.add(nowS, cover); err != nil {
			l.hub.Log.Warn("ignoring a report", "from", cover.Name, "error", err)
		}
	}
}

func (r *Reports) add(nowS float64, cover envelope) error {
	if cover.Router {
		router, err := decode[report.Router](cover.Body)
		if router.Name = cover.Name; err == nil {
			r.Routers = append(r.Routers, Heard[report.Router]{nowS, router})
		}
		return err
	}
	gate, err := decode[report.Gate](cover.Body)
	if err != nil {
		return err
	}
	for i := range gate.Instances {
		mend(&gate.Instances[i])
	}
	gate.Name = cover.Name
	r.Gates = append(r.Gates, Heard[report.Gate]{nowS, gate})
	return nil
}

// mend keeps a faulty figure out of the sums of the whole fleet. It keeps the
// rest of the report, since a gate that seems silent gets no work.
func mend(instance *report.Instance) {
	const beyondReason = 1e9
	bad := func(figure float32) bool { return !(figure >= 0 && figure < beyondReason) }
	for _, figure := range [...]*float32{&instance.ModelW, &instance.MeasuredW, &instance.Slowdown} {
		if bad(*figure) {
			*figure = 0
		}
	}
	instance.Foreign = max(instance.Foreign, 0)
	instance.Finished = slices.DeleteFunc(instance.Finished, func(f report.Finished) bool {
		return bad(f.FirstTokenS) || bad(f.PerTokenS)
	})
}
