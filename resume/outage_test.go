package resume_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/resume"
)

// scripted is a site in fake time. A nil response with no error is a router that hangs.
type scripted func(request *http.Request) (*http.Response, error)

func (s scripted) RoundTrip(request *http.Request) (*http.Response, error) {
	time.Sleep(time.Millisecond)
	response, err := s(request)
	if response == nil && err == nil {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return response, err
}

// arrive says that a request has reached its router, and reports false for a probe.
func arrive(request *http.Request) bool {
	if request.URL.Path == "/readyz" || strings.HasPrefix(request.URL.Path, "/v1/models/") {
		return false
	}
	trace := httptrace.ContextClientTrace(request.Context())
	trace.GotConn(httptrace.GotConnInfo{})
	trace.WroteRequest(httptrace.WroteRequestInfo{})
	return true
}

func reply(status int, body string) *http.Response {
	header := http.Header{"Content-Type": {"application/json"}}
	return &http.Response{StatusCode: status, Header: header, ContentLength: -1, Body: io.NopCloser(strings.NewReader(body))}
}

// work takes so long, unless the client leaves.
func work(request *http.Request, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-request.Context().Done():
		return request.Context().Err()
	}
}

// beat is a stream of heartbeats for so long, and then last. With no last it hangs.
func beat(request *http.Request, duration time.Duration, last string) *http.Response {
	body, beats := io.Pipe()
	context.AfterFunc(request.Context(), func() { beats.CloseWithError(request.Context().Err()) })
	go func() {
		for end := time.Now().Add(duration); time.Now().Before(end) && work(request, 100*time.Millisecond) == nil; {
			_, _ = io.WriteString(beats, chat.Heartbeat)
		}
		if last != "" {
			_, _ = io.WriteString(beats, last)
			_ = beats.Close()
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"text/event-stream"}}, Body: body}
}

// post sends a request to router r0 first, and reports whether its answer was whole.
func post(t *testing.T, routers int, body string, site scripted) (whole bool, took time.Duration) {
	config := resume.Config{Base: site}
	for number := range routers {
		config.Routers = append(config.Routers, fmt.Sprint("http://r", number))
	}
	transport, err := resume.New(config)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer time.Sleep(time.Minute) // for the last probes
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://r0/v1/chat/completions", strings.NewReader(body))
	require.NoError(t, err)
	began := time.Now()
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusOK, time.Since(began)
}

// failsSlowly is routers that each keep a request for 35 s, and of which the first few then fail.
func failsSlowly(streamed bool, failures int32, failure *chat.Error) scripted {
	var tries atomic.Int32
	return func(request *http.Request) (*http.Response, error) {
		const kept = 35 * time.Second
		if !arrive(request) {
			return reply(http.StatusOK, "{}"), nil
		}
		fails := tries.Add(1) <= failures
		switch {
		case streamed && fails:
			return beat(request, kept, string(failure.Event())), nil
		case streamed:
			return beat(request, kept, "data: [DONE]\n\n"), nil
		case fails:
			return reply(failure.Status, string(failure.JSON())), work(request, kept)
		}
		return reply(http.StatusOK, "{}"), work(request, kept)
	}
}

// inBothReleases gives an error as a router of 0.7.0 words it, with no reason, and with a reason and other words.
func inBothReleases(reason wire.Reason, old *chat.Error) []*chat.Error {
	reworded := *old
	reworded.Message = "in other words"
	return []*chat.Error{old, reworded.Because(reason)}
}

func TestTheTimeThatStoppedRoutersWorkedUsesNoPatience(t *testing.T) {
	for _, told := range slices.Concat(
		inBothReleases(wire.RouterStopped, chat.Interrupted("the router stopped before the answer ended")),
		inBothReleases(wire.RouterCutOff, chat.Interrupted("most gates do not answer this router: repeat it")),
	) {
		for body, streamed := range map[string]bool{"{}": false, streamedBody: true} {
			synctest.Test(t, func(t *testing.T) {
				whole, _ := post(t, 2, body, failsSlowly(streamed, 5, told))
				assert.True(t, whole, "%s, streamed: %v", told.Message, streamed)
			})
		}
	}
	synctest.Test(t, func(t *testing.T) {
		whole, _ := post(t, 1, "{}", failsSlowly(false, 5, chat.ParseError(http.StatusBadGateway, []byte("<html>"))))
		assert.True(t, whole, "with a balancer's 502s")
	})
}

func TestAnAnswerThatNoInstanceTakesOverDoesNotWaitForEver(t *testing.T) {
	for body, streamed := range map[string]bool{"{}": false, streamedBody: true} {
		synctest.Test(t, func(t *testing.T) {
			whole, took := post(t, 4, body, failsSlowly(streamed, 1000, chat.Interrupted("no other instance could take it over")))
			assert.False(t, whole)
			assert.InDelta(t, 70, took.Seconds(), 1, "two routers look for one")
		})
	}
}

