package powerhook

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/hook"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

// hall is a Switch whose machines obey at once, but for "hung", which never answers.
type hall struct {
	mu  sync.Mutex
	off map[string]bool
}

func (h *hall) set(ctx context.Context, machine string, off *bool) (powered bool, err error) {
	if machine == "hung" {
		<-ctx.Done()
		return false, ctx.Err()
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if off != nil {
		h.off[machine] = *off
	}
	return !h.off[machine], nil
}

func (h *hall) Powered(ctx context.Context, machine string) (bool, error) {
	return h.set(ctx, machine, nil)
}

func (h *hall) ShutDown(ctx context.Context, machine string) error {
	_, err := h.set(ctx, machine, new(true))
	return err
}

func (h *hall) PowerOn(ctx context.Context, machine string) error {
	_, err := h.set(ctx, machine, new(false))
	return err
}

// handlerTransport calls a handler with no socket.
type handlerTransport func(http.ResponseWriter, *http.Request)

func (h handlerTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	h(w, r)
	return w.Result(), r.Context().Err()
}

type rig struct {
	t      *testing.T
	cfg    Config
	hall   *hall
	mux    *http.ServeMux
	server *Server
	client *Client
	stop   func()
}

func withHook(t *testing.T, test func(*rig)) {
	dir := t.TempDir()
	token := filepath.Join(dir, "token")
	require.NoError(t, os.WriteFile(token, []byte("secret\r\n"), 0o600))
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, hall: &hall{off: map[string]bool{}}}
		r.cfg = Config{
			Machines: []string{"a", "b", "hung"}, Switch: r.hall, Limits: hook.Limits{WakesPerMinute: 60, MostOff: 3},
			Dir: filepath.Join(dir, "data"), TokenFile: token, Clock: clock.New(1), Log: slog.New(slog.DiscardHandler),
		}
		r.client = NewClient("http://hook.test/", token, handlerTransport(func(w http.ResponseWriter, q *http.Request) { r.mux.ServeHTTP(w, q) }))
		r.start()
		defer func() { r.stop() }()
		test(r)
	})
}

func (r *rig) start() {
	server, err := Open(r.cfg)
	require.NoError(r.t, err)
	r.server, r.mux = server, http.NewServeMux()
	server.Register(r.mux)
	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	running.Go(func() { server.Run(ctx) })
	r.stop = func() { cancel(); running.Wait(); _ = server.Close() }
}

func (r *rig) on(machine string) bool {
	powered, _ := r.hall.Powered(r.t.Context(), machine)
	return powered
}

func resting(revision uint64, machines ...string) func() rest.Orders {
	orders := rest.Orders{Epoch: 7, Revision: revision, Machines: []rest.Order{}}
	for _, name := range machines {
		orders.Machines = append(orders.Machines, rest.Order{Machine: name, Rest: 1, Off: true, BeginInS: 100, WakeInS: 300})
	}
	return func() rest.Orders { return orders }
}

func TestMachinesWakeAfterTheHookRestartsWithNoLeader(t *testing.T) {
	withHook(t, func(r *rig) {
		_, err := r.client.Send(r.t.Context(), resting(2, "a", "hung"))
		require.NoError(r.t, err)
		_, err = Open(r.cfg)
		require.ErrorContains(r.t, err, "another hook is using")
		time.Sleep(40 * time.Second)
		readings, err := r.client.Send(r.t.Context(), resting(2, "a", "hung"))
		require.NoError(r.t, err)
		assert.Equal(r.t, rest.Reading{Machine: "a", Rest: 1, Power: rest.PowerOff}, readings.Machines[0], "a hung controller delays no other")
		assert.Contains(r.t, readings.Machines[1].Problem, "deadline exceeded")

		r.stop()
		r.start()
		_, err = r.client.Send(r.t.Context(), resting(1, "a", "b"))
		require.ErrorContains(r.t, err, "superseded")
		time.Sleep(295 * time.Second)
		assert.Equal(r.t, []bool{false, true}, []bool{r.on("a"), r.on("b")})
		time.Sleep(10 * time.Second)
		assert.True(r.t, r.on("a"))
	})
}

func TestNothingIsShutDownThatIsNotOnDisk(t *testing.T) {
	withHook(t, func(r *rig) {
		_, err := r.client.Send(r.t.Context(), resting(1, "a"))
		require.NoError(r.t, err)
		time.Sleep(10 * time.Second)
		require.NoError(r.t, os.RemoveAll(r.cfg.Dir))
		_, err = r.client.Send(r.t.Context(), resting(2, "a", "b"))
		require.ErrorContains(r.t, err, "cannot store its times to wake")
		require.Error(r.t, r.server.Ready())
		time.Sleep(100 * time.Second)
		assert.Equal(r.t, []bool{false, true}, []bool{r.on("a"), r.on("b")})
		time.Sleep(210 * time.Second)
		assert.True(r.t, r.on("a"), "waking needs no disk")
	})
}

