package resume_test

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/longtest"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/resume"
)

// fakeSite has two addresses for one fakeRouter.
type fakeSite struct {
	*fakeRouter
	urls []string
	// saidBefore is the residency that it has given the client before the test begins, if any.
	saidBefore string
	// patience, if set, is that of its client.
	patience time.Duration
	// While dark, it answers nothing. A refusal is its status for every answer, and a 401 for the list of models too.
	dark             atomic.Bool
	refusal, prompts atomic.Int32
}

// tellTerms gives a key's, narrowed by any that the request brings.
func tellTerms(w http.ResponseWriter, r *http.Request, area, mayRunIn string) {
	for _, brought := range r.Header[chat.HeaderMayRunIn] {
		mayRunIn = string(fleet.Residency(mayRunIn).Within(fleet.Residency(brought)))
	}
	w.Header().Set(chat.HeaderArea, area)
	w.Header().Set(chat.HeaderMayRunIn, mayRunIn)
}

func newFakeSite(t *testing.T, area, mayRunIn string) *fakeSite {
	s := &fakeSite{fakeRouter: new(fakeRouter)}
	for range 2 {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.ContentLength != 0 {
				s.prompts.Add(1)
			}
			tellTerms(w, r, area, mayRunIn)
			switch status := int(s.refusal.Load()); {
			case s.dark.Load():
				_, _ = io.Copy(io.Discard, r.Body)
				<-r.Context().Done()
			case status != 0 && r.Method == http.MethodPost, status == http.StatusUnauthorized && r.URL.Path != "/readyz":
				chat.Errorf(status, chat.CodeOverloaded, "no").Write(w)
			default:
				s.ServeHTTP(w, r)
			}
		}))
		t.Cleanup(func() {
			server.CloseClientConnections()
			server.Close()
		})
		s.urls = append(s.urls, server.URL)
	}
	return s
}

// losesPower makes the site go dark in the middle of its next answer.
func (s *fakeSite) losesPower() *fakeSite {
	s.faultAfter, s.fault = 4, func(_ *fakeRouter, _ http.ResponseWriter, r *http.Request) {
		s.dark.Store(true)
		<-r.Context().Done()
	}
	return s
}

func overSites(t *testing.T, home *fakeSite, fallbacks ...*fakeSite) func(idempotencyKey string) (string, error) {
	config := resume.Config{Routers: home.urls, Patience: cmp.Or(home.patience, time.Hour)}
	for _, fallback := range fallbacks {
		config.Fallbacks = append(config.Fallbacks, fallback.urls)
	}
	transport, err := resume.New(config)
	require.NoError(t, err)
	if home.saidBefore != "" {
		transport.HearFromHome(home.saidBefore)
	}
	return func(idempotencyKey string) (string, error) {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "http://ebbgate/v1/chat/completions",
			strings.NewReader(`{"model":"large","stream":true,"messages":[{"role":"user","content":"a secret"}]}`))
		request.Header.Set(chat.HeaderIdempotencyKey, idempotencyKey)
		response, err := transport.RoundTrip(request)
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return "", fmt.Errorf("status %d", response.StatusCode)
		}
		body, err := io.ReadAll(response.Body)
		var text strings.Builder
		for line := range strings.Lines(string(body)) {
			text.WriteString(gjson.Get(strings.TrimPrefix(line, "data: "), "choices.0.delta.content").Str)
		}
		return text.String(), err
	}
}

func TestAnAnswerGoesOnAtTheFirstSiteThatItsKeyAllows(t *testing.T) {
	longtest.Only(t)
	for name, test := range map[string]struct {
		atHome, elsewhere, idempotencyKey string
		// prompts counts those that reach the east, which is nearest, and the home site's own area.
		prompts [2]int32
		failure string
	}{
		"any":                     {atHome: "any", elsewhere: "any", prompts: [2]int32{1, 0}},
		"area":                    {atHome: "area", elsewhere: "area", prompts: [2]int32{0, 1}},
		"home allows its area":    {atHome: "area", elsewhere: "any", prompts: [2]int32{0, 1}},
		"home allows no other":    {elsewhere: "any", failure: "may_run_in"},
		"the others do not allow": {atHome: "any", failure: "may_run_in"},
		"a caller's own key":      {atHome: "any", elsewhere: "any", idempotencyKey: "order-1", failure: "own Idempotency-Key"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			east, south := newFakeSite(t, "east", test.elsewhere), newFakeSite(t, "south", test.elsewhere)
			home := newFakeSite(t, "south", test.atHome).losesPower()
			if test.failure != "" {
				home.patience = 4 * time.Second
			}
			text, err := overSites(t, home, east, south)(test.idempotencyKey)
			prompts := [2]int32{east.prompts.Load(), south.prompts.Load()}
			assert.Equal(t, test.prompts, prompts)
			if test.failure != "" {
				require.ErrorContains(t, err, test.failure)
				return
			}
			require.NoError(t, err)
			assert.Equal(t, wholeText(), text)
		})
	}
}

