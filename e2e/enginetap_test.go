//go:build long

package e2e_test

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/serve/sse"
)

// engineTap stands between gates and their engines. It records runs and breaks
// them as scripted, telling requests apart by their user field.
type engineTap struct {
	engines []string

	mu      sync.Mutex
	scripts map[string][]runScript
	bodies  map[string][]string
	running int
	// lastHeader came with the latest run.
	lastHeader http.Header
	// frozen, if set, is the path of the engine that answers nothing, until thawed is closed.
	frozen string
	thawed chan struct{}
}

// everyUser, once it has a script, stands for all users. It is for clients that choose their own user field.
const everyUser = "*"

// runScript is what happens to one run.
type runScript struct {
	// stop, if set, is called in place of event number after, which counts from 0. In a reply that is one body, after counts bytes.
	stop  func(http.ResponseWriter, *http.Request)
	after int
	// dribble sends each byte on its own, with CRLF line ends.
	dribble bool
}

func newEngineTap() *engineTap {
	return &engineTap{scripts: map[string][]runScript{}, bodies: map[string][]string{}, thawed: make(chan struct{})}
}

func (tap *engineTap) install(t *testing.T) func(*local.Options) {
	return editSite(func(site *config.Config) {
		server := httptest.NewUnstartedServer(tap)
		for _, gate := range site.Gates {
			for i, engine := range gate.Engines {
				gate.Engines[i].URL = "http://" + server.Listener.Addr().String() + "/" + strconv.Itoa(len(tap.engines))
				tap.engines = append(tap.engines, engine.URL)
			}
		}
		server.Start()
		t.Cleanup(server.Close)
	})
}

func (tap *engineTap) script(user string, runs ...runScript) {
	tap.mu.Lock()
	defer tap.mu.Unlock()
	tap.scripts[user], tap.bodies[user] = runs, nil
}

// runs returns the bodies that engines have been sent for user.
func (tap *engineTap) runs(user string) []string {
	tap.mu.Lock()
	defer tap.mu.Unlock()
	return tap.bodies[user]
}

func (tap *engineTap) idle() bool {
	tap.mu.Lock()
	defer tap.mu.Unlock()
	return tap.running == 0
}

// freeze is a stop after which the run's whole engine answers nothing.
func (tap *engineTap) freeze(w http.ResponseWriter, r *http.Request) {
	tap.mu.Lock()
	tap.frozen, _, _ = strings.Cut(r.URL.Path[1:], "/")
	tap.mu.Unlock()
	fallSilent(w, r)
}

func (tap *engineTap) isFrozen(place string) bool {
	tap.mu.Lock()
	defer tap.mu.Unlock()
	return tap.frozen == place
}

func (tap *engineTap) begin(header http.Header, body []byte) (script runScript, end func()) {
	tap.mu.Lock()
	defer tap.mu.Unlock()
	user := gjson.GetBytes(body, "user").Str
	if _, all := tap.scripts[everyUser]; all {
		user = everyUser
	}
	if earlier := len(tap.bodies[user]); earlier < len(tap.scripts[user]) {
		script = tap.scripts[user][earlier]
	}
	tap.bodies[user] = append(tap.bodies[user], string(body))
	tap.running++
	tap.lastHeader = header
	return script, func() {
		tap.mu.Lock()
		defer tap.mu.Unlock()
		tap.running--
	}
}

func (tap *engineTap) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	place, path, _ := strings.Cut(r.URL.Path[1:], "/")
	index, _ := strconv.Atoi(place)
	body, _ := io.ReadAll(r.Body)
	if tap.isFrozen(place) {
		select {
		case <-tap.thawed:
		case <-r.Context().Done():
		}
	}
	var script runScript
	if r.Header.Get("X-Request-Id") != "" && path != "tokenize" { // a gate's own probes have none, and a lookup is no run
		var end func()
		script, end = tap.begin(r.Header, body)
		defer end()
	}
	if script.stop != nil && !gjson.GetBytes(body, "stream").Bool() {
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, `{"choices":[{"message":`[:script.after])
		w.(http.Flusher).Flush()
		script.stop(w, r)
		return
	}
	request, _ := http.NewRequestWithContext(r.Context(), r.Method, tap.engines[index]+"/"+path, bytes.NewReader(body))
	request.Header = r.Header.Clone()
	response, err := sendRequest(request)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer response.Body.Close()
	w.Header().Set("Content-Type", response.Header.Get("Content-Type"))
	w.WriteHeader(response.StatusCode)
	if !strings.HasPrefix(response.Header.Get("Content-Type"), "text/event-stream") {
		_, _ = io.Copy(w, response.Body)
		return
	}
	script.relay(w, r, sse.NewReader(response.Body))
}

func (s runScript) relay(w http.ResponseWriter, r *http.Request, events *sse.Reader) {
	for sent := 0; ; sent++ {
		w.(http.Flusher).Flush()
		event, err := events.Next()
		if err != nil {
			return
		}
		if s.stop != nil && sent == s.after {
			s.stop(w, r)
			return
		}
		if !s.dribble {
			_, _ = w.Write(sse.Append(nil, nil, event.Data))
			continue
		}
		for _, one := range []byte(":\r\n\r\ndata: " + string(event.Data) + "\r\n\r\n") {
			_, _ = w.Write([]byte{one})
			w.(http.Flusher).Flush()
		}
	}
}

func stopByReset(w http.ResponseWriter, _ *http.Request) {
	if conn, _, err := w.(http.Hijacker).Hijack(); err == nil {
		_ = conn.(*net.TCPConn).SetLinger(0)
		_ = conn.Close()
	}
}

func stopCleanly(http.ResponseWriter, *http.Request) {}

func stopWithErrorAndDone(w http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(w, `data: {"error":{"message":"EngineCore died","type":"InternalServerError","code":500}}`+"\n\ndata: [DONE]\n\n")
}

func stopWithOnlyDone(w http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(w, "data: [DONE]\n\n")
}

func fallSilent(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }
