package feed

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
)

// muteLink is a stream whose hub was last heard long ago, and that hub's end of it.
func (s *site) muteLink() (l *link, far net.Conn) {
	listener := s.listen()
	near, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(s.t, err)
	far, err = listener.Accept()
	require.NoError(s.t, err)
	l = &link{stream: newStream(near, s.clock), address: "a", clock: s.clock}
	l.last.Store(&lastHeartbeat{})
	s.t.Cleanup(func() { l.close(); far.Close() })
	return l, far
}

func TestNodeThatIsBehindWithItsReadingKeepsItsHub(t *testing.T) {
	s := newSite(t)
	l, far := s.muteLink()
	_, err := far.Write([]byte{0})
	require.NoError(t, err)
	s.eventually("the byte arrives", func() bool { return unread(l.conn) })
	hunt, hubs := newSearch(), &[]string{"a", "b"}
	_, dials := hunt.next(100, hubs, l)
	assert.False(t, dials)

	_, err = l.reader.ReadByte()
	require.NoError(t, err)
	address, _ := hunt.next(100, hubs, l)
	assert.Equal(t, "b", address)
}

func TestOnlyASlowHandshakeHoldsUpTheSearch(t *testing.T) {
	s := newSite(t)
	open, _ := s.muteLink()
	hubs := &[]string{"a", "b"}
	for name, c := range map[string]struct {
		last    dialled
		current *link
		afterS  float64
		dials   bool
	}{
		"quick":               {dialled{tookS: 0.005}, open, 0.1, true},
		"slow":                {dialled{tookS: 0.5}, open, 3, false},
		"very slow, long ago": {dialled{tookS: 9}, open, longestRestS, true},
		"slow, but no stream": {dialled{tookS: 0.5}, nil, 0.1, true},
		"timed out":           {dialled{tookS: 9, err: io.EOF}, open, 0.1, true},
	} {
		hunt := newSearch()
		hunt.dialling[""] = func() {}
		hunt.finish(100, c.last)
		_, dials := hunt.next(100+c.afterS, hubs, c.current)
		assert.Equal(t, c.dials, dials, name)
	}
}

func TestSecondDialComesSoonOnlyIfTheHubWasJustLost(t *testing.T) {
	lost, _ := newSite(t).muteLink()
	lost.close()
	secondDialAfterS := func(startS float64, current *link) float64 {
		hunt, hubs, nowS := newSearch(), &[]string{"a", "b"}, startS
		for ; len(hunt.dialling) < 2; nowS += 0.01 {
			if address, dials := hunt.next(nowS, hubs, current); dials {
				hunt.dialling[address] = func() {}
			}
		}
		return nowS - startS
	}
	assert.InDelta(t, overlapS, secondDialAfterS(0, lost), 0.03)
	assert.InDelta(t, unhurriedOverlapS, secondDialAfterS(deadS, lost), 0.03)
	assert.InDelta(t, unhurriedOverlapS, secondDialAfterS(0, nil), 0.03)
}

func TestSlowHandshakeIsSeenThrough(t *testing.T) {
	s := newSite(t)
	hub, listener := NewHub(s.options(pki.Controller, "root")), s.listen()
	gate := s.gate("a", &testHub{address: listener.Addr().String()})
	conn, err := listener.Accept()
	require.NoError(t, err)
	time.Sleep(patience(s.clock) + 200*time.Millisecond)
	go hub.servePeer(t.Context(), &queuedConn{Conn: conn, places: newHandshakeLimiter(1)}, hub.Identity.ServerConfig(pki.Gate))
	s.eventually("the first dial becomes the stream", func() bool { return gate.uplink.moves.Load() == 1 })
}

// eagerListener always has another caller, who has already hung up.
type eagerListener struct {
	net.Listener
	accepted atomic.Int64
}

func (l *eagerListener) Accept() (net.Conn, error) {
	l.accepted.Add(1)
	near, far := net.Pipe()
	return near, far.Close()
}

func TestHubPacesACrowdOfCallers(t *testing.T) {
	s := newSite(t)
	hub, crowd, began := NewHub(s.options(pki.Controller, "root")), &eagerListener{Listener: s.listen()}, time.Now()
	cores := int64(runtime.GOMAXPROCS(0))
	stop := s.start(func(ctx context.Context) { hub.Serve(ctx, crowd) })
	s.eventually("it goes on accepting", func() bool { return crowd.accepted.Load() > cores*(acceptBurst+acceptsPerS/4) })
	stop()
	assert.LessOrEqual(t, float64(crowd.accepted.Load()), float64(cores)*(acceptBurst+acceptsPerS*time.Since(began).Seconds()))
}

func TestHandshakesComputeInTurnAndASilentCallerHoldsNoTurn(t *testing.T) {
	s := newSite(t)
	config, places := s.authority.Identity(pki.Controller, "root").ServerConfig(pki.Gate), newHandshakeLimiter(1)
	var computing atomic.Int64
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (same *tls.Config, err error) {
		defer computing.Add(-1)
		assert.EqualValues(t, 1, computing.Add(1))
		time.Sleep(time.Millisecond)
		return same, err
	}
	serve := func() net.Conn {
		near, far := net.Pipe()
		queued := &queuedConn{Conn: far, places: places}
		go func() { _ = queued.handshake(t.Context(), tls.Server(queued, config)) }()
		return near
	}
	defer serve().Close()
	var callers sync.WaitGroup
	gate := s.authority.Identity(pki.Gate, "a")
	for range 20 {
		callers.Go(func() {
			assert.NoError(t, tls.Client(serve(), gate.ClientConfigForAny(pki.Controller)).HandshakeContext(t.Context()))
		})
	}
	callers.Wait()
}
