package gatelink

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/strain/straintest"
)

// pastSilenceS is well over a router's patience with a silent gate.
const pastSilenceS = 1.5

// countingListener counts its connections and the bytes that they carry.
type countingListener struct {
	net.Listener
	conns, bytes atomic.Int64
	// mute holds up the gate's writes while it is locked.
	mute clock.Mutex
}

type countingConn struct {
	net.Conn
	bytes *atomic.Int64
	mute  *clock.Mutex
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	l.conns.Add(1)
	return countingConn{conn, &l.bytes, &l.mute}, err
}

func (c countingConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	c.bytes.Add(int64(n))
	return n, err
}

func (c countingConn) Write(data []byte) (int, error) {
	c.mute.Lock()
	defer c.mute.Unlock()
	c.bytes.Add(int64(len(data)))
	return c.Conn.Write(data)
}

type pair struct {
	site     *pkitest.Site
	clock    clock.Clock
	gate     reach.Gate
	listener *countingListener
	dialer   socket.Dialer

	gateLag, routerLag *straintest.Lag
	// needless counts the packets that each of the gate's links has sent again, though they were only late.
	needless atomic.Uint32
}

// newPair starts a gate that answers each claim and then keeps the stream open.
func newPair(t *testing.T) *pair {
	t.Helper()
	return newPairWith(t, (*Stream).Wait)
}

// newPairWith starts a gate that answers each claim and then leaves the stream to then.
func newPairWith(t *testing.T, then func(*Stream)) *pair {
	listener := sockettest.Listen(t)
	p := &pair{dialer: sockettest.DialerFrom(t, nil), site: pkitest.New(t), clock: clock.New(1), listener: &countingListener{Listener: listener}}
	p.gateLag, p.routerLag = straintest.New(t, p.clock), straintest.New(t, p.clock)
	p.gate = reach.Gate{Name: "gate-0", HostPort: listener.Addr().String()}
	server := &Server{Identity: p.site.Identity(pki.Gate, p.gate.Name), Clock: p.clock, Strain: p.gateLag.Monitor, Log: slog.New(slog.DiscardHandler), Handle: func(s *Stream) {
		if _, err := s.Receive(); err == nil && s.Send(&wire.Attached{}) == nil {
			then(s)
		}
	}}
	server.links.readPackets = func(net.Conn) (socket.PacketCounts, bool) {
		needless := p.needless.Load()
		return socket.PacketCounts{Resent: needless, Needless: needless}, true
	}
	go server.Serve(t.Context(), p.listener)
	return p
}

func (p *pair) client(ctx context.Context, identity *pki.Identity) *Client {
	client := NewClient(identity, p.dialer, p.clock, p.routerLag.Monitor)
	go client.Run(ctx)
	return client
}

func TestOnlyTheSitesRoutersReachOnlyTheGateThatTheyName(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t)
		call := func(identity *pki.Identity, gate reach.Gate) error {
			_, err := p.client(t.Context(), identity).Call(t.Context(), gate, &wire.Attach{}, &wire.Attached{})
			return err
		}
		router := p.site.Identity(pki.Router, "router-0")
		require.NoError(t, call(router, p.gate))
		assert.ErrorIs(t, call(router, reach.Gate{Name: "gate-1", HostPort: p.gate.HostPort}), pki.ErrWrongPeer)
		assert.Error(t, call(p.site.Identity(pki.Gate, "gate-1"), p.gate))
		assert.Error(t, call(pkitest.New(t).Identity(pki.Router, "router-0"), p.gate))
	})
}

func TestASilentGateIsGivenUpUnlessItSaidThatItIsStrained(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t)
		client := p.client(t.Context(), p.site.Identity(pki.Router, "router-0"))
		_, err := client.Call(t.Context(), p.gate, &wire.Attach{}, &wire.Attached{})
		require.NoError(t, err)
		await := func(condition func() bool) { require.Eventually(t, condition, time.Minute, 10*time.Millisecond) }

		p.gateLag.Set(1)
		await(func() bool { return client.GateStrained(p.gate) })
		p.listener.mute.Lock()
		p.clock.Sleep(t.Context(), pastSilenceS)
		p.listener.mute.Unlock()
		assert.False(t, client.Lost(p.gate))

		p.gateLag.Set(0)
		await(func() bool { return !client.GateStrained(p.gate) })
		p.listener.mute.Lock()
		await(func() bool { return client.Lost(p.gate) })
		p.listener.mute.Unlock()
		_, err = client.Call(t.Context(), p.gate, &wire.Attach{}, &wire.Attached{})
		require.NoError(t, err)
		assert.False(t, client.Lost(p.gate))
	})
}

func TestASilentGateIsWaitedForWhileItsPacketsHaveLatelyBeenHeldUp(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t)
		var client *Client
		for range 3 {
			client = p.client(t.Context(), p.site.Identity(pki.Router, "router-0"))
			_, err := client.Call(t.Context(), p.gate, &wire.Attach{}, &wire.Attached{})
			require.NoError(t, err)
		}
		lostAfterSilence := func() bool {
			p.listener.mute.Lock()
			defer p.listener.mute.Unlock()
			p.clock.Sleep(t.Context(), 3)
			return client.Lost(p.gate)
		}

		p.needless.Add(1)
		p.clock.Sleep(t.Context(), 1)
		assert.False(t, client.GateStrained(p.gate), "proposals get their usual wait")
		assert.False(t, lostAfterSilence())
		p.clock.Sleep(t.Context(), 20)
		assert.True(t, lostAfterSilence(), "once its stalls have ended")
	})
}

