package gatelink

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/lobby"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/serve/strain"
)

// Server is a gate's end of the links. It accepts only the site's routers.
type Server struct {
	Identity *pki.Identity
	Clock    clock.Clock
	Strain   *strain.Monitor
	Log      *slog.Logger
	// Handle serves one stream, on a goroutine of its own. The stream is closed when it returns.
	Handle func(*Stream)
	// Noted, if set, takes the routers' notes.
	Noted NoteHandler

	links links
}

// Serve accepts links until ctx ends, and then closes them and the listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	config := s.Identity.ServerConfig(pki.Router)
	config.NextProtos = []string{Protocol}
	s.ServeWith(ctx, listener, config, func(conn *tls.Conn) error {
		s.Adopt(conn)
		return nil
	})
}

// ServeWith is Serve for those whom config lets in. adopt serves each connection until it ends, or says why it will not.
func (s *Server) ServeWith(ctx context.Context, listener net.Listener, config *tls.Config, adopt func(*tls.Conn) error) {
	config.DynamicRecordSizingDisabled = true
	go func() {
		for {
			conn, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err != nil {
				s.Log.Warn("cannot accept a router's link", "error", err)
				s.Clock.Sleep(ctx, reach.LinkTickS)
				continue
			}
			go s.serveLink(ctx, tls.Server(socket.Quick(conn), config), adopt)
		}
	}()
	defer listener.Close()
	s.Watch(ctx)
}

func (s *Server) serveLink(ctx context.Context, conn *tls.Conn, adopt func(*tls.Conn) error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	guest := lobby.Shared().Enter(conn)
	err := conn.HandshakeContext(ctx)
	guest.Leave()
	cancel()
	if err == nil {
		defer s.Identity.CloseOnRevocation(conn, nil)()
		err = adopt(conn)
	}
	if err != nil {
		s.Log.Warn("a link did not start", "from", conn.RemoteAddr().String(), "error", err)
		socket.HangUp(conn)
	}
}

// Adopt serves a connection that has been shown to be a router's, until it ends. Watch or Serve must be running.
func (s *Server) Adopt(conn *tls.Conn) { s.AdoptFor(conn, s.Handle) }

// AdoptFor is Adopt, with a handler for that connection's streams alone.
func (s *Server) AdoptFor(conn *tls.Conn, handle func(*Stream)) {
	l := newLink(conn, handle, s.Noted)
	l.gateLoses = &s.links.losing
	defer l.close()
	if s.links.add(l) == nil {
		l.read()
	}
}

// Watch closes links to silent routers until ctx ends, and then all links. Serve calls it.
func (s *Server) Watch(ctx context.Context) {
	s.links.watch(ctx, s.Clock, s.Strain, reach.SharedFailure{})
}
