package router_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
	"github.com/ebbgate/ebbgate/internal/serve/router"
)

// Every gate dies and comes back empty, in turn, while one request holds the key's only place.
func TestAKeysCapOutlivesItsCountingGates(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const renewalS = 1.0
		s := newSite(t, layout{machines: 3, routers: 2, clockScale: 0.4, adjust: func(key *auth.Key) { key.MaxConcurrent = 1 }})
		s.setScript(func(r run, _ int) step {
			s.clock.Sleep(r.Context(), 0.02)
			return emit
		})
		s.send(ask{tenant: 1, extra: map[string]any{"length": 1_000_000}})
		for _, m := range s.machines {
			s.clock.Sleep(t.Context(), renewalS)
			m.kill()
			<-m.stopped
			require.Equal(t, http.StatusTooManyRequests, s.send(ask{tenant: 1, router: 1}).StatusCode)
			m.start()
			require.Equal(t, http.StatusTooManyRequests, s.send(ask{tenant: 1, router: 1}).StatusCode)
		}
	})
}

// A gate that has just started cannot tell a forged handle from one of its last process.
func TestForgedRepeatsStopAtTwiceTheCap(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, adjust: func(key *auth.Key) { key.MaxConcurrent = 1 }})
		release := make(chan struct{})
		defer close(release)
		s.setScript(func(r run, k int) step {
			if k == 2*r.number {
				r.await(release)
			}
			return emit
		})
		const private = chat.PrivateKeyPrefix
		first := s.send(ask{tenant: 1, key: private + "true"}).readTo(1)
		for _, key := range []string{"the table knows no such key", private + "its gate knows whose run that is"} {
			assert.Equal(t, http.StatusTooManyRequests, s.send(ask{tenant: 1, key: key, after: first}).StatusCode, key)
		}
		first.lastID = withOtherRun(first.lastID)
		assert.Equal(t, http.StatusOK, s.send(ask{tenant: 1, key: private + "forged", after: first}).StatusCode)
		assert.Equal(t, http.StatusBadGateway, s.send(ask{tenant: 1, key: private + "forged again", after: first}).StatusCode)
	})
}

func TestAnAbandonedRunKeepsItsPlaceUntilItStops(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, routers: 2, clockScale: 0.5, adjust: func(key *auth.Key) { key.MaxConcurrent = 1 }})
		s.setScript(func(r run, k int) step {
			if r.number > 1 && k == 0 { // The gate is asked, since an engine notices a closed connection only a moment later.
				assert.Len(t, s.machines[0].gate.Report(s.clock.NowS())[0].Running, 1, "runs at once")
				assert.Eventually(t, func() bool { return s.machines[0].large.running.Load() == 1 }, time.Second, time.Millisecond, "runs at the engine")
			}
			s.clock.Sleep(r.Context(), 0.02)
			return emit
		})
		s.send(ask{tenant: 1, key: "left", extra: map[string]any{"length": 1_000_000}}).readTo(1).Body.Close()
		<-s.routers[0].rows
		s.await("a place", func() bool { return s.send(ask{tenant: 1, router: 1}).readAll().done })
		s.awaitIdle()
	})
}

func TestARepeatTakesOverTheAbandonedPlace(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: func(key *auth.Key) { key.MaxConcurrent = 1 }})
		release := s.holdAll()
		s.send(ask{tenant: 1, key: "left"}).readTo(1).Body.Close()
		<-s.routers[0].rows
		leftS := s.clock.NowS()
		repeat := s.send(ask{tenant: 1, key: "left"})
		release()
		repeat.requireWhole(t, answerTokens)
		s.await("a place", func() bool { return s.send(ask{tenant: 1}).readAll().done })
		assert.Less(t, s.clock.NowS()-leftS, 2.0, "an abandoned run has 3 s")
	})
}

