package router_test

import (
	"context"
	"encoding/base64"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/keytable"
)

// table is the product's state machine with no Raft under it.
type table struct {
	mu    sync.Mutex
	state *keytable.Table
	// ops counts all that routers have asked.
	ops atomic.Int64
}

func (s *site) newTable() *table {
	t := &table{state: keytable.New()}
	t.state.Open()
	go s.clock.Every(s.t.Context(), 1, func() { t.with((*keytable.Table).Tick) })
	return t
}

func (t *table) with(do func(*keytable.Table)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	do(t.state)
}

// tableLink is one router's way to it.
type tableLink struct {
	*table
	cut atomic.Bool
}

func (l *tableLink) Do(ctx context.Context, op keytable.Op) (result keytable.Result) {
	l.ops.Add(1)
	for l.cut.Load() {
		select {
		case <-ctx.Done():
			return result
		case <-time.After(time.Millisecond):
		}
	}
	l.with(func(state *keytable.Table) { result = state.Apply(&op) })
	return result
}

func (l *tableLink) Send(op keytable.Op) {
	ended, end := context.WithCancel(context.Background())
	end()
	l.Do(ended, op)
}

// loseQuorum makes the table silent to every router.
func (s *site) loseQuorum() (regain func()) {
	set := func(cut bool) {
		for _, f := range s.routers {
			f.table.cut.Store(cut)
		}
	}
	set(true)
	return func() { set(false) }
}

// sendSecond returns once a request waits behind another client of its key. It has no status until it has the answer.
func (s *site) sendSecond(a ask) func() *reply {
	before := s.table.ops.Load()
	replies := s.sendAll(1, func(int) ask { return a })
	s.await("a second client to wait", func() bool { return s.table.ops.Load() >= before+2 })
	return sync.OnceValue(func() *reply { return <-replies })
}

// editHandle changes one byte of an event id's handle, counted from its end.
func editHandle(id string, fromEnd int) string {
	parts := strings.Split(id, ".")
	plain, _ := base64.RawURLEncoding.DecodeString(parts[originPart])
	plain[len(plain)-fromEnd]++
	parts[originPart] = base64.RawURLEncoding.EncodeToString(plain)
	return strings.Join(parts, ".")
}

func withOtherRun(id string) string  { return editHandle(id, 8) }
func withOtherGate(id string) string { return editHandle(id, 12) }
