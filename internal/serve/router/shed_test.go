package router_test

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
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
