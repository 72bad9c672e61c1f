package peering

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
)

var (
	greet  = Call[string, string]{Path: "/greet", Role: pki.Controller}
	giving = Call[string, string]{Path: "/command", Role: pki.Controller, Commands: true}
)

// site has three controllers that serve the channel, of which one leads.
type site struct {
	*pkitest.Site
	entry  config.Peer
	config atomic.Pointer[config.Config]
	leader atomic.Int32
	stops  []context.CancelFunc
}

func newSite(t *testing.T, name, area string) *site {
	s := &site{Site: pkitest.New(t), entry: config.Peer{Name: name, Area: area}}
	s.list()
	for i := range int32(3) {
		identity := s.Identity(pki.Controller, "controller")
		server := &Server{Identity: identity, Config: s.config.Load, Log: slog.New(slog.DiscardHandler)}
		answer := func(_ context.Context, from config.Peer, words string) (string, error) {
			if s.leader.Load() != i {
				return "", ErrNotLeader
			}
			return words + ", " + from.Name, nil
		}
		greet.Handle(server, answer)
		giving.Handle(server, answer)
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		ctx, stop := context.WithCancel(t.Context())
		t.Cleanup(stop)
		go server.Serve(ctx, listener)
		s.entry.Pin, s.entry.Controllers, s.stops = identity.Pin(), append(s.entry.Controllers, listener.Addr().String()), append(s.stops, stop)
	}
	return s
}

func (s *site) list(peers ...config.Peer) {
	s.config.Store(&config.Config{Name: s.entry.Name, Area: s.entry.Area, Peers: peers})
}

func (s *site) client(identity *pki.Identity, to config.Peer) *Client {
	return NewClient(identity, new(net.Dialer), s.config.Load(), to)
}

func twoSites(t *testing.T) (south, east *site, toEast *Client) {
	south, east = newSite(t, "south-1", "south"), newSite(t, "east-1", "east")
	south.list(east.entry)
	east.list(south.entry)
	return south, east, south.client(south.Identity(pki.Controller, "caller"), east.entry)
}

func TestACallFindsEachNewLeader(t *testing.T) {
	_, east, toEast := twoSites(t)
	for _, leader := range []int32{0, 2, 1} {
		east.leader.Store(leader)
		if leader == 1 {
			east.stops[2]()
		}
		reply, err := greet.Do(t.Context(), toEast, "hello")
		require.NoError(t, err)
		assert.Equal(t, "hello, south-1", reply)
	}
	east.leader.Store(-1)
	_, err := greet.Do(t.Context(), toEast, "hello")
	assert.ErrorIs(t, err, ErrNotLeader)
}

func TestCommandsNeedTheirOwnGrant(t *testing.T) {
	south, east, toEast := twoSites(t)
	_, err := giving.Do(t.Context(), toEast, "cut")
	require.ErrorContains(t, err, "south-1 may not give commands to east-1")
	granted := south.entry
	granted.MayCommand = true
	east.list(granted)
	_, err = giving.Do(t.Context(), toEast, "cut")
	assert.NoError(t, err)
}

// quietWriter hides failed writes. net/http closes a connection whose handshake is refused, and may report the write that then fails in place of the refusal.
type quietWriter struct{ net.Conn }

func (c quietWriter) Write(data []byte) (int, error) {
	_, _ = c.Conn.Write(data) // the next read fails too
	return len(data), nil
}

func TestARemovedPeerIsRefusedOnItsOpenConnection(t *testing.T) {
	south, east, _ := twoSites(t)
	// A follower's handshake could outlast the first call. Its refusal would then close the connection to the leader.
	leader := east.entry
	leader.Controllers = leader.Controllers[:1]
	toEast := south.client(south.Identity(pki.Controller, "caller"), leader)
	dial := toEast.transport.DialContext
	toEast.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		return quietWriter{conn}, err
	}
	// net/http keeps no connection if its writer has stalled for 50 ms.
	var open atomic.Bool
	traced := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{PutIdleConn: func(err error) { open.Store(err == nil) }})
	for calls := 0; !open.Load(); calls++ {
		require.Less(t, calls, 10, "the client keeps no connection")
		_, err := greet.Do(traced, toEast, "hello")
		require.NoError(t, err)
	}
	east.list()
	_, err := greet.Do(t.Context(), toEast, "hello")
	assert.ErrorContains(t, err, "matches no peer's pin")
}

func TestARenewedCertificateIsShownInPlaceOfOneThatHasEnded(t *testing.T) {
	south, east, _ := twoSites(t)
	const lifetime = 3 * time.Second
	old, renewed := south.IdentityFor(pki.Controller, "caller", lifetime), south.Identity(pki.Controller, "caller")
	toEast := south.client(old, east.entry)
	var shown atomic.Pointer[tls.Config]
	shown.Store(toEast.transport.TLSClientConfig.Clone())
	toEast.transport.TLSClientConfig.GetClientCertificate = func(asked *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return shown.Load().GetClientCertificate(asked)
	}
	if _, err := greet.Do(t.Context(), toEast, "hello"); time.Now().Before(old.Expires()) {
		require.NoError(t, err)
	}
	shown.Store(renewed.ForeignClientConfig(east.entry.Name, east.entry.Pin, pki.Controller))
	time.Sleep(time.Until(old.Expires().Add(time.Second)))
	_, err := greet.Do(t.Context(), toEast, "hello")
	assert.NoError(t, err)
}

