package router_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// routerThatMeetsNoEngine returns a new router, and what changes the role of its plan's one instance.
func routerThatMeetsNoEngine(s *site) (_ *front, setRole func(plan.Role)) {
	s.addRouter("newcomer", nil)
	f := s.routers[1]
	setRole = func(role plan.Role) {
		f.feed.change(func(view *feed.View) {
			view.Roster, view.Held.Plan = s.routers[0].feed.View().Roster, &plan.Plan{Roles: []plan.Role{role}}
		})
	}
	setRole(plan.Out)
	return f, setRole
}

func TestANewRouterIsReadyOnceAnEngineTakesWork(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		f, setRole := routerThatMeetsNoEngine(s)
		require.ErrorContains(t, f.Ready(), "no engine")
		setRole(plan.Open)
		s.await("its first survey", func() bool { return !strings.Contains(fmt.Sprint(f.Ready()), "yet to hear") })
		assert.NoError(t, f.Ready())
	})
}

func TestANewRouterWaitsBrieflyForAPlanAndThenStaysReady(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1})
		f, setRole := routerThatMeetsNoEngine(s)
		f.feed.change(func(view *feed.View) { view.Held.Plan = nil })
		require.ErrorContains(t, f.Ready(), "no engine")
		beganS := s.clock.NowS()
		s.await("the router to be ready", func() bool { return f.Ready() == nil })
		assert.Less(t, s.clock.NowS()-beganS, 8.0)
		setRole(plan.Out)
		assert.NoError(t, f.Ready())
	})
}

func TestANewRouterDoesNotWaitLongForEnginesThatAreDown(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 10})
		f, _ := routerThatMeetsNoEngine(s)
		s.await("the router to be ready", func() bool { return f.Ready() == nil })
	})
}

// Here the next call makes the second choice, once the first has been continued.
func TestAnAnswersNextCallIsInTheAccountAfterASlowList(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, clockScale: 1, prepare: func(m *machine) { m.large.listsAfter.Store(int64(200 * time.Millisecond)) }})
		running := make(chan int, 1)
		s.setScript(func(r run, k int) step {
			switch {
			case r.number == 1 && k == 5:
				time.Sleep(500 * time.Millisecond) // the list has come
				return reset
			case r.number == 3 && k == 0:
				running <- r.engine.machine.gate.Report(s.clock.NowS())[0].Requests()
			}
			return emit
		})
		require.Equal(t, http.StatusOK, s.send(ask{extra: map[string]any{"n": 2}}).readAll().StatusCode)
		require.Len(t, running, 1)
		assert.Equal(t, 1, <-running)
	})
}
