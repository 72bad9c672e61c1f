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
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/health"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// vLLM has no call that frees a worker's context. It frees one that a decoder has fetched, or else after minutes.
// So a worker's gate has a router carry each context that nobody wants to a decoder, which fetches one block of it.
//
// A decoder exits if a transfer fails. So a context is released only while its worker is seen to work, and by the decoder that it
// was made for. Another is asked only if that one cannot fetch. If that release fails, the worker's contexts are left to expire.

// releaseS is how long a gate tries that, and how long it waits for the reply to a call whose run has ended.
const releaseS = 30.0

// heldContext is what a worker's engine keeps, or is about to keep, for one run.
type heldContext struct {
	// Params is nil until the engine has replied. The run's mutex guards it.
	gatelink.Release
	in *instance
	// The instance's mutex guards the offer.
	offer
	// outages is its instance's count of them when the engine was called.
	outages  int64
	call     context.Context //nolint:containedctx // the call outlasts its run
	stopCall context.CancelFunc
	// untilS is when the gate leaves it to expire, unless its worker is closed until it has been fetched.
	untilS float64
}

func (in *instance) newContext(model wire.Model, asked *gatelink.Prefill) *heldContext {
	in.mu.Lock()
	model.Pool, model.Revision = model.Pool.Served(), in.spec.Revision // a release needs no adapter
	in.mu.Unlock()
	held := &heldContext{in: in, outages: in.outages.Load()}
	held.Release = gatelink.Release{Model: model, Endpoint: asked.Endpoint, CallID: asked.CallID, Decoder: asked.Decoder}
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
		in.endStall(now)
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

// count drops those that are past releasing, and counts those for which a stopping gate should wait.
func (u *unfetched) count(nowS float64) (waiting, carried int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.dropStale(nowS)
	for _, held := range u.waiting {
		if nowS <= held.untilS {
			waiting++
		}
	}
	return waiting, u.carried
}

func (u *unfetched) dropStale(nowS float64) {
	u.waiting = slices.DeleteFunc(u.waiting, func(held *heldContext) bool {
		expired := nowS > held.untilS && held != held.in.stalledOn.Load()
		if expired {
			held.in.gate.metrics.expired.Inc()
		}
		stale := expired || held.outages != held.in.outages.Load()
		if stale {
			held.forget()
		}
		return stale
	})
}

// workers returns the instances that have contexts waiting.
func (u *unfetched) workers(nowS float64) (workers []*instance) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.dropStale(nowS)
	for _, held := range u.waiting {
		if !slices.Contains(workers, held.in) {
			workers = append(workers, held.in)
		}
	}
	return workers
}

// take returns the next context of any of the workers, or nil.
func (u *unfetched) take(workers []*instance) (next *heldContext) {
	u.mu.Lock()
	defer u.mu.Unlock()
	due := func(held *heldContext) bool {
		stalled := held.in.stalledOn.Load()
		return slices.Contains(workers, held.in) && (stalled == nil || stalled == held)
	}
	if at := slices.IndexFunc(u.waiting, due); at >= 0 {
		next = u.waiting[at]
		u.waiting = slices.Delete(u.waiting, at, at+1)
		u.carried++
	}
	return next
}

func (u *unfetched) settle(taken *heldContext, released bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.carried--; !released {
		u.waiting = append(u.waiting, taken)
	} else {
		taken.forget()
	}
}

// releasing returns the workers that have contexts to release, and may be fetched from.
func (g *Gate) releasing() []*instance {
	return slices.DeleteFunc(g.unfetched.workers(g.Clock.NowS()), func(in *instance) (doubted bool) {
		in.update(func(now core.Now) { doubted = !in.state.MayRelease(now) })
		return doubted
	})
}

