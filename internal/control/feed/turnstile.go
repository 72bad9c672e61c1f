package feed

import (
	"context"
	"crypto/tls"
	"net"
	"time"
)

// Each place in a turnstile rests after so much work. Go looks at its sockets promptly only when it has nothing to run.
const handshakeWork, handshakeRest = 4 * time.Millisecond, time.Millisecond

// turnstile lets only a few handshakes compute at once. When a host has less time to give than its cores suggest,
// Raft's heartbeats would otherwise wait behind a whole crowd. It holds each free place's work since its last rest.
type turnstile chan time.Duration

func newTurnstile(places int) turnstile {
	t := make(turnstile, places)
	for range places {
		t <- 0
	}
	return t
}

// queuedConn holds a place in a turnstile during its handshake, but for while it waits for its peer.
type queuedConn struct {
	net.Conn
	// places is nil once the handshake is over.
	places      turnstile
	workedSince time.Time
}

// handshake is for the TLS connection on top of c.
func (c *queuedConn) handshake(ctx context.Context, secured *tls.Conn) error {
	c.enter()
	defer func() {
		c.leave()
		c.places = nil
	}()
	return secured.HandshakeContext(ctx)
}

func (c *queuedConn) enter() {
	worked := <-c.places
	if worked > handshakeWork {
		time.Sleep(handshakeRest)
		worked = 0
	}
	c.workedSince = time.Now().Add(-worked)
}

func (c *queuedConn) leave() { c.places <- time.Since(c.workedSince) }

func (c *queuedConn) Read(into []byte) (int, error)  { return c.aside(c.Conn.Read, into) }
func (c *queuedConn) Write(data []byte) (int, error) { return c.aside(c.Conn.Write, data) }
func (c *queuedConn) NetConn() net.Conn              { return c.Conn }

func (c *queuedConn) aside(wait func([]byte) (int, error), data []byte) (int, error) {
	if c.places != nil {
		c.leave()
		defer c.enter()
	}
	return wait(data)
}
