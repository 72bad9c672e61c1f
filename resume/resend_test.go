package resume_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/resume"
)

// net/http would itself send a keyed request again when a reused connection breaks.
func TestARefusalAfterAReusedConnectionBreaksIsNotTheOutcome(t *testing.T) {
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusTooManyRequests} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			var mu sync.Mutex
			var tries []http.Header
			balancer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				if r.Method != http.MethodPost {
					return
				}
				mu.Lock()
				defer mu.Unlock()
				switch tries = append(tries, r.Header); len(tries) {
				case 2:
					panic(http.ErrAbortHandler)
				case 3:
					w.WriteHeader(status)
				}
				_, _ = io.WriteString(w, "{}")
			}))
			defer balancer.Close()
			transport, err := resume.New(resume.Config{Routers: []string{balancer.URL}})
			require.NoError(t, err)
			client := http.Client{Transport: transport}
			for range 2 {
				response, err := client.Post(balancer.URL+"/v1/chat/completions", "application/json", strings.NewReader("{}"))
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				assert.Equal(t, http.StatusOK, response.StatusCode)
			}
			mu.Lock()
			defer mu.Unlock()
			assert.NotEmpty(t, tries[2].Get(chat.HeaderRepeat), "the answer may have begun")
			assert.NotEqual(t, tries[1].Get(chat.HeaderTry), tries[2].Get(chat.HeaderTry))
		})
	}
}

func TestABaseTransportThatResendsDoesNotKeepACallGoingForEver(t *testing.T) {
	resends := scripted(func(request *http.Request) (*http.Response, error) {
		if !arrive(request) {
			return reply(http.StatusOK, ""), nil
		}
		_, err := request.GetBody()
		return nil, err
	})
	transport, err := resume.New(resume.Config{Routers: []string{"http://r0"}, Base: resends, Patience: 200 * time.Millisecond})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://r0/v1/chat/completions", strings.NewReader("{}"))
	require.NoError(t, err)
	if response, err := transport.RoundTrip(request); err == nil {
		require.NoError(t, response.Body.Close())
	}
	assert.NoError(t, ctx.Err())
}

// net/http sends nothing again after a write that fails part-way.
func TestALargeCountOutlivesManyDeadIdleConnections(t *testing.T) {
	const idle = 12
	var arrived sync.WaitGroup
	var forgotten sync.Map
	arrived.Add(idle)
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, dead := forgotten.Load(r.RemoteAddr); dead {
			conn, _, _ := http.NewResponseController(w).Hijack()
			_ = conn.Close() // with the body unread, this resets it
			return
		}
		if bytes, _ := io.Copy(io.Discard, r.Body); bytes == 1 {
			forgotten.Store(r.RemoteAddr, nil)
			arrived.Done()
			arrived.Wait()
		}
		_, _ = io.WriteString(w, "{}")
	}))
	defer router.Close()
	transport, err := resume.New(resume.Config{Routers: []string{router.URL}})
	require.NoError(t, err)
	client := http.Client{Transport: transport}
	count := func(bytes int) {
		response, err := client.Post(router.URL+"/v1/messages/count_tokens", "application/json", strings.NewReader(strings.Repeat("1", bytes)))
		if assert.NoError(t, err) {
			assert.NoError(t, response.Body.Close())
			assert.Equal(t, http.StatusOK, response.StatusCode)
		}
	}
	var counts sync.WaitGroup
	for range idle {
		counts.Go(func() { count(1) })
	}
	counts.Wait()
	count(8 << 20)
}

func TestACountThatHTTP2AlwaysResetsIsSentFewTimes(t *testing.T) {
	var counts atomic.Int32
	router := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			counts.Add(1)
			panic(http.ErrAbortHandler)
		}
	}))
	router.EnableHTTP2 = true
	router.StartTLS()
	defer router.Close()
	transport, err := resume.New(resume.Config{Routers: []string{router.URL}, Base: router.Client().Transport})
	require.NoError(t, err)
	client := http.Client{Transport: transport}
	for range 2 {
		if response, err := client.Post(router.URL+"/v1/messages/count_tokens", "application/json", strings.NewReader("{}")); err == nil {
			require.NoError(t, response.Body.Close())
		}
	}
	assert.Less(t, counts.Load(), int32(20))
}

func TestACountOutlivesADeadIdleConnection(t *testing.T) {
	var counts atomic.Int32
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		assert.Empty(t, r.Header.Values(chat.HeaderIdempotencyKey))
		if r.Method == http.MethodPost && counts.Add(1) == 2 {
			panic(http.ErrAbortHandler)
		}
		_, _ = io.WriteString(w, "{}")
	}))
	defer router.Close()
	transport, err := resume.New(resume.Config{Routers: []string{router.URL}})
	require.NoError(t, err)
	client := http.Client{Transport: transport}
	for range 2 {
		response, err := client.Post(router.URL+"/v1/messages/count_tokens", "application/json", strings.NewReader("{}"))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, http.StatusOK, response.StatusCode)
	}
}
