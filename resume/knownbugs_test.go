package resume_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
)

// The balancer gives the first try to a hung router, and gives it up after a minute. Probes reach healthy routers.
func TestAnUnstreamedRequestLeavesAHungRouterBeforeItsBalancerTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const balancerTimeout = time.Minute
		var tries atomic.Int32
		whole, took := post(t, 1, "{}", func(request *http.Request) (*http.Response, error) {
			if arrive(request) && tries.Add(1) == 1 {
				return reply(http.StatusGatewayTimeout, "{}"), work(request, balancerTimeout)
			}
			return reply(http.StatusOK, "{}"), nil
		})
		require.True(t, whole)
		knownbug.Expect(t, "T6", func(t knownbug.T) { assert.Less(t, took, balancerTimeout) })
	})
}
