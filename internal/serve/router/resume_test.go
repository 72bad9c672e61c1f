package router_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// midAnswer starts a request whose engine stops after five tokens, and reads the first three.
func (s *site) midAnswer(a ask) (r *reply, serving *machine, release func()) {
	script, reached, release := gap(5)
	s.setScript(script)
	r = s.send(a).readTo(3)
	require.Len(s.t, r.tokens(), 3)
	return r, (<-reached).machine, release
}

func TestARepeatGetsExactlyTheRestFromAnotherRouter(t *testing.T) {
	const private = chat.PrivateKeyPrefix + "k"
	for _, a := range []ask{{key: "k"}, {key: "k", withoutText: true}, {key: private}, {key: private, withoutText: true}} {
		sockettest.RunOnFakeTime(t, fmt.Sprint(a.key, " withoutText=", a.withoutText), func(t *testing.T) {
			s := newSite(t, layout{machines: 4, routers: 2})
			first, _, release := s.midAnswer(ask{key: a.key})
			s.routers[0].kill()
			a.router, a.after = 1, first
			rest := s.send(a)
			release()
			rest.requireWhole(t, answerTokens)
			assert.EqualValues(t, 1, s.runs.Load())
			s.awaitIdle()
		})
	}
}

func TestARepeatAfterTheEndGetsTheSameAnswer(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, routers: 2})
		for _, whole := range []bool{false, true} {
			key := fmt.Sprint(whole)
			first := s.send(ask{key: key, whole: whole}).readAll()
			again := s.send(ask{key: key, whole: whole, router: 1})
			again.requireWhole(t, answerTokens)
			assert.Equal(t, first.text, again.text)
			assert.Equal(t, first.ids, again.ids)
		}
		assert.EqualValues(t, 2, s.runs.Load())
	})
}

func TestConcurrentDuplicatesRunOnce(t *testing.T) {
	const keys, copies = 25, 8
	for _, machines := range []int{1, 2, 5} {
		sockettest.RunOnFakeTime(t, fmt.Sprint(machines, " machines"), func(t *testing.T) {
			s := newSite(t, layout{machines: machines, routers: 4})
			for key := range keys {
				replies := s.sendAll(copies, func(i int) ask { return ask{router: i % 4, key: fmt.Sprint(key)} })
				texts := map[string]bool{}
				for range copies {
					r := <-replies
					r.requireWhole(t, answerTokens)
					texts[r.text] = true
				}
				require.Len(t, texts, 1)
			}
			assert.EqualValues(t, keys, s.runs.Load())
			s.awaitIdle()
		})
	}
}

func TestDuplicatesRunOnceWhileAGateIsDead(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const keys, copies = 25, 4
		s := newSite(t, layout{machines: 3, routers: copies})
		s.machines[0].kill()
		for key := range keys {
			replies := s.sendAll(copies, func(i int) ask { return ask{router: i, key: fmt.Sprint(key)} })
			for range copies {
				(<-replies).requireWhole(t, answerTokens)
			}
		}
		assert.EqualValues(t, keys, s.runs.Load())
	})
}

func TestARepeatFindsItsAnswerWhileItRunsAfterTheOtherGatesRestart(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, routers: 2})
		first, serving, release := s.midAnswer(ask{key: "k"})
		for _, m := range s.machines {
			if m != serving {
				m.kill()
				<-m.stopped
				m.start()
			}
		}
		repeat := s.sendSecond(ask{router: 1, key: "k"})
		release()
		repeat().requireWhole(t, answerTokens)
		assert.Equal(t, first.readAll().ids, repeat().ids)
		assert.EqualValues(t, 1, s.runs.Load())
	})
}

func TestAKeyBelongsToOneTenantAndOneBody(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, routers: 2})
		first := s.send(ask{key: "k"}).readAll()
		s.send(ask{key: "k", router: 1, extra: map[string]any{"seed": 2}}).requireError(t, http.StatusUnprocessableEntity, "idempotency_key_reused")
		assert.EqualValues(t, 1, s.runs.Load())

		other := s.send(ask{key: "k", tenant: 1})
		other.requireWhole(t, answerTokens)
		assert.NotEqual(t, first.ids, other.ids)
		s.awaitIdle()
	})
}

