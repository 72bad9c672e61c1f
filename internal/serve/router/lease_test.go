package router_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// Every gate dies and comes back empty, in turn, while one request holds the key's only place.
func TestAKeysCapOutlivesItsCountingGates(t *testing.T) {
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
}

// Gates that have just started cannot tell a forged repeat from one whose key they have forgotten.
func TestForgedRepeatsStopAtTwiceTheCap(t *testing.T) {
	s := newSite(t, layout{machines: 3, adjust: func(key *auth.Key) { key.MaxConcurrent = 1 }})
	release := make(chan struct{})
	defer close(release)
	s.setScript(func(r run, k int) step {
		if k == 2*r.number {
			r.await(release)
		}
		return emit
	})
	first := s.send(ask{tenant: 1, key: "true"}).readTo(1)
	assert.Equal(t, http.StatusOK, s.send(ask{tenant: 1, key: "forged", after: first}).StatusCode)
	assert.Equal(t, http.StatusBadGateway, s.send(ask{tenant: 1, key: "forged again", after: first}).StatusCode)
}

// Each of these gates has refused a dial, so no link to it was ever given up for silence.
func TestACappedKeyAsksNoGateThatIsKnownToBeDown(t *testing.T) {
	s := newSite(t, layout{machines: 8, clockScale: 0.2, adjust: func(key *auth.Key) { key.MaxConcurrent = 1 }})
	for _, m := range s.machines[1:] {
		m.kill()
	}
	s.await("the pings", func() bool { return total(s.routers[0].metrics, "ebbgate_router_unreachable_gates") == 7 })
	for _, m := range s.machines[1:] {
		m.isolate()
	}
	sentS := s.clock.NowS()
	s.send(ask{tenant: 1}).requireWhole(t, answerTokens)
	assert.Less(t, s.clock.NowS()-sentS, 4*reach.PromptS, "it would wait for at least five")
}
