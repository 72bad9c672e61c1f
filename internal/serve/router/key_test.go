package router_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestARepeatFindsItsAnswerAfterEveryOtherGateRestarts(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const keys = 3
		s := newSite(t, layout{machines: 8, routers: 2})
		s.routers[0].feed.hold(s.onlyLargeOn(0, 0))
		var firsts []*reply
		for key := range keys {
			firsts = append(firsts, s.send(ask{key: fmt.Sprint(key)}).readAll())
		}
		for _, m := range s.machines[1:] {
			m.kill()
			<-m.stopped
			m.start()
		}
		for key, first := range firsts {
			assert.Equal(t, first.ids, s.send(ask{router: 1, key: fmt.Sprint(key)}).readAll().ids)
		}
		assert.EqualValues(t, keys, s.runs.Load())
	})
}

func TestARepeatWaitsForAGateThatIsSilentForLongerThanItsLinkLasts(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 4, clockScale: 1})
		first, serving, release := s.midAnswer(ask{key: "k"})
		release()
		first.readAll()
		heal := serving.isolate()
		repeats := s.sendAll(1, func(int) ask { return ask{key: "k"} })
		s.clock.Sleep(t.Context(), 2)
		heal()
		assert.Equal(t, first.ids, (<-repeats).readAll().ids)
		assert.EqualValues(t, 1, s.runs.Load())
	})
}

// idsOf sends each key through a router, and returns the ids of the answers. They are empty for a key that got none.
func (s *site) idsOf(router int, keys []string) (ids []string) {
	ids = make([]string, len(keys))
	var running sync.WaitGroup
	for at, key := range keys {
		running.Go(func() {
			r := s.send(ask{router: router, key: key}).readAll()
			if r.done {
				ids[at] = fmt.Sprint(r.ids)
			} else if r.StatusCode == http.StatusServiceUnavailable {
				assert.Equal(s.t, "true", r.Header.Get("X-Should-Retry"))
			}
		})
	}
	running.Wait()
	return ids
}

func numbered(prefix string, count int) (keys []string) {
	for key := range count {
		keys = append(keys, fmt.Sprint(prefix, key))
	}
	return keys
}

func TestAKeyHasOneAnswerAcrossASplitOfTheGates(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 6, routers: 2, clockScale: 1})
		keys := numbered("order-", 20)
		var rules []*netfault.Rule
		for at, m := range s.machines {
			far := []string{s.routers[at%2].name}
			rules = append(rules, &netfault.Rule{From: far, To: []string{m.name}, Block: true}, &netfault.Rule{From: []string{m.name}, To: far, Block: true})
		}
		heal := s.network.Apply(rules...)
		s.clock.Sleep(t.Context(), 2.5)
		sides := [][]string{s.idsOf(0, keys), s.idsOf(1, keys)}
		for at := range s.routers {
			s.await("a private key to be served", func() bool { return s.idsOf(at, []string{fmt.Sprint(chat.PrivateKeyPrefix, at)})[0] != "" })
		}
		heal()
		var healed []string
		s.await("every key to be served", func() bool {
			healed = s.idsOf(1, keys)
			return !slices.Contains(healed, "")
		})
		for at, key := range keys {
			assert.Contains(t, []string{"", healed[at]}, sides[0][at], key)
			assert.Contains(t, []string{"", healed[at]}, sides[1][at], key)
		}
	})
}

func TestEveryAnswerOutlivesARollingRestartOfEveryGate(t *testing.T) {
	for _, machines := range []int{2, 5} {
		sockettest.RunOnFakeTime(t, fmt.Sprint(machines), func(t *testing.T) {
			s := newSite(t, layout{machines: machines, routers: 2, clockScale: 1})
			keys := numbered("order-", 20)
			served := func(router int) (ids []string) {
				s.await("every key to be served", func() bool {
					ids = s.idsOf(router, keys)
					return !slices.Contains(ids, "")
				})
				return ids
			}
			firsts := served(0)
			whole := s.send(ask{key: "whole", whole: true})
			part := s.send(ask{key: "part"}).readTo(3)
			partAgain := *part
			part.readAll()
			runs := s.runs.Load()
			for _, m := range s.machines {
				m.drain()
				<-m.stopped
				m.start()
				assert.Equal(t, firsts, served(1))
			}
			assert.Equal(t, whole.text, s.send(ask{key: "whole", whole: true, router: 1}).text)
			s.send(ask{key: "part", after: &partAgain, withoutText: true, router: 1}).requireWhole(t, answerTokens)
			assert.Equal(t, runs, s.runs.Load())
		})
	}
}

