package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/timeline"
)

// A report leaves between reportLeadS and that plus a spread before the next plan
// is due, so that the planner's picture is young. The spread grows with the fleet,
// to give the leader time to decode.
const (
	reportLeadS          = 0.035
	reportSpreadS        = 0.02
	reportSpreadPerSlotS = 2e-6
	aboutS               = 1.0
	// firstPlanS is how long a gate waits for a plan before it takes the controllers to be down. It outlasts an election.
	firstPlanS = 3.0
	// A node whose reports are lateReportS apart is short of CPU. A detour would make that worse.
	lateReportS = 1.75 * plan.PeriodS
)

// Node is a gate's or a router's end of the feed. It is safe for concurrent use.
type Node struct {
	*holder
	uplink *uplink
	// body makes the node's report.
	body       func(nowS float64) any
	boot       uint64
	declared   atomic.Pointer[declared] // nil on a router
	planned    signal
	urgent     signal
	detours    detours
	tunnels    tunnels
	undone     undone
	witness    witness
	startedAtS float64
	notes      chan heardNote
	// turn says when its plans last took one, for a command's timeline.
	turn atomic.Pointer[timeline.Witness]
	// left is set once a router has served its last request.
	left atomic.Bool
	// receivedBytes counts the frames that its hubs have sent.
	receivedBytes atomic.Uint64
}

// NewGate returns a gate's node. instances is called each plan.PeriodS, and
// gives the state of the declared instances, in their order.
func NewGate(options Options, gate plan.Gate, instances func(nowS float64) []report.Instance) *Node {
	n := newNode(options)
	n.notes = make(chan heardNote, gateNotes)
	n.Declare(gate)
	var reporter report.Reporter
	_, uptime := clock.Boot()
	bootS := n.Clock.NowS() - n.Clock.Seconds(uptime)
	n.body = func(nowS float64) any {
		view := n.View()
		body := reporter.Report(nowS, view.Held, instances(nowS))
		body.Unled = cmp.Or(body.Unled, n.witness.unled(view))
		body.TurnAgoS = n.turn.Load().AgoS(nowS, view.Held.Plan)
		if uptime > 0 && nowS-bootS < metering.MaxBaselineS {
			body.HostUpS = float32(nowS - bootS)
		}
		return body
	}
	return n
}

// NewRouter returns a router's node. tally is called each plan.PeriodS, and need
// not fill in Name or PlanVersion.
func NewRouter(options Options, tally func(nowS float64) report.Router) *Node {
	n := newNode(options)
	n.notes = make(chan heardNote, routerNotes)
	var recalled recalledStarts
	var last lastPlan
	n.body = func(nowS float64) any {
		body := tally(nowS)
		body.Unled = last.at(nowS, n.View(), n.saved.Load())
		body.Starts = n.saved.Load().startedEarlier(recalled.at(nowS, n.View()), body.Unled)
		held := n.View().Held
		body.Name, body.PlanVersion, body.Left = "", held.Version(), n.left.Load()
		body.TurnAgoS = n.turn.Load().AgoS(nowS, held.Plan)
		return body
	}
	return n
}

func newNode(options Options) *Node {
	n := &Node{boot: rand.Uint64(), planned: newSignal(), urgent: newSignal()}
	n.turn.Store(&timeline.Witness{})
	n.holder, n.witness.unsaved = newHolder(options, n.see), newSignal()
	n.uplink = newUplink(n.holder, func(heartbeat) []byte {
		defer n.ReportNow()
		return n.declaration()
	}, n.takeFromHub)
	n.detours.route.Turn, n.detours.followers = rand.IntN(math.MaxInt32), map[io.Writer]ask{}
	n.tunnels.open, n.startedAtS = map[tunnelEnd]chan []byte{}, n.Clock.NowS()
	n.detours.neighbours = func() []io.Writer { return nil }
	return n
}

func (n *Node) isGate() bool { return n.declared.Load() != nil }

// see takes each of the node's views, in order.
func (n *Node) see(view *View) {
	n.turn.Store(new(n.turn.Load().Saw(n.Clock.NowS(), view.Held.Plan)))
	n.planned.raise()
	if n.isGate() {
		if len(n.undone.seeAtGate(n.Clock.NowS(), view, n.witness.last.Load())) > 0 {
			n.Log.Warn("a recovery undid this gate's cordon or retirement")
		}
		n.witness.see(view, n.knownRevocations())
	} else if machines := n.undone.seeAtRouter(n.Clock.NowS(), view); len(machines) > 0 {
		n.Log.Warn("a recovery undid cordons, or may have undone retirements", "machines", machines)
	}
}

// Run streams until ctx ends.
func (n *Node) Run(ctx context.Context) {
	var running sync.WaitGroup
	if n.isGate() {
		n.loadWitnessed()
		running.Go(func() { n.saveWitnessed(ctx) })
	} else {
		n.loadPlan() // first, since a router with a roster serves
		n.loadRoster()
		running.Go(func() { n.saveRosters(ctx) })
		running.Go(func() { n.keepPlans(ctx) })
	}
	running.Go(func() { n.uplink.run(ctx) })
	running.Go(func() { n.readNotes(ctx) })
	n.reportAll(ctx)
	running.Wait()
}

