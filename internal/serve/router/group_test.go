package router_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
)

// acceptsOf sends so many requests at once, and counts those that are accepted.
func (s *site) acceptsOf(t *testing.T, count int) int {
	release := s.holdAll()
	accepted, _ := split(t, s.sendAll(count, func(int) ask { return ask{} }), count)
	release()
	for _, r := range accepted {
		r.requireWhole(t, answerTokens)
	}
	s.awaitIdle()
	return len(accepted)
}

func (m *machine) ranks() int { return m.gate.Declaration().Instances[0].Profile.Ranks }

// readRankHeader makes the engine a group, and gives serve each request that names one of its ranks.
func (e *engine) readRankHeader(ranks int, serve func(rank int, w http.ResponseWriter, r *http.Request)) {
	e.ranks.Store(int64(ranks))
	e.maker.Store("vllm")
	e.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		rank, err := strconv.Atoi(r.Header.Get("X-data-parallel-rank"))
		switch {
		case !strings.HasPrefix(r.URL.Path, "/v1/"):
			http.NotFound(w, r)
		case err != nil:
			e.chat(w, r)
		case rank >= ranks:
			w.WriteHeader(http.StatusBadRequest)
			fmt.Fprintf(w, `{"error":{"message":"data_parallel_rank %d is out of range [0, %d).","code":400}}`, rank, ranks)
		default:
			serve(rank, w, r)
		}
	}))
}

func TestAGroupThatPicksItsOwnRanksGetsOnlyWhatFitsOnOne(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, maxRunning: 8, prepare: func(m *machine) { m.large.ranks.Store(4) }})
		assert.Equal(t, 4, s.machines[0].ranks())
		assert.Equal(t, 2, s.acceptsOf(t, 10))
		assert.True(t, s.machines[0].hasProblem("engine large picks among its 4 data-parallel ranks by itself"))
	})
}

func TestAGroupThatReadsTheHeaderIsFilledRankByRank(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const ranks, placesEach = 4, 2
		var byRank [ranks]atomic.Int64
		s := newSite(t, layout{machines: 1, maxRunning: ranks * placesEach, prepare: func(m *machine) {
			m.large.readRankHeader(ranks, func(rank int, w http.ResponseWriter, r *http.Request) {
				if r.Header.Get("X-Request-Id") != "" { // a gate's own requests have none
					byRank[rank].Add(1)
				}
				m.large.chat(w, r)
			})
		}})
		assert.Equal(t, ranks*placesEach, s.acceptsOf(t, 20))
		for rank := range byRank {
			assert.EqualValues(t, placesEach, byRank[rank].Load(), "rank %d", rank)
		}
		assert.Empty(t, s.machines[0].gate.Problems())
	})
}

func TestAGateFollowsAnEngineWhoseRanksChange(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1})
		m := s.machines[0]
		for _, ranks := range []int{2, 4, 0} {
			m.large.ranks.Store(int64(ranks))
			s.await("the gate to declare them", func() bool { return m.ranks() == ranks })
		}
	})
}

func TestAnEngineWithOtherRanksThanItsProfileTakesNoWork(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1, ranks: 4, prepare: func(m *machine) { m.large.ranks.Store(2) }})
		m := s.machines[0]
		assert.True(t, m.hasProblem("engine large takes no work: its profile has ranks: 4, but its metrics show 2"), m.gate.Problems())
		m.large.ranks.Store(4)
		s.await("it to be back", func() bool { return !m.hasProblem("engine large takes no work") })
	})
}

// Ranks that share no expert layers fail apart. One that has failed is the emptiest, and its engine passes every check.
func TestARankThatFailsAloneGetsNoWorkUntilItAnswers(t *testing.T) {
	for name, fail := range map[string]http.HandlerFunc{
		"errors": func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, `{"error":{"message":"device-side assert"}}`, http.StatusInternalServerError)
		},
		"gives empty answers": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "text/event-stream")
			fmt.Fprintf(w, `data: {"model":%q,"choices":[{"index":0,"delta":{},"finish_reason":"stop"}]}`+"\n\ndata: [DONE]\n\n", largeModel)
		},
		"hangs": func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body) // only then does a server notice that its client has left
			<-r.Context().Done()
		},
	} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			var mended, usedAgain atomic.Bool
			s := newSite(t, layout{machines: 1, clockScale: 2, prepare: func(m *machine) {
				m.large.readRankHeader(4, func(rank int, w http.ResponseWriter, r *http.Request) {
					if rank == 0 && !mended.Load() {
						fail(w, r)
						return
					}
					usedAgain.Store(rank == 0)
					m.large.chat(w, r)
				})
			}})
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			for range 5 {
				s.send(ask{ctx: ctx}).readAll().requireWhole(t, answerTokens)
			}
			assert.NotContains(t, s.machines[0].gate.Declaration().Instances[0].Revision, "marked", "the salts were tried on a sound rank")
			const problem = "engine large gets no work on rank 0"
			s.await("status to name the rank", func() bool { return s.machines[0].hasProblem(problem) })
			mended.Store(true)
			s.await("the rank to be back", func() bool { return !s.machines[0].hasProblem(problem) })
			s.send(ask{}).readAll().requireWhole(t, answerTokens)
			assert.True(t, usedAgain.Load())
		})
	}
}
