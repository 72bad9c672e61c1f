package gate

import (
	"context"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// Gates have no links to each other. So one that stops asks routers to carry its finished answers and its memos to other gates.

const (
	// A stopping gate gives up after handOverS, or when nothing has been passed on for stalledS.
	handOverS, stalledS = 15.0, 2.0
	// carriedBytes bounds the answers that routers hold for it at once, unless one alone is larger.
	carriedBytes = 8 << 20
)

// bequest is one thing to pass on: a finished answer, or a memo.
type bequest struct {
	legacy *attempt.Legacy
	kept   *finishedRun
}

func (b *bequest) bytes() int {
	if b.kept == nil {
		return 0
	}
	return b.kept.bytes
}

// estate is what a stopping gate has yet to pass on.
type estate struct {
	mu      sync.Mutex
	waiting []bequest
	// carried counts the bequests that routers have.
	carried, bytes, passed int
	// seals has the keys whose seal is among all that.
	seals map[attempt.Key]bool
	// soleHeirs has the gates that alone have taken some seal.
	soleHeirs map[string]bool
}

func (e *estate) take() (next bequest, found bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.waiting) == 0 || e.bytes > 0 && e.bytes+e.waiting[0].bytes() > carriedBytes {
		return next, false
	}
	next, e.waiting = e.waiting[0], e.waiting[1:]
	e.carried, e.bytes = e.carried+1, e.bytes+next.bytes()
	return next, true
}

func (e *estate) settle(taken bequest, passed bool, soleHeir string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.carried, e.bytes = e.carried-1, e.bytes-taken.bytes()
	if passed {
		e.passed++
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

func (e *estate) count() (open, passed int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.waiting) + e.carried, e.passed
}

func (e *estate) will(whole bool, origin uint64) (will plan.Will) {
	e.mu.Lock()
	defer e.mu.Unlock()
	will.Unpassed = attempt.PackUnpassed(slices.Collect(maps.Keys(e.seals)))
	if whole {
		will.Heirs = attempt.PackHeirs(slices.Sorted(maps.Keys(e.soleHeirs)))
	} else {
		will.Began = origin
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

// handOver returns when all that the gate knows of idempotency keys has been passed on, or cannot be.
func (g *Gate) handOver(ctx context.Context, routers func() []io.Writer) plan.Will {
	nowS := g.Clock.NowS()
	whole, origin := g.registrar.Whole()
	legacies := g.registrar.Resign()
	var bequests []bequest
	for _, kept := range g.answers.close() {
		bequests = append(bequests, bequest{legacy: &attempt.Legacy{Key: kept.run.key, Pointer: &kept.pointer}, kept: &kept})
	}
	seals := map[attempt.Key]bool{}
	for _, legacy := range legacies {
		bequests = append(bequests, bequest{legacy: legacy})
		if legacy.Seal != nil {
			seals[legacy.Key] = true
		}
	}
	e := &estate{waiting: bequests, seals: seals, soleHeirs: map[string]bool{}}
	g.estate.Store(e)
	endS, progressS := nowS+handOverS, nowS
	open, passed := e.count()
	for open > 0 && nowS < min(endS, progressS+stalledS) {
		linked := routers()
		if len(linked) == 0 {
			break
		}
		gatelink.Beckon(linked[rand.IntN(len(linked))])
		g.Clock.Sleep(ctx, core.TickS/2)
		before := passed
		open, passed = e.count()
		nowS = g.Clock.NowS()
		if passed > before {
			progressS = nowS
		}
	}
	if open > 0 {
		g.Log.Warn("no other gate took over some of what this one knew of idempotency keys", "passed", passed, "lost", open)
	}
	return e.will(whole, origin)
}

// serveCollect gives a router one bequest, if there is any.
func (g *Gate) serveCollect(stream *gatelink.Stream) {
	e := g.estate.Load()
	if e == nil {
		return
	}
	next, found := e.take()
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
	e.settle(next, passed, inherited.Sole)
}

// serveBequest takes over from a stopping gate: its answer if the bequest has one, and otherwise its memo.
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
	bytes := b.Answer.Bytes()
	r := &run{
		id: b.Pointer.Run, key: b.Key, digest: b.Pointer.Digest, model: b.Pointer.Model, in: g.instances[0],
		state: core.Inherited(), answer: answer, keptBytes: bytes, outputBytes: bytes, ended: true,
	}
	return g.answers.inherit(r, *b.Pointer, g.Clock.NowS()+b.LeftS)
}
