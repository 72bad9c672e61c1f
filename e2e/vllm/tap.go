package vllm

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
)

// Tap stands between a site's gates and engines. It records and breaks the calls of the requests that a test has named.
// It is safe for concurrent use.
type Tap struct {
	mu      sync.Mutex
	watched map[string]*watched
}

type watched struct {
	breaks []int
	calls  []Call
}

// Call is one call that a gate has made to an engine for a client's request.
type Call struct {
	// Engine is the engine's own URL.
	Engine, Path string
	Body         []byte
	// Broken is set once the tap has broken the call.
	Broken bool
}

func newTap() *Tap { return &Tap{watched: map[string]*watched{}} }

// Unbroken stands for a call that Watch leaves alone.
const Unbroken = -1

// Watch returns a new id, for a client to send as X-Request-Id. That request's first call that generates loses its connection
// after breakAfter[0] events of its stream, the second after breakAfter[1], and so on. A reply that is not streamed is lost whole.
// A stream that has no more events than that is not broken.
func (tap *Tap) Watch(breakAfter ...int) (requestID string) {
	tap.mu.Lock()
	defer tap.mu.Unlock()
	requestID = rand.Text()
	tap.watched[requestID] = &watched{breaks: slices.Clone(breakAfter)}
	return requestID
}

// Calls lists what engines have been sent for a request so far.
func (tap *Tap) Calls(requestID string) []Call {
	tap.mu.Lock()
	defer tap.mu.Unlock()
	return slices.Clone(tap.watched[requestID].calls)
}

// record notes a call. If it is to break, it returns after how many events, and a function to call when it does. Otherwise that is nil.
func (tap *Tap) record(requestID string, call Call) (events int, broke func()) {
	tap.mu.Lock()
	defer tap.mu.Unlock()
	for id, request := range tap.watched {
		if !strings.Contains(requestID, id) {
			continue
		}
		index := len(request.calls)
		request.calls = append(request.calls, call)
		if len(request.breaks) == 0 || !strings.HasSuffix(call.Path, "/completions") {
			break
		}
		events, request.breaks = request.breaks[0], request.breaks[1:]
		if events == Unbroken {
			break
		}
		return events, func() {
			tap.mu.Lock()
			defer tap.mu.Unlock()
			request.calls[index].Broken = true
		}
	}
	return 0, nil
}

// listen returns the URL at which gates reach an engine through the tap.
func (tap *Tap) listen(t *testing.T, engine string) string {
	// Without pooling, no call can meet a connection that the engine is just closing.
	transport := &http.Transport{DisableKeepAlives: true}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // if the gate has gone, the call below fails too
		events, broke := tap.record(r.Header.Get("X-Request-Id"), Call{Engine: engine, Path: r.URL.Path, Body: body})
		request, _ := http.NewRequestWithContext(r.Context(), r.Method, engine+r.URL.RequestURI(), bytes.NewReader(body))
		request.Header = r.Header.Clone()
		response, err := transport.RoundTrip(request)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer response.Body.Close()
		relay(w, response, events, broke)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func relay(w http.ResponseWriter, response *http.Response, events int, broke func()) {
	kind := response.Header.Get("Content-Type")
	w.Header().Set("Content-Type", kind)
	w.WriteHeader(response.StatusCode)
	streamed := strings.HasPrefix(kind, "text/event-stream")
	for lines := bufio.NewReader(response.Body); ; {
		if streamed {
			_ = http.NewResponseController(w).Flush() // a gate that has gone ends the engine's reply too
		}
		line, err := lines.ReadBytes('\n')
		if broke != nil && len(line) > 0 && (events == 0 || !streamed) {
			broke()
			panic(http.ErrAbortHandler)
		}
		_, _ = w.Write(line)
		if err == io.EOF {
			return
		} else if err != nil {
			panic(http.ErrAbortHandler)
		}
		if len(line) == 1 {
			events--
		}
	}
}
