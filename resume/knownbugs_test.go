package resume_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/resume"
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

func TestAClientThatStallsBrieflyLeavesAHungRouterInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung := time.Now().Add(4 * time.Second)
		transport, err := resume.New(resume.Config{Routers: []string{"http://router"}, Base: hangsAt(hung)})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute) // for the last probes
		defer cancel()
		go func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				transport.NoteLook(time.Now().Add(-200*time.Millisecond), time.Now())
			}
		}()
		untilFailover := resume.WithTrace(ctx, func(resume.Failover) { cancel() })
		request, err := http.NewRequestWithContext(untilFailover, http.MethodPost, "http://router/v1/chat/completions", strings.NewReader(streamedBody))
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		require.Error(t, err)
		tookS := time.Since(hung).Seconds()
		knownbug.Expect(t, "T6", func(t knownbug.T) { assert.Less(t, tookS, fleet.RecoveryGapS) })
	})
}
