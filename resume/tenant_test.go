package resume_test

import (
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/resume"
)

func TestOneTenantsResidencyDoesNotLetAnothersPromptLeave(t *testing.T) {
	t.Parallel()
	router, arrived := new(fakeRouter), make(chan string, 100)
	home := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, mayRunIn, _ := strings.Cut(r.Header.Get(chat.HeaderTenant), "; may_run_in="); r.Method == http.MethodPost {
			w.Header().Set(chat.HeaderMayRunIn, mayRunIn)
			chat.Errorf(http.StatusServiceUnavailable, chat.CodeOverloaded, "no").Write(w)
		}
	}))
	defer home.Close()
	fallback := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, mayRunIn, _ := strings.Cut(r.Header.Get(chat.HeaderTenant), "; may_run_in=")
		w.Header().Set(chat.HeaderMayRunIn, mayRunIn)
		assert.NotEqual(t, "clinic", name)
		if r.Method == http.MethodPost {
			arrived <- name
		}
		router.ServeHTTP(w, r)
	}))
	defer fallback.Close()
	transport, err := resume.New(resume.Config{Routers: []string{home.URL}, Fallbacks: [][]string{{fallback.URL}}})
	require.NoError(t, err)
	status := func(tenant string) int {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "http://ebbgate/v1/chat/completions",
			strings.NewReader(`{"model":"large","stream":true,"messages":[{"role":"user","content":"a secret"}]}`))
		request.Header.Set(chat.HeaderTenant, tenant)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body)
		return response.StatusCode
	}
	assert.Equal(t, http.StatusOK, status("acme; may_run_in=any"))
	assert.Equal(t, http.StatusServiceUnavailable, status("clinic"))
	assert.Len(t, arrived, 1)
}

func TestAGatewaysUserLeavesOnlyOnItsOwnTerms(t *testing.T) {
	for _, name := range []string{"Authorization", "X-Api-Key", "Cookie", "X-Customer"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			home := newClosableServer(t, func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Connection", "close")
				if name != "Authorization" && name != "X-Api-Key" { // these two count even with no Vary
					w.Header().Set("Vary", chat.HeaderTenant)
				}
				if r.Header.Get(name) == "Basic free" {
					w.Header().Set(chat.HeaderMayRunIn, "any")
				}
			})
			prompts := make(chan string, 10)
			fallback := newOpenFallback(prompts, false)
			defer fallback.Close()
			transport, err := resume.New(resume.Config{Routers: []string{home.URL}, Fallbacks: [][]string{{fallback.URL}}})
			require.NoError(t, err)
			ask := func(user string) {
				request := homeStep{}.request(t)
				request.Header.Set(name, "Basic "+user)
				request.Header.Set("X-Request-Id", rand.Text())
				if response, err := transport.RoundTrip(request); err == nil {
					response.Body.Close()
				}
			}
			ask("pinned")
			ask("free")
			home.Close()
			time.Sleep(500 * time.Millisecond) // the client shares a probe's verdict for less
			ask("free")
			require.Len(t, prompts, 1)
			ask("pinned")
			ask("new")
			assert.Len(t, prompts, 1)
		})
	}
}

// visit is one request through a gateway, and what the home site's gateway and router make of it.
type visit struct {
	session, query, token, baggage string
	// caller is the tenant or API key that the gateway chooses. With a status, the gateway turns the request down by itself.
	caller, mayRunIn string
	status           int
}

func (v visit) send(t *testing.T, transport http.RoundTripper) {
	request := homeStep{}.request(t)
	request.Header.Set("Session-Id", v.session)
	request.Header.Set("Authorization", "Bearer key"+v.token)
	if v.baggage != "" {
		request.Header.Set("Baggage", v.baggage)
	}
	request.URL.RawQuery = v.query
	if response, err := transport.RoundTrip(request); err == nil {
		response.Body.Close()
	}
}

