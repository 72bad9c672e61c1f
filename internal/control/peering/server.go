package peering

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/lobby"
	"github.com/ebbgate/ebbgate/internal/base/pki"
)

// These are in real time.
const (
	requestTimeout = 10 * time.Second
	idleTimeout    = time.Minute
)

// Server is a controller's end of the channel. Each request is checked against the config of that moment,
// so a peer that is removed, or whose certificate expires, is turned away on open connections too.
type Server struct {
	Identity *pki.Identity
	Config   func() *config.Config
	Log      *slog.Logger

	mux http.ServeMux
	// waiting maps each connection that has yet to show a certificate to its *lobby.Guest.
	waiting sync.Map
}

// Handle has a server answer the call. It must come before Serve. The text of an error goes to the caller's operator.
func (c Call[Request, Reply]) Handle(s *Server, answer func(ctx context.Context, from config.Peer, request Request) (Reply, error)) {
	s.mux.HandleFunc("POST "+c.Path, func(w http.ResponseWriter, r *http.Request) {
		from, err := s.admit(r, c.Role, c.Commands)
		if err != nil {
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		var request Request
		if err := decode(r.Body, maxBodyBytes, &request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		reply, err := answer(r.Context(), from, request)
		switch {
		case errors.Is(err, ErrNotLeader):
			w.WriteHeader(http.StatusMisdirectedRequest)
		case err != nil:
			http.Error(w, err.Error(), http.StatusUnprocessableEntity)
		default:
			_ = cbor.NewEncoder(w).Encode(reply) // the caller sees a short reply
		}
	})
}

func decode(body io.Reader, maxBytes int64, into any) error {
	return cbor.NewDecoder(io.LimitReader(body, maxBytes)).Decode(into)
}

// admit returns the peer that sent a request. Residency rests on areas, so two sites must agree on both of theirs.
func (s *Server) admit(r *http.Request, role pki.Role, commands bool) (config.Peer, error) {
	site := s.Config()
	caller, err := s.Identity.Identify(*r.TLS, site.PeerPins(), role)
	if err != nil {
		return config.Peer{}, fmt.Errorf("%s does not accept this node's certificate: %w", site.Name, err)
	}
	from, _ := site.Peer(caller.Site) // it has a pin
	switch listed, own := located(from.Name, from.Area), located(site.Name, site.Area); {
	case r.Header.Get(headerVersion) != Version:
		err = fmt.Errorf("%s speaks version %s between sites, and %s version %.20s: run releases that have the same",
			site.Name, Version, from.Name, r.Header.Get(headerVersion))
	case r.Header.Get(headerFrom) != listed:
		err = fmt.Errorf("the config of %s lists %.130s as %s", site.Name, r.Header.Get(headerFrom), listed)
	case r.Header.Get(headerTo) != own:
		err = fmt.Errorf("the config of %s lists %s as %.130s", from.Name, own, r.Header.Get(headerTo))
	case commands && !from.MayCommand:
		err = fmt.Errorf("%s may not give commands to %s, whose config has no may_command for it", from.Name, site.Name)
	}
	return from, err
}

// Serve answers calls until ctx ends, and then closes the listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	server := &http.Server{
		Handler: &s.mux, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: 8 << 10,
		ConnState: s.track,
		// A peer with a bad certificate tries several times a second. Status has the reason, from this site's own calls to it.
		ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	secured := s.Identity.ForeignServerConfig(func() pki.Pins { return s.Config().PeerPins() }, pki.Controller, pki.Router)
	if err := server.Serve(tls.NewListener(listener, secured)); ctx.Err() == nil {
		s.Log.Error("other sites can no longer reach this controller", "error", err)
	}
}

// track keeps a connection in the lobby until its handshake is over.
func (s *Server) track(conn net.Conn, state http.ConnState) {
	if state == http.StateNew {
		s.waiting.Store(conn, lobby.Shared().Enter(conn))
	} else if guest, waited := s.waiting.LoadAndDelete(conn); waited {
		guest.(*lobby.Guest).Leave()
	}
}
