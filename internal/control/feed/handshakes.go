package feed

import (
	"context"
	"crypto/tls"
	"net"
	"time"
)

// Each of a limiter's places rests for handshakeRest after handshakeWork, since Go polls its sockets promptly only when
// it has nothing to run.
const handshakeWork, handshakeRest = 4 * time.Millisecond, time.Millisecond

// handshakeLimiter is a semaphore that lets only a few TLS handshakes compute at once. On a host with less CPU than its
// cores suggest, Raft's heartbeats would otherwise wait behind them. Each value is a free place, with its work since its
// last rest.
type handshakeLimiter chan time.Duration

func newHandshakeLimiter(places int) handshakeLimiter {
	t := make(handshakeLimiter, places)
	for range places {
		t <- 0
	}
	return t
}

// queuedConn holds a place in a handshakeLimiter during its handshake, except while it waits for the network.
type queuedConn struct {
	net.Conn
	// places is nil once the handshake is over.
	places      handshakeLimiter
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

func (c *queuedConn) Read(into []byte) (int, error)  { return c.withoutPlace(c.Conn.Read, into) }
func (c *queuedConn) Write(data []byte) (int, error) { return c.withoutPlace(c.Conn.Write, data) }
func (c *queuedConn) NetConn() net.Conn              { return c.Conn }

func (c *queuedConn) withoutPlace(wait func([]byte) (int, error), data []byte) (int, error) {
	if c.places != nil {
		c.leave()
		defer c.enter()
	}
	return wait(data)
}
