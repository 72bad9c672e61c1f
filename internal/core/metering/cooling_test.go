package metering

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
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

// startIdle lets the estimator settle on an idle site. Traffic then builds up over a few seconds, and stays for a minute.
// The plant follows it with a lag, and otherKW comes on with it.
func startIdle(lagS, otherKW float64) *site {
	s := newSite(func(s *site) { s.acceleratorKW = 1000 })
	s.otherKW = otherKW
	for range int(60 / tickS) {
		numeric.Approach(&s.acceleratorKW, 3400, tickS, 4)
		if lagS < model.DefaultSite().CoolingLagS {
			numeric.Approach(&s.coolingKW, s.coolingShare*s.trueITKW(), tickS, lagS)
		}
		s.run(tickS)
	}
	return s
}

func TestACutAfterAnIdleStartIsNoDeeperThanAskedHoweverSoonCoolingFollowed(t *testing.T) {
	for _, lagS := range []float64{0, 5, 120} {
		s := startIdle(lagS, 0)
		assert.Empty(t, s.warnings(), "lag of %g s", lagS)
		s.command()
		s.run(150)
		assert.InDelta(t, cutKW, s.trueCutKW(), 0.04*cutKW, "lag of %g s", lagS)
		assert.InDelta(t, s.trueCutKW(), s.proven().ProvenKW, 0.04*cutKW, "lag of %g s", lagS)
	}
}

func TestOtherLoadThatComesOnWithTheTrafficDoesNotPassForACut(t *testing.T) {
	s := startIdle(120, 300)
	s.command()
	s.run(150)
	assert.Greater(t, s.trueCutKW(), 0.97*cutKW)
	assert.Less(t, s.overclaimKW, 0.05*cutKW)
}
