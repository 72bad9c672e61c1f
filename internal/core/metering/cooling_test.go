package metering

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestALeaderWithNoMemoryCountsTheCoolingThatIsStillToFall(t *testing.T) {
	for _, c := range []struct {
		afterS  float64
		unheard bool
	}{{12, false}, {12, true}, {60, false}, {60, true}, {900, false}} {
		s := newSite(nil)
		s.command()
		cut := &plan.Order{CommandID: "cut", StartS: s.nowS, EndS: s.nowS + 3600, BaselineKW: s.baselineKW, CutKW: cutKW, FreshBaseline: true}
		cut.Makeup = s.Makeup(s.nowS, plan.DefaultBaselineS)
		s.follow(cut, c.afterS)
		nowS, watts := s.nowS, 1000*s.acceleratorKW
		s.Estimator = New(model.DefaultSite())
		s.FollowBaselines(cut)
		s.Advance(nowS, tickS, Draw{Accelerators: 8000, AcceleratorW: watts, RecentW: watts, Guessed: c.unheard}, nil, true)
		s.follow(cut, 240)
		assert.InDelta(t, s.trueCutKW(), cut.BaselineKW-s.NowKW(), 0.03*cutKW, c)
	}
}
