package router_test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func mayWait(seconds float64) func(*auth.Key) { return func(key *auth.Key) { key.MayWaitS = seconds } }

// holdBack has a router keep all requests that can wait, until the function that it returns is called.
func (f *front) holdBack() (release func()) {
	give := func(seq uint64, waiting *plan.Waiting) {
		f.feed.hold(&plan.Plan{Version: plan.Version{Seq: seq}, Pools: map[fleet.Pool]plan.PoolPlan{fleet.Large: {Waiting: waiting}}})
	}
	give(1, &plan.Waiting{Paced: true})
	return func() { give(2, nil) }
}

func (s *site) awaitBacklog(router, requests int) {
	s.t.Helper()
	s.await("the backlog", func() bool {
		return total(s.routers[router].metrics, "ebbgate_router_waiting_requests") == float64(requests)
	})
}

func TestRequestsWaitForRoomInSilenceAndAllFinish(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const places, requests = 2, 12
		s := newSite(t, layout{machines: 1, clockScale: 0.5, maxRunning: places, adjust: mayWait(600)})
		open := make(chan struct{})
		s.setScript(func(_ run, k int) step {
			if k == 1 {
				<-open
			}
			return emit
		})
		running := []*reply{s.send(ask{}), s.send(ask{})}
		replies := s.sendAll(requests, func(i int) ask { return ask{tenant: 1, whole: i%2 == 0} })
		s.await("all to be queued", func() bool {
			return total(s.routers[0].metrics, "ebbgate_router_budget_used_bytes", "waiting") > requests*64<<10
		})
		s.send(ask{}).requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)
		assert.Empty(t, replies, "no status is sent")
		assert.EqualValues(t, places, s.runs.Load())

		close(open)
		for _, r := range running {
			r.requireWhole(t, answerTokens)
		}
		for range requests {
			r := <-replies
			r.requireWhole(t, answerTokens)
			assert.NotEmpty(t, r.Header.Get(chat.HeaderQueued))
		}
		s.await("their memory", func() bool { return total(s.routers[0].metrics, "ebbgate_router_budget_used_bytes") == 0 })
	})
}

func TestAWaitThatRunsOutLeavesItsKeyFree(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, routers: 2, adjust: mayWait(0.1)})
		s.routers[0].holdBack()
		job := ask{tenant: 1, key: "job"}
		refused := s.send(job)
		refused.requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)
		assert.Contains(t, refused.failure.Message, "may_wait_s")
		assert.Zero(t, s.runs.Load())
		row := <-s.routers[0].rows
		assert.Equal(t, 0.1, row.MayWaitS)
		assert.Greater(t, row.QueuedS, 0.09)

		job.router = 1
		s.send(job).requireWhole(t, answerTokens)
		job.router = 0
		s.send(job).requireWhole(t, answerTokens) // a repeat does not wait
		assert.EqualValues(t, 1, s.runs.Load())
	})
}

func TestTwoWaitingClientsOfOneKeyGetOneAnswer(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: mayWait(600)})
		release := s.routers[0].holdBack()
		replies := s.sendAll(2, func(int) ask { return ask{tenant: 1, key: "job"} })
		s.awaitBacklog(0, 2)
		release()
		first, second := <-replies, <-replies
		first.requireWhole(t, answerTokens)
		second.requireWhole(t, answerTokens)
		assert.Equal(t, first.text, second.text)
	})
}

func TestAWaitingClientGetsItsKeysAnswerSoonAfterAnotherHasHadItsTurn(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, routers: 2, clockScale: 1, adjust: mayWait(600)})
		s.routers[0].holdBack()
		replies := s.sendAll(1, func(int) ask { return ask{tenant: 1, key: "job"} })
		s.awaitBacklog(0, 1)
		first := s.send(ask{tenant: 1, key: "job", router: 1})
		first.requireWhole(t, answerTokens)
		wholeS := s.clock.NowS()
		second := <-replies
		second.requireWhole(t, answerTokens)
		assert.Equal(t, first.text, second.text)
		assert.Less(t, s.clock.NowS()-wholeS, 25.0, "its look was due only after 48 s")
	})
}

