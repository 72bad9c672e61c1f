package resume_test

import (
	"net/http"
	"strings"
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

func TestAPinnedAnswerOutlastsAShortOutageBesideAFallback(t *testing.T) {
	t.Parallel()
	home := newFakeSite(t, "", "")
	home.faultAfter, home.fault = answerTokens, func(_ *fakeRouter, _ http.ResponseWriter, r *http.Request) {
		home.dark.Store(true)
		time.AfterFunc(25*time.Second, func() { home.dark.Store(false) })
		<-r.Context().Done()
	}
	text, err := overSites(t, home, newFakeSite(t, "", ""))("")
	assert.True(t, strings.HasPrefix(wholeText(), text))
	if err != nil {
		require.ErrorContains(t, err, "may_run_in")
	}
	knownbug.Expect(t, "X7015", func(t knownbug.T) { assert.NoError(t, err) })
}
