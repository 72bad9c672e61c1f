package gate

import (
	"context"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// Gates have no links to each other. So one that goes asks routers to carry its finished answers and its memos to other gates.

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

// bequest is one thing to pass on: a finished answer, or a memo.
type bequest struct {
	legacy *attempt.Legacy
	kept   *finishedRun
	takenS float64
}

func (b *bequest) bytes() int {
	if b.kept == nil {
		return 0
	}
	return b.kept.bytes
}

// estate is what a gate has yet to pass on.
type estate struct {
	mu      sync.Mutex
	waiting []bequest
	// carried counts the bequests that routers have.
	carried, bytes, passed int
	// passedS is when one was last passed on, and hopedS when a carrier last did so or was slow.
	passedS, hopedS float64
	// seals has the keys whose seal is among all that.
	seals map[attempt.Key]bool
	// soleHeirs has the gates that alone have taken some seal.
	soleHeirs map[string]bool
}

func (e *estate) take(nowS float64) (next bequest, found bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.waiting) == 0 || nowS > e.hopedS+refusedS || e.bytes > 0 && e.bytes+e.waiting[0].bytes() > carriedBytes {
		return next, false
	}
	next, e.waiting = e.waiting[0], e.waiting[1:]
	next.takenS = nowS
	e.carried, e.bytes = e.carried+1, e.bytes+next.bytes()
	return next, true
}

func (e *estate) settle(nowS float64, taken bequest, passed bool, soleHeir string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.carried, e.bytes = e.carried-1, e.bytes-taken.bytes()
	if passed || nowS > taken.takenS+slowS {
		e.hopedS = nowS
	}
	if passed {
		e.passed, e.passedS = e.passed+1, nowS
		if taken.kept == nil {
			delete(e.seals, taken.legacy.Key)
		}
		if taken.legacy.Seal != nil && soleHeir != "" {
			e.soleHeirs[soleHeir] = true
		}
	} else { // another router may reach an heir, or a new gate be about to join
		e.waiting = append(e.waiting, taken)
	}
}

// over reports whether nothing more will be passed on.
func (e *estate) over(nowS float64) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.carried == 0 && (len(e.waiting) == 0 || nowS > e.hopedS+refusedS) || nowS > e.passedS+stalledS
}

func (e *estate) count() (open, passed int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.waiting) + e.carried, e.passed
}

func (e *estate) will(whole bool) (will plan.Will) {
	e.mu.Lock()
	defer e.mu.Unlock()
	will.Unpassed = attempt.PackUnpassed(slices.Collect(maps.Keys(e.seals)))
	if whole {
		will.Heirs = attempt.PackHeirs(slices.Sorted(maps.Keys(e.soleHeirs)))
	}
	return will
}

// declareWill puts a will in the gate's reports. A leader that hears one counts the gate out, so its next process must not vouch.
// With no leader, one with a certificate file goes on vouching, so that routers can use it after a restart. It then leaves no will.
func (g *Gate) declareWill(will plan.Will, held plan.Held) {
	led := !held.Stale(g.Clock.NowS()) && held.Version().Interim == 0
	if silenced := led && g.registrar.StopVouching(); !silenced && !g.Enrolled {
		will = plan.Will{Unpassed: plan.AnyUnpassed}
	}
	g.will.Store(&will)
}

// serveUntil returns when ctx ends. Meanwhile the gate passes on its answers if it leaves the roster, since a retired machine is then switched off.
// It keeps its memos, as routers still ask it for those.
func (g *Gate) serveUntil(ctx context.Context, routers func() []io.Writer) {
	var seatedS float64
	g.Clock.Every(ctx, plan.PeriodS, func() {
		view, nowS := g.feed.View(), g.Clock.NowS()
		switch {
		case view.Seat != plan.Seat{}:
			seatedS = nowS
			if !g.keeps.Swap(true) {
				g.answers.reopen()
			}
		case g.keeps.Load() && (view.Left || nowS > seatedS+unseatedS) && g.active() == 0:
			g.passOn(ctx, g.newEstate(nil), routers)
			if ctx.Err() == nil {
				g.keeps.Store(false)
				g.feed.ReportNow()
			}
		}
	})
}