func TestAPromptLeavesOnlyOnTheLastWordOnItsGatewaysChoice(t *testing.T) {
	free := visit{session: "1", caller: "acme", mayRunIn: "any"}
	otherToken := visit{session: "3", token: "2", caller: "acme", mayRunIn: "any"}
	for name, test := range map[string]struct {
		atHome []visit
		last   visit
		leaves bool
	}{
		"nothing has changed":               {[]visit{free}, free, true},
		"another tenant is pinned":          {[]visit{free, {session: "2", caller: "clinic"}}, free, true},
		"its other session was pinned":      {[]visit{free, {session: "2", caller: "acme"}}, free, false},
		"its other token was pinned":        {[]visit{free, {session: "1", token: "2", caller: "acme"}}, free, false},
		"its other token is still free":     {[]visit{free, {session: "2", caller: "acme"}, otherToken}, free, false},
		"it was then freed itself":          {[]visit{free, {session: "2", caller: "acme"}, otherToken, free}, free, true},
		"it was then held to home's area":   {[]visit{free, {session: "2", caller: "acme", mayRunIn: "area"}, otherToken}, free, false},
		"only its trace differs":            {[]visit{free}, visit{session: "1", baggage: "sentry-trace_id=2, sentry-sample_rand=0.3"}, true},
		"its baggage names another":         {[]visit{free}, visit{session: "1", baggage: "sentry-trace_id=2,tenant=clinic"}, false},
		"the query names another":           {[]visit{free}, visit{session: "1", query: "project=clinic"}, false},
		"home has never heard of the user":  {[]visit{free}, visit{session: "2"}, false},
		"the gateway has turned it down":    {[]visit{free, {session: "1", status: http.StatusForbidden}}, free, false},
		"it was turned down in another one": {[]visit{free, {session: "2", status: http.StatusUnauthorized}}, free, false},
		"it was then taken again":           {[]visit{free, {session: "2", status: http.StatusUnauthorized}, free}, free, true},
		"the fallback pins this user":       {[]visit{{session: "stays", caller: "acme", mayRunIn: "any"}}, visit{session: "stays"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			visits, prompts := make(chan visit, 1), make(chan bool, 10)
			home := newClosableServer(t, func(w http.ResponseWriter, r *http.Request) {
				if w.Header().Set("Connection", "close"); r.Method != http.MethodPost {
					return
				}
				if next := <-visits; next.status != 0 {
					http.Error(w, "no", next.status)
				} else {
					w.Header().Set(chat.HeaderCaller, next.caller)
					w.Header().Set(chat.HeaderMayRunIn, next.mayRunIn)
				}
			})
			fallback := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodPost {
					prompts <- true
				}
				if r.Header.Get("Session-Id") != "stays" {
					tellTerms(w, r, "south", "any")
				}
			}))
			defer fallback.Close()
			transport, err := resume.New(resume.Config{Routers: []string{home.URL}, Fallbacks: [][]string{{fallback.URL}}})
			require.NoError(t, err)
			for _, next := range test.atHome {
				visits <- next
				next.send(t, transport)
			}
			home.Close()
			time.Sleep(500 * time.Millisecond) // the client shares a probe's verdict for less
			test.last.send(t, transport)
			assert.Equal(t, test.leaves, len(prompts) > 0)
		})
	}
}

func TestAFallbackIsToldTheHomeSitesContext(t *testing.T) {
	t.Parallel()
	// Home serves all but the last request. A pool whose gates have left has no context.
	homeSays := make(chan string, 3)
	homeSays <- "large=16384&small=2048"
	homeSays <- "large=8192&small=0"
	homeSays <- "large=0&small=0"
	home := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		tellTerms(w, r, "south", "any")
		if r.Method == http.MethodPost && len(homeSays) > 0 {
			w.Header().Set(chat.HeaderContext, <-homeSays)
		}
		if len(homeSays) == 0 {
			chat.Unavailable("no instance", time.Second).Write(w)
		}
	}))
	defer home.Close()
	told := make(chan string, 10)
	fallback := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if tellTerms(w, r, "south", "any"); r.Method == http.MethodPost {
			told <- r.Header.Get(chat.HeaderContext)
		}
	}))
	defer fallback.Close()
	transport, err := resume.New(resume.Config{Routers: []string{home.URL}, Fallbacks: [][]string{{fallback.URL}}})
	require.NoError(t, err)
	for range cap(homeSays) {
		visit{}.send(t, transport)
	}
	require.Len(t, told, 1)
	assert.Equal(t, "large=8192&small=2048", <-told)
}

func TestAFallbackIsToldTheContextsThatCameWithHomesListOfModels(t *testing.T) {
	t.Parallel()
	home := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if tellTerms(w, r, "south", "any"); r.Method == http.MethodPost {
			chat.Unavailable("no instance", time.Second).Write(w)
		} else {
			w.Header().Set(chat.HeaderContext, "large=8192")
		}
	}))
	defer home.Close()
	told := make(chan string, 10)
	fallback := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if tellTerms(w, r, "south", "any"); r.Method == http.MethodPost {
			told <- r.Header.Get(chat.HeaderContext)
		}
	}))
	defer fallback.Close()
	transport, err := resume.New(resume.Config{Routers: []string{home.URL}, Fallbacks: [][]string{{fallback.URL}}})
	require.NoError(t, err)
	response, err := transport.RoundTrip(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://ebbgate/v1/models", nil))
	require.NoError(t, err)
	response.Body.Close()
	visit{}.send(t, transport)
	require.Len(t, told, 1)
	assert.Equal(t, "large=8192", <-told)
}
