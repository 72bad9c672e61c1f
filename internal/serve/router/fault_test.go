package router_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
)

func TestAnEngineThatStopsEarlyIsContinued(t *testing.T) {
	for name, end := range map[string]step{"reset": reset, "clean close": closeClean, "error event": errorEvent} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			s := newSite(t, layout{machines: 2})
			for _, after := range []int{0, 5} {
				for _, a := range []ask{{}, {whole: true}, {key: fmt.Sprint(after)}} {
					failing := int(s.runs.Load()) + 1
					s.setScript(func(r run, k int) step {
						if r.number == failing && k == after {
							return end
						}
						return emit
					})
					s.send(a).requireWhole(t, answerTokens)
					assert.EqualValues(t, failing+1, s.runs.Load())
					s.setScript(func(run, int) step { return emit })
					for range 8 { // completed answers clear the engines' records
						s.send(ask{whole: true})
					}
				}
			}
			s.awaitIdle()
		})
	}
}

func TestASilentEngineIsReplacedAndGetsNoMoreRequests(t *testing.T) {
	for _, after := range []int{0, 5} {
		sockettest.RunOnFakeTime(t, fmt.Sprint("after ", after), func(t *testing.T) {
			s := newSite(t, layout{machines: 2, clockScale: 1})
			var hung atomic.Pointer[engine]
			s.setScript(func(r run, k int) step {
				if r.number == 1 && k == after {
					hung.Store(r.engine)
				}
				if hung.Load() == r.engine {
					return hang
				}
				return emit
			})
			s.send(ask{}).requireWhole(t, answerTokens)
			silent := hung.Load()
			for range 10 {
				s.send(ask{}).requireWhole(t, answerTokens)
			}
			assert.EqualValues(t, 1, silent.starts.Load())
			s.awaitIdle()

			hung.Store(nil)
			s.await("the engine's return", func() bool { return silent.machine.gate.Report(s.clock.NowS())[0].Up })
		})
	}
}

func TestAnAnswerSurvivesItsMachine(t *testing.T) {
	for name, a := range map[string]ask{"keyless": {}, "keyed": {key: "k"}, "flex": {class: "flex"}} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			s := newSite(t, layout{machines: 3})
			r, serving, _ := s.midAnswer(a)
			s.routers[0].feed.hold(s.onlyLargeOn(0, 1)) // flexible work now goes to the other model
			serving.kill()
			r.requireWhole(t, answerTokens)
			assert.Equal(t, largeModel, r.model)
			assert.EqualValues(t, 2, s.runs.Load())
			assert.Equal(t, 1, (<-s.routers[0].rows).Recoveries)
		})
	}
}

func TestAnAnswerLeavesAMachineThatIsCutOff(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, clockScale: 2})
		serving := s.paceFirstRun()
		r := s.send(ask{key: "k", extra: map[string]any{"length": 5000}}).readTo(3)
		cutOff := <-serving
		heal := cutOff.isolate()
		r.requireWhole(t, 5000)
		assert.Positive(t, total(s.routers[0].metrics, "ebbgate_router_recoveries_total", "link_silent"))
		s.awaitIdle() // the gate stops the orphan by itself

		heal()
		s.setScript(func(run, int) step { return emit })
		s.await("the machine to serve again", func() bool { return s.send(ask{}).readAll().done && cutOff.large.starts.Load() > 1 })
	})
}

func TestARecoveryWaitsForRoomAndIsNeverRefused(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, maxRunning: 1, clockScale: 0.25})
		release := s.holdAll()
		first, second := s.send(ask{}).readTo(1), s.send(ask{}).readTo(1)
		s.machines[0].kill()
		s.await("a refused recovery", func() bool { return total(s.machines[1].metrics, "ebbgate_gate_offers_total", "batch") > 1 })
		release()
		first.requireWhole(t, answerTokens)
		second.requireWhole(t, answerTokens)
		assert.EqualValues(t, 1, s.machines[1].large.peak.Load())
	})
}

func TestWithNowhereToContinueTheClientGetsAnError(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 5})
		s.setScript(func(r run, _ int) step {
			s.clock.Sleep(r.Context(), 0.02)
			return emit
		})
		var r *reply
		s.await("a start", func() bool {
			r = s.send(ask{extra: map[string]any{"length": 1_000_000}}).readTo(3)
			return r.failure == nil
		})
		s.machines[0].large.down.Store(true)
		s.machines[0].large.CloseClientConnections()
		r.requireError(t, http.StatusOK, chat.CodeInterrupted)
		assert.Zero(t, s.machines[0].small.starts.Load())
	})
}

