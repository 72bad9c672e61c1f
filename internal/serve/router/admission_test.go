package router_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
	"github.com/ebbgate/ebbgate/internal/serve/router"
)

// holdAll makes every run stop after its first token until release is called.
func (s *site) holdAll() (release func()) {
	released := make(chan struct{})
	s.setScript(func(r run, k int) step {
		if k == 1 {
			r.await(released)
		}
		return emit
	})
	return func() { close(released) }
}

// split sorts count replies into those that were accepted and those that were refused for overload.
func split(t *testing.T, replies <-chan *reply, count int) (accepted, refused []*reply) {
	t.Helper()
	for range count {
		r := <-replies
		require.NoError(t, r.broken)
		if r.StatusCode == http.StatusOK {
			accepted = append(accepted, r)
			continue
		}
		r.requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)
		refused = append(refused, r)
	}
	return accepted, refused
}

func TestTheLogKeepsWhatPredictsALength(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		tools := []any{map[string]any{"type": "function", "function": map[string]any{"name": "private"}}}
		for _, whole := range []bool{false, true} {
			s.send(ask{whole: whole, extra: map[string]any{"reasoning_effort": "high", "tools": tools, "counted": 77}}).requireWhole(t, answerTokens)
			row := <-s.routers[0].rows
			assert.Equal(t, []any{"high", true, 0}, []any{row.Effort, row.Tools, row.ToolCallTokens})
			assert.Positive(t, row.PromptBytes)
			assert.Equal(t, 77, row.EnginePromptTokens)
			assert.NotContains(t, fmt.Sprintf("%+v", row), "private")
		}
	})
}

func TestEachClassIsServedByItsModel(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2})
		for class, model := range map[string]string{"large": largeModel, "small": smallModel, "flex": largeModel} {
			for _, whole := range []bool{false, true} {
				r := s.send(ask{class: class, whole: whole})
				r.requireWhole(t, answerTokens)
				assert.Equal(t, model, r.model)
				assert.Empty(t, r.lastID, "an event has an id only if its request has a key")

				row := <-s.routers[0].rows
				assert.Equal(t, r.Header.Get(router.HeaderRequestID), row.RequestID)
				assert.Equal(t, []any{requestlog.Completed, class, model, "tenant-0", answerTokens},
					[]any{row.Outcome, row.Class, row.Model, row.KeyName, row.OutputTokens})
				assert.NotContains(t, fmt.Sprintf("%+v", row), "private")
			}
		}
		assert.EqualValues(t, 6, s.routers[0].Tally(0).Accepted)
		s.awaitIdle()
	})
}

func TestBadRequestsStartNoWork(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		s.send(ask{class: "medium"}).requireError(t, http.StatusNotFound, "model_not_found")
		s.send(ask{key: strings.Repeat("k", 256)}).requireError(t, http.StatusBadRequest, "invalid_request")
		s.send(ask{key: "k", after: &reply{lastID: "7"}}).requireError(t, http.StatusBadRequest, "invalid_request")
		s.secrets[1] = "stolen"
		r := s.send(ask{tenant: 1})
		assert.Equal(t, http.StatusUnauthorized, r.StatusCode)
		assert.NotEmpty(t, r.Header.Get(router.HeaderRequestID))
		assert.Zero(t, s.runs.Load())
	})
}

func TestAnEnginesRejectionReachesTheClientAndIsNotRetried(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2})
		r := s.send(ask{extra: map[string]any{"temperature": -1}})
		r.requireError(t, http.StatusBadRequest, "engine_error")
		assert.Equal(t, "temperature must not be negative", r.failure.Message)
		assert.Zero(t, (<-s.routers[0].rows).Recoveries)
		s.awaitIdle()
	})
}

func TestRequestIDIsKeptOnlyIfPlain(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		seen := make(chan string, 1)
		s.setScript(func(r run, k int) step {
			if k == 0 {
				seen <- r.Header.Get(router.HeaderRequestID)
			}
			return emit
		})
		for given, kept := range map[string]bool{"trace-7.a": true, "=cmd()": false, strings.Repeat("a", 129): false} {
			request := s.request(ask{whole: true})
			request.Header.Set(router.HeaderRequestID, given)
			id := (&reply{ids: map[string]bool{}}).open(s.client.Do(request)).Header.Get(router.HeaderRequestID)
			assert.Equal(t, kept, id == given)
			assert.True(t, strings.HasPrefix(<-seen, id))
		}
	})
}

