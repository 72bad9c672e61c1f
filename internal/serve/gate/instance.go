package gate

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/energy"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/core/timeline"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
	"github.com/ebbgate/ebbgate/profiles"
)

var errDraining = errors.New("the gate is stopping")

// instance drives one engine's state machine: it brings it events, and does what it asks.
type instance struct {
	gate   *Gate
	index  int
	engine *upstream.Engine
	// profile is the config's. spec has it with the engine's own ranks, and with its own context if that is shorter.
	profile model.Profile
	// engineContextTokens is the engine's own, or 0 if it does not say.
	engineContextTokens atomic.Int64
	// proved is what the engine has been seen to do. Only probe writes it.
	proved atomic.Pointer[proofs]
	prover prover
	// connector is a decoder's, and is found at its first fetch. It is never nil.
	connector atomic.Pointer[connectorProof]
	// outages counts the probes that have found a prefill worker's engine gone, and the releases from it that have failed.
	outages atomic.Int64
	// These are a prefill worker's. stalledOn is the context whose fetch has stalled, or nil. startedUnix names its engine's process, or is 0.
	stalledOn   atomic.Pointer[heldContext]
	startedUnix atomic.Int64
	heldDisk    fetchDisk
	// metWorker is set once an earlier gate's contexts have been looked for.
	metWorker atomic.Bool
	// tries counts the tries of proofs that are under way.
	tries atomic.Int32
	// scraped is closed once its first scrape has ended.
	scraped chan struct{}
	// checked is set once the first checks are over, and ticks start the rest.
	checked atomic.Bool
	// callsAfterText is the one proof that comes from serving, and so from runs.
	callsAfterText atomic.Bool
	// classesChanged has the next probe look for their adapters.
	classesChanged atomic.Bool

	// mu is taken after a run's, never before. It also guards the state of each run.
	mu      sync.Mutex
	spec    plan.Instance
	account *admit.Account
	meter   *energy.Meter
	state   core.Instance
	// probeErr and canaryErr are why those checks last failed.
	probeErr, canaryErr error
	shortage            shortage
	adapters            adapters
	postponed           postponement
	symptoms            symptoms
	group               group
	fetches             fetches
	past                past
	offers              offers
	teller              timeline.Teller
	// weights is the engine's own word on them. Only probes write it, so they read it without mu.
	weights, firstWeights string
	// tried is set once a try of its isolation has ended, in any way.
	tried bool
	// fingerprint and marks are what the revision in spec was named for. marks is set if chat prompts are marked.
	fingerprint, firstFingerprint fleet.Fingerprint
	marks                         bool
}

func newInstance(g *Gate, index int, settings config.Engine) (*instance, error) {
	profile, err := profiles.Load(settings.Profile)
	if err != nil {
		return nil, fmt.Errorf("engine %s: %w", settings.Name, err)
	}
	engine, err := upstream.New(settings.URL, g.EngineKey)
	if err != nil {
		return nil, err
	}
	in := &instance{
		gate: g, index: index, engine: engine, profile: profile, scraped: make(chan struct{}),
		spec:    plan.Instance{Name: settings.Name, Pool: settings.DeclaredPool(), Revision: fleet.Revision(settings.Revision, g.Revision), Profile: profile.OnAnyRank()},
		account: admit.New(profile.OnAnyRank(), settings.DeclaredPool(), g.Classes),
	}
	in.meter = in.account.MeterEnergy(g.Clock.NowS())
	in.connector.Store(new(connectorProof))
	in.proved.Store(&proofs{})
	in.fetches = fetches{disk: newFetchDisk(g.DataDir, "fetches", settings.URL), open: map[string]float64{}, failed: recentCalls{}, fenced: recentCalls{}}
	in.heldDisk = newFetchDisk(g.DataDir, "contexts", settings.URL)
	in.adapters.failing = map[string]error{}
	in.state = core.NewInstance(in.account, g.Classes, profile.ContextTokens)
	in.state.SetStopping(g.Observed != nil)
	// A guess until the engine answers. If it is right, the roster need not change then.
	if listed := g.Models[settings.Pool]; len(listed) > 0 {
		in.spec.Model = listed[0]
	}
	in.recallWeights()
	return in, nil
}

func (in *instance) name() string { return in.gate.Machine.Engines[in.index].Name }

// fault says why the instance takes no work, or is nil. The caller holds mu.
func (in *instance) fault() error {
	state := in.state.Health()
	switch {
	case in.state.Up():
		return nil
	case in.gate.draining.Load():
		return errDraining
	case state == health.Up && in.fetches.lost == 0: // it is only observed
		return nil
	}
	return fmt.Errorf("engine %s: %w", in.name(), in.whyOut())
}

// whyOut says why an engine takes no work. The caller holds mu.
func (in *instance) whyOut() error {
	switch in.state.Health() {
	case health.Unknown:
		return errors.New("it is being tested")
	case health.Up:
		return in.whyLost()
	case health.Hung:
		return errors.New("it has stopped making tokens, as an engine that hangs or sleeps does")
	case health.Broken:
		return fmt.Errorf("it passes its health check, but fails a request for one token: %w", in.canaryErr)
	default:
		return in.probeErr
	}
}

// update brings an event to the state machine, and logs what that does to the engine's health.
func (in *instance) update(event func(core.Now)) {
	in.mu.Lock()
	defer in.mu.Unlock()
	before := in.state.Health()
	event(in.gate.now())
	after := in.state.Health()
	switch {
	case after == before:
	case after != health.Up:
		in.gate.Log.Warn("an engine takes no work", "reason", in.fault())
	case before != health.Unknown:
		in.gate.Log.Info("an engine is back", "engine", in.name())
	}
}