// Declare replaces what a gate says about itself. Its name is always that of its certificate.
func (n *Node) Declare(gate plan.Gate) {
	gate.Name = n.Identity.Name
	n.declared.Store(&declared{Gate: gate, Boot: n.boot, digest: digestOf(&gate)})
	n.uplink.send(n.declaration())
}

// Listed returns nil if routers can find this gate, and otherwise the reason. A rolling update must wait for it before
// stopping the next gate. A gate that reaches no controller assumes that routers know it from its last run.
func (n *Node) Listed() error {
	view, nowS, refusal := n.View(), n.Clock.NowS(), n.uplink.refusal.Load()
	switch {
	case refusal != nil && (view.Seat == plan.Seat{} || n.uplink.moves.Load() == 0): // a detour can bring it the seat of its last run
		return fmt.Errorf("no controller has taken it in, and its handshake with one failed: %w", *refusal)
	case view.Seat.Address != "" && view.Seat.Address != n.declared.Load().Address:
		return fmt.Errorf("the roster lists its name at another address, %s", view.Seat.Address)
	case view.Seat == plan.Seat{} && (!view.Held.Stale(nowS) || nowS-n.startedAtS < firstPlanS):
		return errors.New("it is not in the roster")
	case view.Seat.Revisions != 0 && view.Seat.Revisions != n.declared.Load().RevisionsHash() && !view.Held.Stale(nowS):
		return errors.New("the roster does not yet have its engines' revisions") // so routers would move no answer to it
	}
	return nil
}

// Leave tells the leader that a router has served its last request, so that it leaves the roster at once and is not
// listed as silent. Run must go on until this returns. If both of its reports are lost, the router is dropped for its silence.
func (n *Node) Leave(ctx context.Context) {
	n.left.Store(true)
	for range 2 {
		n.ReportNow()
		n.Clock.Sleep(ctx, plan.PeriodS/2)
	}
}

// ReceivedBytes counts what hubs have sent the node, but for their heartbeats.
func (n *Node) ReceivedBytes() uint64 { return n.receivedBytes.Load() }

// ReportNow sends a report without waiting for the period, as when a gate starts to drain.
func (n *Node) ReportNow() { n.urgent.raise() }

func (n *Node) declaration() []byte {
	gate := n.declared.Load()
	if gate == nil {
		return nil
	}
	return appendFrame(nil, kindDeclare, encode([]*declared{gate}))
}

func (n *Node) reportAll(ctx context.Context) {
	cover := envelope{Name: n.Identity.Name, Router: !n.isGate(), Boot: n.boot}
	place := rand.Float64()
	lastS := n.Clock.NowS()
	aboutDueS := lastS
	// This must be Go's own timer. It wakes the runtime's monitor, without which nothing would preempt a gate's long work.
	timer := time.NewTimer(n.Clock.Real(plan.PeriodS))
	defer timer.Stop()
	for {
		select {
		case <-n.planned:
			n.tellFollowers()
			timer.Reset(n.Clock.Real(reportDueS(lastS, n.View(), place) - n.Clock.NowS()))
			continue
		case <-timer.C:
		case <-n.urgent:
			aboutDueS = lastS
		case <-ctx.Done():
			return
		}
		onTime := n.Clock.NowS()-lastS < lateReportS
		lastS = n.Clock.NowS()
		timer.Reset(n.Clock.Real(plan.PeriodS))
		cover.Seq++
		if !cover.Router {
			cover.Address = n.declared.Load().Address
		}
		// Once a node is stopping every report says so, or a new leader might let it join again.
		if stopping := cover.About != nil && cover.About.Stopping; stopping || lastS >= aboutDueS {
			cover.About, aboutDueS = n.about(lastS), lastS+aboutS
		} else {
			cover.About = nil
		}
		cover.Body = encode(n.body(lastS))
		n.uplink.send(appendFrame(nil, kindReports, encode([]envelope{cover})))
		if onTime {
			n.askAround(lastS, &cover)
		}
	}
}

func (n *Node) about(nowS float64) *report.About {
	var about report.About
	if n.About != nil {
		about = n.About()
	}
	about.LedgerRoster, about.Stopping = true, about.Stopping || n.left.Load()
	about.Revoked = n.knownRevocations()
	about.Problems = slices.Concat(about.Problems, n.undone.problems(n.isGate()))
	if !n.isGate() { // A gate needs no disk.
		about.Problems = append(about.Problems, n.Problems()...)
	}
	if n.detours.detoured(nowS) {
		about.Problems = append(about.Problems, detourProblem)
	}
	return &about
}

// reportDueS times a node's next report. place, from 0 to 1, is the node's own
// point in the spread. However plans arrive, reports stay about a period apart.
func reportDueS(lastReportS float64, view *View, place float64) float64 {
	held, slotCount := view.Held, view.slotCount
	if held.Plan == nil {
		return lastReportS + plan.PeriodS
	}
	spreadS := min(reportSpreadS+reportSpreadPerSlotS*float64(slotCount), plan.PeriodS/2)
	dueS := held.MadeAtS + plan.PeriodS - reportLeadS - place*spreadS
	return min(max(dueS, lastReportS+plan.PeriodS/2), lastReportS+1.5*plan.PeriodS)
}

// Refused reports whether the last handshake with a controller failed on either end's certificate.
func (n *Node) Refused() bool { return n.uplink.refusal.Load() != nil }