func TestANewCapCountsTheRequestsThatAreRunning(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, routers: 2})
		release := make(chan struct{})
		s.setScript(func(r run, k int) step {
			if r.number == 1 && k == 1 {
				r.await(release)
			}
			return emit
		})
		running := s.send(ask{tenant: 1})
		s.keys[1].MaxConcurrent = 1
		for _, f := range s.routers {
			require.NoError(t, auth.WriteFile(f.keysPath, s.keys...))
			_, err := f.Keys.Reload()
			require.NoError(t, err)
		}
		status := func() int { return s.send(ask{tenant: 1, router: 1}).readAll().StatusCode }
		s.await("a refusal", func() bool { return status() == http.StatusTooManyRequests })
		assert.Equal(t, http.StatusTooManyRequests, status())
		close(release)
		running.requireWhole(t, answerTokens)
		s.await("the place", func() bool { return status() == http.StatusOK })
	})
}

func TestARequestThatIsRefusedUnreadHasARow(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: func(key *auth.Key) { key.MaxConcurrent = 1 }})
		s.announce(1, 1000, "")
		refused := s.send(ask{tenant: 1})
		require.Equal(t, http.StatusTooManyRequests, refused.StatusCode)
		s.await("its row", func() bool { return len(s.routers[0].rows) > 0 })
		row := <-s.routers[0].rows
		assert.Equal(t, []any{refused.Header.Get(router.HeaderRequestID), "tenant-1", "", requestlog.Refused, fleet.RefusedKeyCap.String()},
			[]any{row.RequestID, row.KeyName, row.Class, row.Outcome, row.Reason})
	})
}

func TestADeadRoutersRunKeepsItsPlaceUnderACap(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, routers: 2, clockScale: 0.15, adjust: func(key *auth.Key) { key.MaxConcurrent = 1 }})
		orphans := make(chan context.Context, 1)
		s.setScript(func(r run, k int) step {
			if r.number == 1 {
				if k == 0 {
					orphans <- r.Context()
				}
				s.clock.Sleep(r.Context(), 0.02)
			}
			return emit
		})
		first := s.send(ask{tenant: 1, key: "orphan", extra: map[string]any{"length": 1_000_000}})
		require.Len(t, first.readTo(1).tokens(), 1)
		orphan := <-orphans
		require.Equal(t, http.StatusTooManyRequests, s.send(ask{tenant: 1, router: 1}).StatusCode)

		// To its gate, a dead router is one whose connections break and that makes no new ones.
		s.network.Apply(&netfault.Rule{From: []string{"router-0"}, To: []string{"machine-0"}, Block: true})
		s.machines[0].listener.breakConnections()
		s.routers[0].kill()
		s.await("the other router's new link", func() bool { return s.send(ask{router: 1}).readAll().done })
		s.await("a place", func() bool { return s.send(ask{tenant: 1, router: 1}).readAll().done })
		assert.Error(t, orphan.Err(), "two ran at once")
	})
}

func TestARepeatTakesOverADeadRoutersPlace(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, routers: 2, adjust: func(key *auth.Key) { key.MaxConcurrent = 1 }})
		release := s.holdAll()
		s.send(ask{tenant: 1, key: "orphan"}).readTo(1)
		s.network.Apply(&netfault.Rule{From: []string{"router-0"}, To: []string{"machine-0"}, Block: true})
		s.machines[0].listener.breakConnections()
		s.routers[0].kill()
		diedS := s.clock.NowS()
		release()
		s.await("the other router's new link", func() bool { return s.send(ask{router: 1}).readAll().done })
		s.send(ask{tenant: 1, router: 1, key: "orphan", repeat: true}).requireWhole(t, answerTokens)
		s.await("a place", func() bool { return s.send(ask{tenant: 1, router: 1}).readAll().done })
		assert.Less(t, s.clock.NowS()-diedS, 3.0, "a dead router's place is kept for 4 s")
	})
}

func TestALiveRoutersEndedRequestKeepsNoPlaceAfterItsLinkBroke(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: func(key *auth.Key) { key.MaxConcurrent = 1 }})
		release := s.holdAll()
		first := s.send(ask{tenant: 1, key: "first"}).readTo(1)
		s.machines[0].listener.breakConnections()
		brokeS := s.clock.NowS()
		release()
		first.requireWhole(t, answerTokens)
		s.await("a place", func() bool { return s.send(ask{tenant: 1}).readAll().done })
		assert.Less(t, s.clock.NowS()-brokeS, 3.0, "a dead router's place is kept for 4 s")
	})
}

