package feed

import (
	"slices"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// reportBatch is reports that are decoded together. Only the decoder may touch Reports until decoded is set.
type reportBatch struct {
	Reports
	size    int
	decoded atomic.Bool
}

// Reports are in the order of their arrival.
type Reports struct {
	Gates   []Heard[report.Gate]
	Routers []Heard[report.Router]
}

// Heard is a report and the time that it reached the leader.
type Heard[R any] struct {
	AtS    float64
	Report R
}

// Collect returns the reports that have arrived since the last call, up to the first that is still being decoded.
func (l *Lead) Collect() (reports Reports) {
	l.mu.Lock()
	count, size := 0, 0
	for ; count < len(l.inbox) && l.inbox[count].decoded.Load(); count++ {
		size += l.inbox[count].size
	}
	ready := slices.Clone(l.inbox[:count])
	l.inbox, l.waiting = slices.Delete(l.inbox, 0, count), l.waiting-size
	l.mu.Unlock()

	reports.Gates = make([]Heard[report.Gate], 0, size)
	for _, next := range ready {
		reports.Gates = append(reports.Gates, next.Gates...)
		reports.Routers = append(reports.Routers, next.Routers...)
	}
	return reports
}

// receive queues reports, and decodes them on other cores while their stream reads on. A large fleet's reports come on
// only one or two streams, and a new leader gets them all at once.
func (l *Lead) receive(nowS float64, envelopes []envelope) {
	heard := make([]envelope, 0, len(envelopes))
	l.members.track(func(t *membership.Tracker, _ float64) {
		for _, cover := range envelopes {
			if (t.Hear(nowS, cover.sender()) || cover.Router) && !cover.Hub {
				heard = append(heard, cover)
			}
		}
	})
	for _, cover := range envelopes {
		if cover.About != nil && len(cover.About.Revoked) > 0 && l.hub.ToldRevoked != nil {
			l.hub.ToldRevoked(cover.About.Revoked)
		}
	}
	for covers := range slices.Chunk(heard, decodedTogether) {
		next := l.enqueue(len(covers))
		switch {
		case next == nil:
			return
		case len(covers) < decodedTogether: // the last few are not worth another core's waking
			l.decode(nowS, covers, next)
		default:
			go l.decode(nowS, covers, next)
		}
	}
}

// routerLeft follows a router's last report with one that says that it has left.
func (l *Lead) routerLeft(name string) {
	if next := l.enqueue(1); next != nil {
		next.Routers = []Heard[report.Router]{{l.hub.Clock.NowS(), report.Router{Name: name, Left: true}}}
		next.decoded.Store(true)
	}
}

// ForgetRouters tells the planner which of its dead routers have left. One whose leaving was recorded as the lead changed
// is still among those that the planner has taken over.
func (l *Lead) ForgetRouters(dead []string) {
	if len(dead) == 0 || l.members.ledger == nil {
		return
	}
	record, epoch := l.members.ledger.Membership()
	for _, name := range dead {
		if record != nil && record.Epoch == epoch && !hasRouter(record, name) {
			l.routerLeft(name)
		}
	}
}

// enqueue reserves a batch's place in the inbox, or returns nil if the inbox is full.
func (l *Lead) enqueue(size int) *reportBatch {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting >= maxInbox {
		return nil
	}
	next := &reportBatch{size: size}
	l.inbox, l.waiting = append(l.inbox, next), l.waiting+size
	return next
}

func (l *Lead) decode(nowS float64, covers []envelope, into *reportBatch) {
	defer into.decoded.Store(true)
	into.Gates = make([]Heard[report.Gate], 0, len(covers))
	for _, cover := range covers {
		if err := into.add(nowS, cover); err != nil {
			l.hub.Log.Warn("ignoring a report", "from", cover.Name, "error", err)
		}
	}
}

func (r *Reports) add(nowS float64, cover envelope) error {
	if cover.Router {
		router, err := decode[report.Router](cover.Body)
		router.Name = cover.Name
		if err == nil {
			r.Routers = append(r.Routers, Heard[report.Router]{nowS, router})
		}
		return err
	}
	gate, err := decode[report.Gate](cover.Body)
	if err != nil {
		return err
	}
	for i := range gate.Instances {
		dropBadFigures(&gate.Instances[i])
	}
	gate.Name = cover.Name
	r.Gates = append(r.Gates, Heard[report.Gate]{nowS, gate})
	return nil
}

// dropBadFigures keeps a faulty figure out of the sums of the whole fleet. It keeps the
// rest of the report, since a gate that seems silent gets no work.
func dropBadFigures(instance *report.Instance) {
	const beyondReason, mostHolderBytes = 1e9, 512
	bad := func(figure float32) bool { return !(figure >= 0 && figure < beyondReason) }
	for _, figure := range [...]*float32{&instance.ModelW, &instance.MeasuredW, &instance.Slowdown} {
		if bad(*figure) {
			*figure = 0
		}
	}
	instance.Foreign = max(instance.Foreign, 0)
	if holder := instance.Holder; holder != nil && (bad(holder.AgeS) || len(holder.APIKey)+len(holder.RequestID) > mostHolderBytes) {
		instance.Holder = nil
	}
	instance.Finished = slices.DeleteFunc(instance.Finished, func(f report.Finished) bool {
		return bad(f.FirstTokenS) || bad(f.PerTokenS)
	})
}
