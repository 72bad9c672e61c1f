package router_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
)

func TestARouterTellsOfDelayInItsOwnPath(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, clockScale: 1})
		front := s.routers[0]
		preferred := func() bool {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, front.url+"/readyz/preferred", nil)
			require.NoError(t, err)
			response, err := s.client.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			return response.StatusCode == http.StatusOK
		}
		s.send(ask{}).requireWhole(t, answerTokens)
		s.await("a healthy router is preferred", preferred)
		s.clock.Sleep(t.Context(), 0.5) // a few pings show the usual round trip

		heal := s.network.Apply(&netfault.Rule{From: []string{"router-0"}, To: []string{"machine-0", "machine-1"}, Delay: s.clock.Real(0.3)})
		s.await("it to tell the controllers and the balancer", func() bool { return front.Tally(0).QueueS > 0.2 && !preferred() })
		heal()
		s.await("it is preferred again", preferred)
	})
}
