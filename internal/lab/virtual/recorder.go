package virtual

import (
	"sync"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

const batchRecords = 4096

// recorder is a Sink that hands records, in order, to another on a goroutine of
// its own. Scoring and writing then cost the drill no time, and cannot affect it.
type recorder struct {
	batch   *batch
	batches chan *batch
	done    chan struct{}
}

// batch keeps the two common kinds of record unboxed. order says which list is next.
type batch struct {
	order    []recordKind
	requests []record.Request
	engines  []record.Engine
	others   []func(record.Sink)
}

type recordKind uint8

const (
	requestRecord recordKind = iota
	engineRecord
	otherRecord
)

func newRecorder(sink record.Sink) *recorder {
	r := &recorder{batch: newBatch(), batches: make(chan *batch, 16), done: make(chan struct{})}
	go func() {
		defer close(r.done)
		for b := range r.batches {
			b.replay(sink)
			spareBatches.Put(b)
		}
	}()
	return r
}

var spareBatches = sync.Pool{New: func() any { return new(batch) }}

func newBatch() *batch {
	b := spareBatches.Get().(*batch)
	b.order, b.requests, b.engines, b.others = b.order[:0], b.requests[:0], b.engines[:0], nil
	return b
}

func (b *batch) replay(sink record.Sink) {
	requests, engines, others := b.requests, b.engines, b.others
	for _, kind := range b.order {
		switch kind {
		case requestRecord:
			sink.Request(requests[0])
			requests = requests[1:]
		case engineRecord:
			sink.Engine(engines[0])
			engines = engines[1:]
		case otherRecord:
			others[0](sink)
			others = others[1:]
		}
	}
}

// close returns once the sink has had every record.
func (r *recorder) close() {
	r.batches <- r.batch
	close(r.batches)
	<-r.done
}

func (r *recorder) added(kind recordKind) {
	r.batch.order = append(r.batch.order, kind)
	if len(r.batch.order) == batchRecords {
		r.batches <- r.batch
		r.batch = newBatch()
	}
}

func (r *recorder) other(replay func(record.Sink)) {
	r.batch.others = append(r.batch.others, replay)
	r.added(otherRecord)
}

func (r *recorder) Request(request record.Request) {
	r.batch.requests = append(r.batch.requests, request)
	r.added(requestRecord)
}

func (r *recorder) Engine(e record.Engine) {
	r.batch.engines = append(r.batch.engines, e)
	r.added(engineRecord)
}

func (r *recorder) Power(p record.Power)         { r.other(func(s record.Sink) { s.Power(p) }) }
func (r *recorder) Call(c record.Call)           { r.other(func(s record.Sink) { s.Call(c) }) }
func (r *recorder) Status(status record.Status)  { r.other(func(s record.Sink) { s.Status(status) }) }
func (r *recorder) Fault(f record.Fault)         { r.other(func(s record.Sink) { s.Fault(f) }) }
func (r *recorder) Switch(change record.Switch)  { r.other(func(s record.Sink) { s.Switch(change) }) }
func (r *recorder) Host(h record.HostSecond)     { r.other(func(s record.Sink) { s.Host(h) }) }
func (r *recorder) Generator(g record.Generator) { r.other(func(s record.Sink) { s.Generator(g) }) }
