package router_test

import (
	"net/http"
	"testing"

	"github.com/ebbgate/ebbgate/internal/auth"
	"github.com/ebbgate/ebbgate/internal/chat"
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
		s.send(ask{tenant: 1, router: 1}).requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)
		m.start()
		s.send(ask{tenant: 1, router: 1}).requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)
	}
}
