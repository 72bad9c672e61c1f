package resume_test

import (
	"errors"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/resume"
)

// queues are routers whose requests may wait for an hour. Each try is kept in silence, and then gets the next of ends.
type queues struct {
	keptFor time.Duration
	ends    []func() (*http.Response, error)
	tries   []http.Header
}

func (q *queues) RoundTrip(request *http.Request) (*http.Response, error) {
	if !arrive(request) {
		response := reply(http.StatusOK, "{}")
		response.Header.Set(chat.HeaderMayWait, strconv.FormatInt(time.Hour.Milliseconds(), 10))
		return response, nil
	}
	q.tries = append(q.tries, request.Header)
	if len(q.tries) > len(q.ends) {
		return reply(http.StatusOK, "{}"), nil
	}
	select {
	case <-request.Context().Done():
		return nil, request.Context().Err()
	case <-time.After(q.keptFor):
		return q.ends[len(q.tries)-1]()
	}
}

// ask sends one stream, and returns the age that each later try gave.
func (q *queues) ask(t *testing.T) (agesS []float64) {
	synctest.Test(t, func(t *testing.T) {
		transport, err := resume.New(resume.Config{Routers: []string{"http://a", "http://b"}, Base: q})
		require.NoError(t, err)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://a/v1/chat/completions", strings.NewReader(streamedBody))
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		assert.Equal(t, http.StatusOK, response.StatusCode)
		require.NoError(t, response.Body.Close())
		time.Sleep(time.Minute)
	})
	for _, try := range q.tries[1:] {
		milliseconds, err := strconv.ParseFloat(try.Get(chat.HeaderAge), 64)
		require.NoError(t, err)
		agesS = append(agesS, milliseconds/1000)
	}
	return agesS
}

func stops() (*http.Response, error) {
	response := reply(http.StatusServiceUnavailable, string(chat.Unavailable("stopping", time.Second).JSON()))
	response.Header.Set(chat.HeaderQueued, "1")
	return response, nil
}

func dies() (*http.Response, error) { return nil, errors.New("connection reset") }

func TestAWaitingRequestOutlastsItsRoutersWithTheTimeThatIsLeft(t *testing.T) {
	q := &queues{keptFor: 10 * time.Minute, ends: []func() (*http.Response, error){stops, stops, stops, dies, dies}}
	assert.InDeltaSlice(t, []float64{600, 1200, 1800, 2400, 3000}, q.ask(t), 1)
	assert.Empty(t, q.tries[3].Get(chat.HeaderRepeat), "a router that stops says that no work has started")
	assert.NotEmpty(t, q.tries[4].Get(chat.HeaderRepeat))
}

func TestSilenceIsAllowedOnlyUntilTheWaitMustHaveEnded(t *testing.T) {
	q := &queues{keptFor: 24 * time.Hour, ends: []func() (*http.Response, error){dies}}
	assert.InDeltaSlice(t, []float64{3622}, q.ask(t), 2)
}
