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

	"github.com/ebbgate/ebbgate/internal/base/lobby"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/raftgroup/grouptest"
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
	return serveWith(t, lobby.New(1<<30, 1<<20))
}

func serveWith(t *testing.T, waiting *lobby.Lobby) (server *http.Server, dial func() net.Conn, client *tls.Config) {
	_, flags := siteWithRouter(t)
	n, err := New(flags, pki.Router)
	require.NoError(t, err)
	network := grouptest.NewNetwork(t.Context())
	server = n.newServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, isTLS := Conn(r.Context()).(*tls.Conn)
		fmt.Fprint(w, isTLS && r.TLS != nil)
	}))
	listener, err := secure(clients{network.Listen("server"), waiting, &n.conns}, n.PublicTLS)
	require.NoError(t, err)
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

func TestHeadersAreLimitedByTheirLinesAndABodyIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, dial, config := serveSecured(t)
		transport := &http.Transport{TLSClientConfig: config, Dial: func(_, _ string) (net.Conn, error) { return dial(), nil }}
		status := func(header http.Header, body string) int {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://server/", strings.NewReader(body))
			request.Header = header
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			defer response.Body.Close()
			reply, _ := io.ReadAll(response.Body)
			assert.Equal(t, response.StatusCode == http.StatusOK, string(reply) == "true")
			return response.StatusCode
		}
		for range 3 { // on one connection
			assert.Equal(t, http.StatusOK, status(http.Header{"Name": make([]string, 1024)}, strings.Repeat("\n", 20_000)))
		}
		assert.Equal(t, http.StatusOK, status(http.Header{"Cookie": {strings.Repeat("a", 48_000)}}, ""))
		assert.Equal(t, http.StatusRequestHeaderFieldsTooLarge, status(http.Header{"Name": make([]string, 4000)}, ""))
	})
}

func TestAClientIsServedBesideAFloodThatDialsAgainAtOnce(t *testing.T) {
	const conns, roundTrip = 12, 30 * time.Millisecond
	check := func(t *testing.T, headers string) {
		_, dial, config := serveWith(t, lobby.New(2<<20, 1<<20)) // small, so that a few connections fill it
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
					fmt.Fprint(conn, "GET / HTTP/1.1\r\n", headers)
					_, _ = io.Copy(io.Discard, conn)
					conn.Close()
				}
			})
		}
		beside := served()
		over.Store(true)
		flood.Wait()
		require.True(t, served())
		assert.True(t, beside)
	}
	for _, headers := range []string{strings.Repeat("a:\r\n", 8000), "a: " + strings.Repeat("a", 60_000)} {
		synctest.Test(t, func(t *testing.T) { check(t, headers) })
	}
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
