package resume_test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/longtest"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/resume"
)

type homeStep struct {
	// status and mayRunIn are the home site's reply. With no status it has gone, and a 502 is a proxy's.
	status           int
	mayRunIn, header string
	// lists asks for the models, which this home site gives with no residency.
	lists bool
}

func (next homeStep) request(t *testing.T) *http.Request {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "http://ebbgate/v1/chat/completions", strings.NewReader(greeting))
	if next.lists {
		request = httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://ebbgate/v1/models", http.NoBody)
	}
	if request.Header.Set("Authorization", "Bearer key"); next.header != "" {
		request.Header = http.Header{next.header: {"key"}}
	}
	return request
}

func newScriptedHome(t *testing.T, replies <-chan homeStep) *httptest.Server {
	return newClosableServer(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Connection", "close")
		if r.Method != http.MethodPost {
			return
		}
		select {
		case next := <-replies:
			w.Header().Set(chat.HeaderArea, "south")
			w.Header().Set(chat.HeaderMayRunIn, next.mayRunIn)
			switch next.status {
			case http.StatusOK:
			case http.StatusBadGateway:
				http.Error(w, `{"error":{"code":"BadGateway","message":"no upstream"}}`, next.status)
			default:
				chat.Errorf(next.status, chat.CodeOverloaded, "no").Write(w)
			}
		default:
			w.WriteHeader(http.StatusBadRequest)
		}
	})
}

// newOpenFallback lets every key run anywhere. If deaf, it ignores the residency that a request brings, as behind a proxy that drops the header.
func newOpenFallback(bounds chan<- string, deaf bool) *httptest.Server {
	return httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			bounds <- r.Header.Get(chat.HeaderMayRunIn)
		}
		if deaf {
			r.Header.Del(chat.HeaderMayRunIn)
		}
		tellTerms(w, r, "south", "any")
	}))
}

func TestAFallbackGetsAPromptOnlyOnTheHomeSitesLastWord(t *testing.T) {
	longtest.Only(t)
	const ok, unavailable = http.StatusOK, http.StatusServiceUnavailable
	for name, test := range map[string]struct {
		steps        []homeStep
		deafFallback bool
		// bounds has the residency that came with each prompt at the fallback.
		bounds []string
	}{
		"a 400 pins the key":             {steps: []homeStep{{status: ok, mayRunIn: "any"}, {status: http.StatusBadRequest}, {}}},
		"so does a list of models":       {steps: []homeStep{{status: ok, mayRunIn: "any"}, {status: ok, lists: true}, {}}},
		"home was never heard":           {steps: []homeStep{{}}},
		"its first word is a 503":        {steps: []homeStep{{status: unavailable}}},
		"a 503 pins the key":             {steps: []homeStep{{status: ok, mayRunIn: "any"}, {status: unavailable}}},
		"the key is removed":             {steps: []homeStep{{status: ok, mayRunIn: "any"}, {status: http.StatusUnauthorized}, {}}},
		"a proxy's error pins nothing":   {steps: []homeStep{{status: ok, mayRunIn: "any"}, {status: http.StatusBadGateway}, {}}, bounds: []string{""}},
		"the key is in the other header": {steps: []homeStep{{status: ok, mayRunIn: "any"}, {header: "X-Api-Key"}}, bounds: []string{""}},
		"an area binds the fallback":     {steps: []homeStep{{status: unavailable, mayRunIn: "area"}}, bounds: []string{"area"}},
		"unless it cannot be bound":      {steps: []homeStep{{status: unavailable, mayRunIn: "area"}}, deafFallback: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replies, bounds := make(chan homeStep, len(test.steps)), make(chan string, 10)
			home := newScriptedHome(t, replies)
			fallback := newOpenFallback(bounds, test.deafFallback)
			defer fallback.Close()
			transport, err := resume.New(resume.Config{Routers: []string{home.URL}, Fallbacks: [][]string{{fallback.URL}}})
			require.NoError(t, err)
			for _, next := range test.steps {
				if replies <- next; next.status == 0 {
					home.Close()
					time.Sleep(500 * time.Millisecond) // the client shares a probe's verdict for less
				}
				if response, err := transport.RoundTrip(next.request(t)); err == nil {
					_, _ = io.Copy(io.Discard, response.Body)
					response.Body.Close()
				}
			}
			var got []string
			for len(bounds) > 0 {
				got = append(got, <-bounds)
			}
			assert.Equal(t, test.bounds, got)
		})
	}
}

func TestAnAnswerComesBackToAHomeSiteThatHadNoEngines(t *testing.T) {
	t.Parallel()
	home, other := newFakeSite(t, "", "any"), newFakeSite(t, "", "any")
	home.refusal.Store(http.StatusServiceUnavailable)
	other.faultAfter, other.fault = 4, func(_ *fakeRouter, _ http.ResponseWriter, r *http.Request) {
		home.refusal.Store(0)
		other.dark.Store(true)
		<-r.Context().Done()
	}
	text, err := overSites(t, home, other)("")
	require.NoError(t, err)
	assert.Equal(t, wholeText(), text)
}

func TestAnAnswerLeavesASiteThatHasNoInstanceForIt(t *testing.T) {
	t.Parallel()
	const old = "the instance serving the request failed, and no other could take it over in 20 s"
	for _, told := range inBothReleases(wire.NoReplacement, chat.Interrupted(old)) {
		home, other := newFakeSite(t, "", "any"), newFakeSite(t, "", "any")
		home.faultAfter, home.fault = 4, func(_ *fakeRouter, w http.ResponseWriter, _ *http.Request) {
			_, _ = w.Write(told.Event())
		}
		text, err := overSites(t, home, other)("")
		require.NoError(t, err)
		assert.Equal(t, wholeText(), text)
		assert.Equal(t, []int32{1, 1}, []int32{home.prompts.Load(), other.prompts.Load()})
	}
}

func TestAHomeSiteThatCameBackInAQuietSpellGetsTheNextPrompt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var homeIsDown atomic.Bool
		prompted := make(chan string, 10)
		sites := scripted(func(r *http.Request) (*http.Response, error) {
			prompted <- r.URL.Host + " " + r.Method
			response := reply(http.StatusOK, "{}")
			response.Header.Set(chat.HeaderMayRunIn, "any")
			return response, nil
		})
		network := roundTripper(func(r *http.Request) (*http.Response, error) {
			if time.Sleep(time.Millisecond); r.URL.Host == "home" && homeIsDown.Load() {
				return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
			}
			return sites.RoundTrip(r)
		})
		transport, err := resume.New(resume.Config{Routers: []string{"http://home"}, Fallbacks: [][]string{{"http://away"}}, Base: network})
		require.NoError(t, err)
		for _, down := range []bool{false, true, false} {
			homeIsDown.Store(down)
			response, err := transport.RoundTrip(homeStep{}.request(t))
			require.NoError(t, err)
			response.Body.Close()
			time.Sleep(30 * time.Second)
			var asked []string
			for len(prompted) > 0 {
				asked = append(asked, <-prompted)
			}
			assert.Equal(t, down, slices.Contains(asked, "away POST"), asked)
		}
	})
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }
