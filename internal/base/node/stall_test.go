package node

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/lobby"
	"github.com/ebbgate/ebbgate/internal/control/raftgroup/grouptest"
)

const hour = 3600

// serveInMemory serves /count, which reads a body and then streams its length each minute for an hour; /refuse; and /flood.
func serveInMemory(t *testing.T, idleBytes int) (dial func() net.Conn, flooded <-chan error) {
	n, err := NewStandalone(Flags{LogLevel: "error"}, 1)
	require.NoError(t, err)
	n.Mux.HandleFunc("/count", func(w http.ResponseWriter, r *http.Request) {
		count, err := io.Copy(io.Discard, r.Body)
		if err != nil {
			w.WriteHeader(http.StatusRequestTimeout)
			return
		}
		for range hour / 60 {
			fmt.Fprintln(w, count)
			_ = http.NewResponseController(w).Flush()
			select {
			case <-time.After(time.Minute):
			case <-r.Context().Done():
				return
			}
		}
	})
	n.Mux.HandleFunc("/listen", func(w http.ResponseWriter, r *http.Request) {
		assert.NoError(t, http.NewResponseController(w).SetReadDeadline(time.Time{}))
		_, err := io.Copy(io.Discard, r.Body)
		assert.NoError(t, err)
	})
	n.Mux.HandleFunc("/refuse", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) })
	n.Mux.HandleFunc("/explain", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "too many", http.StatusTooManyRequests)
		_ = http.NewResponseController(w).Flush()
	})
	ended := make(chan error, 1)
	n.Mux.HandleFunc("/flood", func(w http.ResponseWriter, _ *http.Request) {
		_, err := w.Write(make([]byte, 8<<20))
		ended <- err
	})
	network := grouptest.NewNetwork(t.Context())
	server := n.newServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("dismiss") {
			Dismiss(w, r)
		}
		n.Mux.ServeHTTP(w, r)
	}))
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	listener := clients{network.Listen("server"), lobby.New(idleBytes, 1<<20), &n.conns}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		server.Close()
		time.Sleep(time.Minute)
	})
	return func() net.Conn {
		conn, err := network.Dialer("client")(t.Context(), "server")
		require.NoError(t, err)
		return conn
	}, ended
}

func forEachProtocol(t *testing.T, test func(t *testing.T, post func(path string, body io.Reader) *http.Response, flooded <-chan error)) {
	for _, multiplexed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			dial, flooded := serveInMemory(t, 1<<30)
			transport := &http.Transport{Protocols: new(http.Protocols), Dial: func(_, _ string) (net.Conn, error) { return dial(), nil }}
			transport.Protocols.SetHTTP1(!multiplexed)
			transport.Protocols.SetUnencryptedHTTP2(multiplexed)
			test(t, func(path string, body io.Reader) *http.Response {
				request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://server"+path, body)
				require.NoError(t, err)
				response, err := transport.RoundTrip(request)
				require.NoError(t, err)
				require.Equal(t, multiplexed, response.ProtoMajor == 2)
				return response
			}, flooded)
		})
	}
}

// paced gives so many bytes a second, for so long.
type paced struct{ bytesPerS, seconds int }

func (p *paced) Read(into []byte) (int, error) {
	if p.seconds--; p.seconds < 0 {
		return 0, io.EOF
	}
	n := min(len(into), p.bytesPerS)
	time.Sleep(time.Duration(n) * time.Second / time.Duration(p.bytesPerS))
	return n, nil
}

func TestASlowUploadAndALongStreamAreNotCut(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, post func(string, io.Reader) *http.Response, _ <-chan error) {
		response := post("/count", &paced{bytesPerS: 10_000, seconds: 300})
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		assert.Equal(t, strings.Repeat("3000000\n", hour/60), string(text))
	})
}

func TestAHandlerMayTakeATrickleForAsLongAsItLikes(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, post func(string, io.Reader) *http.Response, _ <-chan error) {
		began := time.Now()
		response := post("/listen", &paced{bytesPerS: 10, seconds: 300})
		defer response.Body.Close()
		assert.InDelta(t, 300, time.Since(began).Seconds(), 2)
	})
}

func TestATrickleDoesNotKeepARequestOpen(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, post func(string, io.Reader) *http.Response, _ <-chan error) {
		began := time.Now()
		response := post("/count", &paced{bytesPerS: 10, seconds: 100})
		defer response.Body.Close()
		assert.Equal(t, http.StatusRequestTimeout, response.StatusCode)
		assert.InDelta(t, 61, time.Since(began).Seconds(), 2)
	})
}

func TestAClientThatReadsNothingIsDropped(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, post func(string, io.Reader) *http.Response, flooded <-chan error) {
		began := time.Now()
		defer post("/flood", nil).Body.Close()
		assert.Error(t, <-flooded)
		assert.InDelta(t, WriteTimeout.Seconds(), time.Since(began).Seconds(), 2)
	})
}

func TestAStalledConnectionIsClosed(t *testing.T) {
	const unfinished = " HTTP/1.1\r\nHost: x\r\nContent-Length: 100\r\n\r\n{"
	for sent, want := range map[string]struct {
		status  string
		withinS float64
	}{
		"":                          {"", 11},
		"POST /count HTTP/1.1\r\nH": {"", 11},
		"POST /count" + unfinished:  {" 408 ", 70},
		"POST /refuse" + unfinished: {" 401 ", 8},
		"POST /absent" + unfinished: {" 404 ", 8},
		"GET /metrics" + unfinished: {" 200 ", 70},
	} {
		synctest.Test(t, func(t *testing.T) {
			dial, _ := serveInMemory(t, 1<<30)
			conn, began := dial(), time.Now()
			_, err := io.WriteString(conn, sent)
			require.NoError(t, err)
			reply, _ := io.ReadAll(conn)
			assert.Contains(t, string(reply), want.status, sent)
			assert.Less(t, time.Since(began).Seconds(), want.withinS, sent)
		})
	}
}

