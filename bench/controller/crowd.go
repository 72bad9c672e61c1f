package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/pki"
)

// heldConn holds its first write back until the whole crowd has one ready.
type heldConn struct {
	net.Conn
	await func()
}

func (c heldConn) Write(data []byte) (int, error) {
	c.await()
	return c.Conn.Write(data)
}

// dialAtOnce shows what a crowd of handshakes does to the nodes already connected. A load
// process alone cannot: it makes its hellos no faster than a controller answers them.
func dialAtOnce(ctx context.Context, site *site, fleet *shards) error {
	identity, err := site.identity(pki.Gate, "crowd")
	if err != nil {
		return err
	}
	conns := make([]net.Conn, voters**crowd)
	for i := range conns {
		if conns[i], err = new(net.Dialer).DialContext(ctx, "tcp", site.config.Controllers[i%voters].Feed); err != nil {
			return err
		}
	}
	fleet.resetWorst()
	began := time.Now()
	var ready, done sync.WaitGroup
	var answered atomic.Int64
	ready.Add(len(conns))
	for _, conn := range conns {
		done.Go(func() {
			defer conn.Close()
			held := heldConn{conn, sync.OnceFunc(func() { ready.Done(); ready.Wait() })}
			if tls.Client(held, identity.ClientConfigForAny(pki.Controller)).HandshakeContext(ctx) == nil {
				answered.Add(1)
			}
		})
	}
	done.Wait()
	name := fmt.Sprintf("%d of %d handshakes at once answered in %.1f s", answered.Load(), len(conns), time.Since(began).Seconds())
	fleet.clock.Sleep(ctx, faultWatchS)
	printWorst(fleet, name)
	return nil
}
