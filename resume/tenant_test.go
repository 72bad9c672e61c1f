package resume_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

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