func TestABacklogIsBoundedAndLeavesRoomForOthers(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const requests = 60
		s := newSite(t, layout{machines: 1, memoryBytes: 32 << 20, adjust: mayWait(600)})
		s.routers[0].holdBack()
		ctx, leave := context.WithCancel(t.Context())
		replies := s.sendAll(requests, func(int) ask { return ask{tenant: 1, ctx: ctx} })
		count := func(name string, labels ...string) int { return int(total(s.routers[0].metrics, name, labels...)) }
		s.await("each to wait or be refused", func() bool { return len(replies)+count("ebbgate_router_waiting_requests") == requests })
		s.await("a refusal", func() bool { return len(replies) > 0 })
		refused := <-replies
		refused.requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)
		assert.NotEmpty(t, refused.Header.Get(chat.HeaderBusy), "another router may have room")
		assert.Less(t, count("ebbgate_router_budget_used_bytes", "waiting"), 3<<20, "one key has only its share of the 4 MiB")
		s.await("those that wait to hold no other memory", func() bool { return count("ebbgate_router_budget_used_bytes", "requests") == 0 })
		s.send(ask{}).requireWhole(t, answerTokens)

		leave()
		s.awaitBacklog(0, 0)
		require.EqualValues(t, 1, s.runs.Load())
	})
}

func TestAStoppingRouterRefusesItsBacklogAtOnce(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: mayWait(600)})
		s.routers[0].holdBack()
		replies := s.sendAll(3, func(int) ask { return ask{tenant: 1} })
		s.awaitBacklog(0, 3)
		s.routers[0].drain()
		for range 3 {
			(<-replies).requireError(t, http.StatusServiceUnavailable, chat.CodeUnavailable)
		}
		assert.Zero(t, s.runs.Load())
	})
}

func TestAWaitingRepeatGetsTheAnswerThatItsKeyHasHadMeanwhile(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, routers: 2, clockScale: 2, adjust: mayWait(600)})
		s.routers[0].holdBack()
		s.routers[0].feed.change(func(view *feed.View) { view.Held.MadeAtS += 600 })
		repeat := s.sendAll(1, func(int) ask { return ask{tenant: 1, key: "job"} })
		s.awaitBacklog(0, 1)
		first := s.send(ask{router: 1, tenant: 1, key: "job"})
		first.requireWhole(t, answerTokens)
		s.await("the repeat's answer", func() bool { return len(repeat) > 0 })
		assert.Equal(t, first.text, (<-repeat).readAll().text)
	})
}

func TestRemovingAnAPIKeyEndsItsWaitingRequestsUnstarted(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: mayWait(600)})
		release := s.routers[0].holdBack()
		replies := s.sendAll(3, func(int) ask { return ask{tenant: 1} })
		s.awaitBacklog(0, 3)
		require.NoError(t, auth.WriteFile(s.routers[0].keysPath, s.keys[0]))
		_, err := s.routers[0].Keys.Reload()
		require.NoError(t, err)
		release()
		for range 3 {
			(<-replies).requireError(t, http.StatusUnauthorized, "invalid_api_key")
		}
		assert.Zero(t, s.runs.Load())
	})
}

func TestWaitingStreamsTakeRoomForTheirLogprobsOnlyAsTheyStart(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const streams = 3 // the key has room for the logprobs of one
		s := newSite(t, layout{machines: 1, clockScale: 0.2, memoryBytes: 256 << 20, adjust: mayWait(600)})
		release := s.routers[0].holdBack()
		replies := make(chan *reply, streams)
		usedBytes := func() float64 { return total(s.routers[0].metrics, "ebbgate_router_budget_used_bytes", "requests") }
		for sent := range streams {
			body := strings.NewReader(`{"model":"large","input":"hi","stream":true,"length":2,"top_logprobs":20,"max_output_tokens":10000}`)
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, s.routers[0].url+"/v1/responses", body)
			request.Header.Set("Authorization", "Bearer "+s.secrets[1])
			go func() { replies <- (&reply{ids: map[string]bool{}}).open(s.client.Do(request)).readAll() }()
			s.awaitBacklog(0, sent+1)
			s.await("those that wait to hold no other memory", func() bool { return usedBytes() == 0 })
		}
		s.setScript(func(_ run, k int) step {
			if k == 0 {
				assert.InDelta(t, 48<<20, usedBytes(), 16<<20, "each runs alone, with its room")
			}
			return emit
		})
		release()
		for range streams {
			r := <-replies
			require.NoError(t, r.broken)
			assert.Nil(t, r.failure)
		}
		assert.EqualValues(t, streams, s.runs.Load())
	})
}
