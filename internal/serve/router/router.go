// Package router serves the OpenAI and Anthropic APIs. It proposes an instance for each
// request, relays the answer, and continues it elsewhere if a node fails under
// it. It keeps nothing that another router could not find again.
package router

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/local"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
	"github.com/ebbgate/ebbgate/internal/serve/joules"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
	"github.com/ebbgate/ebbgate/internal/serve/strain"
	"github.com/ebbgate/ebbgate/internal/serve/tracing"
)

const (
	housekeepingS = 0.1
	// farewellS is how long requests that a stop has cut off get to tell their clients.
	farewellS = 1.0
)

// Options are a router's settings.
type Options struct {
	Identity *pki.Identity
	Dialer   socket.Dialer
	// Table has the records of callers' idempotency keys.
	Table Table
	// Classes are those to start with.
	Classes fleet.Classes
	Keys    *auth.Keyring
	// AllowedOrigins are the web pages whose scripts may call the API.
	AllowedOrigins []string
	// NoticeS is how long a stopping router still takes requests while it reports that it is not ready.
	NoticeS float64
	// NoticeEnded, if set, is called once it has begun to refuse them.
	NoticeEnded func()
	// DrainS is how long it then lets answers run.
	DrainS float64
	// Hurried, if set, reports whether to end that wait now.
	Hurried func() bool
	// MemoryBytes is the memory that the router may use. By default it follows the machine's.
	MemoryBytes int
	// Config, if set, gives the config in force, for its peers. Their requests are taken on Guests, if that is set, which they reach at PeerAddress.
	Config      func() *config.Config
	Guests      net.Listener
	PeerAddress string
	// Finished, if set, gets a row for each chat request that had a valid key and body. It must not block.
	Finished func(requestlog.Row)
	// Tracer is nil if the router makes no spans.
	Tracer *tracing.Tracer

	Clock   clock.Clock
	Strain  *strain.Monitor
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Feed is the router's connection to the controllers.
type Feed interface {
	View() *feed.View
	Neighbours(list func() []io.Writer)
	Hear(from io.Writer, note []byte)
}

// Router is the HTTP side of a site.
type Router struct {
	Options
	// incarnation tells gates that this process has outlived a broken link.
	incarnation uint64
	feed        Feed
	classes     atomic.Pointer[fleet.Classes]
	// peersSilentS is peers.Set.AllSilentS, for the goroutines that watch links. It is nil until a ping is answered.
	peersSilentS atomic.Pointer[float64]
	links        *gatelink.Client
	metrics      *metrics
	energy       *joules.Counter
	memory       *memory
	triage       strain.Triage
	heartbeats   heartbeats
	// collecting has the stopping gates whose answers are being carried to other gates.
	collecting sync.Map
	// untold counts the answers whose new gate the key table has yet to record.
	untold atomic.Int64
	// errands counts the answers that are being carried, and the late ends that the key table is being told of.
	// Once drained is set, no more answers are taken.
	errands atomic.Int64
	drained atomic.Bool
	scopes  scopes
	rosters rosters
	// earlyLooks bounds what waiting requests ask of the key table.
	earlyLooks   *rate.Limiter
	troubleLines *rate.Limiter

	// life ends when a stopping router gives up on its answers.
	life     context.Context
	giveUp   context.CancelFunc
	stopping atomic.Bool
	open     atomic.Int64
	// started is set once it has stopped waiting for a first engine.
	started atomic.Bool

	// mu guards the decisions, which are made in core. view and roster are the last that they were given.
	mu       sync.Mutex
	core     *attempt.Router
	placer   *place.Placer
	view     *feed.View
	roster   *preparedRoster
	path     ownPath
	arrivals arrivals
	// peers has the links to other sites. peersFrom is the config whose peers core was last given.
	peers     map[string]*peerSite
	peersFrom *config.Config
}

// senses give the decisions their readings.
type senses struct {
	*strain.Monitor
	*gatelink.Client
}

// New returns a router. Follow must be called before it serves.
func New(options Options) *Router {
	rt := &Router{
		Options: options,
		links:   gatelink.NewClient(options.Identity, options.Dialer, options.Clock, options.Strain),
		placer:  place.New(rand.Uint64()),
		view:    &feed.View{},
		peers:   map[string]*peerSite{},
	}
	rt.core = attempt.NewRouter(local.Settings{
		Placer: local.ShippedPlacer{Placer: rt.placer},
		Senses: senses{options.Strain, rt.links}, Seed: rand.Uint64(), ClockScale: options.Clock.Scale(),
	})
	rt.incarnation = rand.Uint64()
	rt.life, rt.giveUp = context.WithCancel(context.Background())
	rt.metrics, rt.energy = newMetrics(rt), joules.NewCounter(rt.Clock, mostEnergySeries, rt.Metrics)
	rt.links.GaveUp = func(gate reach.Gate) {
		rt.metrics.linksGivenUp.Inc()
		rt.Log.Warn("gave up a link that fell silent: its answers continue elsewhere", "gate", gate.Name, "address", gate.HostPort)
	}
	rt.earlyLooks = rate.NewLimiter(earlyLooksPerS, earlyLooksPerS*peerLookS)
	rt.troubleLines = rate.NewLimiter(troubleLinesPerS, troubleLinesAtOnce)
	rt.links.Closed = func() { rt.decide(rt.core.LinkClosed) }
	rt.links.Beckoned, rt.links.Noticed = rt.collect, rt.noticed
	rt.SetClasses(options.Classes)
	rt.memory = newMemory(cmp.Or(options.MemoryBytes, budget.MemoryBytes()), options.Keys, options.Metrics)
	return rt
}

// SetClasses replaces the classes for new requests. Each open one keeps its own.
func (rt *Router) SetClasses(classes fleet.Classes) {
	rt.metrics.addClasses(classes)
	rt.classes.Store(&classes)
}

// Follow sets where plans come from.
func (rt *Router) Follow(controllers Feed) {
	rt.feed, rt.links.Noted = controllers, controllers.Hear
	controllers.Neighbours(rt.links.Neighbours)
}

// Ready says why the router should get no requests, or returns nil.
func (rt *Router) Ready() error {
	if rt.stopping.Load() {
		return errors.New("the router is stopping")
	}
	var position reach.Position
	rt.decide(func(float64) { position = rt.core.Reach.Position() })
	if position == reach.CutOff {
		return errors.New(wire.CutOffMessage)
	}
	if roster := rt.feed.View().Roster; roster == nil || len(roster.Members) == 0 {
		return errors.New("no gate is known yet")
	}
	if rt.awaitsFirstEngine() {
		return errors.New("no engine takes work yet")
	}
	return nil
}

// Tally returns what the router has done since the last call.
func (rt *Router) Tally(float64) (tally report.Router) {
	rt.mu.Lock()
	defer rt.mu.Unlock()
	tally = rt.core.Report()
	tally.QueueS = float32(rt.path.worstS)
	return tally
}

// About adds a router's own facts to those of any node.
func (rt *Router) About(about report.About) report.About {
	if !rt.stopping.Load() {
		about.PeerAddress = rt.PeerAddress
	}
	rt.decide(func(nowS float64) {
		about.Problems = append(slices.Clip(about.Problems), rt.peerProblems()...)
		if trouble := rt.core.Keys.Trouble(nowS); trouble != "" {
			about.Problems = append(slices.Clip(about.Problems), "callers' idempotency keys are refused, because "+trouble)
		}
		unreached := rt.core.Reach.Unreached()
		about.Unreached = unreached[:min(len(unreached), report.MostUnreached)]
		about.ReachesNone = len(unreached) > 0 && rt.core.Reach.AllDown()
	})
	return about
}

// Run keeps the links to the gates. When ctx ends it lets accepted answers
// finish, and returns; the HTTP server must stay up until then.
func (rt *Router) Run(ctx context.Context) {
	linked, unlink := context.WithCancel(context.WithoutCancel(ctx))
	var running sync.WaitGroup
	running.Go(func() { rt.links.Run(linked) })
	running.Go(func() { rt.sendHeartbeats(linked) })
	running.Go(func() { rt.watchReach(linked) })
	running.Go(func() { rt.tickQueues(linked) })
	running.Go(func() { rt.Clock.Every(linked, scopeRenewS, rt.renewScopes) })
	running.Go(func() { rt.Clock.Every(linked, housekeepingS, rt.followNames) })
	running.Go(func() { rt.connectAhead(ctx) })
	running.Go(func() { rt.watchStart(ctx) })
	if rt.Config != nil {
		running.Go(func() { rt.joinFleet(linked) })
	}
	<-ctx.Done()

	rt.stopping.Store(true)
	rt.decide(func(float64) { rt.core.Leaving = true })
	rt.Log.Info("draining", "requests", rt.open.Load())
	rt.Clock.Sleep(linked, rt.NoticeS)
	rt.decide(func(float64) { rt.core.Stopping = true })
	if rt.NoticeEnded != nil {
		rt.NoticeEnded()
	}
	rt.await(linked, rt.DrainS, func() bool { return rt.open.Load() == 0 || rt.Hurried != nil && rt.Hurried() })
	rt.Log.Info("drained", "unfinished", rt.open.Load())
	rt.drained.Store(true)
	rt.awaitNone(linked, &rt.errands, farewellS)
	rt.giveUp()
	rt.awaitNone(linked, &rt.open, farewellS)
	unlink()
	running.Wait()
}

func (rt *Router) awaitNone(ctx context.Context, count *atomic.Int64, limitS float64) {
	rt.await(ctx, limitS, func() bool { return count.Load() == 0 })
}

func (rt *Router) await(ctx context.Context, limitS float64, done func() bool) {
	for endS := rt.Clock.NowS() + limitS; !done() && rt.Clock.NowS() < endS; {
		rt.Clock.Sleep(ctx, housekeepingS)
	}
}

// decide calls on the decisions, once they have the feed's latest view. do must not wait.
func (rt *Router) decide(do func(nowS float64)) {
	rt.rosters.prepare(func() *plan.Roster { return rt.feed.View().Roster })
	rt.mu.Lock()
	defer rt.mu.Unlock()
	rt.refresh()
	do(rt.Clock.NowS())
}

func (rt *Router) refresh() {
	view, roster := rt.feed.View(), rt.rosters.latest.Load()
	changed := roster != rt.roster
	if view == rt.view && !changed {
		return
	}
	if changed {
		rt.roster = roster
		rt.core.SetGates(roster.gates)
		rt.arrivals.setGates(rt.Clock.NowS(), roster.gates.All())
	}
	rt.core.SetPlan(view.Steering())
	if view.Loads != nil && (changed || view.LoadsAtS != rt.view.LoadsAtS) {
		rt.placer.SetLoads(view.LoadsAtS, view.Loads)
	}
	if view.Kinds != rt.view.Kinds {
		rt.placer.SetKinds(view.Kinds)
	}
	rt.view = view
}