func TestAQuietStreamIsKeptAliveAndAnIdleLinkCostsNothing(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t)
		client := p.client(t.Context(), p.site.Identity(pki.Router, "router-0"))
		stream, err := client.Call(t.Context(), p.gate, &wire.Attach{}, &wire.Attached{})
		require.NoError(t, err)
		p.clock.Sleep(t.Context(), pastSilenceS)
		stream.Close()

		p.clock.Sleep(t.Context(), 8*reach.LinkTickS)
		before := p.listener.bytes.Load()
		p.clock.Sleep(t.Context(), pastSilenceS)
		assert.Equal(t, before, p.listener.bytes.Load())
		_, err = client.Call(t.Context(), p.gate, &wire.Attach{}, &wire.Attached{})
		require.NoError(t, err)
		assert.EqualValues(t, 1, p.listener.conns.Load())
	})
}

func TestAStreamThatCannotWaitLeavesASilentLinkAlone(t *testing.T) {
	near, far := net.Pipe()
	go func() { _, _ = io.Copy(io.Discard, far) }()
	l := newLink(near, nil, nil)
	open := func(needS float64) *Stream {
		stream, err := l.open()
		require.NoError(t, err)
		stream.SetNeed(func(float64) float64 { return needS })
		return stream
	}
	tick := func(count int) (open bool) {
		for range count {
			l.tick(reach.Traffic{AwakeTicks: 1}, false, new(reach.SharedFailure))
			open = l.judge(new(reach.SharedFailure))
		}
		return open
	}
	long, short := open(2), open(0)
	tick(5)
	assert.Len(t, l.streams, 2)
	tick(1)
	assert.Len(t, l.streams, 1)
	assert.Equal(t, fleet.CauseLinkSilent, long.Follow(nil).Cause)
	assert.True(t, tick(3))
	assert.False(t, tick(1))
	assert.Equal(t, fleet.CauseLinkSilent, short.Follow(nil).Cause)
}

func TestAQuietGateRepliesToAPulseWithoutWaitingForItsTick(t *testing.T) {
	near, far := net.Pipe()
	router, gate := newLink(near, nil, nil), newLink(far, func(*Stream) {}, nil)
	defer router.close()
	go router.read()
	go gate.read()
	router.send(opPulse, 0, 0, nil)
	assert.Eventually(t, router.heard.Load, 10*time.Second, time.Millisecond)
}

func TestWhatManyStreamsQueueLeavesInOneWrite(t *testing.T) {
	const streams, data = 20, "token"
	near, far := net.Pipe()
	l := newLink(near, nil, nil)
	defer l.close()
	l.send(opPulse, 0, 0, nil)
	written := make([]byte, readBufferBytes)
	_, err := far.Read(written[:1]) // the socket is now busy with the pulse
	require.NoError(t, err)
	for range streams {
		stream, err := l.open()
		require.NoError(t, err)
		require.NoError(t, stream.write([]byte(data)))
	}
	for _, want := range []int{frameHeaderBytes - 1, streams * (2*frameHeaderBytes + len(data))} {
		n, err := far.Read(written)
		require.NoError(t, err)
		assert.Equal(t, want, n)
	}
}

func FuzzLinkSurvivesAnyBytes(f *testing.F) {
	f.Add([]byte{opOpen, 1, 0, 0, 0, 0, 0, 0, 0, opData, 1, 0, 0, 0, 5, 0, 0, 0, 2, 0, 0, 0, 0, opClose, 1, 0, 0, 0, 0, 0, 0, 0})
	f.Add([]byte{opData, 1, 0, 0, 0, 255, 255, 255, 255})
	f.Add([]byte{opCredit, 9, 0, 0, 0, 1, 0, 0, 0, 200, 0, 0, 0, 0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		near, far := net.Pipe()
		go func() {
			_, _ = far.Write(data)
			far.Close()
		}()
		l := newLink(near, func(s *Stream) { _, _ = s.Receive() }, nil)
		l.read()
		assert.True(t, l.isClosed())
	})
}

func TestAStreamThatGetsNoReplyDoesNotMakeItsGateSeemSilent(t *testing.T) {
	near, far := net.Pipe()
	served := make(chan struct{})
	router := newLink(near, nil, nil)
	gate := newLink(far, func(s *Stream) {
		s.Wait()
		close(served)
	}, nil)
	go router.read()
	go gate.read()
	defer router.close()
	stream, err := router.open()
	require.NoError(t, err)
	stream.Close()
	<-served
	gate.tick(reach.Traffic{AwakeTicks: 1}, false, new(reach.SharedFailure))
	require.Eventually(t, router.heard.Load, 10*time.Second, time.Millisecond)
	for range 50 {
		router.tick(reach.Traffic{AwakeTicks: 1}, false, new(reach.SharedFailure))
		require.True(t, router.judge(new(reach.SharedFailure)))
	}
}

func TestAGateHearsOfAFinishedStreamsCloseOnALinkThatFallsIdle(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		broken := make(chan bool)
		p := newPairWith(t, func(s *Stream) {
			assert.NoError(t, s.Send(&Events{Bytes: []byte("{}"), Final: true}))
			s.Wait()
			broken <- s.Broken()
		})
		client := p.client(t.Context(), p.site.Identity(pki.Router, "router-0"))
		stream, err := client.Call(t.Context(), p.gate, &wire.Attach{}, &wire.Attached{})
		require.NoError(t, err)
		require.Nil(t, stream.Follow(taker(func(*Events, bool) bool { return true })))
		assert.False(t, <-broken)
	})
}
