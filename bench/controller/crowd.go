package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/pki"
)

// heldConn connects at its first write, which it holds back until the whole crowd has a hello ready.
type heldConn struct {
	net.Conn
	connect func() (net.Conn, error)
}

func (c *heldConn) Write(data []byte) (written int, err error) {
	if c.Conn == nil {
		c.Conn, err = c.connect()
		if err != nil {
			return 0, err
		}
	}
	return c.Conn.Write(data)
}

// dialAtOnce shows what a crowd of handshakes does to the nodes already connected. A load
// process alone cannot: it makes its hellos no faster than a controller answers them.
func dialAtOnce(ctx context.Context, site *site, fleet *shards) error {
	identity, err := site.identity(pki.Gate, "crowd")
	if err != nil {
		return err
	}
	callers := voters * *crowd
	fleet.resetWorst()
	began := time.Now()
	var ready, done sync.WaitGroup
	var answered atomic.Int64
	ready.Add(callers)
	for i := range callers {
		done.Go(func() {
			held := &heldConn{connect: func() (net.Conn, error) {
				ready.Done()
				ready.Wait()
				return new(net.Dialer).DialContext(ctx, "tcp", site.config.Controllers[i%voters].Feed)
			}}
			if tls.Client(held, identity.ClientConfigForAny(pki.Controller)).HandshakeContext(context.WithoutCancel(ctx)) == nil {
				answered.Add(1)
			}
			if held.Conn != nil {
				held.Close()
			}
		})
	}
	done.Wait()
	name := fmt.Sprintf("%d of %d handshakes at once answered in %.1f s", answered.Load(), callers, time.Since(began).Seconds())
	fleet.clock.Sleep(ctx, faultWatchS)
	printWorst(fleet, name)
	return nil
}
