package node

import (
	"context"
	"runtime"
	"time"
)

const (
	// handshakeShare is the part of a node's CPU that handshakes get while it is behind with its other work.
	handshakeShare = 0.2
	// longestHandshake bounds what one is charged, since the time that is measured includes any pause of the process.
	longestHandshake = 10 * time.Millisecond
)

// handshakes keeps clients that all connect at once from holding up requests. A request that waits makes a client of HTTP/1.1
// open one more connection, so without a bound the handshakes alone can keep a node overloaded.
type handshakes struct {
	// behind is nil on a node that gives handshakes no bound.
	behind func() bool
	// turns has an entry for each handshake that is computing, or whose pause has not ended. Others wait in order.
	turns chan struct{}
}

func newHandshakes(behind func() bool) *handshakes {
	return &handshakes{behind, make(chan struct{}, runtime.GOMAXPROCS(0))}
}

// await waits for a turn. The turn must be ended before any wait for the client.
func (h *handshakes) await(ctx context.Context) (end func(), err error) {
	if h.behind == nil {
		return func() {}, nil
	}
	select {
	case h.turns <- struct{}{}:
	case <-ctx.Done():
		return func() {}, ctx.Err()
	}
	began := time.Now()
	return func() {
		if !h.behind() {
			<-h.turns
			return
		}
		pause := time.Duration(float64(min(time.Since(began), longestHandshake)) * (1/handshakeShare - 1))
		time.AfterFunc(pause, func() { <-h.turns })
	}, nil
}

// giveWay waits for the handshakes that are queued. A listener calls it between connections, so that a crowd waits
// in the kernel's backlog, where it costs no goroutine, buffer or collection.
func (h *handshakes) giveWay(ctx context.Context) {
	if h.behind == nil {
		return
	}
	runtime.Gosched() // the last connection may have its hello ready
	select {
	case h.turns <- struct{}{}:
		<-h.turns
	case <-ctx.Done():
	}
}
