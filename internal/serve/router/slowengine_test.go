package router_test

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
)

func TestAnEngineThatRanOutOfMemoryGetsItsPlacesBackAfterARestart(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		var large *engine
		s := newSite(t, layout{machines: 1, clockScale: 4, prepare: func(m *machine) { large = m.large }})
		s.send(ask{}).requireWhole(t, answerTokens)
		var arrived atomic.Int64
		var full atomic.Bool
		full.Store(true)
		large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !full.Load() {
				large.chat(w, r)
				return
			}
			_, _ = io.Copy(io.Discard, r.Body)
			for arrived.Add(1); arrived.Load() < 2 && r.Context().Err() == nil; {
				time.Sleep(time.Millisecond)
			}
			full.Store(false)
			w.Header().Set("Content-Type", "text/event-stream")
			fmt.Fprint(w, `data: {"error":{"code":500,"message":"Context size has been exceeded."}}`+"\n\n")
		}))
		var burst sync.WaitGroup
		for range 2 {
			burst.Go(func() { s.send(ask{}) })
		}
		burst.Wait()

		// It comes back between two probes, with another context.
		large.contextTokens.Store(8192)
		s.setScript(func(r run, _ int) step {
			s.clock.Sleep(r.Context(), 0.03)
			return emit
		})
		s.clock.Sleep(t.Context(), 8)
		s.awaitIdle()
		large.peak.Store(0)
		for range 4 { // None of them ends, so none earns the engine a place.
			s.send(ask{extra: map[string]any{"length": 1_000_000}})
		}
		s.await("two answers at once", func() bool { return large.peak.Load() > 1 })
	})
}

func TestAnEngineThatIsSlowToNameItsModelIsALastResort(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		var engines []*engine
		s := newSite(t, layout{machines: 2, clockScale: 1, prepare: func(m *machine) { engines = append(engines, m.large) }})
		slow, sound := engines[0], engines[1]
		s.send(ask{}).requireWhole(t, answerTokens)
		slow.listsAfter.Store(int64(1200 * time.Millisecond))
		before := slow.starts.Load()
		var burst sync.WaitGroup
		for slow.starts.Load() == before {
			for range 4 {
				burst.Go(func() { s.send(ask{whole: true}) })
			}
			burst.Wait()
		}

		before = slow.starts.Load()
		for range 12 {
			burst.Go(func() { s.send(ask{}).requireWhole(t, answerTokens) })
		}
		burst.Wait()
		assert.Equal(t, before, slow.starts.Load())

		sound.down.Store(true)
		s.send(ask{}).requireWhole(t, answerTokens)
	})
}

// The first call gives up on such a list, and may have nowhere else to go.
func TestAnEngineWhoseListOutlastsTheFirstCallStillServes(t *testing.T) {
	for _, listsAfter := range []time.Duration{1500 * time.Millisecond, 2500 * time.Millisecond} {
		sockettest.RunOnFakeTime(t, listsAfter.String(), func(t *testing.T) {
			var large *engine
			s := newSite(t, layout{machines: 1, clockScale: 1, prepare: func(m *machine) { large = m.large }})
			s.send(ask{}).requireWhole(t, answerTokens)
			large.listsAfter.Store(int64(listsAfter))
			for range 2 {
				s.send(ask{}).requireWhole(t, answerTokens)
			}
			assert.EqualValues(t, 3, large.starts.Load(), "each runs once")
		})
	}
}

func TestAnAnswerLeavesAnEngineWhoseListHangs(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		var engines []*engine
		s := newSite(t, layout{machines: 3, clockScale: 1, prepare: func(m *machine) { engines = append(engines, m.large) }})
		s.send(ask{}).requireWhole(t, answerTokens)
		engines[0].listsAfter.Store(int64(time.Minute))
		engines[1].listsAfter.Store(int64(time.Minute))
		begun := time.Now()
		var burst sync.WaitGroup
		for range 16 {
			burst.Go(func() { s.send(ask{}).requireWhole(t, answerTokens) })
		}
		burst.Wait()
		assert.Less(t, time.Since(begun), 5*time.Second)
	})
}

func TestARefusedConnectionBesideASlowListStartsNoWork(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		var engines []*engine
		s := newSite(t, layout{machines: 3, clockScale: 1, prepare: func(m *machine) {
			m.large.listsAfter.Store(int64(70 * time.Millisecond))
			engines = append(engines, m.large)
		}})
		s.send(ask{}).requireWhole(t, answerTokens)
		for _, e := range engines {
			require.NoError(t, e.Listener.Close())
		}
		for _, e := range engines {
			e.CloseClientConnections()
		}
		assert.Equal(t, http.StatusServiceUnavailable, s.send(ask{}).StatusCode)
	})
}
