// Package gate is the process beside a machine's engines. Every request to them
// passes through it, so it has the last word on admission. It owns each running
// answer, and keeps it briefly, so that a client can resume through any router.
package gate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/report"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
	"github.com/ebbgate/ebbgate/internal/serve/joules"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
	"github.com/ebbgate/ebbgate/internal/serve/strain"
)

// Options are a gate's settings.
type Options struct {
	Identity *pki.Identity
	// Advertise is the host:port at which routers reach the gate.
	Advertise string
	Machine   config.Machine
	Models    config.Models
	// Classes are those to start with.
	Classes fleet.Classes
	// Revision, if set, names the engines' weights in place of what they say of themselves.
	Revision string
	// EngineKey, if set, is the API key that the engines want.
	EngineKey string
	// TrustsProxy is the operator's word that any proxy before an engine leads to only that one.
	TrustsProxy bool
	// DataDir is where the gate records its engines' fetches from prefill workers, and whose prompts a llama.cpp has cached, for its successor.
	DataDir string
	// HasWorkers says which pools have prefill workers. It matters only for an engine with no counters, on which a gate of 0.7.0 may have fetched.
	HasWorkers map[fleet.Pool]bool
	// Enrolled is set if the gate joined with a token, and so leaves the roster when it stops.
	Enrolled bool
	// Observed, if set, makes the gate take no work. It gets a row for each request that others send to the engines.
	Observed func(requestlog.Row)
	// NoJoin sends every token as it comes.
	NoJoin bool
	// DrainS is how long a stopping gate lets its answers run. Routers continue the rest elsewhere.
	DrainS float64
	// Hurried, if set, says that it must wait for them no longer.
	Hurried func() bool
	// MemoryBytes, if set, stands in for the memory that the process may use.
	MemoryBytes int
	// MeasuredW, if set, gives the power that some accelerators report, or 0.
	MeasuredW func(nowS float64, gpus []int) float32
	// UUIDs, if set, names some accelerators as their power readings do, or gives nothing.
	UUIDs func(gpus []int) []string

	Clock clock.Clock
	// Strain has the awake clock, on which a gate times others, so that waking from a pause does not look like their silence.
	Strain  *strain.Monitor
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Feed is the gate's connection to the controllers.
type Feed interface {
	View() *feed.View
	Neighbours(list func() []io.Writer)
	Hear(from io.Writer, note []byte)
	Declare(plan.Gate)
	ReportNow()
}

// Gate admits requests to one machine's engines and runs them.
type Gate struct {
	Options
	askers    askers
	feed      Feed
	classes   atomic.Pointer[fleet.Classes]
	instances []*instance
	answers   *answers
	memory    memory
	contexts  contexts
	texts     *texts
	leases    leases
	unfetched unfetched
	sweepers  sweepers
	metrics   *metrics
	energy    *joules.Counter

	// life ends when the gate has stopped serving. Runs and checks end with it.
	life     context.Context //nolint:containedctx // they outlive the calls that start them
	draining atomic.Bool
	stopped  atomic.Bool
	// keeps is set from when it joins the roster until it has passed on its answers.
	keeps   atomic.Bool
	resting resting
	// transfers is set while the gate passes its finished answers on. handedOver is set once a stopping gate has done so.
	transfers  atomic.Pointer[transfers]
	handedOver atomic.Bool
	// readers counts the streams that carry an answer.
	readers atomic.Int64
	// declaring keeps an older declaration from being sent after a newer one.
	declaring  sync.Mutex
	enrolledBy atomic.Value
}

// New returns a gate that has asked each engine once what it serves and how busy it is. None takes work until Serve has tested it.
func New(ctx context.Context, options Options) (*Gate, error) {
	g := &Gate{Options: options, memory: newMemory(cmp.Or(options.MemoryBytes, budget.MemoryBytes()))}
	g.texts = newTexts(cmp.Or(options.MemoryBytes, budget.MemoryBytes()))
	g.answers = newAnswers(options.Clock.NowS(), g.memory.owed)
	g.classes.Store(&options.Classes)
	for index, engine := range options.Machine.Engines {
		in, err := newInstance(g, index, engine)
		if err != nil {
			return nil, err
		}
		g.instances = append(g.instances, in)
	}
	g.metrics, g.sweepers.clock = newMetrics(g), g.Clock
	g.energy = joules.NewCounter(g.Clock, mostEnergySeries, g.Metrics)
	g.life = ctx
	g.askEngines(ctx)
	return g, nil
}

// Declaration is what the gate says about itself in the roster.
func (g *Gate) Declaration() plan.Gate {
	declared := plan.Gate{
		Name: g.Identity.Name, Address: g.Advertise, Labels: g.Machine.Labels, Classes: g.classes.Load().Names(), Link: gatelink.Protocol,
	}
	declared.EnrolledBy, _ = g.enrolledBy.Load().(string)
	for _, in := range g.instances {
		in.mu.Lock()
		declared.Instances = append(declared.Instances, in.spec)
		in.mu.Unlock()
	}
	g.identify(&declared)
	return declared
}

// SetEnrolledBy names the join token that may have the gate's name if the gate dies.
func (g *Gate) SetEnrolledBy(tokenName string) {
	if g.enrolledBy.Swap(tokenName) != tokenName {
		g.declare()
	}
}

func (g *Gate) declare() {
	g.declaring.Lock()
	defer g.declaring.Unlock()
	if g.feed != nil {
		g.feed.Declare(g.Declaration())
	}
}

// Report gives each instance's state, and what happened on it since the last call.
func (g *Gate) Report(nowS float64) []report.Instance {
	states, host, view := make([]report.Instance, len(g.instances)), g.unnamedHost(), g.view()
	for index, in := range g.instances {
		in.mu.Lock()
		states[index] = in.account.Report(nowS)
		states[index].Holder = in.holder(nowS, view, &states[index])
		states[index].Host, states[index].MayShare = host, !g.named(index) && !in.group.exclusive
		states[index].Hung, states[index].Untested = in.mayBeBusy(), in.proved.Load().pending()
		if !in.state.Up() && in.tries.Load() > 0 { // its proofs draw power, and no scrape need have seen them
			states[index].Foreign = max(states[index].Foreign, 1)
		}
		in.mu.Unlock()
		states[index].Cleared = g.resting.cleared(nowS)
		if g.MeasuredW != nil {
			states[index].MeasuredW = g.MeasuredW(nowS, g.Machine.Engines[index].GPUs)
		}
		g.metrics.reported(index, states[index])
		in.countRest(nowS, &states[index])
	}
	return states
}

// About adds a gate's own facts to those of any node.
func (g *Gate) About(about report.About) report.About {
	about.Enrolled, about.Keeps = g.Enrolled, g.keeps.Load()
	about.Stopping = g.draining.Load()
	if !g.stopped.Load() {
		about.Answers = g.active()
	}
	// With none it would leave the roster, and routers would take it that it had passed on what it keeps.
	if about.Stopping && !g.handedOver.Load() {
		about.Answers = max(about.Answers, 1)
	}
	about.Observing = g.Observed != nil
	return about
}

// Ready says why the gate takes no work, or returns nil.
func (g *Gate) Ready() error {
	if g.Enrolled && !g.view().Known() { // or a rolling update would stop the next gate before routers know of this one
		return errors.New("it is not in the roster")
	}
	var faults []error
	tested := true // or a rolling update would stop the next gate while this one has few engines
	for _, in := range g.instances {
		in.mu.Lock()
		fault := in.fault()
		if fault == nil && in.untried() {
			fault = fmt.Errorf("engine %s: its cache and its parsers are being tried", in.name())
		}
		faults = append(faults, fault)
		tested = tested && in.state.Health() != health.Unknown && !in.untried()
		in.mu.Unlock()
	}
	if tested && slices.Contains(faults, nil) {
		return nil
	}
	return errors.Join(faults...)
}

// Serve takes routers' links on listener. When ctx ends it refuses new work,
// lets accepted answers finish for up to DrainS, passes on those that it keeps, and returns.
func (g *Gate) Serve(ctx context.Context, listener net.Listener, controllers Feed) {
	g.declaring.Lock()
	g.feed = controllers
	g.declaring.Unlock()
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	g.life = life
	for _, in := range g.instances {
		in.inheritFetches()
		in.inheritCache()
	}
	controllers.ReportNow()
	var running sync.WaitGroup
	server := &gatelink.Server{Identity: g.Identity, Clock: g.Clock, Strain: g.Strain, Log: g.Log, Handle: g.handle, Noted: controllers.Hear}
	controllers.Neighbours(server.Neighbours)
	running.Go(func() { server.Serve(life, listener) })
	running.Go(func() { g.beckonForFetches(life, server.Neighbours) })
	running.Go(func() { g.firstChecks(ctx) })
	running.Go(func() { g.Clock.Every(life, core.TickS, g.tick) })
	for _, in := range g.instances {
		if g.Observed != nil && !g.Machine.Engines[in.index].Prefills() { // a decoder counts the same requests
			running.Go(func() { in.observe(life) })
		}
	}
	g.serveUntil(ctx, server.Neighbours)
	g.drain(life)
	g.handOver(life, server.Neighbours)
	g.handedOver.Store(true)
	idle := g.active() == 0
	if idle { // it goes on telling routers that it is leaving, so that they wait for the new roster
		g.stopped.Store(true)
		g.takeLeave(life)
	}
	stop()
	running.Wait()
	for _, in := range g.instances {
		running.Go(func() {
			in.recordCacheOwner(context.WithoutCancel(ctx))
			in.markFetches(context.WithoutCancel(ctx))
			in.engine.Close()
		})
	}
	running.Wait()
	if !idle {
		g.stopped.Store(true)
		g.takeLeave(context.WithoutCancel(ctx))
	}
}

// growStack gives a new goroutine, in one step, the stack that a run needs. Go would double it several times, adjusting every frame
// on it each time. The index is an argument so that the compiler keeps the frame. journal/speed-through-every-interface.md has the gain.
//
//go:noinline
func growStack(index int) byte {
	var frame [12 << 10]byte
	return frame[index]
}

func (g *Gate) handle(stream *gatelink.Stream) {
	growStack(0)
	first, err := stream.Receive()
	if err != nil {
		return
	}
	// A failed Send means that the router has gone, and it treats that as this gate's failure.
	switch message := first.(type) {
	case *wire.Proposal:
		g.serveProposal(stream, message)
	case *wire.Attach:
		g.serveAttach(stream, message)
	case *gatelink.Collect:
		if !g.offerRelease(stream) {
			g.serveCollect(stream)
		}
	case *gatelink.Release:
		g.serveRelease(stream, message)
	case *gatelink.Copy:
		g.serveCopy(stream, message)
	case *gatelink.KeptAnswer:
		g.serveKeptAnswer(stream, message)
	case *prefix.Query:
		_ = stream.Send(g.contexts.find(g.Clock.NowS(), message)) // the router goes on without it
	case *prefix.Entry:
		g.contexts.add(g.Clock.NowS(), message)
	case *gatelink.KeepText:
		g.texts.keep(g.Clock.NowS(), message, stream.ReadText)
	case *gatelink.RecallText:
		g.serveRecall(stream, message)
	case *gatelink.Lease:
		g.serveLease(stream, message)
	case *gatelink.Watch:
		g.serveWatch(stream, message)
	case *gatelink.Ping:
		_ = stream.Send(message)
	}
}

func (g *Gate) now() core.Now {
	return core.Now{S: g.Clock.NowS(), AwakeS: g.Strain.AwakeS(), Strained: g.Strain.Strained(), Crowded: g.Strain.Crowded()}
}

func (g *Gate) tick() {
	for _, in := range g.instances {
		in.tick()
		in.giveNotice()
	}
	nowS := g.Clock.NowS()
	g.answers.followTable(nowS, g.feed.View().Held.KeysMayStand(nowS))
	g.answers.expire(nowS)
	g.texts.expire(nowS)
}

func (g *Gate) drain(ctx context.Context) {
	g.draining.Store(true)
	for _, in := range g.instances {
		in.update(func(core.Now) { in.state.SetStopping(true) })
	}
	g.feed.ReportNow()
	g.Log.Info("draining", "answers", g.active())
	for endS := g.Clock.NowS() + g.DrainS; g.active() > 0 && g.Clock.NowS() < endS && (g.Hurried == nil || !g.Hurried()); {
		g.Clock.Sleep(ctx, core.TickS)
	}
	g.Log.Info("drained", "unfinished", g.active())
}

func (g *Gate) seated() bool { return g.view().Seat != plan.Seat{} }

// view is empty until the gate serves.
func (g *Gate) view() *feed.View {
	g.declaring.Lock()
	defer g.declaring.Unlock()
	if g.feed == nil {
		return &feed.View{}
	}
	return g.feed.View()
}

// takeLeave sends a gate's last word. While controllers plan, it repeats that until it is off the roster, since the leader that heard it may have gone.
func (g *Gate) takeLeave(ctx context.Context) {
	const patienceS = 5.0 // outlasts an election
	for endS := g.Clock.NowS() + patienceS; g.Clock.NowS() < endS; {
		g.feed.ReportNow()
		g.Clock.Sleep(ctx, plan.PeriodS)
		if !g.seated() || !g.Enrolled && g.feed.View().Held.Stale(g.Clock.NowS()) {
			return
		}
	}
}

// active counts reservations, running answers and contexts to release, or the streams still being sent, whichever is more.
func (g *Gate) active() int {
	waiting, carried := g.unfetched.count(g.Clock.NowS())
	runs := waiting + carried
	for _, in := range g.instances {
		in.mu.Lock()
		runs += len(in.state.Runs())
		in.mu.Unlock()
	}
	return max(runs, int(g.readers.Load()))
}