// Release 0.8.0 wrote this file 10 s after it was told to rest machine a for 300 s.
func TestTheFileOfFormat1StillWakesItsMachinesOnTime(t *testing.T) {
	withHook(t, func(r *rig) {
		r.stop()
		time.Sleep(10 * time.Second)
		require.NoError(r.t, r.hall.ShutDown(r.t.Context(), "a"))
		require.NoError(r.t, os.RemoveAll(r.cfg.Dir))
		require.NoError(r.t, os.CopyFS(r.cfg.Dir, os.DirFS("testdata/format-1")))
		r.start()
		_, err := r.client.Send(r.t.Context(), resting(1, "b"))
		require.ErrorContains(r.t, err, "superseded")
		time.Sleep(285 * time.Second)
		assert.False(r.t, r.on("a"))
		time.Sleep(15 * time.Second)
		assert.True(r.t, r.on("a"))
	})
}

func TestADamagedFileDoesNotKeepMachinesOff(t *testing.T) {
	withHook(t, func(r *rig) {
		_, err := r.client.Send(r.t.Context(), resting(1, "a"))
		require.NoError(r.t, err)
		time.Sleep(10 * time.Second)
		r.stop()
		require.NoError(r.t, os.Truncate(filepath.Join(r.cfg.Dir, storeFile), 20))
		r.start()
		_, err = r.client.Send(r.t.Context(), func() rest.Orders {
			return rest.Orders{Epoch: 7, Revision: 2, Machines: []rest.Order{{Machine: "a", Rest: 1}}}
		})
		require.NoError(r.t, err)
		time.Sleep(15 * time.Second)
		assert.True(r.t, r.on("a"))
	})
}

func TestBadCallsSwitchNothing(t *testing.T) {
	withHook(t, func(r *rig) {
		const order = `{"machine": "a", "rest": 1, "off": true, "begin_in_s": 9, "wake_in_s": 99}`
		now, _ := json.Marshal(r.cfg.Clock.NowS())
		put := func(token, machines string) (int, string) {
			body := `{"epoch": 1, "seen_s": ` + string(now) + `, "machines": ` + machines + `}`
			request := httptest.NewRequestWithContext(r.t.Context(), http.MethodPut, Path, strings.NewReader(body))
			request.Header.Set("Authorization", token)
			w := httptest.NewRecorder()
			r.mux.ServeHTTP(w, request)
			return w.Code, w.Body.String()
		}
		for _, test := range []struct {
			token, machines string
			waitS, status   int
			want            string
		}{
			{"", "[" + order + "]", 0, 401, "token"},
			{"Bearer secre", "[" + order + "]", 0, 401, "token"},
			{"Bearer secret", "null", 0, 400, "machines is required"},
			{"Bearer secret", "[" + order + "," + order + "]", 0, 400, "twice"},
			{"Bearer secret", `[{"machine": "a", "off": true, "begin_in_s": 9}]`, 0, 400, "wake_in_s is 0"},
			{"Bearer secret", "[" + order + "]", freshS + 1, 409, `"code":"late"`},
		} {
			time.Sleep(time.Duration(test.waitS) * time.Second)
			status, body := put(test.token, test.machines)
			assert.Equal(r.t, test.status, status, test.want)
			assert.Contains(r.t, body, test.want)
		}
		time.Sleep(5 * time.Second)
		assert.True(r.t, r.on("a"))
	})
}

func TestOnlyAWholeAndTimelyReplyIsBelieved(t *testing.T) {
	withHook(t, func(r *rig) {
		answer := func(status int, body string) handlerTransport {
			return func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Location", "http://elsewhere.test/")
				w.WriteHeader(status)
				_, _ = io.WriteString(w, body)
			}
		}
		for want, transport := range map[string]handlerTransport{
			"not the protocol's JSON": answer(200, "<html>ok</html>"),
			"lacks machines":          answer(200, `{"machines": []}`),
			"without an order":        answer(200, `{"machines": [{"machine": "a", "rest": 0, "power": "off"}]}`),
			"twice":                   answer(200, `{"machines": [{"machine": "a", "rest": 1}, {"machine": "a", "rest": 1}]}`),
			`the power "Off"`:         answer(200, `{"machines": [{"machine": "a", "rest": 1, "power": "Off"}]}`),
			"answers 307":             answer(307, ""),
			"refuses the token":       answer(401, ""),
			"for a late one":          answer(409, `{"error": {"code": "late"}}`),
			"deadline exceeded":       func(_ http.ResponseWriter, q *http.Request) { <-q.Context().Done() },
		} {
			_, err := NewClient("http://hook.test", r.cfg.TokenFile, transport).Send(r.t.Context(), resting(1, "a"))
			require.ErrorContains(r.t, err, want)
		}
		long := `{"machines": [{"machine": "a", "rest": 1, "problem": "` + strings.Repeat("é", 9999) + `"}]}`
		readings, err := NewClient("http://hook.test", r.cfg.TokenFile, answer(200, long)).Send(r.t.Context(), resting(1, "a"))
		require.NoError(r.t, err)
		assert.Len(r.t, readings.Machines[0].Problem, maxProblemBytes)
	})
}
