package router_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
)

// A router that starts after gates have fallen silent has no link to them that it could give up.
func TestACappedKeyDoesNotWaitForCountersThatAreKnownToBeDown(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const counters = 5
		s := newSite(t, layout{machines: 12, clockScale: 0.2, adjust: func(key *auth.Key) { key.MaxConcurrent = 1 }})
		late, silent := []string{"late"}, s.routers[0].Counters(s.keys[1].Name, counters)
		s.network.Apply(&netfault.Rule{From: late, To: silent, Block: true}, &netfault.Rule{From: silent, To: late, Block: true})
		s.addRouter("late", s.routers[0].feed.View().Roster)
		s.await("the pings", func() bool { return total(s.routers[1].metrics, "ebbgate_router_unreachable_gates") == counters })
		sentS := s.clock.NowS()
		s.send(ask{tenant: 1, router: 1}).requireWhole(t, answerTokens)
		assert.Less(t, s.clock.NowS()-sentS, counters*reach.PromptS, "it has waited for each")
	})
}