func TestARunningRequestKeepsItsPlaceWhenItsLinkBreaks(t *testing.T) {
	for name, key := range map[string]string{"with an idempotency key": "running", "with none": ""} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			s := newSite(t, layout{machines: 1, clockScale: 0.2, adjust: func(key *auth.Key) { key.MaxConcurrent = 1 }})
			s.setScript(func(r run, _ int) step {
				s.clock.Sleep(r.Context(), 0.02)
				return emit
			})
			s.send(ask{tenant: 1, key: key, extra: map[string]any{"length": 1_000_000}}).readTo(1)
			s.machines[0].listener.breakConnections()
			for untilS := s.clock.NowS() + 1; s.clock.NowS() < untilS; {
				require.NotEqual(t, http.StatusOK, s.send(ask{tenant: 1, key: "new"}).readAll().StatusCode)
			}
		})
	}
}

func TestARouterThatCountsAloneKnowsOfItsRunningRequests(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 0.5, adjust: func(key *auth.Key) { key.MaxConcurrent = 1 }})
		defer s.holdAll()()
		s.send(ask{tenant: 1}).readTo(1)
		s.machines[0].kill()
		<-s.machines[0].stopped
		assert.Equal(t, http.StatusTooManyRequests, s.send(ask{tenant: 1, key: "new"}).StatusCode, "the first is waiting for an instance")
	})
}

func TestARequestKeepsItsPlaceWhileItsRouterIsBrieflyOutOfTouch(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, routers: 2, clockScale: 0.15, adjust: func(key *auth.Key) { key.MaxConcurrent = 1 }})
		s.setScript(func(r run, _ int) step {
			s.clock.Sleep(r.Context(), 0.02)
			return emit
		})
		s.send(ask{tenant: 1, extra: map[string]any{"length": 1_000_000}}).readTo(1)
		s.network.Apply(&netfault.Rule{From: []string{"router-0"}, To: []string{"machine-0"}, Block: true})
		s.machines[0].listener.breakConnections()
		s.clock.Sleep(t.Context(), 1.1) // long enough to miss two turns at being counted again
		assert.Equal(t, http.StatusTooManyRequests, s.send(ask{tenant: 1, router: 1}).StatusCode)
	})
}

func TestACapHoldsWhenManyGatesJoinAtOnce(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 12, routers: 2, adjust: func(key *auth.Key) { key.MaxConcurrent = 1 }})
		defer s.holdAll()()
		whole := *s.routers[0].feed.View().Roster
		few := whole
		few.Members = whole.Members[:2] // neither ranks among the best two for this key
		s.revise(func(plan.Roster) plan.Roster { return few })
		require.Equal(t, http.StatusOK, s.send(ask{tenant: 1}).StatusCode)
		require.Equal(t, http.StatusTooManyRequests, s.send(ask{tenant: 1, router: 1}).StatusCode)
		s.revise(func(plan.Roster) plan.Roster { return whole })
		for endS := s.clock.NowS() + 0.3; s.clock.NowS() < endS; {
			require.Equal(t, http.StatusTooManyRequests, s.send(ask{tenant: 1, router: 1}).StatusCode)
		}
	})
}

// The first try's router has hung, so its place is still held when the second comes.
func TestTheTriesOfOneCallShareAPlace(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, routers: 2, adjust: func(key *auth.Key) { key.MaxConcurrent = 2 }})
		defer s.holdAll()()
		status := func(router int, key, try string) int {
			request := s.request(ask{tenant: 1, router: router, key: key, repeat: try == "a.2"})
			request.Header.Set(chat.HeaderTry, try)
			response, err := s.client.Do(request)
			require.NoError(t, err)
			t.Cleanup(func() { _ = response.Body.Close() })
			return response.StatusCode
		}
		require.Equal(t, http.StatusOK, status(0, "moved", "a.1"))
		require.Equal(t, http.StatusOK, status(1, "moved", "a.2"))
		assert.Equal(t, http.StatusOK, status(1, "second", "b.1"))
		assert.Equal(t, http.StatusTooManyRequests, status(1, "third", "c.1"))
	})
}
