package resume_test

import (
	"io"
	"net/http"
	"slices"
	"strconv"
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

// inTurn gives each try the next of its outcomes, and then an answer.
func inTurn(outcomes ...scripted) scripted {
	var tries atomic.Int32
	return func(request *http.Request) (*http.Response, error) {
		if request.Method != http.MethodPost {
			return reply(http.StatusOK, "{}"), nil
		}
		if at := int(tries.Add(1)) - 1; at < len(outcomes) {
			return outcomes[at](request)
		}
		return answers(http.StatusOK, "{}")(request)
	}
}

func answers(status int, body string) scripted {
	return func(request *http.Request) (*http.Response, error) {
		arrive(request)
		return reply(status, body), nil
	}
}

func breaks(request *http.Request) (*http.Response, error) {
	arrive(request)
	return nil, syscall.ECONNRESET
}

func TestAGatewayThatHasNoRoutesYetEndsOnlyANewRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		noRoute := answers(http.StatusNotFound, "404 page not found")
		whole, _ := post(t, 1, "{}", inTurn(breaks, noRoute, noRoute))
		assert.True(t, whole)
		whole, _ = post(t, 1, "{}", inTurn(noRoute))
		assert.False(t, whole)
		whole, _ = post(t, 1, "{}", inTurn(breaks, answers(http.StatusNotFound, string(chat.UnknownModel("m", nil).JSON()))))
		assert.False(t, whole, "a router's own 404 is final")
	})
}

func TestTheOnlyAddressIsTriedAgainAfterARouterBehindItRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		down := answers(http.StatusServiceUnavailable, string(chat.Unavailable("no instance", time.Second).JSON()))
		whole, _ := post(t, 1, "{}", inTurn(down, down))
		assert.True(t, whole)
		whole, _ = post(t, 1, "{}", inTurn(down, down, down))
		assert.False(t, whole)
		for _, told := range inBothReleases(wire.RouterStopping, chat.Unavailable("this router is stopping: use another", time.Second)) {
			stopping := answers(http.StatusServiceUnavailable, string(told.JSON()))
			whole, _ = post(t, 1, "{}", inTurn(slices.Repeat([]scripted{stopping}, 12)...))
			assert.True(t, whole, "the balancer will soon pass over a router that stops: %s", told.Message)
		}
	})
}

func TestAFailoverSaysThatARequestWasSentOnAConnectionThatThenBroke(t *testing.T) {
	// net/http asks for the body again when a kept connection breaks.
	oldConn := func(request *http.Request) (*http.Response, error) {
		arrive(request)
		_, err := request.GetBody()
		return nil, err
	}
	refuses := func(*http.Request) (*http.Response, error) { return nil, syscall.ECONNREFUSED }
	transport, err := resume.New(resume.Config{Routers: []string{"http://r0", "http://r1"}, Base: inTurn(oldConn, refuses), Notice: time.Hour})
	require.NoError(t, err)
	var sent []bool
	ctx := resume.WithTrace(t.Context(), func(failover resume.Failover) { sent = append(sent, failover.Sent) })
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://r0/v1/chat/completions", strings.NewReader("{}"))
	require.NoError(t, err)
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	assert.Equal(t, []bool{true}, sent)
}

func TestAStreamThatWasResumedWithoutItsTextIsResumedSoAgain(t *testing.T) {
	const body = `{"model":"large","stream":true,"messages":[{"role":"user","content":"a"}]}`
	parsed, problem := chat.Parse([]byte(body))
	require.Nil(t, problem)
	answer, problem := chat.NewAnswer(parsed, chat.Settings{Pool: "large", Model: "m", EventIDs: true, Seam: chat.Seam{Text: true}}, chat.Progress{})
	require.Nil(t, problem)
	next := func() (mark, events string) {
		out, err := answer.Feed([]byte(`{"choices":[{"delta":{"role":"assistant","content":"word "}}]}`))
		require.NoError(t, err)
		return string(out.Mark), string(out.Bytes)
	}
	had, _ := next()
	_, events := next()
	transport, err := resume.New(resume.Config{Routers: []string{"http://r0", "http://r1"}, Notice: time.Hour, Base: inTurn(
		func(request *http.Request) (*http.Response, error) { return beat(request, 0, events), nil },
		func(request *http.Request) (*http.Response, error) {
			repeat, err := io.ReadAll(request.Body)
			assert.NotContains(t, string(repeat), "word")
			return beat(request, 0, "data: [DONE]\n\n"), err
		})})
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://r0/v1/chat/completions", strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set(chat.HeaderLastEventID, had)
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	require.NoError(t, err)
}

func TestARepeatSaysHowLongTheKeyTableHasNotAnswered(t *testing.T) {
	silent := inBothReleases(wire.TableSilent, chat.Unavailable("the table of idempotency keys does not answer", time.Second))
	closed := inBothReleases(wire.TableUnavailable, chat.Unavailable("the table of idempotency keys is closed", time.Second))
	for told, wantS := range map[*chat.Error]float64{silent[0]: 60, silent[1]: 60, closed[0]: 0, closed[1]: 0} {
		synctest.Test(t, func(t *testing.T) {
			back, blindMS := time.Now().Add(time.Minute), 0
			post(t, 2, "{}", inTurn(append([]scripted{breaks}, slices.Repeat([]scripted{func(request *http.Request) (*http.Response, error) {
				if blindMS, _ = strconv.Atoi(request.Header.Get(chat.HeaderBlind)); time.Now().After(back) {
					return answers(http.StatusOK, "{}")(request)
				}
				return answers(http.StatusServiceUnavailable, string(told.JSON()))(request)
			}}, 1000)...)...))
			assert.InDelta(t, wantS, float64(blindMS)/1000, 1)
		})
	}
}