// tick starts the checks that are due, and closes the runs that have ended. The caller holds no lock.
func (in *instance) tick() {
	if !in.checked.Load() {
		return
	}
	var checks health.Checks
	var ended []*core.Run
	in.update(func(now core.Now) {
		in.state.FollowPlan(in.gate.feed.View().Held)
		checks, ended = in.state.Tick(now)
	})
	for _, state := range ended {
		state.Owner.(*run).endedByTick()
	}
	if checks.Probe {
		go in.check(func() { in.probe(checks.Identify) })
	}
	if checks.Scrape {
		go in.scrape()
	}
	if checks.Canary {
		go in.check(func() { in.canary(checks.Strict) })
	}
}

// leavesToOthers reports whether another instance had better be asked. An engine whose list is slow keeps
// the conversations that it has cached. It keeps all its work in a cut, since the instances that would wake may be as slow.
func (in *instance) leavesToOthers(propose *wire.Proposal, cutting bool) bool {
	if in.awaitsProofs(propose) || in.awaitsIsolation(propose) || in.untried() && !propose.LastResort {
		return true
	}
	if in.engine.Listing().Took >= upstream.SlowListing && !propose.LastResort && !propose.Home && !cutting {
		return true
	}
	if propose.Prefill { // its decoder is the one that must be able to continue an answer
		return !in.takesPrompt(in.gate.now(), propose)
	}
	return propose.Generated > 0 && !in.proved.Load().takesMoved(in.gate.Strain.AwakeS(), propose)
}

// wanted is what must serve a run that is reserved now. The caller holds mu.
func (in *instance) wanted(now core.Now, adapter string) upstream.Wanted {
	const strainedPatience = 10 * time.Second // the engine shares the gate's CPU
	wanted := upstream.Wanted{Model: in.spec.Model, Weights: in.weights, Fingerprint: in.fingerprint, Patience: in.engine.Listing().Patience()}
	wanted.Adapter, wanted.AdapterPath = adapter, in.adapters.paths[adapter]
	if now.Strained {
		wanted.Patience = max(wanted.Patience, strainedPatience)
	}
	return wanted
}

// propose reserves room for a request. It returns a nil run with a refusal.
func (in *instance) propose(propose *wire.Proposal, view *feed.View) (*run, wire.Reply) {
	in.mu.Lock()
	defer in.mu.Unlock()
	now := in.gate.now()
	reply := wire.Reply{
		Model: wire.Model{Pool: in.spec.Pool, Name: in.spec.Model, Revision: in.spec.RevisionFor(propose.Adapter)},
		Load:  plan.FullLoad, Refusal: fleet.RefusedModel,
	}
	if in.state.Up() && !propose.Suits(&in.spec) {
		return nil, reply
	}
	if in.engine.Listing().Hung && !now.Strained {
		reply.Refusal = fleet.RefusedDown
		return nil, reply
	}
	if in.state.Up() && in.leavesToOthers(propose, view.Held.CommandID(now.S) != "") {
		reply.Load = in.account.Load()
		return nil, reply
	}
	if view.Left || in.gate.resting.shut() { // only a router with an old roster or plan asks
		reply.Refusal, reply.Load = fleet.RefusedClosed, in.account.Load()
		return nil, reply
	}
	if in.state.Up() && (in.shortage.full(in.account.Len()) || in.lacksPlaceFor(propose.Adapter)) {
		reply.Refusal, reply.Load = fleet.RefusedBatch, in.account.Load()
		return nil, reply
	}
	body, fits := in.gate.memory.reserve(propose)
	if !fits {
		reply.Refusal, reply.Load = fleet.RefusedBusy, in.account.Load() // The instance still has room for others.
		return nil, reply
	}
	if in.engine.CacheOff() { // so that no hit is counted on
		propose.Chain = nil
	}
	takesSalts := in.engine.Proved().TakesNewSalts()
	if !takesSalts {
		propose.Passage = propose.Passage.Unsalted()
	}
	propose.Workers = propose.Workers && in.canFetch(propose)
	var ticket *admit.Ticket
	ticket, reply.Refusal, reply.Load = in.state.Propose(now, &propose.Proposal, in.gate.Strain.Refuses(), view.Held, view.Seat, in.index)
	reply.Stopped = in.state.Stopped()
	reply.RoomTokens, reply.Notice = in.account.RoomForReply(now.S, reply.Refusal)
	if ticket == nil {
		body.Set(0)
		in.noteLongPrompt(now, propose)
		reply.Awaited = in.account.Awaits(now.S, &propose.Proposal, reply.Refusal)
		reply.Overdue = in.account.Overdue(now.S)
		return nil, reply
	}
	reply.HandoverS, reply.Wakes = ticket.HandoverS(), ticket.Wakes()
	reply.Run = cmp.Or(propose.Run, in.gate.answers.newID())
	r := &run{id: reply.Run, key: propose.Key, digest: propose.Digest, in: in, model: reply.Model, adapter: propose.Adapter, body: body}
	r.kept.account, r.marked, r.cacheName = accountOf(propose), in.marks, cacheName(propose, reply.Model)
	if takesSalts {
		r.salt = r.cacheName + "\x00" + strconv.FormatUint(propose.Passage.Salt, 16)
	}
	r.engine = in.engine.Serving(in.wanted(now, propose.Adapter))
	if r.startS = ticket.StartS(); in.spec.Profile.NamedRanks() > 1 {
		r.rank = new(ticket.Rank())
	}
	r.state.Owner, r.generated, r.shortages = r, propose.Generated, in.shortage.count
	in.state.Reserve(now, &r.state, ticket, &propose.Proposal, r.keyed())
	if r.keyed() {
		in.gate.answers.add(r)
	}
	return r, reply
}