func TestARepeatOfAnAnswerThatDiedWithItsGateGetsAnErrorThatIsNotRetried(t *testing.T) {
	for _, machines := range []int{1, 5} {
		sockettest.RunOnFakeTime(t, fmt.Sprint(machines), func(t *testing.T) {
			s := newSite(t, layout{machines: machines, clockScale: 1})
			first, serving, release := s.midAnswer(ask{key: "k"})
			release()
			first.requireWhole(t, answerTokens)
			serving.kill()
			<-serving.stopped
			serving.start()
			for _, repeat := range []bool{false, true} {
				again := s.send(ask{key: "k", repeat: repeat}).readAll()
				require.NotNil(t, again.failure)
				assert.Equal(t, chat.CodeFailed, again.failure.Code)
				assert.NotEqual(t, "true", again.Header.Get("X-Should-Retry"))
			}
			assert.EqualValues(t, 1, s.runs.Load())
		})
	}
}

func TestATwinThatComesWhileAnAnswerIsBeingMovedSharesIt(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 6, routers: 2})
		first, serving, _ := s.midAnswer(ask{key: "k"})
		var gates []string
		for _, m := range s.machines {
			if m != serving {
				gates = append(gates, m.name)
			}
		}
		s.network.Apply(&netfault.Rule{From: []string{"router-0"}, To: gates, Delay: s.clock.Real(0.03)})
		serving.kill()
		twin := s.send(ask{key: "k", router: 1})
		first.requireWhole(t, answerTokens)
		twin.requireWhole(t, answerTokens)
		assert.Equal(t, first.ids, twin.ids)
		assert.EqualValues(t, 2, s.runs.Load())
	})
}

func TestAResumeAfterTheFinishNeedsNotItsGateAndLeavesTheAnswerAlone(t *testing.T) {
	for _, key := range []string{"k", chat.PrivateKeyPrefix + "k"} {
		sockettest.RunOnFakeTime(t, key, func(t *testing.T) {
			s := newSite(t, layout{machines: 4, routers: 2, clockScale: 1})
			first, serving, release := s.midAnswer(ask{key: key})
			release()
			first.requireWhole(t, answerTokens)
			s.network.Apply(&netfault.Rule{From: []string{s.routers[0].name}, To: []string{serving.name}, Block: true})
			beganS := s.clock.NowS()
			s.send(ask{key: key, after: first}).requireWhole(t, answerTokens)
			assert.Less(t, s.clock.NowS()-beganS, 20.0)
			if key == "k" {
				assert.Equal(t, first.ids, s.send(ask{key: key, router: 1}).readAll().ids)
			}
			assert.EqualValues(t, 1, s.runs.Load())
		})
	}
}

func TestAnUnsafeStreamGetsNoFinishBeforeTheTableAcceptsIt(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, clockScale: 1, adjust: func(key *auth.Key) { key.StreamUnsafe = true }})
		serving, finish := make(chan *machine, 3), make(chan struct{})
		for _, m := range s.machines {
			m.large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				send := func(choice string) {
					fmt.Fprintf(w, `data: {"id":"a","choices":[%s],"usage":{"prompt_tokens":3,"completion_tokens":1}}`+"\n\n", choice)
					w.(http.Flusher).Flush()
				}
				w.Header().Set("Content-Type", "text/event-stream")
				send(`{"index":0,"delta":{"role":"assistant","content":"0.a "}}`)
				if strings.Contains(string(body), "a private question") { // and not one of the gate's own
					serving <- m
					select {
					case <-finish:
					case <-r.Context().Done():
					}
				}
				send(`{"index":0,"delta":{},"finish_reason":"stop"}`)
				send("")
				s.clock.Sleep(r.Context(), 0.3)
			}))
		}
		first := s.send(ask{key: "k", tenant: 1, repeat: true}).readTo(1)
		<-serving
		s.loseQuorum()
		close(finish)
		first.readAll()
		assert.Zero(t, first.finishes)
		require.NotNil(t, first.failure)
		assert.Equal(t, chat.CodeInterrupted, first.failure.Code)
	})
}

func TestASilentHeirHoldsUpNoHandOver(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, clockScale: 1, prepare: func(m *machine) {
			m.large.down.Store(m.name == "machine-1") // so that no answer overflows to the heir that is to fall silent
		}})
		s.routers[0].feed.hold(s.onlyLargeOn(0, 0))
		keys, firsts := numbered("order-", 40), []string{}
		for _, key := range keys { // one at a time, so that none overflows to another machine
			firsts = append(firsts, s.awaitIDs(0, []string{key})...)
		}
		s.machines[1].isolate()
		s.restartFirst()
		assert.Equal(t, firsts, s.awaitIDs(0, keys))
	})
}