func TestModelsListsTheClasses(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		for path, want := range map[string]string{
			"/v1/models":       `^200 .*"large".*"small".*"flex"`,
			"/v1/models/small": `^200 .*"id":"small"`,
			"/v1/models/a/b":   `^404 .*"model_not_found"`,
		} {
			request := s.request(ask{})
			request.Method, request.URL.Path = http.MethodGet, path
			response, err := s.client.Do(request)
			require.NoError(t, err)
			body, _ := io.ReadAll(response.Body)
			assert.Regexp(t, want, response.Status+" "+string(body))
		}
	})
}

func TestTwoHundredRequestsForFortyPlacesStartForty(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		// Each of four machines keeps 4 of its 14 places for the loss of another.
		s := newSite(t, layout{machines: 4, routers: 4, maxRunning: 14, clockScale: 0.02})
		release := s.holdAll()
		accepted, refused := split(t, s.sendAll(200, func(i int) ask {
			return ask{router: i % 4, key: strings.Repeat(fmt.Sprint(i), i%2)}
		}), 200)
		assert.Len(t, accepted, 40)
		release()
		for _, r := range accepted {
			r.requireWhole(t, answerTokens)
		}
		assert.EqualValues(t, 40, s.runs.Load())
		waits := map[string]bool{}
		for _, r := range refused {
			assert.NotEmpty(t, r.Header.Get("Retry-After"))
			waits[r.Header.Get("Retry-After-Ms")] = true
		}
		assert.Greater(t, len(waits), len(refused)/2, "refused clients must not all come back together")
		s.awaitIdle()
	})
}

func TestAnotherBalancersRequestsTakePlaces(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, maxRunning: 10})
		m := s.machines[0]
		m.kill()
		m.large.foreign.Store(7)
		m.start() // a new gate knows of them before its first proposal
		assert.Equal(t, 7, m.gate.Report(s.clock.NowS())[0].Foreign)
		s.await("the link", func() bool { return s.send(ask{class: "small", whole: true}).done })

		defer s.holdAll()()
		accepted, _ := split(t, s.sendAll(10, func(int) ask { return ask{} }), 10)
		assert.Len(t, accepted, 3)
	})
}

func TestLargeRequestsNeverReachASmallModel(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, clockScale: 0.5})
		dead, mislabelled := s.machines[0], s.machines[1]
		dead.large.down.Store(true)
		mislabelled.kill()
		mislabelled.large.model.Store(smallModel)
		mislabelled.start()
		s.await("the probe", func() bool { return !dead.gate.Report(s.clock.NowS())[0].Up })

		for range 5 {
			s.send(ask{}).requireError(t, http.StatusServiceUnavailable, chat.CodeUnavailable)
			s.send(ask{class: "small"}).requireWhole(t, answerTokens)
		}
		flex := s.send(ask{class: "flex"})
		flex.requireWhole(t, answerTokens)
		assert.Equal(t, smallModel, flex.model)
		assert.Zero(t, mislabelled.large.starts.Load())
	})
}

func TestAnEngineSwappedSinceItsProbeGivesTheClientNothing(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2})
		s.setScript(func(r run, _ int) step {
			if r.number == 1 {
				r.engine.model.Store(smallModel)
			}
			return emit
		})
		s.send(ask{}).requireWhole(t, answerTokens)
		assert.Equal(t, 1, (<-s.routers[0].rows).Recoveries)
	})
}

// onlyLargeOn is a plan that opens one machine's large instance, and every small one.
func (s *site) onlyLargeOn(machine int, flexToSmall float64) *plan.Plan {
	p := &plan.Plan{Version: plan.Version{Term: 1, Seq: 1}, Numbering: 1, Moves: plan.Moves{"flex": {To: fleet.Small, Share: flexToSmall}}, Pools: map[fleet.Pool]plan.PoolPlan{}}
	for i := range s.machines {
		p.Roles = append(p.Roles, plan.Closed, plan.Open)
		if i != machine {
			p.Pools[fleet.Large] = plan.PoolPlan{Overflow: append(p.Pools[fleet.Large].Overflow, plan.Slot(2*i))}
		}
	}
	p.Roles[2*machine] = plan.Open
	return p
}

