package resume_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/resume"
)

// hangsAt is a router that sends heartbeats and answers probes until a certain time.
type hangsAt time.Time

func (h hangsAt) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if time.Sleep(time.Millisecond); time.Now().After(time.Time(h)) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if request.Method == http.MethodGet {
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	}
	body, beats := io.Pipe()
	context.AfterFunc(ctx, func() { beats.CloseWithError(ctx.Err()) })
	go func() {
		for ; !time.Now().After(time.Time(h)); time.Sleep(100 * time.Millisecond) {
			_, _ = io.WriteString(beats, chat.Heartbeat)
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"text/event-stream"}}, Body: body}, nil
}

// diesTwice is routers that each work on an answer for minutes, and of which the first two then die.
type diesTwice struct{ tries atomic.Int32 }

func (d *diesTwice) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPost {
		trace := httptrace.ContextClientTrace(request.Context())
		trace.GotConn(httptrace.GotConnInfo{})
		trace.WroteRequest(httptrace.WroteRequestInfo{})
		time.Sleep(3 * time.Minute)
		if d.tries.Add(1) <= 2 {
			return nil, io.ErrUnexpectedEOF
		}
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestALongAnswerThatIsNotStreamedOutlivesRoutersThatFailMinutesApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, err := resume.New(resume.Config{Routers: []string{"http://one", "http://two"}, Base: &diesTwice{}})
		require.NoError(t, err)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://one/v1/chat/completions", strings.NewReader("{}"))
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		assert.Equal(t, http.StatusOK, response.StatusCode)
	})
}

// staysFor is how long a client that has a stall in each period stays with a router that has hung.
func staysFor(t *testing.T, stall, period time.Duration) (tookS float64) {
	synctest.Test(t, func(t *testing.T) {
		hung := time.Now().Add(4 * time.Second)
		transport, err := resume.New(resume.Config{Routers: []string{"http://router"}, Base: hangsAt(hung)})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			for ctx.Err() == nil {
				for range 100 { // each open answer sees the same stall
					transport.NoteLook(time.Now().Add(-stall), time.Now())
				}
				time.Sleep(period)
			}
		}()
		traced := resume.WithTrace(ctx, func(resume.Failover) { cancel() })
		request, err := http.NewRequestWithContext(traced, http.MethodPost, "http://router/v1/chat/completions", strings.NewReader(streamedBody))
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		require.Error(t, err)
		tookS = time.Since(hung).Seconds()
		time.Sleep(time.Minute)
	})
	return tookS
}

func TestOnlyAStarvedClientStaysWithASilentRouter(t *testing.T) {
	assert.InDelta(t, 1, staysFor(t, 200*time.Millisecond, 10*time.Second), 1)
	assert.InDelta(t, 1, staysFor(t, 500*time.Millisecond, 10*time.Second), 1)
	assert.InDelta(t, resume.DefaultPatience.Seconds()+5, staysFor(t, 500*time.Millisecond, time.Second), 1)
}

func TestAClientThatStallsBrieflyLeavesAHungRouterInTime(t *testing.T) {
	tookS := staysFor(t, 200*time.Millisecond, time.Second)
	assert.Less(t, tookS, fleet.RecoveryGapS)
	assert.Greater(t, tookS, resume.DefaultNotice.Seconds())
}

func TestAClientThatKeepsStallingForSecondsRefusesOnlyNewRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, err := resume.New(resume.Config{Routers: []string{"http://router"}, Base: hangsAt(time.Now().Add(30 * time.Second))})
		require.NoError(t, err)
		status := func(header http.Header) int {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://router/v1/chat/completions", strings.NewReader(streamedBody))
			require.NoError(t, err)
			request.Header = header
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			defer response.Body.Close()
			return response.StatusCode
		}
		for _, want := range []int{http.StatusOK, http.StatusOK, http.StatusTooManyRequests} {
			time.Sleep(2100 * time.Millisecond)
			transport.NoteLook(time.Now().Add(-2*time.Second), time.Now())
			assert.Equal(t, want, status(nil))
		}
		assert.Equal(t, http.StatusOK, status(http.Header{chat.HeaderRepeat: {"1"}}))
		time.Sleep(2 * time.Second)
		assert.Equal(t, http.StatusOK, status(nil))
		time.Sleep(time.Minute)
	})
}

// The virtual drill's clients take these limits as given.
func TestAHungRouterIsNoticedSoonerOnceAnAnswerHasStalled(t *testing.T) {
	for stalledMS := 200; stalledMS < 5000; stalledMS += 70 {
		synctest.Test(t, func(t *testing.T) {
			hung := time.Now().Add(time.Duration(stalledMS) * time.Millisecond)
			transport, err := resume.New(resume.Config{Routers: []string{"http://router"}, Base: hangsAt(hung)})
			require.NoError(t, err)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			ctx = resume.WithTrace(ctx, func(resume.Failover) { cancel() })
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://router/v1/chat/completions", strings.NewReader(streamedBody))
			require.NoError(t, err)
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			_, _ = io.Copy(io.Discard, response.Body)

			limit := 1200 * time.Millisecond
			if stalledMS > 1600 && stalledMS < 2800 {
				limit = 525 * time.Millisecond
			}
			assert.LessOrEqual(t, time.Since(hung), limit+10*time.Millisecond, "after %d ms", stalledMS)
			time.Sleep(time.Minute)
		})
	}
}

func TestAClientThatWasPausedOnceRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, err := resume.New(resume.Config{Routers: []string{"http://router"}, Base: inTurn()})
		require.NoError(t, err)
		for _, stall := range []time.Duration{600 * time.Millisecond, 600 * time.Millisecond, 20 * time.Second} {
			time.Sleep(stall + 100*time.Millisecond)
			transport.NoteLook(time.Now().Add(-stall), time.Now())
		}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://router/v1/chat/completions", strings.NewReader("{}"))
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		assert.Equal(t, http.StatusOK, response.StatusCode)
	})
}
