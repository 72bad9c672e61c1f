package router_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// starvedS is a lag at which a node refuses all new work.
const starvedS = 1.0

func TestAStrainedRouterRefusesOnlyNewRequests(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, routers: 2})
		s.send(ask{key: "old", router: 1}).requireWhole(t, answerTokens)
		s.runs.Store(0)
		running, serving, _ := s.midAnswer(ask{})
		s.routers[0].lag.Set(starvedS)

		refused := s.send(ask{key: "new"})
		refused.requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)
		assert.NotEmpty(t, refused.Header.Get(chat.HeaderBusy))
		s.send(ask{key: "old"}).requireWhole(t, answerTokens)
		assert.EqualValues(t, 1, s.runs.Load())
		serving.kill()
		running.requireWhole(t, answerTokens)

		s.routers[0].lag.Set(0)
		s.send(ask{key: "new"}).requireWhole(t, answerTokens)
	})
}

func TestAStrainedGateSendsNewRequestsElsewhereButTakesRecoveries(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2})
		busy, calm := s.machines[0], s.machines[1]
		busy.lag.Set(starvedS)
		running, _, _ := s.midAnswer(ask{})
		for range 10 {
			s.send(ask{}).requireWhole(t, answerTokens)
		}
		assert.Zero(t, busy.large.starts.Load())

		calm.kill()
		running.requireWhole(t, answerTokens)
		refused := s.send(ask{})
		refused.requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)
		assert.Empty(t, refused.Header.Get(chat.HeaderBusy), "another router would say the same")
		assert.EqualValues(t, 1, busy.large.starts.Load())
	})
}

func TestARecoveryWaitsForAsLongAsTheSiteIsFull(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, maxRunning: 1, clockScale: 5})
		released := make(chan struct{})
		s.setScript(func(r run, _ int) step {
			select {
			case <-released:
			case <-r.Context().Done():
			case <-time.After(s.clock.Real(0.04)):
			}
			return emit
		})
		const tokens = 2000
		var replies []*reply
		s.await("two starts", func() bool {
			if r := s.send(ask{extra: map[string]any{"length": tokens}}); r.StatusCode == http.StatusOK {
				replies = append(replies, r.readTo(1))
			}
			return len(replies) == 2
		})
		s.machines[0].kill()
		s.clock.Sleep(t.Context(), 23) // past the time at which a search for a dead pool ends
		close(released)
		for _, r := range replies {
			r.requireWhole(t, tokens)
		}
	})
}

func TestARepeatThatMayHaveStartedWaitsForRoom(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, maxRunning: 1, clockScale: 0.25})
		release := s.holdAll()
		first := s.send(ask{}).readTo(1)
		s.send(ask{key: "k"}).requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)
		repeat := s.send(ask{key: "k", repeat: true})
		release()
		first.requireWhole(t, answerTokens)
		repeat.requireWhole(t, answerTokens)
	})
}

func TestAPrivateKeyFindsItsRunOverASlowPath(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, routers: 2})
		s.network.Apply(&netfault.Rule{From: []string{"router-0"}, To: []string{"machine-1", "machine-2"}, Block: true})
		s.routers[0].feed.hold(s.onlyLargeOn(0, 0))
		first, _, release := s.midAnswer(ask{key: chat.PrivateKeyPrefix + "k"})

		s.network.Apply(&netfault.Rule{From: []string{"machine-0"}, To: []string{"router-1"}, Delay: s.clock.Real(0.07)})
		s.routers[1].feed.hold(s.onlyLargeOn(1, 0))
		repeat := s.send(ask{key: chat.PrivateKeyPrefix + "k", router: 1, repeat: true, after: first})
		release()
		first.requireWhole(t, answerTokens)
		repeat.requireWhole(t, answerTokens)
		assert.EqualValues(t, 1, s.runs.Load())
	})
}

func TestARequestThatFindsOnlyDeadEnginesIsRefused(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 16})
		for _, m := range s.machines {
			m.large.Close() // few of the gates will have probed since
		}
		for _, a := range []ask{{key: "k"}, {key: "k"}, {}, {whole: true}} {
			s.send(a).requireError(t, http.StatusServiceUnavailable, chat.CodeUnavailable)
		}
		assert.Positive(t, total(s.routers[0].metrics, "ebbgate_router_recoveries_total", "engine_failed"))
		assert.Zero(t, s.runs.Load())
		s.awaitIdle()
	})
}