func TestAnEventIDCannotMoveARequestToTheOtherPool(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		small, _, release := s.midAnswer(ask{key: "a", class: "small"})
		defer release()
		s.send(ask{key: "b", class: "large", after: small}).requireError(t, http.StatusBadRequest, "invalid_request")
	})
}

func TestARepeatIsNotRefusedByAFullSite(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, routers: 2, maxRunning: 1})
		_, _, release := s.midAnswer(ask{key: "k"})
		s.send(ask{key: "new"}).requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)
		repeat := s.sendSecond(ask{key: "k", router: 1})
		release()
		repeat().requireWhole(t, answerTokens)
		s.send(ask{key: "new", extra: map[string]any{"seed": 1}}).requireWhole(t, answerTokens) // a refusal does not use up its key
	})
}

func TestAnAnswerSurvivesItsRouterAndMachineTogether(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 4, routers: 2})
		first, serving, _ := s.midAnswer(ask{key: "k"})
		s.routers[0].kill()
		serving.kill()

		bare := s.send(ask{router: 1, key: "k", after: first, withoutText: true}).readAll()
		require.NotNil(t, bare.failure)
		assert.Contains(t, bare.failure.Message, chat.ReceivedField)

		s.send(ask{router: 1, key: "k", after: first}).requireWhole(t, answerTokens)
		assert.EqualValues(t, 2, s.runs.Load())
	})
}

// The first router continues from token 5, but its client has read only 3 when it dies.
func TestAClientBehindAContinuationAttachesToIt(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, routers: 2})
		released := make(chan struct{})
		s.setScript(func(r run, k int) step {
			if r.number == 1 && k == 5 {
				return reset
			}
			if k == 7 {
				r.await(released)
			}
			return emit
		})
		first := s.send(ask{key: "k"}).readTo(3)
		behind := *first
		first.readTo(7)
		s.routers[0].kill()
		rest, fromStart := s.send(ask{router: 1, key: "k", after: &behind}), s.sendSecond(ask{router: 1, key: "k"})
		close(released)
		rest.requireWhole(t, answerTokens)
		fromStart().requireWhole(t, answerTokens)
		assert.EqualValues(t, 2, s.runs.Load())
	})
}

// A key can lead to a run that the client has not read from, if the first was forgotten or out of reach.
func TestAClientOfAnotherRunIsNeverSplicedIntoThisOne(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3})
		other := s.send(ask{key: "other"}).readTo(3)
		s.send(ask{key: chat.PrivateKeyPrefix + "k"}).readAll()
		s.send(ask{key: chat.PrivateKeyPrefix + "k", after: other}).requireWhole(t, answerTokens)

		s.send(ask{key: "k"}).readAll()
		shared := s.send(ask{key: "k", after: other}).readAll()
		require.NotNil(t, shared.failure, "the key has had its answer")
		assert.Equal(t, chat.CodeFailed, shared.failure.Code)
		assert.Equal(t, other.text, shared.text)
	})
}

func TestAnOrphanIsStoppedAndCanStillBeResumed(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, routers: 2, clockScale: 2})
		s.paceFirstRun()
		long := map[string]any{"length": 5000}
		first := s.send(ask{key: "k", extra: long}).readTo(3)
		s.routers[0].kill()
		s.awaitIdle()
		s.send(ask{router: 1, key: "k", extra: long, after: first, withoutText: true}).requireWhole(t, 5000)
		assert.GreaterOrEqual(t, s.runs.Load(), int64(2))
	})
}

func TestABrokenConnectionDoesNotMoveAKeyedAnswer(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2})
		r, serving, release := s.midAnswer(ask{key: "k"})
		serving.listener.breakConnections()
		s.await("the attach", func() bool { return total(serving.metrics, "ebbgate_gate_attaches_total") == 1 })
		release()
		r.requireWhole(t, answerTokens)
		assert.EqualValues(t, 1, s.runs.Load())
	})
}

func TestARouterThatKnowsNoGateHandsARepeatBack(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1})
		s.addRouter("newcomer", nil)
		const key = chat.PrivateKeyPrefix + "k"
		first, _, release := s.midAnswer(ask{key: key})
		defer release()

		repeat := s.send(ask{router: 1, key: key, after: first, repeat: true})
		repeat.requireError(t, http.StatusBadGateway, chat.CodeInterrupted)
		assert.Contains(t, repeat.failure.Message, "knows no gate")
	})
}