// handOver returns when all that the gate knows of idempotency keys has been passed on, or cannot be.
func (g *Gate) handOver(ctx context.Context, routers func() []io.Writer) plan.Will {
	for _, r := range g.answers.shared() { // one that became whole from now on would be sealed, and then go with the gate
		r.mu.Lock()
		if !r.ended {
			r.end(fleet.CauseGateStopped)
		}
		r.mu.Unlock()
	}
	whole := g.registrar.Whole()
	e := g.newEstate(g.registrar.Resign())
	g.passOn(ctx, e, routers)
	g.keeps.Store(false)
	return e.will(whole)
}

// newEstate has some memos, and the gate's finished answers. The smallest come first, so that a large one holds up no other.
func (g *Gate) newEstate(legacies []*attempt.Legacy) *estate {
	nowS := g.Clock.NowS()
	e := &estate{seals: map[attempt.Key]bool{}, soleHeirs: map[string]bool{}, passedS: nowS, hopedS: nowS}
	for _, legacy := range legacies {
		e.waiting = append(e.waiting, bequest{legacy: legacy})
		if legacy.Seal != nil {
			e.seals[legacy.Key] = true
		}
	}
	for _, kept := range g.answers.close() {
		e.waiting = append(e.waiting, bequest{legacy: &attempt.Legacy{Key: kept.run.key, Pointer: &kept.pointer}, kept: &kept})
	}
	slices.SortStableFunc(e.waiting, func(a, b bequest) int { return a.bytes() - b.bytes() })
	return e
}

// passOn beckons routers until an estate has been passed on, or cannot be.
func (g *Gate) passOn(ctx context.Context, e *estate, routers func() []io.Writer) {
	g.estate.Store(e)
	defer g.estate.Store(nil)
	for ctx.Err() == nil && !e.over(g.Clock.NowS()) {
		linked := routers()
		if len(linked) == 0 {
			break
		}
		gatelink.Beckon(linked[rand.IntN(len(linked))])
		g.Clock.Sleep(ctx, core.TickS/2)
	}
	if open, passed := e.count(); open > 0 && ctx.Err() == nil {
		g.Log.Warn("no other gate took over some of what this one knew of idempotency keys", "passed", passed, "lost", open)
	}
}

// serveCollect gives a router one bequest, if there is any.
func (g *Gate) serveCollect(stream *gatelink.Stream) {
	e := g.estate.Load()
	if e == nil {
		return
	}
	next, found := e.take(g.Clock.NowS())
	if !found {
		return
	}
	message := &gatelink.Bequest{Legacy: *next.legacy}
	if kept := next.kept; kept != nil {
		kept.run.mu.Lock()
		message.Answer, message.LeftS = kept.run.answer.Pack(), kept.untilS-g.Clock.NowS()
		kept.run.mu.Unlock()
	}
	var inherited gatelink.Inherited
	passed := stream.Send(message) == nil && stream.Expect(&inherited) == nil
	e.settle(g.Clock.NowS(), next, passed, inherited.Sole)
}

// serveBequest takes over from another gate: its answer if the bequest has one, and otherwise its memo.
func (g *Gate) serveBequest(stream *gatelink.Stream, b *gatelink.Bequest) {
	var taken bool
	if b.Answer == nil {
		taken = g.registrar.Inherit(&b.Legacy)
	} else {
		taken = g.inheritAnswer(b)
	}
	if taken {
		_ = stream.Send(&gatelink.Inherited{}) // the router then gives it to one more gate
	}
}

func (g *Gate) inheritAnswer(b *gatelink.Bequest) bool {
	answer, err := b.Answer.Unpack()
	if err != nil || b.Pointer == nil || len(g.instances) == 0 || g.registrar.Outdates(b.Membership) {
		return false
	}
	bytes := answer.Trim()
	r := &run{
		id: b.Pointer.Run, key: b.Key, digest: b.Pointer.Digest, model: b.Pointer.Model, in: g.instances[0],
		state: core.Inherited(), answer: answer, keptBytes: bytes, outputBytes: bytes, ended: true,
	}
	return g.answers.inherit(r, *b.Pointer, g.Clock.NowS()+b.LeftS)
}
