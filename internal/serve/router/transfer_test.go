package router_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// embedding returns the size of a keyed reply of about so many bytes, or 0 if it got none.
func (s *site) embedding(router int, key string, bytes int) int64 {
	body := fmt.Sprintf(`{"model":"large","input":"a","length":%d}`, bytes/4)
	request, _ := http.NewRequestWithContext(s.t.Context(), http.MethodPost, s.routers[router].url+"/v1/embeddings", strings.NewReader(body))
	request.Header = http.Header{"Authorization": {"Bearer " + s.secrets[0]}, chat.HeaderIdempotencyKey: {key}}
	response, err := s.client.Do(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	size, err := io.Copy(io.Discard, response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return 0
	}
	return size
}

// restartFirst stops the first machine's gate, and starts another in its place.
func (s *site) restartFirst() {
	m := s.machines[0]
	m.drain()
	<-m.stopped
	m.start()
}

func TestALargeAnswerIsPassedOnOverASlowPathWithAllOthers(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, clockScale: 0.5})
		s.routers[0].feed.hold(s.onlyLargeOn(0, 0))
		const bytes = 9 << 20
		size := s.embedding(0, "batch", bytes)
		require.NotZero(t, size)
		keys := numbered("order-", 4)
		firsts, runs := s.awaitIDs(0, keys), s.runs.Load()
		router := []string{s.routers[0].name}
		heal := s.network.Apply(&netfault.Rule{From: router, To: []string{"machine-0", "machine-1", "machine-2"}, Delay: 150 * time.Millisecond})
		s.restartFirst()
		heal()
		assert.Equal(t, firsts, s.awaitIDs(0, keys))
		assert.Equal(t, size, s.embedding(0, "batch", bytes))
		assert.Equal(t, runs, s.runs.Load())
	})
}

func TestAnAnswerThatOutlastsItsGatesDrainIsKept(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3, clockScale: 0.5, prepare: func(m *machine) { m.drainS = 0.001 }})
		s.routers[0].feed.hold(s.onlyLargeOn(0, 0))
		s.awaitIDs(0, numbered("order-", 4))
		s.runs.Store(0) // midAnswer holds the first
		first, serving, release := s.midAnswer(ask{key: "late"})
		// The hand-over is slow, so that the engine could end the answer during it.
		heal := s.network.Apply(&netfault.Rule{From: []string{s.routers[0].name}, To: []string{"machine-0", "machine-1", "machine-2"}, Delay: 150 * time.Millisecond})
		serving.drain()
		time.Sleep(300 * time.Millisecond)
		release()
		first.requireWhole(t, answerTokens)
		assert.Positive(t, total(s.routers[0].metrics, "ebbgate_router_recoveries_total", "gate_stopped"))
		<-serving.stopped
		heal()
		serving.start()
		s.awaitIDs(0, numbered("order-", 4))
		again := s.send(ask{key: "late"})
		again.requireWhole(t, answerTokens)
		assert.Equal(t, first.text, again.text)
	})
}

func TestAnAnswerGoesOnAfterACauseThatItsRouterHasNoCounterFor(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 3})
		for _, cause := range fleet.Causes {
			s.routers[0].ForgetCause(cause)
		}
		r, serving, _ := s.midAnswer(ask{})
		serving.kill()
		r.requireWhole(t, answerTokens)
		assert.EqualValues(t, 2, s.runs.Load())
	})
}

func TestAGateThatLeavesTheRosterPassesOnItsAnswers(t *testing.T) {
	for name, told := range map[string]bool{"it is told": true, "the fleet is renumbered": false} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			s := newSite(t, layout{machines: 4, clockScale: 1})
			m := s.machines[0]
			keeps := func() bool { return m.gate.About(report.About{}).Keeps }
			s.routers[0].feed.hold(s.onlyLargeOn(0, 0))
			keys := numbered("order-", 6)
			firsts := s.awaitIDs(0, keys)
			s.await("it to say that it keeps answers", keeps)
			s.revise(func(roster plan.Roster) plan.Roster { return roster.Leave(m.name) })
			m.feed.change(func(view *feed.View) { view.Seat, view.Left = plan.Seat{}, told })
			s.await("it to have passed them on", func() bool { return !keeps() })
			m.isolate()
			assert.Equal(t, firsts, s.awaitIDs(0, keys))
		})
	}
}

func TestKeptAnswersAreNotChargedForTheirRequests(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		const bytes = 1 << 20
		require.True(t, s.send(ask{key: "k", extra: map[string]any{"padding": strings.Repeat("x", bytes)}}).readAll().done)
		s.awaitIdle()
		kept := total(s.machines[0].metrics, "ebbgate_gate_kept_bytes")
		assert.Positive(t, kept)
		assert.Less(t, kept, bytes/10.0)
	})
}
