package node

import (
	"context"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/socket"
)

// A handshake costs as much as two or three short requests, and a request that waits makes a client of HTTP/1.1 open one more
// connection. So handshakes that all began at once could keep a node overloaded by themselves. Instead a few begin in each
// round of the scheduler. They get all the CPU that nothing else wants, and a busy node's rounds are long, so there they get
// a small share. See journal/bearing-overload.md.
const (
	// handshakesARound, for each thread, take about an eighth of the lag at which a router begins to refuse.
	handshakesARound = 3
	// A request that begins within promptly of a handshake's end has waited for that handshake.
	promptly = 100 * time.Millisecond
)

// handshakeQueue has the connections whose handshakes have not begun. They cost no goroutine and no buffer, and the lobby bounds their number.
type handshakeQueue struct {
	mu sync.Mutex
	// waiting has the oldest first.
	waiting []queuedConn
	added   chan struct{}
}

type queuedConn struct {
	*conn
	since time.Time
}

func newHandshakeQueue() *handshakeQueue { return &handshakeQueue{added: make(chan struct{}, 1)} }

func (q *handshakeQueue) add(c *conn) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, queuedConn{c, time.Now()})
	select {
	case q.added <- struct{}{}:
	default:
	}
}

// take returns the newest connections, since in a long queue only their requests can still be on time. It also returns the
// oldest one, so that a crowd which keeps coming cannot hold anyone back for ever.
func (q *handshakeQueue) take(most int) []queuedConn {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) <= most {
		all := q.waiting
		q.waiting = nil
		return all
	}
	rest := len(q.waiting) - (most - 1)
	taken := slices.Concat(q.waiting[:1], q.waiting[rest:])
	q.waiting[0] = queuedConn{}
	clear(q.waiting[rest:])
	q.waiting = q.waiting[1:rest]
	return taken
}

// run starts the handshakes until ctx ends. begin must not wait.
func (q *handshakeQueue) run(ctx context.Context, nextRound func(), begin func(c *conn, waited time.Duration)) {
	for ctx.Err() == nil {
		taken := q.take(handshakesARound * runtime.GOMAXPROCS(0))
		for _, queued := range taken {
			if socket.PeerLeft(queued.Conn) { // its hello would still be there to answer
				queued.Close()
			} else {
				begin(queued.conn, time.Since(queued.since))
			}
		}
		if len(taken) > 0 {
			nextRound()
			continue
		}
		select {
		case <-q.added:
		case <-ctx.Done():
		}
	}
}

// closeAll is due once nothing more is added.
func (q *handshakeQueue) closeAll() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, queued := range q.waiting {
		queued.Close()
	}
	q.waiting = nil
}

// HandshakeWait is how long a request that has just begun waited for its connection's turn to shake hands.
func HandshakeWait(r *http.Request) time.Duration {
	if Conn(r.Context()) == nil {
		return 0
	}
	c := connOf(r.Context())
	if c.queuedFor == 0 || time.Since(c.securedAt) > promptly || r.ProtoMajor == 1 && c.reused.Load() {
		return 0
	}
	return c.queuedFor
}