func TestARequestThatCrashesEnginesIsGivenUp(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 8, clockScale: 1})
		s.setScript(func(run, int) step { return reset })
		s.send(ask{whole: true}).requireError(t, http.StatusBadGateway, chat.CodeFailed)
		assert.LessOrEqual(t, s.runs.Load(), int64(6))
		assert.Equal(t, requestlog.Failed, (<-s.routers[0].rows).Outcome)
	})
}

func TestARestartedEngineIsNotFlooded(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		m := s.machines[0]
		for _, up := range []bool{false, true} {
			m.large.down.Store(!up)
			s.await("the probe", func() bool { return m.gate.Report(s.clock.NowS())[0].Up == up })
		}
		warm := make(chan struct{})
		s.setScript(func(r run, _ int) step {
			r.await(warm)
			return emit
		})
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		// These stream, since a gate soon presumes that any other has had its first token, and lets one more in.
		replies := s.sendAll(30, func(int) ask { return ask{ctx: ctx} })
		_, refused := split(t, replies, 26)
		assert.Len(t, refused, 26)
		close(warm)
		for range 4 {
			(<-replies).requireWhole(t, answerTokens)
		}
	})
}

func TestAnAnswerOutlastsEveryTimeout(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		// It takes 325 s: longer than a reservation, a search, any silence, and the period of a claim.
		const tokens, scale = 650, 10
		s := newSite(t, layout{machines: 3, routers: 2, clockScale: scale})
		s.setScript(func(r run, _ int) step {
			s.clock.Sleep(r.Context(), 0.5)
			return emit
		})
		s.send(ask{key: "k", extra: map[string]any{"length": tokens}}).requireWhole(t, tokens)
		assert.EqualValues(t, 1, s.runs.Load())
	})
}

func TestAClientThatDoesNotReadDelaysNobody(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		const tokens = 2000 // 16 MB, more than every socket on the way can hold
		stalled := s.send(ask{key: "k", extra: map[string]any{"length": tokens, "padding": 8 << 10}})
		s.await("the engine to finish unread", func() bool { return s.machines[0].large.running.Load() == 0 })
		s.send(ask{}).requireWhole(t, answerTokens)
		stalled.requireWhole(t, tokens)
		assert.EqualValues(t, 2, s.runs.Load())
	})
}

func TestADeadRouterNeverLooksLikeACleanEnd(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		defer s.holdAll()()
		chunked := s.send(ask{}).readTo(1)
		old := s.sendHTTP10()
		_, err := old.ReadString('}')
		require.NoError(t, err)

		s.routers[0].kill()
		require.Error(t, chunked.readAll().broken)
		_, err = io.ReadAll(old)
		require.ErrorIs(t, err, syscall.ECONNRESET)
		s.awaitIdle()
	})
}

func TestHTTP10GetsAWholeStream(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		response, err := io.ReadAll(s.sendHTTP10())
		require.NoError(t, err)
		assert.True(t, strings.HasSuffix(string(response), "data: [DONE]\n\n"))
	})
}

func (s *site) sendHTTP10() *bufio.Reader {
	var text strings.Builder
	require.NoError(s.t, s.request(ask{}).Write(&text))
	conn := sockettest.Dial(s.t, s.routers[0].listener.Addr().String())
	_, err := io.WriteString(conn, strings.Replace(text.String(), "HTTP/1.1", "HTTP/1.0", 1))
	require.NoError(s.t, err)
	return bufio.NewReader(conn)
}

func TestAStoppingGateFinishesItsAnswers(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2})
		r, serving, release := s.midAnswer(ask{})
		serving.drain()
		s.await("the drain", func() bool { return serving.gate.Ready() != nil })
		for range 6 {
			s.send(ask{}).requireWhole(t, answerTokens)
		}
		release()
		r.requireWhole(t, answerTokens)
		<-serving.stopped
		assert.EqualValues(t, 1, serving.large.starts.Load())
		assert.EqualValues(t, 7, s.runs.Load())
	})
}

func TestAStoppingRouterFinishesItsAnswers(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		r, _, release := s.midAnswer(ask{})
		stopping := s.routers[0]
		stopping.drain()
		s.await("a refusal", func() bool { return s.send(ask{whole: true}).StatusCode == http.StatusServiceUnavailable })
		require.Error(t, stopping.Ready())
		release()
		r.requireWhole(t, answerTokens)
		<-stopping.stopped
	})
}

