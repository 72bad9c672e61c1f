package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/socket"
)

// A reply that the kernel has taken is not yet with its client. If the socket is closed, anything that the client then sends,
// such as HTTP/2's WINDOW_UPDATE, resets the connection and drops the rest. So does the end of a container's network.

// The time between looks at a socket grows from firstDeliveryStep to deliveryStep.
const firstDeliveryStep, deliveryStep = 5 * time.Millisecond, 100 * time.Millisecond

// connSet is a node's open connections.
type connSet struct {
	mu    sync.Mutex
	conns map[*conn]struct{}
}

func (s *connSet) add(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conns == nil {
		s.conns = map[*conn]struct{}{}
	}
	s.conns[c] = struct{}{}
}

func (s *connSet) remove(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, c)
}

func (s *connSet) list() []*conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.conns))
}

// AwaitDelivery returns once every client has acknowledged the replies that have ended, or has stopped reading, or ctx ends.
// Call it before the context of Serve ends.
func (n *Node) AwaitDelivery(ctx context.Context) {
	for left := n.conns.list(); len(left) > 0; left = slices.DeleteFunc(left, (*conn).delivered) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(deliveryStep): // first, since the end of a reply may still be on its way to the socket
		}
	}
}

// delivered reports whether there is nothing to wait for.
func (c *conn) delivered() bool {
	holds, stalled := socket.Undelivered(c.Conn)
	return !holds || stalled >= WriteTimeout
}

// closeOnceDelivered does not wait. The connection stays in the lobby meanwhile, which bounds how many linger.
func (c *conn) closeOnceDelivered() error {
	if c.delivered() {
		return c.closeNow()
	}
	_ = c.SetDeadline(time.Now()) // to end reads and writes, as a close would
	go func() {
		defer func() { _ = c.closeNow() }() // the lobby may have been first
		for step := firstDeliveryStep; !c.delivered(); step = min(2*step, deliveryStep) {
			time.Sleep(step)
		}
	}()
	return nil
}

func (c *conn) closeNow() error {
	c.guest.Leave()
	c.open.remove(c)
	return c.Conn.Close()
}
