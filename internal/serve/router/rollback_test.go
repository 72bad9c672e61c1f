package router_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// The gate last heard the controllers before they were restored with their memory. The router is new, and lacks that plan.
func TestAGateStartsNoCallersKeyForARouterWhosePlanIsFromBeforeItsOwn(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1})
		holdPlanOf := func(ageS float64) {
			s.machines[0].feed.change(func(view *feed.View) {
				view.Held = plan.Held{Plan: &plan.Plan{Version: plan.Version{Seq: 100}}, MadeAtS: s.clock.NowS() - ageS}
			})
		}
		holdPlanOf(10)
		refused := s.send(ask{key: "answered"}).readAll()
		assert.True(t, refused.failure != nil && refused.failure.Refusal(), refused.failure)
		assert.Zero(t, s.runs.Load())
		s.send(ask{}).requireWhole(t, answerTokens)
		s.send(ask{key: "ebbgate-private-1"}).requireWhole(t, answerTokens)

		holdPlanOf(0)
		s.send(ask{key: "the router is merely behind"}).requireWhole(t, answerTokens)
		holdPlanOf(wire.KeepS)
		s.send(ask{key: "lapsed"}).requireWhole(t, answerTokens)
	})
}
