package resume_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/failover"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/resume"
)

const homeTrip, fallbackTrip = time.Millisecond, 35 * time.Millisecond

const greeting = `{"model":"large","stream":true,"messages":[{"role":"user","content":"hi"}]}`

// darkSite is a network in fake time. The routers of its home site fall silent, but for any named "live". The host "east" is a fallback.
type darkSite struct {
	// The silence begins so long after the request, and lasts for length.
	after, length time.Duration
	// unbegun keeps the answer from starting. With cold, every probe needs a new connection.
	unbegun, cold bool
	// everywhere silences the fallback too. third names another router, and key is the Idempotency-Key.
	everywhere bool
	third, key string

	from time.Time
	// leftAfter is from the silence until the fallback was sent the request.
	leftAfter atomic.Int64
}

// await returns once the home site can be heard.
func (d *darkSite) await(ctx context.Context) error {
	if !time.Now().Before(d.from) {
		select {
		case <-ctx.Done():
		case <-time.After(time.Until(d.from.Add(d.length))):
		}
	}
	return ctx.Err()
}

func (d *darkSite) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, posts := request.Context(), request.Method == http.MethodPost
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: http.NoBody}
	response.Header.Set(chat.HeaderMayRunIn, "any")
	if trace := httptrace.ContextClientTrace(ctx); posts {
		trace.GotConn(httptrace.GotConnInfo{})
		trace.WroteRequest(httptrace.WroteRequestInfo{})
	} else if d.cold && trace != nil && trace.ConnectStart != nil {
		trace.ConnectStart("tcp", request.URL.Host)
	}
	switch request.URL.Host {
	case "east":
		if posts {
			d.leftAfter.CompareAndSwap(0, int64(time.Since(d.from)))
		}
		if time.Sleep(fallbackTrip); d.everywhere && d.await(ctx) != nil {
			return nil, ctx.Err()
		}
		return response, nil
	case "live":
		return response, nil
	}
	if time.Sleep(homeTrip); posts && d.unbegun {
		<-ctx.Done()
	}
	if err := d.await(ctx); err != nil {
		return nil, err
	}
	if posts {
		chat.SetStreamHeaders(response.Header)
		response.Body = d.stream(request)
	}
	return response, nil
}

// stream sends one token again and again.
func (d *darkSite) stream(request *http.Request) io.ReadCloser {
	_, events, _ := run(httptest.NewRecorder(), httptest.NewRequestWithContext(request.Context(), http.MethodPost, "/", strings.NewReader(greeting)))
	body, tokens := io.Pipe()
	go func() {
		for ; d.await(request.Context()) == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = tokens.Write(events[1])
		}
		tokens.CloseWithError(request.Context().Err())
	}()
	return body
}

// leavesAfterS is 0 if the request stays at home.
func (d *darkSite) leavesAfterS(t *testing.T) float64 {
	synctest.Test(t, func(t *testing.T) {
		d.from = time.Now().Add(d.after)
		routers := []string{"http://one", "http://two"}
		if d.third != "" {
			routers = append(routers, "http://"+d.third)
		}
		transport, err := resume.New(resume.Config{Routers: routers, Fallbacks: [][]string{{"http://east"}}, Base: d})
		require.NoError(t, err)
		transport.HearFromHome("any")
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://one/v1/chat/completions", strings.NewReader(greeting))
		require.NoError(t, err)
		request.Header.Set(chat.HeaderIdempotencyKey, d.key)
		if response, err := transport.RoundTrip(request); err == nil {
			_, _ = io.Copy(io.Discard, response.Body)
			assert.NoError(t, response.Body.Close())
		}
		time.Sleep(time.Minute)
	})
	return time.Duration(d.leftAfter.Load()).Seconds()
}

// eachPhase calls check with times that cover all phases of a client's looks.
func eachPhase(check func(after time.Duration)) {
	for after := time.Second; after < 1300*time.Millisecond; after += 7 * time.Millisecond {
		check(after)
	}
}

// Virtual time's clients are given these times.
func TestALostSiteIsLeftInTheTimeThatDrillsAssume(t *testing.T) {
	for _, streaming := range []bool{true, false} {
		mostS := failover.LostSiteNotices(streaming)*failover.NoticeS + (failover.FallbackTrips*fallbackTrip + 5*homeTrip).Seconds()
		for _, cold := range []bool{false, true} {
			var tookS []float64
			eachPhase(func(after time.Duration) {
				tookS = append(tookS, (&darkSite{after: after, length: time.Hour, unbegun: !streaming, cold: cold}).leavesAfterS(t))
			})
			t.Logf("streaming %v, cold %v: %.2f to %.2f s", streaming, cold, slices.Min(tookS), slices.Max(tookS))
			assert.Positive(t, slices.Min(tookS))
			assert.LessOrEqual(t, slices.Max(tookS), mostS)
		}
	}
}

func TestAStreamStaysAtHomeOnLessEvidence(t *testing.T) {
	eachPhase(func(after time.Duration) {
		for name, site := range map[string]*darkSite{
			"a packet is lost twice":     {length: 620 * time.Millisecond},
			"one router answers":         {length: time.Hour, third: "live"},
			"its key is its caller's":    {length: time.Hour, key: "order-1"},
			"the fallback is silent too": {length: 1200 * time.Millisecond, everywhere: true},
		} {
			site.after = after
			assert.Zero(t, site.leavesAfterS(t), "%s, after %v", name, after)
		}
	})
}