func TestARouterThatComesBackIsFoundAmongHungOnes(t *testing.T) {
	for down := time.Second; down < resume.DefaultPatience; down += 700 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			back := time.Now().Add(down)
			var killed atomic.Bool
			whole, took := post(t, 12, "{}", func(request *http.Request) (*http.Response, error) {
				switch {
				case request.URL.Host != "r0":
					arrive(request)
					return nil, nil
				case !killed.Swap(true):
					arrive(request)
					return nil, io.ErrUnexpectedEOF
				case time.Now().Before(back):
					return nil, syscall.ECONNREFUSED
				}
				return reply(http.StatusOK, "{}"), nil
			})
			assert.True(t, whole, "back after %v", down)
			assert.Less(t, took, down+resume.DefaultNotice)
		})
	}
}

func TestAHungRouterIsNoticedAsSoonAfterAnOutage(t *testing.T) {
	for _, outage := range []error{syscall.ECONNREFUSED, nil} {
		synctest.Test(t, func(t *testing.T) {
			back := time.Now().Add(10 * time.Second)
			hung := back.Add(12 * time.Second)
			var tries atomic.Int32
			var hungHost atomic.Value
			whole, took := post(t, 2, streamedBody, func(request *http.Request) (*http.Response, error) {
				switch {
				case tries.Add(1) == 1:
					arrive(request)
					return nil, io.ErrUnexpectedEOF
				case time.Now().Before(back):
					return nil, outage
				case time.Now().After(hung) && hungHost.Load() == request.URL.Host:
					return nil, nil
				case !arrive(request):
					return reply(http.StatusOK, "{}"), nil
				case hungHost.CompareAndSwap(nil, request.URL.Host):
					return beat(request, time.Until(hung), ""), nil
				}
				return beat(request, 0, "data: [DONE]\n\n"), nil
			})
			assert.True(t, whole)
			assert.Less(t, took, 22*time.Second+resume.DefaultNotice)
		})
	}
}

func TestASlowNetworkIsNotTakenForFortyHungRouters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		whole, _ := post(t, 40, "{}", func(request *http.Request) (*http.Response, error) {
			if arrive(request) {
				return reply(http.StatusOK, "{}"), work(request, 8*time.Second)
			}
			return reply(http.StatusOK, "{}"), work(request, 1500*time.Millisecond)
		})
		assert.True(t, whole)
	})
}

func TestProbesThatABalancerGivesToAHungRouterEndNoOtherRoutersAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tries, probes atomic.Int32
		whole, _ := post(t, 1, "{}", func(request *http.Request) (*http.Response, error) {
			if arrive(request) {
				tries.Add(1)
				return reply(http.StatusOK, "{}"), work(request, time.Minute)
			}
			if probes.Add(1)%5 != 0 {
				return nil, nil
			}
			return reply(http.StatusOK, "{}"), nil
		})
		assert.True(t, whole)
		assert.EqualValues(t, 1, tries.Load())
	})
}

func TestTheOnlyAddressIsLeftIfItAnswersNoProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		whole, took := post(t, 1, "{}", func(request *http.Request) (*http.Response, error) {
			arrive(request)
			return nil, nil
		})
		assert.False(t, whole)
		assert.Less(t, took, 2*resume.DefaultPatience)
	})
}

func TestHalfAReplyThatEndsCleanlyIsAskedForAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tries atomic.Int32
		whole, _ := post(t, 2, "{}", func(request *http.Request) (*http.Response, error) {
			if arrive(request) && tries.Add(1) == 1 {
				return reply(http.StatusOK, `{"choices":[`), nil
			}
			return reply(http.StatusOK, "{}"), nil
		})
		assert.True(t, whole)
		assert.EqualValues(t, 2, tries.Load())
	})
}

// The first try breaks, as on the connection of a router that stops, so the request may have started.
func TestARequestThatMayHaveStartedWaitsForTheKeyTable(t *testing.T) {
	const closed = 2 * time.Minute
	for _, told := range slices.Concat(
		inBothReleases(wire.TableUnavailable, chat.Unavailable("the table of idempotency keys is closed", time.Second)),
		inBothReleases(wire.TableSilent, chat.Interrupted("the table of idempotency keys does not answer")),
	) {
		synctest.Test(t, func(t *testing.T) {
			var tries atomic.Int32
			opens := time.Now().Add(closed)
			whole, took := post(t, 2, "{}", func(request *http.Request) (*http.Response, error) {
				switch {
				case !arrive(request) || time.Now().After(opens):
					return reply(http.StatusOK, "{}"), nil
				case tries.Add(1) == 1:
					return nil, syscall.ECONNRESET
				}
				return reply(told.Status, string(told.JSON())), nil
			})
			assert.True(t, whole, told.Message)
			assert.Less(t, took, closed+2*time.Second)
		})
	}
}

func TestAnAnswerThatIsCutOffEachTimeIsNotRunAgainWithoutEnd(t *testing.T) {
	for _, status := range []int{http.StatusGatewayTimeout, http.StatusBadGateway} {
		synctest.Test(t, func(t *testing.T) {
			whole, took := post(t, 1, "{}", failsSlowly(false, 50, chat.ParseError(status, []byte("<html>"))))
			assert.False(t, whole)
			assert.InDelta(t, map[int]float64{http.StatusGatewayTimeout: 2, http.StatusBadGateway: 7}[status], took.Seconds()/35, 0.1, "tries")
		})
	}
}