func TestAClientThatSendsAllBeforeItReadsGetsItsRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial, _ := serveInMemory(t, 1<<30)
		conn := dial()
		fmt.Fprintf(conn, "POST /refuse HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n", 4<<20)
		for range 4 {
			time.Sleep(time.Second)
			_, err := conn.Write(make([]byte, 1<<20))
			require.NoError(t, err)
		}
		status, _ := bufio.NewReader(conn).ReadString('\n')
		assert.Contains(t, status, " 401 ")
	})
}

func TestPastTheLimitTheLongestIdleConnectionsAreClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial, _ := serveInMemory(t, 10*lobby.ConnBytes)
		open := func(text string) (closed chan struct{}) {
			conn, closed := dial(), make(chan struct{})
			_, _ = io.WriteString(conn, text)
			go func() {
				_, _ = io.Copy(io.Discard, conn)
				close(closed)
			}()
			time.Sleep(10 * time.Millisecond)
			return closed
		}
		all := []chan struct{}{open("GET /count HTTP/1.1\r\nHost: x\r\n\r\n")}
		survivors := func() string {
			var marks bytes.Buffer
			for _, closed := range all {
				select {
				case <-closed:
					marks.WriteByte('.')
				default:
					marks.WriteByte('o')
				}
			}
			return marks.String()
		}
		for range 14 {
			all = append(all, open(""))
		}
		assert.Equal(t, "o....oooooooooo", survivors(), "the first is being served")
		all = append(all, open("GET / HTTP/1.1\r\nA: "+strings.Repeat("a", 3*lobby.ConnBytes/headerCost-100)))
		assert.Equal(t, "o........ooooooo", survivors(), "headers count")
		all = append(all, open("GET / HTTP/1.1\r\nA: "+strings.Repeat("a", 9*lobby.ConnBytes/headerCost-100)))
		assert.Equal(t, "o............ooo.", survivors(), "one that takes over half is closed before the rest")
	})
}

func TestStreamsWithNoCredentialCountAgainstTheLobby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room = 8
		dial, _ := serveInMemory(t, room*metricsBytes)
		transport := &http.Transport{
			Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1},
			Dial: func(_, _ string) (net.Conn, error) { return dial(), nil },
		}
		transport.Protocols.SetUnencryptedHTTP2(true)
		var open []*http.Response
		for range room + 1 {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://server/metrics", nil)
			if response, err := transport.RoundTrip(request); err == nil {
				open = append(open, response)
				defer response.Body.Close()
			}
		}
		_, err := io.ReadAll(open[0].Body)
		assert.Error(t, err, "its connection held more than the lobby may")
	})
}

// slowToClose has always more to read, and has not noticed its close yet.
type slowToClose struct{ net.Conn }

func (slowToClose) Read(into []byte) (int, error) { return len(into), nil }
func (slowToClose) Close() error                  { return nil }

func TestNoMoreIsReadFromAConnectionThatTheLobbyHasGivenUp(t *testing.T) {
	c := &conn{Conn: slowToClose{}, guest: lobby.New(2*lobby.ConnBytes, 100).Enter(slowToClose{})}
	n, err := io.ReadFull(c, make([]byte, 100))
	assert.NoError(t, err)
	assert.Equal(t, 100, n)
	_, err = c.Read(make([]byte, lobby.ConnBytes))
	assert.ErrorIs(t, err, net.ErrClosed)
}

func TestUnreadRefusalsAreBoundedOnAConnectionWithACredential(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lobbyBytes, sent = 4 << 20, 90
		dial, _ := serveInMemory(t, lobbyBytes)
		transport := &http.Transport{
			Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1},
			Dial: func(_, _ string) (net.Conn, error) { return dial(), nil },
		}
		transport.Protocols.SetUnencryptedHTTP2(true)
		get := func(path string) *http.Response {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://server"+path, nil)
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			t.Cleanup(func() { response.Body.Close() })
			return response
		}
		accepted := get("/count")
		var refusals []*http.Response
		for range sent {
			refusals = append(refusals, get("/explain"))
		}
		time.Sleep(time.Second)
		kept := 0
		for _, refusal := range refusals {
			if _, err := io.ReadAll(refusal.Body); err == nil {
				kept++
			}
		}
		assert.Positive(t, kept)
		assert.LessOrEqual(t, kept*handlerBytes, lobbyBytes/4)
		_, err := io.ReadAll(accepted.Body)
		assert.NoError(t, err, "the connection's other request goes on")
		_, err = io.ReadAll(get("/explain").Body)
		assert.NoError(t, err, "the room has been given back")
	})
}

func TestUnfinishedHeadersOfHTTP2EndWithTheIdleLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const (
			preface      = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
			headers      = "\x00\x00\x01\x01\x00\x00\x00\x00\x01\x82"
			continuation = "\x00\x00\x01\x09\x00\x00\x00\x00\x01\x90"
		)
		dial, _ := serveInMemory(t, 1<<30)
		conn, began := dial(), time.Now()
		defer conn.Close()
		go func() {
			for _, err := io.WriteString(conn, preface+headers); err == nil; _, err = io.WriteString(conn, continuation) {
				time.Sleep(5 * time.Second)
			}
		}()
		require.NoError(t, conn.SetReadDeadline(began.Add(time.Hour)))
		_, _ = io.Copy(io.Discard, conn)
		assert.InDelta(t, idleTimeout.Seconds(), time.Since(began).Seconds(), 10)
	})
}