// beckonForFetches asks a router to collect, whenever a context waits to be released, until ctx ends.
func (g *Gate) beckonForFetches(ctx context.Context, routers func() []io.Writer) {
	const periodS = 0.5
	if !slices.ContainsFunc(g.Machine.Engines, func(engine config.Engine) bool { return engine.Prefills() }) {
		return
	}
	g.Clock.Every(ctx, periodS, func() {
		if len(g.releasing()) == 0 {
			return
		}
		if linked := routers(); len(linked) > 0 {
			gatelink.Beckon(linked[random.IntN(len(linked))])
		}
	})
}

// offerRelease gives a collecting router one context to release, and reports whether there was any.
func (g *Gate) offerRelease(stream *gatelink.Stream) bool {
	held := g.unfetched.take(g.releasing())
	if held == nil {
		return false
	}
	var outcome gatelink.Fetched
	answered := stream.Send(&held.Release) == nil && stream.Expect(&outcome) == nil
	switch {
	case outcome.Failed:
		held.in.update(held.in.failRelease)
		g.metrics.expired.Inc()
	case answered:
		held.in.update(held.in.endStall)
		g.metrics.released.Inc()
	}
	g.unfetched.settle(held, answered)
	return true
}

// serveRelease has a decoder fetch a context and discard it. That is no more work than a canary, so it needs no reservation.
// With no reply, the worker's gate asks again.
func (g *Gate) serveRelease(stream *gatelink.Stream, release *gatelink.Release) {
	if release.Index < 0 || release.Index >= len(g.instances) {
		return
	}
	if outcome := g.instances[release.Index].release(release); outcome != nil {
		_ = stream.Send(outcome) // it is then released once more
	}
}

// release returns nil if the engine may yet fetch the context.
func (in *instance) release(release *gatelink.Release) *gatelink.Fetched {
	in.mu.Lock()
	_, fenced := in.fetches.fenced[release.CallID]
	_, failed := in.fetches.failed[release.CallID]
	_, open := in.fetches.open[release.CallID]
	fetching := open && in.state.Health() == health.Up
	suits := in.state.Up() && in.engine.HandsOver() && (&wire.Proposal{Only: &release.Model}).Suits(&in.spec)
	engine := in.engine.Serving(in.wanted(in.gate.now(), ""))
	call := upstream.Call{Endpoint: release.Endpoint, RequestID: release.CallID, SharedID: true, Rank: in.soundRank()}
	in.mu.Unlock()
	switch {
	case fenced:
		return new(gatelink.Fetched)
	case failed && !suits:
		return &gatelink.Fetched{Failed: true}
	case fetching:
		return nil
	case !suits || !in.proveConnector(engine, release.Model.Name, call.Rank):
		return &gatelink.Fetched{Declined: true}
	}
	ctx, cancel := context.WithCancel(in.gate.life)
	defer cancel()
	err := fetchOneBlock(call, release.Model.Name, release.Params, func(call upstream.Call) error {
		stream, _, err := in.fetchContext(ctx, engine, call, &chat.Handover{Params: release.Params})
		if err == nil {
			stream.Close()
		}
		return err
	})
	if err != nil && !failedInEngine(err) && !mayHaveAborted(err) {
		return nil
	}
	return &gatelink.Fetched{Failed: err != nil}
}

// soundRank picks a rank, if the engine can be told one, so that it is known where a lost fetch was. The caller holds mu.
func (in *instance) soundRank() *int {
	ranks := in.spec.Profile.NamedRanks()
	for rank := range ranks {
		if ranks > 1 && in.group.failing[rank] == nil {
			return &rank
		}
	}
	return nil
}

// fetchOneBlock sends the call with each of the bodies that fetch the least of a context, until the engine takes one.
func fetchOneBlock(call upstream.Call, model string, params []byte, send func(upstream.Call) error) (err error) {
	for _, call.Body = range call.Endpoint.ReleaseBodies(model, params, rand.Text()) {
		err = send(call)
		if told, answered := errors.AsType[*chat.Error](err); !answered || !told.ClientFault() {
			break
		}
	}
	return err
}