func TestEachMistakeIsNamed(t *testing.T) {
	south, east, _ := twoSites(t)
	stranger, caller := newSite(t, "south-1", "south"), south.Identity(pki.Controller, "caller")
	edited := func(edit func(*config.Peer)) *Client {
		entry := east.entry
		edit(&entry)
		return south.client(caller, entry)
	}
	moved := south.client(caller, east.entry)
	moved.from = located("south-1", "east")
	for name, test := range map[string]struct {
		client *Client
		want   string
	}{
		"a stranger":      {stranger.client(stranger.Identity(pki.Controller, "caller"), east.entry), "does not accept this node's certificate"},
		"expired":         {south.client(south.IdentityFor(pki.Controller, "old", time.Second), east.entry), "expired"},
		"a gate":          {south.client(south.Identity(pki.Gate, "gate"), east.entry), "does not accept this node's certificate"},
		"a router":        {south.client(south.Identity(pki.Router, "router"), east.entry), "the role must be one of [controller]"},
		"a wrong pin":     {edited(func(p *config.Peer) { p.Pin = stranger.entry.Pin }), "its authority matches no peer's pin"},
		"a wrong area":    {edited(func(p *config.Peer) { p.Area = "south" }), "the config of south-1 lists east-1 in east as east-1 in south"},
		"a claimed area":  {moved, "the config of east-1 lists south-1 in east as south-1 in south"},
		"one's own nodes": {south.client(caller, south.entry), "also this site's own"},
	} {
		if name == "expired" {
			time.Sleep(time.Until(test.client.identity.Expires().Add(time.Millisecond)))
		}
		_, err := greet.Do(t.Context(), test.client, "hello")
		assert.ErrorContains(t, err, test.want, name)
		assert.ErrorAs(t, err, new(RefusedError), name)
	}
}

func TestAnotherVersionIsNamed(t *testing.T) {
	south, east, _ := twoSites(t)
	transport := south.client(south.Identity(pki.Controller, "caller"), east.entry).transport
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+east.entry.Controllers[0]+greet.Path, nil)
	require.NoError(t, err)
	request.Header.Set(headerVersion, "2")
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	reason := make([]byte, response.ContentLength)
	_, _ = response.Body.Read(reason)
	assert.Contains(t, string(reason), "east-1 speaks version 1 between sites, and south-1 version 2")
}

// The ports for Raft, plans, keys and gates all use these two configs.
func TestAPeersNodePassesForNoneOfTheSite(t *testing.T) {
	south, east, _ := twoSites(t)
	own := east.Identity(pki.Controller, "own")
	pins := func() pki.Pins { return south.config.Load().PeerPins() }
	for _, role := range pki.Roles {
		foreign := south.Identity(role, "own")
		assert.Error(t, shake(t, own.ServerConfig(pki.Roles...), foreign.ForeignClientConfig("east-1", east.entry.Pin, pki.Controller), true))
		assert.Error(t, shake(t, foreign.ForeignServerConfig(pins, pki.Roles...), own.ClientConfigForAny(pki.Roles...), false))
	}
	peer := south.Identity(pki.Router, "router")
	assert.NoError(t, shake(t, peer.ForeignServerConfig(pins, pki.Controller), own.ForeignClientConfig("south-1", south.entry.Pin, pki.Router), true))
}

// shake returns one end's verdict on a handshake. The other end accepts anyone.
func shake(t *testing.T, server, client *tls.Config, serversVerdict bool) error {
	t.Helper()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server)
	require.NoError(t, err)
	defer listener.Close()
	if serversVerdict {
		client.VerifyConnection = nil
	}
	served := make(chan error, 1)
	go func() {
		conn, err := listener.Accept()
		if err == nil {
			defer conn.Close()
			err = conn.(*tls.Conn).HandshakeContext(t.Context())
		}
		served <- err
	}()
	conn, err := (&tls.Dialer{Config: client}).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err == nil {
		defer conn.Close()
	}
	if verdict := <-served; serversVerdict {
		return verdict
	}
	return err
}

// Each of them would be a handshake at the moment when the link heals.
func TestCallsToASilentSiteLeaveFewConnectionsWaiting(t *testing.T) {
	south, east, _ := twoSites(t)
	silent, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	entry := east.entry
	entry.Controllers = []string{silent.Addr().String()}
	var dials atomic.Int32
	dialer := &net.Dialer{Control: func(_, _ string, _ syscall.RawConn) error {
		dials.Add(1)
		return nil
	}}
	client := NewClient(south.Identity(pki.Controller, "caller"), dialer, south.config.Load(), entry)
	for range 40 {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
		_, err := greet.Do(ctx, client, "hello")
		cancel()
		require.Error(t, err)
	}
	assert.LessOrEqual(t, dials.Load(), int32(8))
}
