package feed

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// batchS is how long a hub collects reports before passing them up.
	batchS = 0.005
	// batchReports bounds a frame, so that the leader decodes one while the next arrives.
	batchReports = 512
	// replayS is the age of the oldest report that a hub sends again to a new leader. It spans three periods, so that the
	// leader need not wait for a node whose report is only a little late.
	replayS = 3 * plan.PeriodS
	// rememberS is how long a node's last report is kept, to recognise older ones.
	rememberS = 60.0
)

// batcher passes reports and declarations toward the leader: up the uplink, or
// into this hub's own Lead.
type batcher struct {
	clock clock.Clock
	send  func(frames []byte)
	lead  atomic.Pointer[Lead]
	due   signal

	mu       sync.Mutex
	latest   map[string]heardEnvelope
	reports  []envelope
	declared map[uint64]declared
}

type heardEnvelope struct {
	envelope
	atS float64
}

// covers reports whether next is no news: the same report again, or an earlier one from the same process.
func (h heardEnvelope) covers(next *envelope) bool {
	return h.Name != "" && h.Boot == next.Boot && h.Seq >= next.Seq
}

func newBatcher(c clock.Clock, send func([]byte)) *batcher {
	return &batcher{clock: c, send: send, due: newSignal(), latest: map[string]heardEnvelope{}, declared: map[uint64]declared{}}
}

// report passes reports toward the leader, except repeated and overtaken ones. It takes ownership of the slice.
func (b *batcher) report(reports []envelope) {
	nowS := b.clock.NowS()
	b.mu.Lock()
	reports = slices.DeleteFunc(reports, func(next envelope) bool {
		if b.latest[next.Name].covers(&next) {
			return true
		}
		b.latest[next.Name] = heardEnvelope{next, nowS}
		return false
	})
	lead := b.lead.Load()
	if lead == nil {
		b.reports = append(b.reports, reports...)
		b.due.raise()
	}
	b.mu.Unlock()
	if lead != nil {
		lead.receive(nowS, reports)
	}
}

func (b *batcher) seen(next *envelope) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.latest[next.Name].covers(next)
}

func (b *batcher) declare(gates ...declared) {
	if lead := b.lead.Load(); lead != nil {
		lead.members.declare(gates)
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, gate := range gates {
		b.declared[gate.Boot] = gate
	}
	b.due.raise()
}

// replay sends each node's last report again, so that a new leader need not wait for the next.
func (b *batcher) replay() {
	nowS := b.clock.NowS()
	var reports []envelope
	b.mu.Lock()
	for _, last := range b.latest {
		if nowS-last.atS <= replayS {
			reports = append(reports, last.envelope)
		}
	}
	lead := b.lead.Load()
	b.reports = nil
	if lead == nil {
		b.reports = reports
		b.due.raise()
	}
	b.mu.Unlock()
	if lead != nil {
		lead.receive(nowS, reports)
	}
}

// run sends batches up until ctx ends. It also sends an empty batch each period, to keep the stream alive.
func (b *batcher) run(ctx context.Context) {
	idle := time.NewTicker(b.clock.Real(plan.PeriodS))
	defer idle.Stop()
	sweep := time.NewTicker(b.clock.Real(rememberS))
	defer sweep.Stop()
	for {
		select {
		case <-b.due:
			b.clock.Sleep(ctx, batchS)
			b.flush()
		case <-idle.C:
			b.send(appendFrame(nil, kindReports, encode([]envelope{})))
		case <-sweep.C:
			b.forget(b.clock.NowS() - rememberS)
		case <-ctx.Done():
			return
		}
	}
}

func (b *batcher) flush() {
	b.mu.Lock()
	reports, gates := b.reports, slices.Collect(maps.Values(b.declared))
	b.reports = nil
	clear(b.declared)
	b.mu.Unlock()

	var frames []byte
	for batch := range slices.Chunk(gates, batchReports) {
		frames = appendFrame(frames, kindDeclare, encode(batch))
	}
	for batch := range slices.Chunk(reports, batchReports) {
		frames = appendFrame(frames, kindReports, encode(batch))
	}
	if frames != nil {
		b.send(frames)
	}
}

func (b *batcher) forget(beforeS float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.latest, func(_ string, last heardEnvelope) bool { return last.atS < beforeS })
}
