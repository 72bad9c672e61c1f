package gate

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	random "math/rand/v2"
	"slices"
	"sync"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// vLLM has no call that frees a worker's context. It frees one that a decoder has fetched, or else after minutes.
// So a worker's gate has a router carry each context that nobody wants to some decoder, which fetches one block of it.

// releaseS is how long a gate tries that, and how long it waits for the reply to a call whose run has ended.
const releaseS = 30.0

// heldContext is what a worker's engine keeps, or is about to keep, for one run.
type heldContext struct {
	// Params is nil until the engine has replied. The run's mutex guards it.
	gatelink.Release
	in *instance
	// outages is its instance's count of them when the engine was called.
	outages  int64
	call     context.Context //nolint:containedctx // the call outlasts its run
	stopCall context.CancelFunc
	// untilS is when the gate leaves it to expire.
	untilS float64
}

func (in *instance) newContext(model attempt.Model, asked *gatelink.Prefill) *heldContext {
	model.Pool = model.Pool.Served()
	held := &heldContext{Release: gatelink.Release{Model: model, Endpoint: asked.Endpoint, CallID: asked.CallID}, in: in, outages: in.outages.Load()}
	held.call, held.stopCall = context.WithCancel(in.gate.life)
	return held
}

// abandon is told that the context's run has failed. The caller holds the run's mutex.
func (h *heldContext) abandon() {
	g := h.in.gate
	if h.Params != nil {
		g.unfetched.add(g.Clock.NowS(), h)
		return
	}
	go func() {
		g.Clock.Sleep(h.call, releaseS)
		h.stopCall()
	}()
}

// loseContexts is told that a worker's engine has gone. Its contexts are not released, since a fetch from a dead engine can bring down a decoder.
func (in *instance) loseContexts() {
	var holding []*core.Run
	in.update(func(now core.Now) {
		in.outages.Add(1)
		holding = slices.DeleteFunc(slices.Clone(in.state.Runs()), func(r *core.Run) bool { return r.State() != core.Holding })
		for _, state := range holding {
			in.state.End(now, state, fleet.CauseEngineFailed)
		}
	})
	for _, state := range holding {
		state.Owner.(*run).endedByTick()
	}
}

// unfetched has the contexts that no decoder can still want. Each is either waiting, or counted in carried while a router has it.
type unfetched struct {
	mu      sync.Mutex
	waiting []*heldContext
	carried int
}

func (u *unfetched) add(nowS float64, held *heldContext) {
	u.mu.Lock()
	defer u.mu.Unlock()
	held.untilS = nowS + releaseS
	u.waiting = append(u.waiting, held)
}

// count drops those that are past releasing, and counts the rest.
func (u *unfetched) count(nowS float64) (waiting, carried int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.dropStale(nowS)
	return len(u.waiting), u.carried
}

func (u *unfetched) dropStale(nowS float64) {
	u.waiting = slices.DeleteFunc(u.waiting, func(held *heldContext) bool {
		if nowS > held.untilS {
			held.in.gate.metrics.expired.Inc()
		}
		return nowS > held.untilS || held.outages != held.in.outages.Load()
	})
}

func (u *unfetched) take(nowS float64) (next *heldContext) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.dropStale(nowS); len(u.waiting) > 0 {
		next, u.waiting = u.waiting[0], u.waiting[1:]
		u.carried++
	}
	return next
}

func (u *unfetched) settle(taken *heldContext, released bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.carried--; !released {
		u.waiting = append(u.waiting, taken)
	}
}

// beckonForReleases asks a router to collect, whenever a context waits to be released, until ctx ends.
func (g *Gate) beckonForReleases(ctx context.Context, routers func() []io.Writer) {
	const periodS = 0.5
	if !slices.ContainsFunc(g.Machine.Engines, config.Engine.Prefills) {
		return
	}
	g.Clock.Every(ctx, periodS, func() {
		if waiting, _ := g.unfetched.count(g.Clock.NowS()); waiting == 0 {
			return
		}
		if linked := routers(); len(linked) > 0 {
			gatelink.Beckon(linked[random.IntN(len(linked))])
		}
	})
}

// offerRelease gives a collecting router one context to release, and reports whether there was any.
func (g *Gate) offerRelease(stream *gatelink.Stream) bool {
	held := g.unfetched.take(g.Clock.NowS())
	if held == nil {
		return false
	}
	released := stream.Send(&held.Release) == nil && stream.Expect(new(gatelink.Fetched)) == nil
	if released {
		g.metrics.released.Inc()
	}
	g.unfetched.settle(held, released)
	return true
}

// serveRelease has a decoder fetch a context and discard it. That is no more work than a canary, so it needs no reservation.
func (g *Gate) serveRelease(stream *gatelink.Stream, release *gatelink.Release) {
	if release.Index < 0 || release.Index >= len(g.instances) {
		return
	}
	in := g.instances[release.Index]
	in.mu.Lock()
	suits := in.state.Up() && in.engine.HandsOver() && (&attempt.Proposal{Only: &release.Model}).Suits(&in.spec)
	engine := in.engine.Serving(in.wanted(g.now(), ""))
	in.mu.Unlock()
	if !suits || !in.proveConnector(engine, release.Model.Name, nil) {
		return
	}
	ctx, cancel := g.Strain.WithTimeout(g.life, core.FetchS)
	defer cancel()
	for _, body := range release.Endpoint.ReleaseBodies(release.Model.Name, release.Params, rand.Text()) {
		_, err := engine.Reply(ctx, upstream.Call{Endpoint: release.Endpoint, RequestID: release.CallID, SharedID: true, Body: body})
		if err == nil {
			_ = stream.Send(new(gatelink.Fetched)) // it is then released once more
		}
		if told, answered := errors.AsType[*chat.Error](err); !answered || !told.ClientFault() {
			return
		}
	}
}