func TestClosedInstancesTakeWhatTheOpenOnesCannot(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, maxRunning: 3})
		for _, f := range []*fakeFeed{s.routers[0].feed, s.machines[0].feed, s.machines[1].feed} {
			f.hold(s.onlyLargeOn(0, 0))
		}
		defer s.holdAll()()
		for range 4 {
			require.Equal(t, http.StatusOK, s.send(ask{}).StatusCode)
		}
		assert.EqualValues(t, 3, s.machines[0].large.starts.Load())
		assert.EqualValues(t, 1, s.machines[1].large.starts.Load())
	})
}

func TestNeverDowngradeKeepsFlexibleWorkOnTheLargeModel(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, adjust: func(key *auth.Key) { key.NeverDowngrade = true }})
		s.routers[0].feed.hold(s.onlyLargeOn(0, 1))
		assert.Equal(t, smallModel, s.send(ask{class: "flex"}).readAll().model)
		assert.Equal(t, largeModel, s.send(ask{class: "flex", tenant: 1}).readAll().model)
	})
}

func TestAKeysCapHoldsAcrossRouters(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, routers: 3, adjust: func(key *auth.Key) { key.MaxConcurrent = 4 }})
		release := s.holdAll()
		first := s.send(ask{tenant: 1, key: "first"})
		accepted, _ := split(t, s.sendAll(20, func(i int) ask { return ask{tenant: 1, router: i % 3} }), 20)
		assert.Len(t, accepted, 3)

		otherTenant, repeat := s.send(ask{}), s.sendSecond(ask{tenant: 1, key: "first", router: 1})
		release()
		for _, r := range append(accepted, first, repeat(), otherTenant) {
			r.requireWhole(t, answerTokens)
		}
		for i := range 8 {
			s.send(ask{tenant: 1, router: i % 3}).requireWhole(t, answerTokens)
		}
	})
}

func TestCancellingAtAnyStageReturnsEveryCountToZero(t *testing.T) {
	for _, a := range []ask{{}, {whole: true}, {key: "k"}, {key: "k", whole: true}} {
		sockettest.RunOnFakeTime(t, fmt.Sprintf("whole=%v,key=%q", a.whole, a.key), func(t *testing.T) {
			s := newSite(t, layout{machines: 2, clockScale: 2, adjust: func(key *auth.Key) { key.MaxConcurrent = 100 }})
			cancels := make([]context.CancelFunc, 30)
			contexts := make([]context.Context, len(cancels))
			for i := range cancels {
				contexts[i], cancels[i] = context.WithCancel(t.Context())
			}
			// The first requests are cancelled at token i, and the others while they are being placed.
			s.setScript(func(r run, k int) step {
				if i := int(r.body.Get("index").Int()); k == i {
					cancels[i]()
				}
				s.clock.Sleep(r.Context(), 0.02)
				return emit
			})
			replies := s.sendAll(len(cancels), func(i int) ask {
				each := a
				each.ctx, each.tenant, each.extra = contexts[i], 1, map[string]any{"index": i, "length": 1_000_000}
				if each.key != "" {
					each.key = fmt.Sprint(i)
				}
				if i >= 6 {
					go func() {
						s.clock.Sleep(t.Context(), float64(i-6)*0.001)
						cancels[i]()
					}()
				}
				return each
			})
			for range cancels {
				assert.False(t, (<-replies).readAll().done)
			}
			s.awaitIdle()
		})
	}
}

func TestADeadPoolCostsFewProposals(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 6, clockScale: 0.5})
		p := s.onlyLargeOn(0, 0)
		for i, m := range s.machines {
			p.Roles[2*i] = plan.Out
			m.large.down.Store(true)
		}
		for _, m := range s.machines {
			s.await("the probe", func() bool { return !m.gate.Report(s.clock.NowS())[0].Up })
		}
		s.routers[0].feed.hold(p)
		s.send(ask{}).requireError(t, http.StatusServiceUnavailable, chat.CodeUnavailable)
		assert.InDelta(t, 3, total(s.routers[0].metrics, "ebbgate_router_offers_total"), 1) // twice if one timed out
		assert.Equal(t, smallModel, s.send(ask{class: "flex"}).readAll().model)
	})
}
