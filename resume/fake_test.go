package resume_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

const answerTokens = 8

// fault is what a router does in place of its next event.
type fault func(*fakeRouter, http.ResponseWriter, *http.Request)

// fakeRouter runs every request anew, as after the loss of the machine: all it knows, the client told it.
type fakeRouter struct {
	*httptest.Server
	fault               fault
	faultAfter          int                       // events
	before              func(http.ResponseWriter) // if set, runs ahead of each answer
	hung, dead, distant atomic.Bool
	mu                  sync.Mutex
	keys                []string
}

func newRouter(t testing.TB, faultAfter int, fail fault) *fakeRouter {
	router := &fakeRouter{fault: fail, faultAfter: faultAfter}
	router.Server = httptest.NewServer(router)
	t.Cleanup(func() {
		router.CloseClientConnections()
		router.Close()
	})
	return router
}

// newClosableServer holds its port until the test ends. Once it is closed, a call is refused, and cannot reach another test's server.
func newClosableServer(t *testing.T, handler http.HandlerFunc) *httptest.Server {
	address, release, err := local.ReserveAddress()
	require.NoError(t, err)
	t.Cleanup(release)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	t.Cleanup(server.Close)
	return server
}

func (f *fakeRouter) seenKeys() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.keys
}

func (f *fakeRouter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if f.distant.Load() {
		w.Header().Set(chat.HeaderDistant, "1")
	}
	if r.URL.Path != "/v1/chat/completions" {
		if f.hung.Load() {
			<-r.Context().Done()
		}
		chat.WriteModels(w, []chat.Class{{Name: "large"}}, "")
		return
	}
	f.mu.Lock()
	f.keys = append(f.keys, r.Header.Get(chat.HeaderIdempotencyKey))
	f.mu.Unlock()
	request, pieces, err := run(w, r)
	if err != nil {
		err.Write(w)
		return
	}
	if f.before != nil {
		f.before(w)
	}
	for sent, piece := range pieces {
		if f.fault != nil && sent == f.faultAfter {
			f.fault(f, w, r)
			return
		}
		if request.Stream {
			chat.SetStreamHeaders(w.Header())
		} else {
			w.Header().Set("Content-Type", "application/json")
		}
		_, _ = w.Write(piece)
		w.(http.Flusher).Flush()
	}
}

// run returns the rest of the answer, an event a piece.
func run(w http.ResponseWriter, r *http.Request) (*chat.Request, [][]byte, *chat.Error) {
	body, err := chat.ReadBody(w, r)
	if err != nil {
		return nil, nil, err
	}
	request, err := chat.Parse(body)
	if err != nil {
		return nil, nil, err
	}
	from, err := chat.ParseProgress(r.Header.Get(chat.HeaderLastEventID), request.Received)
	if err != nil {
		return nil, nil, err
	}
	answer, err := chat.NewAnswer(request, chat.Settings{Pool: "large", Model: "m", EventIDs: true, Seam: chat.Seam{Text: true}}, from)
	if err != nil {
		return nil, nil, err
	}
	var stream []byte
	feed := func(choice string) {
		out, _ := answer.Feed([]byte(`{"choices":[{` + choice + `}]}`))
		stream = append(stream, out.Bytes...)
	}
	feed(`"delta":{"role":"assistant"}`)
	for token := from.Tokens; token < answerTokens; token++ {
		feed(fmt.Sprintf(`"delta":{"content":"\"é%d\n"}`, token))
	}
	feed(`"delta":{},"finish_reason":"stop"`)
	out, _ := answer.End()
	return request, bytes.SplitAfter(append(stream, out.Bytes...), []byte("\n\n")), nil
}

func wholeText() string {
	var text strings.Builder
	for token := range answerTokens {
		fmt.Fprintf(&text, "\"é%d\n", token)
	}
	return text.String()
}

func reset(*fakeRouter, http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func die(f *fakeRouter, _ http.ResponseWriter, _ *http.Request) {
	f.dead.Store(true)
	panic(http.ErrAbortHandler)
}

// network refuses connections to dead routers. They keep their ports, which other programs might take.
func network(routers []*fakeRouter) *http.Transport {
	return &http.Transport{DialContext: func(ctx context.Context, kind, address string) (net.Conn, error) {
		for _, router := range routers {
			if router.Listener.Addr().String() == address && !router.dead.Load() {
				return new(net.Dialer).DialContext(ctx, kind, address)
			}
		}
		return nil, syscall.ECONNREFUSED
	}}
}

func closeInsideAnEvent(_ *fakeRouter, w http.ResponseWriter, _ *http.Request) {
	chat.SetStreamHeaders(w.Header())
	fmt.Fprint(w, `data: {"choices":[`)
}

func closeCleanly(_ *fakeRouter, w http.ResponseWriter, _ *http.Request) {
	chat.SetStreamHeaders(w.Header())
}

func hang(f *fakeRouter, _ http.ResponseWriter, r *http.Request) {
	f.hung.Store(true)
	<-r.Context().Done()
}

func say(err *chat.Error) fault {
	return func(_ *fakeRouter, w http.ResponseWriter, _ *http.Request) {
		if w.Header().Get("Content-Type") == "" {
			err.Write(w)
			return
		}
		_, _ = w.Write(err.Event())
	}
}
