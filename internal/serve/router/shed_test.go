package router_test

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAStrainedRouterRefusesWhatIsPlainlyNewUnread(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: func(key *auth.Key) { key.MayWaitS = 60 }})
		s.routers[0].lag.Set(starvedS)
		const private = "Idempotency-Key: " + chat.PrivateKeyPrefix + "k\r\n"
		for _, headers := range []string{"", private} {
			refused, _ := s.announce(0, 1000, headers)
			refused.requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)
			assert.NotEmpty(t, refused.Header.Get(chat.HeaderBusy))
			assert.NotEmpty(t, refused.Header.Get("Retry-After"))
			assert.Equal(t, wire.ShortOfCPUMessage, refused.failure.Message)
			assert.Equal(t, "busy", (<-s.routers[0].rows).Reason)
		}
		for _, headers := range []string{"Idempotency-Key: k\r\n", private + "Ebbgate-Repeat: 1\r\n", private + "Last-Event-ID: x\r\n"} {
			read, _ := s.announce(0, 1000, headers)
			assert.Equal(t, http.StatusContinue, read.StatusCode, "it may have been accepted: %s", headers)
		}
		read, _ := s.announce(1, 1000, "")
		assert.Equal(t, http.StatusContinue, read.StatusCode, "it can wait")
	})
}

func TestARefusalForCPUKeepsTheConnectionOfALongPrompt(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		s.routers[0].lag.Set(starvedS)
		conn := sockettest.Dial(t, s.routers[0].listener.Addr().String())
		replies := bufio.NewReader(conn)
		for range 3 {
			require.NoError(t, s.request(ask{extra: map[string]any{"user": strings.Repeat("a", 400_000)}}).Write(conn))
			response, err := http.ReadResponse(replies, nil)
			require.NoError(t, err)
			_, err = io.Copy(io.Discard, response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			assert.Equal(t, http.StatusTooManyRequests, response.StatusCode)
			require.False(t, response.Close)
		}
	})
}

func TestAStrainedRouterRefusesALowPriorityFirstAndDrawsOnce(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: func(key *auth.Key) { key.Priority = auth.Low }})
		s.routers[0].lag.Set(0.018) // at which 40% is refused
		refused := 0
		for range 30 {
			for range 2 {
				if low := s.send(ask{tenant: 1, whole: true}); low.StatusCode == http.StatusTooManyRequests {
					refused++
				}
			}
			s.send(ask{whole: true}).requireWhole(t, answerTokens)
		}
		assert.Positive(t, refused)
	})
}

func TestWhereAClassCanWaitTheOthersAreRefusedUnparsed(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		classes := fleet.DefaultClasses()
		classes[1].MayWaitS = 60
		s.routers[0].SetClasses(classes)
		s.routers[0].lag.Set(starvedS)
		invalid := map[string]any{"n": -1, "model": classes[0].Name}
		s.send(ask{extra: invalid}).requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)
		invalid["model"] = classes[1].Name
		assert.Equal(t, http.StatusBadRequest, s.send(ask{extra: invalid}).StatusCode, "it can wait, so it is parsed")
	})
}

// The tests below are on real sockets, since only a node's own server knows of connections.

func TestABusyRouterRefusesBehindAQueueOfUploads(t *testing.T) {
	s := newSite(t, layout{machines: 1})
	client, _ := s.secure(true)
	status := func() int {
		response, err := client.Do(s.request(ask{whole: true}))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	require.Equal(t, http.StatusOK, status())
	uploads, abandon := context.WithCancel(t.Context())
	defer abandon()
	for range 20 {
		request := s.request(ask{}).WithContext(uploads)
		stalled, _ := io.Pipe()
		context.AfterFunc(uploads, func() { stalled.Close() })
		request.Body, request.GetBody, request.ContentLength = stalled, nil, 1<<20
		go func() { _, _ = client.Do(request) }()
	}
	s.await("the uploads to begin", func() bool { return s.budgetUsed() > 60<<20 })
	assert.Equal(t, http.StatusOK, status(), "with time to spare, it is the clients who are slow")

	s.routers[0].lag.ObserveCores(float64(runtime.GOMAXPROCS(0)))
	s.await("a refusal", func() bool { return status() == http.StatusTooManyRequests })
	abandon()
	s.await("an answer", func() bool { return status() == http.StatusOK })
}

func TestARequestWhoseTimeWentInWaitingToShakeHandsIsRefused(t *testing.T) {
	s := newSite(t, layout{machines: 1})
	classes := fleet.DefaultClasses()
	for i := range classes {
		classes[i].FirstS, classes[i].PerPromptTokenMs = 1e-9, 0 // which any wait uses up
	}
	s.routers[0].SetClasses(classes)
	client, _ := s.secure(false)
	shortOfCPU := func() bool {
		response, err := client.Do(s.request(ask{whole: true}))
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return strings.Contains(string(body), string(wire.RouterShortOfCPU))
	}
	s.await("a refusal on a new connection", func() bool {
		client.CloseIdleConnections()
		return shortOfCPU()
	})
	s.await("none on one that is used again", func() bool { return !shortOfCPU() })
}
