package router_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/longtest"
)

// This test is on real sockets, since only the kernel knows when a request arrived.
func TestAWaitForAStalledRouterCountsAsLate(t *testing.T) {
	longtest.Only(t)
	const stallS = 0.7 // a small first token has 0.5 s
	s := newSite(t, layout{machines: 1})
	f := s.routers[0]
	f.listener.mu.Lock() // the router gets no new connection meanwhile
	replies := s.sendAll(1, func(int) ask { return ask{class: "small"} })
	s.clock.Sleep(t.Context(), stallS)
	waited := len(replies) == 0
	f.listener.mu.Unlock()
	require.True(t, waited)
	(<-replies).requireWhole(t, answerTokens)
	<-f.rows
	late := total(f.metrics, "ebbgate_router_late_total")
	assert.Positive(t, late)
}
