package router_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

const privateKey = chat.PrivateKeyPrefix + "k"

func TestOnlyACallersKeyNeedsTheTable(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, routers: 2, clockScale: 1})
		s.loseQuorum()
		first, serving, _ := s.midAnswer(ask{key: privateKey})
		s.routers[0].kill()
		serving.kill()
		s.send(ask{router: 1, key: privateKey, after: first}).requireWhole(t, answerTokens)
		s.send(ask{router: 1}).requireWhole(t, answerTokens)
		assert.Zero(t, s.table.ops.Load())

		runs := s.runs.Load()
		s.send(ask{router: 1, key: "k"}).requireError(t, http.StatusServiceUnavailable, chat.CodeUnavailable)
		assert.Equal(t, runs, s.runs.Load())
		assert.Contains(t, fmt.Sprint(s.routers[1].About(report.About{}).Problems), "idempotency keys are refused")
	})
}

func TestAClosedTableSaysWhyItRefuses(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		s.table.with((*keytable.Table).Close)
		refused := s.send(ask{key: "k"})
		refused.requireError(t, http.StatusServiceUnavailable, chat.CodeUnavailable)
		assert.Contains(t, refused.failure.Message, "is closed")
		assert.Zero(t, s.runs.Load())
		s.awaitIdle()
	})
}

func TestAnAnswerEndsOnceTheQuorumIsBack(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, clockScale: 1})
		first, _, release := s.midAnswer(ask{key: "k"})
		regain, asked := s.loseQuorum(), s.table.ops.Load()
		release()
		s.await("it to ask again", func() bool { return s.table.ops.Load() >= asked+2 })
		regain()
		first.requireWhole(t, answerTokens)
		assert.EqualValues(t, 1, s.runs.Load())
	})
}

func TestAGateThatStopsWhileThereIsNoQuorumPassesOnItsAnswers(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, clockScale: 1})
		s.routers[0].feed.hold(s.onlyLargeOn(0, 0))
		keys := []string{"k"}
		firsts := s.awaitIDs(0, keys)
		regain := s.loseQuorum()
		s.restartFirst()
		regain()
		assert.Equal(t, firsts, s.idsOf(0, keys))
	})
}

func TestRequestsThatWaitForTheTableDoNotHoldAGatesDrain(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, clockScale: 0.5})
		first, serving, release := s.midAnswer(ask{key: "k"})
		s.loseQuorum()
		release()
		releasedS := s.clock.NowS()

		ctx, leave := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		defer clients.Wait()
		defer leave()
		for range 3 {
			clients.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
					s.send(ask{key: "k", repeat: true, after: first, ctx: ctx}).readAll()
				}
			})
		}
		serving.drain()
		s.await("it to have no reader", func() bool { return total(serving.metrics, "ebbgate_gate_streams") == 0 })
		assert.Less(t, s.clock.NowS()-releasedS, 10.0, "the first request waits for 20 s")
	})
}

func TestAnAnswerEndsThoughItsRecordHasLapsed(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		first, _, release := s.midAnswer(ask{key: "k"})
		s.table.with(func(state *keytable.Table) {
			for range keytable.LeaseS + 1 {
				state.Tick()
			}
		})
		release()
		first.requireWhole(t, answerTokens)
		assert.Equal(t, first.ids, s.send(ask{key: "k"}).readAll().ids)
	})
}

func TestASecondClientGetsNothingUntilTheAnswerIsWholeEvenIfItMoves(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, routers: 2})
		first, serving, _ := s.midAnswer(ask{key: "k"})
		second := s.sendSecond(ask{key: "k", router: 1})
		assert.Zero(t, total(serving.metrics, "ebbgate_gate_attaches_total"))
		serving.kill()
		first.requireWhole(t, answerTokens)
		second().requireWhole(t, answerTokens)
		assert.Equal(t, first.text, second().text)
		assert.EqualValues(t, 2, s.runs.Load())
	})
}

func TestAPlainRetryStreamsTheAnswerThatItsFirstTryLeft(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, routers: 2})
		first, _, release := s.midAnswer(ask{key: "k"})
		s.routers[0].kill()
		retry := s.send(ask{key: "k", router: 1}).readTo(3)
		assert.Equal(t, first.tokens(), retry.tokens()[:3], "before the answer is whole")
		release()
		retry.requireWhole(t, answerTokens)
		assert.EqualValues(t, 1, s.runs.Load())
	})
}

func TestAHandleOfAnotherSiteIsContinuedFromItsText(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2})
		first, _, release := s.midAnswer(ask{key: privateKey})
		defer release()
		first.lastID = withOtherGate(first.lastID)
		s.send(ask{key: privateKey, after: first}).requireWhole(t, answerTokens)
		assert.EqualValues(t, 2, s.runs.Load())
	})
}

func TestAHandleGivesItsRunOnlyToTheSameTenantAndBody(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		first, serving, release := s.midAnswer(ask{key: privateKey})
		defer release()
		s.send(ask{key: privateKey, after: first, extra: map[string]any{"seed": 2}}).
			requireError(t, http.StatusUnprocessableEntity, "idempotency_key_reused")
		require.NotNil(t, s.send(ask{key: privateKey, after: first, tenant: 1, withoutText: true}).readAll().failure)
		assert.Zero(t, total(serving.metrics, "ebbgate_gate_attaches_total"))
	})
}

func TestAKeyIsKeptHoweverOftenItsClientResumes(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2})
		reading, _, release := s.midAnswer(ask{key: "k"})
		lookUp := keytable.Op{Key: keytable.Key(gatelink.NewKey(s.keys[0].Name, "k"))}
		for range 3 {
			s.table.with(func(state *keytable.Table) {
				for range keytable.LeaseS / 2 {
					state.Tick()
				}
			})
			reading.Body.Close()
			reading = s.send(ask{key: "k", after: reading, withoutText: true})
			s.await("its record to be renewed", func() bool {
				found := s.routers[0].table.Do(t.Context(), lookUp)
				return found.Outcome == keytable.Done && found.Record.AgeS < keytable.LeaseS/2
			})
		}
		release()
		reading.requireWhole(t, answerTokens)
		assert.EqualValues(t, 1, s.runs.Load())
	})
}
