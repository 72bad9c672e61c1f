package gate

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/serve/registrar"
)

// It may be cut off or killed at any time, and then leaves the roster by its last word.
func TestAGateThatHasNotHandedOverMayHaveAnyKey(t *testing.T) {
	g := new(Gate)
	g.draining.Store(true)
	assert.Equal(t, plan.AnyUnpassed, g.About(report.About{}).Unpassed)
	g.will.Store(&plan.Will{})
	assert.Empty(t, g.About(report.About{}).Unpassed)
}

// A leader may come just in time to hear its last word.
func TestAGateThatGoesOnVouchingLeavesNoWill(t *testing.T) {
	for name, c := range map[string]struct {
		plan     *plan.Plan
		enrolled bool
		unpassed string
	}{
		"a leader plans":        {plan: &plan.Plan{}},
		"nobody plans":          {unpassed: plan.AnyUnpassed},
		"a stand-in plans":      {plan: &plan.Plan{Version: plan.Version{Interim: 1}}, unpassed: plan.AnyUnpassed},
		"it has left, for good": {enrolled: true},
	} {
		t.Run(name, func(t *testing.T) {
			g := &Gate{Options: Options{Clock: clock.New(1), Enrolled: c.enrolled}}
			g.registrar = registrar.Open(registrar.Options{Clock: g.Clock, Log: slog.New(slog.DiscardHandler)})
			defer g.registrar.Close()
			g.draining.Store(true)
			g.declareWill(plan.Will{}, plan.Held{Plan: c.plan, MadeAtS: g.Clock.NowS() + 3600})
			assert.Equal(t, c.unpassed, g.About(report.About{}).Unpassed)
		})
	}
}

func TestAWillNamesTheGatesThatAloneTookASeal(t *testing.T) {
	e := &estate{soleHeirs: map[string]bool{}}
	e.settle(0, bequest{legacy: &attempt.Legacy{Seal: &attempt.Seal{}}}, true, "sole")
	e.settle(0, bequest{legacy: &attempt.Legacy{Seal: &attempt.Seal{}}}, true, "")
	e.settle(0, bequest{legacy: &attempt.Legacy{}}, true, "took no seal")
	assert.Equal(t, plan.Will{Heirs: attempt.PackHeirs([]string{"sole"})}, e.will(true))
	assert.Empty(t, e.will(false).Heirs, "it may have forgotten a seal")
}

func TestAHandOverEndsEarlyOnlyIfCarriersComeStraightBack(t *testing.T) {
	lastsS := func(carriedS float64, passed bool) (nowS float64) {
		e := &estate{waiting: slices.Repeat([]bequest{{legacy: &attempt.Legacy{}}}, 10)}
		for !e.over(nowS) {
			next, found := e.take(nowS)
			require.True(t, found)
			if nowS += carriedS; e.over(nowS) {
				break
			}
			e.settle(nowS, next, passed, "")
		}
		return nowS
	}
	assert.InDelta(t, refusedS, lastsS(0.1, false), 0.2, "every other gate is stopping too")
	assert.InDelta(t, stalledS, lastsS(1, false), 1, "heirs are silent")
	assert.EqualValues(t, 50, lastsS(5, true), "answers are large")
}
