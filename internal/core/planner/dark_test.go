package planner_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestSecondsInWhichMachinesHadNoPowerLowerABaseline(t *testing.T) {
	const dark, darkS = machines / 2, 15
	s := newSite()
	s.Planner, s.perTick = newPlanner(s.roster), 0
	s.run(60)
	litKW, working := s.trueKW(), s.meter
	for m := range dark {
		s.silent[m] = true
	}
	s.run(2) // the meter's delay
	s.meter = func(kw float64) (float64, bool) { return working(kw / 2) }
	s.run(darkS - 2)
	clear(s.silent)
	s.run(2)
	s.meter = working
	s.run(8)
	kw, _ := s.BaselineKW(s.nowS, plan.DefaultBaselineS)
	meanKW := litKW * (1 - 0.5*darkS/plan.DefaultBaselineS)
	assert.LessOrEqual(t, kw, meanKW)
	assert.Greater(t, kw, 0.85*meanKW, "the seconds before a step down count at its level")
}

func TestSecondsInWhichTheControllersHadNoPowerEitherLowerABaseline(t *testing.T) {
	for name, c := range map[string]struct {
		dark           int
		darkS, windowS float64
	}{
		"the whole site":       {machines, 15, plan.DefaultBaselineS},
		"half of it":           {machines / 2, 15, plan.DefaultBaselineS},
		"a long window":        {machines, 200, 300},
		"only processes start": {0, 15, plan.DefaultBaselineS},
	} {
		s := newSite()
		s.Planner, s.perTick, s.bootS = newPlanner(s.roster), 0, map[int]float64{}
		s.run(10 + c.windowS)
		litKW := s.trueKW()
		s.outage(func() {
			s.run(c.darkS)
			s.held, s.reporters = plan.Held{}, [machines]report.Reporter{}
			for m := range c.dark {
				s.bootS[m] = s.nowS
			}
			s.run(2)
		})
		meanKW := litKW * (1 - float64(c.dark)/machines*c.darkS/c.windowS)
		for range 2 { // the second leader has only the first one's word
			s.run(3)
			kw, _ := s.BaselineKW(s.nowS, c.windowS)
			assert.InDelta(t, meanKW, kw, 0.02*litKW, name)
			s.succeed()
		}
		s.run(c.windowS)
		kw, _ := s.BaselineKW(s.nowS, c.windowS)
		assert.InDelta(t, litKW, kw, 0.02*litKW, "%s: those seconds have left the window", name)
	}
}

func TestALongOutageLeavesNoStaleCoolingOrFloorInABaseline(t *testing.T) {
	const coolingShare, coolingLagS, downS, waitedS = 0.2, 120, 90, 50
	for name, c := range map[string]struct{ ledForS, otherKW float64 }{
		"cooling fades":          {60, 0},
		"a new site":             {25, 0},
		"other load goes unseen": {60, 2},
	} {
		s := newSite()
		s.configure(model.Site{CoolingShare: coolingShare, MeterDelayS: 2})
		idleKW := machines * s.profile.IdleW / 1000
		workKW, stoppedS := s.trueKW()-idleKW, s.nowS+c.ledForS
		coolingKW := func(atS float64) float64 {
			return coolingShare * (idleKW + workKW*math.Exp(-max(atS-stoppedS, 0)/coolingLagS))
		}
		otherKW := c.otherKW
		s.meter = func(kw float64) (float64, bool) { return kw + coolingKW(s.nowS-2) + otherKW + 1e-6*s.nowS, true }
		s.run(c.ledForS)
		memory := s.Memory()
		s.leaderless, s.perTick, otherKW = true, 0, 0
		clear(s.ages)
		s.run(downS)
		s.leaderless, s.held, s.reporters = false, plan.Held{}, [machines]report.Reporter{}
		s.configure(model.Site{CoolingShare: coolingShare, MeterDelayS: 2})
		s.Restore(memory.AtS, memory)
		s.run(4)
		kw, _ := s.BaselineKW(s.nowS-waitedS, plan.DefaultBaselineS)
		assert.InDelta(t, idleKW+coolingKW(s.nowS-waitedS-plan.DefaultBaselineS/2), kw, 0.4, name)
	}
}
