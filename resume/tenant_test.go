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
			home := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Connection", "close")
				if name != "Authorization" && name != "X-Api-Key" { // these two must do without, as for a router of 0.6.0
					w.Header().Set("Vary", chat.HeaderTenant)
				}
				if r.Header.Get(name) == "Basic free" {
					w.Header().Set(chat.HeaderMayRunIn, "any")
				}
			}))
			defer home.Close()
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
