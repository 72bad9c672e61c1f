package resume_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/resume"
)

func TestOnlyAKeyMadeHereIsPrivateAndEachTryIsNumbered(t *testing.T) {
	for _, given := range []string{"", "order-17"} {
		headers := make(chan http.Header, 2)
		router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodPost {
				return
			}
			headers <- r.Header
			if len(headers) == 1 {
				chat.Interrupted("ask again").Write(w)
			}
		}))
		defer router.Close()
		transport, err := resume.New(resume.Config{Routers: []string{router.URL}})
		require.NoError(t, err)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, router.URL+"/v1/chat/completions", strings.NewReader("{}"))
		require.NoError(t, err)
		request.Header.Set(chat.HeaderIdempotencyKey, given)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())

		first, second := <-headers, <-headers
		key := first.Get(chat.HeaderIdempotencyKey)
		assert.Equal(t, given == "", strings.HasPrefix(key, chat.PrivateKeyPrefix), key)
		assert.Equal(t, key, second.Get(chat.HeaderIdempotencyKey))
		try, problem := chat.ParseTry(first.Get(chat.HeaderTry))
		require.Nil(t, problem)
		assert.Equal(t, chat.Try{Call: try.Call, Number: 2}.String(), second.Get(chat.HeaderTry))
	}
}
