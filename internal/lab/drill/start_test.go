package drill

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func tell(s *starter, token, query string) (code int, text string) {
	request, reply := httptest.NewRequest(http.MethodGet, "/start?"+query, nil), httptest.NewRecorder() //nolint:noctx // it is never sent
	request.Header.Set("Authorization", "Bearer "+token)
	s.ServeHTTP(reply, request)
	return reply.Code, reply.Body.String()
}

func TestTheRunStartsOnceEveryHostIsReady(t *testing.T) {
	for joining, want := range map[time.Duration]time.Duration{2 * time.Second: 6 * time.Second, 20 * time.Second: 25 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			launched := time.Now()
			s := newStarter(3, "ours", launched.Add(6*time.Second))
			code, _ := tell(s, "theirs", "host=1")
			assert.Equal(t, http.StatusGone, code)
			tell(s, "ours", "host=1&waiting=")
			_, text := tell(s, "ours", "host=0")
			assert.Equal(t, "hosts 1-2 are not ready\n", text)
			tell(s, "ours", "host=1")
			time.Sleep(joining)
			for _, query := range []string{"host=2", "host=0", "host=1&failure=too+late+to+matter"} {
				_, text = tell(s, "ours", query)
				assert.Equal(t, strconv.FormatInt(launched.Add(want).UnixMilli(), 10), text)
				time.Sleep(time.Second)
			}
		})
	}
}

func TestOneHostThatCannotPlayStopsAll(t *testing.T) {
	s := newStarter(2, "ours", time.Time{})
	tell(s, "ours", "host=1&failure=no+files")
	code, text := tell(s, "ours", "host=0")
	assert.Equal(t, http.StatusGone, code)
	assert.Equal(t, "host 1 cannot play: no files\n", text)
}