func TestNewRequestsPassOverFallbacksThatCannotServeAndThenComeHome(t *testing.T) {
	t.Parallel()
	site := func() *fakeSite { return newFakeSite(t, "", "any") }
	home, dark, stranger, full, last := site(), site(), site(), site(), site()
	home.saidBefore = "any"
	home.dark.Store(true)
	dark.dark.Store(true)
	stranger.refusal.Store(http.StatusUnauthorized)
	full.refusal.Store(http.StatusTooManyRequests)
	ask := overSites(t, home, dark, stranger, full, last)
	for range 3 {
		text, err := ask("")
		require.NoError(t, err)
		assert.Equal(t, wholeText(), text)
	}
	assert.Equal(t, []int32{1, 0, 0, 3}, []int32{home.prompts.Load(), dark.prompts.Load(), stranger.prompts.Load(), last.prompts.Load()})
	home.dark.Store(false)
	require.Eventually(t, func() bool {
		_, err := ask("")
		return assert.NoError(t, err) && home.prompts.Load() > 1
	}, 30*time.Second, 50*time.Millisecond)
}

func TestAPinnedAnswerOutlastsAShortOutageBesideAFallback(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	home := newFakeSite(t, "", "")
	home.faultAfter, home.fault = answerTokens, func(_ *fakeRouter, _ http.ResponseWriter, r *http.Request) {
		home.dark.Store(true)
		time.AfterFunc(25*time.Second, func() { home.dark.Store(false) })
		<-r.Context().Done()
	}
	text, err := overSites(t, home, newFakeSite(t, "", ""))("")
	require.NoError(t, err)
	assert.Equal(t, wholeText(), text)
}

func TestAPinnedAnswerOutlastsAFaultOfItsClientsOwnNetwork(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	home, other := newFakeSite(t, "", ""), newFakeSite(t, "", "")
	other.dark.Store(true)
	home.faultAfter, home.fault = answerTokens, func(_ *fakeRouter, _ http.ResponseWriter, r *http.Request) {
		home.dark.Store(true)
		time.AfterFunc(8*time.Second, func() { home.dark.Store(false) })
		<-r.Context().Done()
	}
	text, err := overSites(t, home, other)("")
	require.NoError(t, err)
	assert.Equal(t, wholeText(), text)
}

func TestARequestLeavesAHomeSiteWithNoEnginesButNotAFullOne(t *testing.T) {
	for status, leaves := range map[int32]bool{http.StatusTooManyRequests: false, http.StatusServiceUnavailable: true} {
		home, other := newFakeSite(t, "", "any"), newFakeSite(t, "", "any")
		home.refusal.Store(status)
		_, err := overSites(t, home, other)("")
		assert.Equal(t, leaves, err == nil, "%v", err)
		assert.Equal(t, leaves, other.prompts.Load() > 0)
	}
}

func TestAFallbackThatMayNotHaveARequestGetsNoneOfItsHeaders(t *testing.T) {
	t.Parallel()
	home, heard := newFakeSite(t, "south", "area"), make(chan http.Header, 100)
	home.refusal.Store(http.StatusServiceUnavailable)
	east := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/readyz" {
			heard <- r.Header
		}
		w.Header().Set(chat.HeaderArea, "east")
		w.Header().Set(chat.HeaderMayRunIn, "area")
	}))
	defer east.Close()
	transport, err := resume.New(resume.Config{Routers: home.urls, Fallbacks: [][]string{{east.URL}}})
	require.NoError(t, err)
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "http://ebbgate/v1/chat/completions", strings.NewReader(`{"model":"large"}`))
	request.Header = http.Header{"Authorization": {"Bearer key"}, "Baggage": {"patient=17"}, "X-Request-Id": {"case-17"}}
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Len(t, heard, 1)
	header := <-heard
	header.Del("User-Agent") // net/http adds these two
	header.Del("Accept-Encoding")
	assert.Equal(t, http.Header{"Authorization": {"Bearer key"}, chat.HeaderMayRunIn: {"area"}}, header)
}

// A host with no power neither takes a connection nor refuses one.
func TestARequestThatIsStillConnectingLeavesASiteWithNoPower(t *testing.T) {
	t.Parallel()
	home, other := newFakeSite(t, "", "any"), newFakeSite(t, "", "any")
	base := &http.Transport{DialContext: (&net.Dialer{Control: func(_, address string, _ syscall.RawConn) error {
		if slices.Contains(home.urls, "http://"+address) {
			<-t.Context().Done()
		}
		return t.Context().Err()
	}}).DialContext}
	defer base.CloseIdleConnections()
	transport, err := resume.New(resume.Config{Routers: home.urls, Fallbacks: [][]string{other.urls}, Base: base})
	require.NoError(t, err)
	transport.HearFromHome("any")
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://ebbgate/v1/chat/completions",
		strings.NewReader(`{"model":"large","stream":true,"messages":[{"role":"user","content":"hi"}]}`))
	response, err := (&http.Client{Transport: transport, Timeout: 20 * time.Second}).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	assert.Equal(t, http.StatusOK, response.StatusCode)
	assert.EqualValues(t, 1, other.prompts.Load())
}
