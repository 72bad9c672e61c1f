package router_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestAnEnrolledGateStopsOnlyOnceItIsOffTheRoster(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		m := newSite(t, layout{machines: 1, clockScale: 1}).machines[0]
		m.gate.Enrolled = true
		drainedAt := time.Now()
		m.drain()
		select {
		case <-m.stopped:
			require.Greater(t, time.Since(drainedAt), m.site.clock.Real(5), "no leader has heard its last word")
		case <-time.After(m.site.clock.Real(3)):
		}
		m.feed.change(func(view *feed.View) { view.Seat = plan.Seat{} })
		<-m.stopped
	})
}

func TestAGateThatHasLeftTakesNoWorkFromARouterThatStillListsIt(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		s.machines[0].feed.change(func(view *feed.View) { view.Seat, view.Left = plan.Seat{}, true })
		assert.NotEqual(t, http.StatusOK, s.send(ask{}).StatusCode)
		assert.Zero(t, s.runs.Load())
	})
}
