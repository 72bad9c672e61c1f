package keygroup

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/keytable"
)

const (
	// proposers is how many entries may be on their way at once. With two, the leader writes one while the followers write the other.
	proposers = 2
	// An entry takes no more requests once it has entryBytes, so that none holds up the log for long.
	entryBytes = 256 << 10

	// Routers get witnessWait to be heard after an election, and redialWait after the process's start.
	witnessWait, redialWait = 10 * time.Millisecond, 3 * redialPause
)

// leader is this member's state for one period of leadership.
type leader struct {
	*replica
	server *Server
	// began is the table's progress before this lead's first operation, and beganAtS is when the lead began.
	began    progress
	beganAtS float64
	// witnessesUntil is the end of the wait for routers to say what they remember. No operation is answered before it.
	witnessesUntil time.Time
	// life ends with the lead. Until then, requests takes what sessions have read.
	life     context.Context
	requests chan *request
}

// request is a client's operations, which have been checked.
type request struct {
	from  *session
	id    uint64
	ops   []byte
	count int
}

// followLead serves while the member leads, until ctx ends.
func (s *Server) followLead(ctx context.Context, r *replica) {
	for ctx.Err() == nil {
		if lead, leading := r.Leading(); leading {
			s.lead(ctx, r, lead.Term)
			continue
		}
		select {
		case <-r.Changed():
		case <-time.After(s.Patience()): // A leader that was out of touch for a moment has had no change.
		case <-ctx.Done():
		}
	}
}

func (s *Server) lead(ctx context.Context, r *replica, term uint64) {
	ctx, end := context.WithCancel(ctx)
	l := &leader{replica: r, server: s, life: ctx, requests: make(chan *request), beganAtS: s.Clock.NowS()}
	l.began = progress{Generation: r.Generation(), Term: term, LeadID: rand.Uint64() | 1, Finishes: r.machine.summary.Load().finishes}
	l.witnessesUntil = time.Now().Add(max(witnessWait, redialWait-time.Since(s.started)))
	var running sync.WaitGroup
	running.Go(l.keepTime)
	for range proposers {
		running.Go(l.propose)
	}
	s.announce(l)
	for lead, leading := r.Leading(); leading && lead.Term == term && ctx.Err() == nil; lead, leading = r.Leading() {
		select {
		case <-r.Changed():
		case <-time.After(s.Patience() / 2):
		case <-ctx.Done():
		}
	}
	s.announce(nil)
	end()
	running.Wait()
}

// progress is the table's progress now. It is zero for a member that does not lead.
func (l *leader) progress() progress {
	if l == nil {
		return progress{}
	}
	now := l.began
	now.Finishes, now.Vouched = l.machine.summary.Load().finishes, l.Vouched()
	return now
}

// keepTime records a tick a second after the last was applied, so that the table's time never runs ahead of the site's.
// An open table with no records needs none, and then leaves the disks alone. A closed one starts no record's time, so its
// ticks make up for the time that they take.
func (l *leader) keepTime() {
	clock, opensInS := l.server.Clock, uint32(0)
	for dueS := clock.NowS() + 1; clock.Sleep(l.life, max(dueS-clock.NowS(), 0)); dueS++ {
		table := l.machine.summary.Load()
		if table.records > 0 || table.opensInS > 0 {
			tick := entryHeader{Term: l.began.Term, Tick: true, Capacity: l.server.capacity(table)}
			_, _ = l.Propose(l.life, tick.encode()) // A tick that is lost only keeps records for longer.
		}
		before := opensInS
		if opensInS = l.machine.summary.Load().opensInS; opensInS == 0 || opensInS >= before { // a further closing must not be cut short
			dueS = clock.NowS()
		}
	}
}

// propose makes an entry of all the requests that are waiting, and answers them. It waits for no timer: requests gather
// while the last entry is written.
func (l *leader) propose() {
	l.awaitWitnesses()
	for {
		var batch []*request
		select {
		case first := <-l.requests:
			batch = l.gather(first)
		case <-l.life.Done():
			return
		}
		entry := entryHeader{}.encode()
		for _, r := range batch {
			entry = append(entry, r.ops...)
		}
		began := time.Now()
		response, err := l.Propose(l.life, entry)
		results, _ := response.([]keytable.Result)
		if err == nil {
			l.server.counts.note(results, time.Since(began))
		}
		for _, r := range batch {
			if err != nil || len(results) < r.count {
				r.from.replies <- reply{header: header{ID: r.id}}
				continue
			}
			r.from.replies <- reply{header{r.id, l.progress()}, results[:r.count]}
			results = results[r.count:]
		}
	}
}

func (l *leader) gather(first *request) []*request {
	batch := []*request{first}
	for bytes := len(first.ops); bytes < entryBytes; {
		select {
		case next := <-l.requests:
			batch, bytes = append(batch, next), bytes+len(next.ops)
		default:
			return batch
		}
	}
	return batch
}
