package calibrate

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/sim/machine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

const clockScale = 8

// simulated is a machine with one large engine, which runs 6 requests at once.
func simulated(t *testing.T, siteClock clock.Clock, absentPaths ...string) http.Handler {
	engines := physics.Variant{LingerW: 100, LingerS: 10}.Of(physics.Larkspur())
	engines[larkspur.Large].MaxRunning, engines[larkspur.Large].ContextTokens = 6, 16384
	m, err := machine.New(machine.Config{Clock: siteClock, Instances: [2][]int{{0}}, Physics: engines, PrefixCache: true})
	require.NoError(t, err)
	go m.Run(t.Context())
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if slices.ContainsFunc(absentPaths, func(path string) bool { return strings.HasSuffix(r.URL.Path, path) }) {
			http.NotFound(w, r)
			return
		}
		m.ServeHTTP(w, r)
	})
}

func optionsFor(t *testing.T, siteClock clock.Clock, machineURL string) (options Options, engineURL string) {
	engineURL = machine.InstanceURL(machineURL, larkspur.Large, 0)
	engine, err := upstream.New(engineURL, "")
	require.NoError(t, err)
	t.Cleanup(engine.Close)
	return Options{Engine: engine, PowerURL: machineURL + "/metrics", GPUs: []int{0, 1, 2, 3}, Clock: siteClock, Settings: Settings{MaxRunning: 512}}, engineURL
}

// swept calibrates a simulated engine in virtual time, where a busy host cannot add to the times that are measured.
func swept(t *testing.T, change func(*Options), absentPaths ...string) (result *Result) {
	synctest.Test(t, func(t *testing.T) {
		siteClock, listener := clock.New(clockScale), pipes{make(chan net.Conn), t.Context().Done()}
		server := &http.Server{Handler: simulated(t, siteClock, absentPaths...), ReadHeaderTimeout: time.Minute}
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { _ = server.Close() })
		options, _ := optionsFor(t, siteClock, "http://127.0.0.1:1")
		change(&options)
		var err error
		result, err = Run(socket.WithDial(t.Context(), listener.dial), options)
		require.NoError(t, err)
	})
	return result
}

// pipes is a listener with no socket.
type pipes struct {
	accepted chan net.Conn
	done     <-chan struct{}
}

func (pipes) Close() error   { return nil }
func (pipes) Addr() net.Addr { return &net.TCPAddr{} }

func (p pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.accepted:
		return conn, nil
	case <-p.done:
		return nil, net.ErrClosed
	}
}

func (p pipes) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case p.accepted <- far:
		return unpolled{Conn: near}, nil
	case <-p.done:
		return nil, net.ErrClosed
	}
}

// unpolled suits a sweep, which polls a connection only to see that it is idle.
type unpolled struct {
	net.Conn
	socket.Poller
}

func (unpolled) ReadNow([]byte) (int, error) { return 0, nil }
