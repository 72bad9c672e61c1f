package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/plan"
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
