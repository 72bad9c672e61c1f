package resume_test

import (
	"cmp"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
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

// A proxy ends each connection after 4 s. The key's one run takes 75 s, and every repeat joins it.
func TestAnUnstreamedAnswerOutlastsBrokenConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const run, connection = 75 * time.Second, 4 * time.Second
		done := time.Now().Add(run)
		whole, took := post(t, 1, "{}", func(request *http.Request) (*http.Response, error) {
			if !arrive(request) {
				return reply(http.StatusOK, "{}"), nil
			}
			if time.Until(done) < connection {
				return reply(http.StatusOK, "{}"), work(request, time.Until(done))
			}
			return nil, cmp.Or(work(request, connection), error(syscall.ECONNRESET))
		})
		require.Greater(t, took, 6*connection+30*time.Second)
		knownbug.Expect(t, "X10005", func(t knownbug.T) { assert.True(t, whole) })
	})
}

func TestAHeldBackStreamOutlastsBrokenConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const run, connection = 75 * time.Second, 4 * time.Second
		done := time.Now().Add(run)
		whole, took := post(t, 1, streamedBody, func(request *http.Request) (*http.Response, error) {
			switch {
			case !arrive(request):
				return reply(http.StatusOK, "{}"), nil
			case time.Until(done) < connection:
				return beat(request, time.Until(done), "data: [DONE]\n\n"), nil
			}
			return beat(request, connection, chat.Heartbeat), nil
		})
		require.Greater(t, took, 6*connection+30*time.Second)
		knownbug.Expect(t, "X10005", func(t knownbug.T) { assert.True(t, whole) })
	})
}
