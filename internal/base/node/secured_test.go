package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/h2"
	"github.com/ebbgate/ebbgate/internal/base/lobby"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/raftgroup/grouptest"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

// sendBuffer takes writes at once, as a socket does. A client that waited in one under a mutex would stop the test's clock.
type sendBuffer struct {
	net.Conn
	unsent chan []byte
}

func withSendBuffer(t *testing.T, conn net.Conn) net.Conn {
	b := sendBuffer{conn, make(chan []byte, 256)}
	go func() {
		for {
			select {
			case data := <-b.unsent:
				_, _ = conn.Write(data)
			case <-t.Context().Done():
				return
			}
		}
	}()
	return b
}

func (b sendBuffer) Write(data []byte) (int, error) {
	b.unsent <- slices.Clone(data)
	return len(data), nil
}

// serveSecured serves as a router does under TLS, and answers every request with whether it knows of that.
func serveSecured(t *testing.T) (server *http.Server, dial func() net.Conn, client *tls.Config) {
	return serveWith(t, lobby.New(1<<30, 1<<20), true)
}

// serveWith leaves HTTP/2 to net/http, as a controller does, unless streams is set.
func serveWith(t *testing.T, waiting *lobby.Lobby, streams bool) (server *http.Server, dial func() net.Conn, client *tls.Config) {
	_, flags := siteWithRouter(t)
	n, err := New(flags, pki.Router)
	require.NoError(t, err)
	network := grouptest.NewNetwork(t.Context())
	server = n.newServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, isTLS := Conn(r.Context()).(*tls.Conn)
		fmt.Fprint(w, isTLS && r.TLS != nil)
	}))
	if streams {
		h2.Configure(server, WriteTimeout)
	}
	listener := secure(clients{network.Listen("server"), waiting, &n.conns}, n.PublicTLS)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		server.Close()
		time.Sleep(time.Minute)
	})
	return server, func() net.Conn {
		conn, err := network.Dialer("client")(context.Background(), "server")
		assert.NoError(t, err)
		return withSendBuffer(t, conn)
	}, n.Identity.ClientConfig(pki.Router, "r1")
}

// sendAll returns how long one request on each of so many new connections takes.
func sendAll(t *testing.T, dial func() net.Conn, config *tls.Config, major, conns int, header http.Header) time.Duration {
	begun := time.Now()
	var clients sync.WaitGroup
	for range conns {
		clients.Go(func() {
			transport := &http.Transport{
				TLSClientConfig: config.Clone(), ForceAttemptHTTP2: major == 2, Dial: func(_, _ string) (net.Conn, error) { return dial(), nil },
			}
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://server/", nil)
			request.Header = header
			if response, err := transport.RoundTrip(request); assert.NoError(t, err) {
				defer response.Body.Close()
				body, _ := io.ReadAll(response.Body)
				assert.Equal(t, "true", string(body))
				assert.Equal(t, major, response.ProtoMajor)
			}
		})
	}
	clients.Wait()
	return time.Since(begun)
}

func TestHugeHeadersTakeTurnsUnderTLS(t *testing.T) {
	const conns, turn = 100, 2 * time.Millisecond
	for major, c := range map[int]struct {
		lines int
		least time.Duration
	}{1: {8000, time.Second}, 2: {1500, (conns - 1) * turn}} { // HTTP/2 has room for fewer, and reads them in one turn
		synctest.Test(t, func(t *testing.T) {
			_, dial, config := serveSecured(t)
			send := func(conns int, header http.Header) time.Duration {
				return sendAll(t, dial, config, major, conns, header)
			}
			unpaced := send(1, http.Header{})
			var flood sync.WaitGroup
			flood.Go(func() {
				assert.GreaterOrEqual(t, send(conns, http.Header{"Name": make([]string, c.lines)})-unpaced, c.least)
			})
			time.Sleep(unpaced + turn)
			assert.LessOrEqual(t, send(10, http.Header{"Cookie": {strings.Repeat("a", 48_000)}})-unpaced, 10*turn, "a long line waits for no turn")
			flood.Wait()
		})
	}
}

func TestHugeHeadersTakeTurnsOnAControllersHTTP2(t *testing.T) {
	const conns, turn = 20, 2 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		_, dial, config := serveWith(t, lobby.New(1<<30, 1<<20), false)
		unpaced := sendAll(t, dial, config, 2, 1, http.Header{})
		flooded := sendAll(t, dial, config, 2, conns, http.Header{"Name": make([]string, 1500)})
		knownbug.Expect(t, "S5", func(t knownbug.T) { assert.GreaterOrEqual(t, flooded-unpaced, (conns-1)*turn) })
	})
}

func TestAClientIsServedBesideAFloodThatDialsAgainAtOnce(t *testing.T) {
	const conns, roundTrip = 12, 30 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		_, dial, config := serveWith(t, lobby.New(2<<20, 1<<20), true) // small, so that a few connections fill it
		served := func() bool {
			conn := tls.Client(dial(), config)
			defer conn.Close()
			time.Sleep(roundTrip)
			fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: server\r\nConnection: close\r\n\r\n")
			reply, _ := io.ReadAll(conn)
			return strings.Contains(string(reply), "200 OK")
		}
		require.True(t, served())
		var over atomic.Bool
		var flood sync.WaitGroup
		for range conns {
			flood.Go(func() {
				for !over.Load() {
					conn := tls.Client(dial(), config)
					fmt.Fprint(conn, "GET / HTTP/1.1\r\n", strings.Repeat("a:\r\n", 8000))
					_, _ = io.Copy(io.Discard, conn)
					conn.Close()
				}
			})
		}
		beside := served()
		over.Store(true)
		flood.Wait()
		require.True(t, served())
		knownbug.Sometimes(t, "S5", func(t knownbug.T) { assert.True(t, beside) })
	})
}

func TestAHandshakeThatFailsOrNeverEndsHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, dial, _ := serveSecured(t)
		begun, silent, plain := time.Now(), dial(), dial()
		go fmt.Fprint(plain, "GET / HTTP/1.1\r\nHost: server\r\n\r\n")
		reply, _ := io.ReadAll(plain)
		assert.Contains(t, string(reply), "400 Bad Request")
		assert.Less(t, time.Since(begun), time.Second)
		_, _ = io.ReadAll(silent)
		assert.InDelta(t, headerTimeout.Seconds(), time.Since(begun).Seconds(), 1)

		begun, silent = time.Now(), dial()
		time.Sleep(time.Second)
		assert.NoError(t, server.Shutdown(t.Context()))
		_, _ = io.ReadAll(silent)
		assert.Less(t, time.Since(begun), 2*time.Second)
	})
}
