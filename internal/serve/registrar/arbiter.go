package registrar

import (
	"context"
	"crypto/tls"
	"sync"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
	"github.com/ebbgate/ebbgate/internal/serve/strain"
)

// Arbiter is a controller's registrar. Only the routers of a site of two gates ask it.
type Arbiter struct {
	*Registrar
	// server is made for the first link, so that other sites pay for no timers.
	server func() (*gatelink.Server, error)
}

// NewArbiter returns an arbiter that serves until ctx ends.
func NewArbiter(ctx context.Context, options Options) *Arbiter {
	a := &Arbiter{Registrar: Open(options)}
	a.server = sync.OnceValues(func() (*gatelink.Server, error) {
		lag, stop, err := strain.Watch(options.Clock, nil)
		if err != nil {
			options.Log.Warn("this controller cannot vote on idempotency keys", "error", err)
			return nil, err
		}
		server := &gatelink.Server{Identity: options.Identity, Clock: options.Clock, Strain: lag, Log: options.Log, Handle: a.handle}
		go func() {
			defer stop()
			server.Watch(ctx)
		}()
		return server, nil
	})
	return a
}

// Serve takes a router's link, and returns when it has ended.
func (a *Arbiter) Serve(conn *tls.Conn) {
	if server, err := a.server(); err == nil {
		server.Adopt(conn)
	}
}

func (a *Arbiter) handle(stream *gatelink.Stream) {
	first, _ := stream.Receive() // the router does without an answer
	switch message := first.(type) {
	case *attempt.Claim:
		message.Membership.Author = 0 // it could not tell the leader of a roster that was lost, and so would refuse the next for good
		a.Registrar.Serve(stream, message, nil)
	case *gatelink.Bequest:
		if message.Answer == nil && a.Inherit(&message.Legacy) {
			_ = stream.Send(&gatelink.Inherited{})
		}
	}
}
