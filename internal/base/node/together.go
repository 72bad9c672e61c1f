package node

import (
	"crypto/tls"
	"net"
)

// HoldWrites makes writes to a connection from Conn wait until release, which must follow at once.
//
// On HTTP/2, net/http collects frames for as long as a write is under way, and then sends them together.
// Otherwise each frame has a write of its own, and up to three searches of all the connection's streams.
func HoldWrites(served net.Conn) (release func()) {
	secured, isTLS := served.(*tls.Conn)
	if !isTLS { // it carries one request at a time
		return func() {}
	}
	c, released := connBeneath(secured), make(chan struct{})
	c.held.Store(&released)
	return func() {
		c.held.Store(nil)
		close(released)
	}
}

func (c *conn) Write(data []byte) (int, error) {
	if released := c.held.Load(); released != nil {
		<-*released
	}
	return c.Conn.Write(data)
}