func TestARouterThatIsCutOffHandsKeyedAnswersBack(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, routers: 2, clockScale: 1})
		s.setScript(func(r run, _ int) step {
			s.clock.Sleep(r.Context(), 0.04)
			return emit
		})
		const tokens = 75
		long := map[string]any{"length": tokens}
		first := s.send(ask{key: "k", extra: long}).readTo(3)
		island, machines := s.routers[0], []string{"machine-0", "machine-1", "machine-2"}
		heal := s.network.Apply(&netfault.Rule{From: machines, To: []string{island.name}, Block: true})

		first.requireError(t, http.StatusOK, chat.CodeInterrupted)
		assert.Contains(t, first.failure.Message, "gates do not answer")
		require.Error(t, island.Ready())
		s.send(ask{key: "new"}).requireError(t, http.StatusServiceUnavailable, chat.CodeUnavailable)
		uncontinuable := s.send(ask{key: "k", extra: long, after: first, withoutText: true}).readAll()
		require.NotNil(t, uncontinuable.failure)
		assert.Equal(t, chat.CodeInterrupted, uncontinuable.failure.Code, "its run may be alive")
		s.send(ask{router: 1, key: "k", extra: long, after: first}).requireWhole(t, tokens)

		heal()
		s.await("the router to recover", func() bool { return island.Ready() == nil })
	})
}

func TestARouterOnAnIslandServesFromItWithoutTryingTheRest(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 8, maxRunning: 2, clockScale: 0.5})
		island := s.routers[0]
		var heals []func()
		for _, m := range s.machines[1:] {
			heals = append(heals, m.isolate())
		}
		s.await("the pings", func() bool { return total(island.metrics, "ebbgate_router_unreachable_gates") == 7 })
		s.await("it to find itself on an island", func() bool { return island.Tally(0).SilentGates == 7 })
		release := s.holdAll()
		first, second := s.send(ask{}), s.send(ask{key: chat.PrivateKeyPrefix + "k"})
		s.send(ask{}).requireError(t, http.StatusServiceUnavailable, chat.CodeUnavailable) // another router may have room
		release()
		first.requireWhole(t, answerTokens)
		second.requireWhole(t, answerTokens)
		assert.Zero(t, total(island.metrics, "ebbgate_router_unanswered_offers_total"))

		for _, heal := range heals {
			heal()
		}
		s.await("the gates' return", func() bool { return total(island.metrics, "ebbgate_router_unreachable_gates") == 0 })
	})
}

// The delay is there from the start. A later one counts as a queue until it holds steady. Package reach tests that.
func TestARouterLearnsThatItsNetworkIsSlow(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, clockScale: 1, prepare: func(m *machine) {
			m.site.network.Apply(&netfault.Rule{From: []string{"router-0"}, To: []string{m.name}, Delay: 200 * time.Millisecond})
		}})
		far := s.routers[0]
		far.SkipWaitForFirstEngine()
		s.await("a proposal answered at the first try", func() bool {
			before := total(far.metrics, "ebbgate_router_unanswered_offers_total")
			return s.send(ask{}).readAll().done && total(far.metrics, "ebbgate_router_unanswered_offers_total") == before
		})
		s.await("its word that it is distant", func() bool { return s.send(ask{}).readAll().Header.Get(chat.HeaderDistant) != "" })
		probe, err := s.client.Get(far.url + "/readyz")
		require.NoError(t, err)
		defer probe.Body.Close()
		assert.Equal(t, http.StatusOK, probe.StatusCode, "a balancer must not drop every router of a slow network")
		assert.NotEmpty(t, probe.Header.Get(chat.HeaderDistant))
	})
}

func TestAnAnswerLeavesAMachineThatCannotHearItsRouter(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, clockScale: 1})
		serving := s.paceFirstRun()
		r := s.send(ask{extra: map[string]any{"length": 5000}}).readTo(3)
		s.network.Apply(&netfault.Rule{From: []string{s.routers[0].name}, To: []string{(<-serving).name}, Block: true})
		r.requireWhole(t, 5000)
		assert.GreaterOrEqual(t, s.runs.Load(), int64(2))
		s.awaitIdle()
	})
}

func TestAGateFollowsItsEnginesContextBothWays(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 10})
		m := s.machines[0]
		for _, tokens := range []int{4096, 32768} {
			m.large.contextTokens.Store(int64(tokens))
			s.await("the probe", func() bool { return m.gate.Declaration().Instances[0].Profile.ContextTokens == tokens })
		}
	})
}
