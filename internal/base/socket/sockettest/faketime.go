package sockettest

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket"
)

// windDown is the fake time that nodes get to stop in, after their test. It is longer than any drain.
const windDown = time.Hour

// networks has the network of each test that is on fake time.
var networks sync.Map

// OnFakeTime runs a test in a synctest bubble with a network of its own, in parallel with other tests.
// Within it, the functions of this file use that network. For any other test they use loopback sockets.
//
// The test may not call t.Run or t.Parallel. A goroutine that outlives both t.Context and the network makes it panic.
func OnFakeTime(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := new(Network)
		networks.Store(t, network)
		t.Cleanup(func() {
			networks.Delete(t)
			network.Close()
			time.Sleep(windDown)
		})
		test(t)
	})
}

// RunOnFakeTime is t.Run and OnFakeTime together.
func RunOnFakeTime(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { OnFakeTime(t, test) })
}

// Of returns the network of a test on fake time, or else nil.
func Of(t testing.TB) *Network {
	found, _ := networks.Load(t)
	network, _ := found.(*Network)
	return network
}

// Listen opens a listener at a new address, until the test ends.
func Listen(t testing.TB) net.Listener {
	t.Helper()
	var listener net.Listener
	var err error
	if network := Of(t); network != nil {
		listener, err = network.Listen(network.NewAddress())
	} else {
		listener, err = new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	}
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// DialerFrom returns a dialer whose connections come from a loopback address. With nil, that is 127.0.0.1.
func DialerFrom(t testing.TB, source net.IP) socket.Dialer {
	if network := Of(t); network != nil {
		return Dialer{Network: network, Source: source}
	}
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: source}}
}

// Dial opens a connection, until the test ends.
func Dial(t testing.TB, address string) net.Conn {
	t.Helper()
	conn, err := DialerFrom(t, nil).DialContext(t.Context(), "tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// Context is t.Context, under which socket.Dial uses the test's network.
func Context(t testing.TB) context.Context {
	return socket.WithDial(t.Context(), DialerFrom(t, nil).DialContext)
}

// NewTransport returns an HTTP transport on the test's network.
func NewTransport(t testing.TB) *http.Transport {
	transport := &http.Transport{DialContext: DialerFrom(t, nil).DialContext}
	t.Cleanup(transport.CloseIdleConnections)
	return transport
}

// NewUnstartedServer is httptest.NewUnstartedServer on the test's network. The server is closed when the test ends.
func NewUnstartedServer(t testing.TB, handler http.Handler) *httptest.Server {
	server := &httptest.Server{Listener: Listen(t), Config: &http.Server{Handler: handler, ReadHeaderTimeout: windDown}}
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server
}

// NewServer is NewUnstartedServer, started.
func NewServer(t testing.TB, handler http.Handler) *httptest.Server {
	server := NewUnstartedServer(t, handler)
	server.Start()
	return server
}
