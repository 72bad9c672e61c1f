package gate

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// Gates have no links to each other. So one that goes asks routers to carry its finished answers to other gates.

const (
	// A gate gives up when nothing has been passed on for stalledS, or when for refusedS routers have only come straight back.
	stalledS, refusedS = 15.0, 2.0
	// A carrier that fails after slowS has met a silent node, which the next will avoid.
	slowS = 0.5
	// unseatedS with no seat shows that a gate has left, if a new numbering has hidden that.
	unseatedS = 3.0
	// carriedBytes bounds the answers that routers hold for it at once, unless one alone is larger.
	carriedBytes = 8 << 20
)

// transfer is one answer to pass on. A router took it at takenS.
type transfer struct {
	finishedRun
	takenS float64
}

// transfers tracks the answers that a gate is passing on. Each answer is in one state: waiting, carried by a router, or
// passed. A carrier that fails puts its answer back at the end of waiting.
type transfers struct {
	mu      sync.Mutex
	waiting []transfer
	// carried counts the answers that routers hold now, and bytes is their size. passed counts those that another gate has
	// taken.
	carried, bytes, passed int
	// passedS is when an answer was last passed on. hopedS is when a carrier last succeeded, or failed only after slowS.
	passedS, hopedS float64
}

func (e *transfers) take(nowS float64) (next transfer, found bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.waiting) == 0 || nowS > e.hopedS+refusedS || e.bytes > 0 && e.bytes+e.waiting[0].bytes > carriedBytes {
		return next, false
	}
	next, e.waiting = e.waiting[0], e.waiting[1:]
	next.takenS = nowS
	e.carried, e.bytes = e.carried+1, e.bytes+next.bytes
	return next, true
}

func (e *transfers) settle(nowS float64, taken transfer, passed bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.carried, e.bytes = e.carried-1, e.bytes-taken.bytes
	if passed || nowS > taken.takenS+slowS {
		e.hopedS = nowS
	}
	if passed {
		e.passed, e.passedS = e.passed+1, nowS
	} else { // another router may reach a gate that takes it, or a new gate be about to join
		e.waiting = append(e.waiting, taken)
	}
}

// over reports whether nothing more will be passed on.
func (e *transfers) over(nowS float64) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.carried == 0 && (len(e.waiting) == 0 || nowS > e.hopedS+refusedS) || nowS > e.passedS+stalledS
}

func (e *transfers) count() (open, passed int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.waiting) + e.carried, e.passed
}

// serveUntil returns when ctx ends. Meanwhile the gate passes on its answers if it leaves the roster, since a retired machine is then switched off.
func (g *Gate) serveUntil(ctx context.Context, routers func() []io.Writer) {
	var seatedS float64
	g.Clock.Every(ctx, plan.PeriodS, func() {
		view, nowS := g.feed.View(), g.Clock.NowS()
		g.followRest(ctx, view, routers)
		switch {
		case view.Seat != plan.Seat{}:
			seatedS = nowS
			if !g.keeps.Swap(true) {
				g.answers.reopen()
			}
		case g.keeps.Load() && (view.Left || nowS > seatedS+unseatedS) && g.active() == 0:
			g.passOn(ctx, routers)
			if ctx.Err() == nil {
				g.keeps.Store(false)
				g.feed.ReportNow()
			}
		}
	})
}

// handOver returns when the gate's finished answers have been passed on, or cannot be.
func (g *Gate) handOver(ctx context.Context, routers func() []io.Writer) {
	for _, r := range g.answers.shared() { // one that became whole from now on would be its key's answer, and then go with the gate
		r.mu.Lock()
		if !r.ended {
			r.end(fleet.CauseGateStopped)
		}
		r.mu.Unlock()
	}
	if !g.resting.hasPassedOn() {
		g.passOn(ctx, routers)
	}
	g.keeps.Store(false)
}

// newTransfers lists the gate's finished answers. The smallest come first, so that a large one holds up no other.
func (g *Gate) newTransfers() *transfers {
	nowS := g.Clock.NowS()
	e := &transfers{passedS: nowS, hopedS: nowS}
	for _, finished := range g.answers.close(g.resting.shut()) {
		e.waiting = append(e.waiting, transfer{finishedRun: finished})
	}
	slices.SortStableFunc(e.waiting, func(a, b transfer) int { return a.bytes - b.bytes })
	return e
}

// passOn beckons routers until the gate's finished answers have been passed on, or cannot be. It reports whether all were.
func (g *Gate) passOn(ctx context.Context, routers func() []io.Writer) bool {
	e := g.newTransfers()
	g.transfers.Store(e)
	defer g.transfers.Store(nil)
	for ctx.Err() == nil && !e.over(g.Clock.NowS()) {
		linked := routers()
		if len(linked) == 0 {
			break
		}
		gatelink.Beckon(linked[rand.IntN(len(linked))])
		g.Clock.Sleep(ctx, core.TickS/2)
	}
	open, passed := e.count()
	if open > 0 && ctx.Err() == nil {
		g.Log.Warn("no other gate took over some finished answers, so repeats of their idempotency keys will fail", "passed", passed, "lost", open)
	}
	return open == 0
}

// serveCollect gives a router one answer to pass on, if there is any.
func (g *Gate) serveCollect(stream *gatelink.Stream) {
	e := g.transfers.Load()
	if e == nil {
		return
	}
	next, found := e.take(g.Clock.NowS())
	if !found {
		return
	}
	r := next.run
	message := &gatelink.KeptAnswer{
		Key: r.key, Run: gatelink.KeptRun{ID: r.id, Model: r.model, Digest: r.digest, Copies: next.copies}, LeftS: g.answers.leftS(g.Clock.NowS(), &next.finishedRun),
	}
	r.mu.Lock()
	message.Answer = r.answer.Pack()
	r.mu.Unlock()
	passed := stream.Send(message) == nil && stream.Expect(&gatelink.Kept{}) == nil
	e.settle(g.Clock.NowS(), next, passed)
}

// serveCopy gives a router a whole answer that another site is to keep, unless it is too large.
func (g *Gate) serveCopy(stream *gatelink.Stream, asked *gatelink.Copy) {
	r, reply := g.answers.find(asked.Run, asked.Key), new(gatelink.KeptAnswer)
	if r == nil {
		return
	}
	r.mu.Lock()
	if r.ended && r.failure == nil && r.answer != nil && r.keptBytes <= gatelink.MaxCopyBytes {
		reply.Answer = r.answer.Pack()
	}
	r.mu.Unlock()
	_ = stream.Send(reply) // the answer then stays only here
}

// serveKeptAnswer takes over another gate's answer. It closes the stream if it cannot.
func (g *Gate) serveKeptAnswer(stream *gatelink.Stream, b *gatelink.KeptAnswer) {
	if b.Answer == nil || len(g.instances) == 0 {
		return
	}
	answer, err := b.Answer.Unpack()
	if err != nil {
		return
	}
	bytes := answer.Trim()
	r := &run{
		id: b.Run.ID, key: b.Key, digest: b.Run.Digest, model: b.Run.Model, in: g.instances[0],
		state: core.Inherited(), answer: answer, keptBytes: bytes, outputBytes: bytes, ended: true,
	}
	if g.answers.takeOver(r, b.Run.Copies, g.Clock.NowS()+b.LeftS) {
		_ = stream.Send(&gatelink.Kept{}) // the router then gives it to one more gate
	}
}
