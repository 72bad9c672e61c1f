package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestAnEngineThatIsDownCountsAtWhatItMayDraw(t *testing.T) {
	const down = 10
	for name, c := range map[string]struct{ hung, sensed, busy bool }{
		"hung": {true, true, true}, "hung, with no sensor": {true, false, true}, "hung and idle": {true, true, false},
		"starting": {false, true, true}, "dead": {false, true, false}, "dead, with no sensor": {false, false, false},
	} {
		s := newSite()
		s.meter = func(float64) (float64, bool) { return 0, false }
		watts := s.profile.IdleW
		if c.busy {
			watts = s.profile.DecodeW(1)
		}
		s.amend = func(m int, state *report.Instance) {
			if m < down {
				*state = report.Instance{Hung: c.hung, ModelW: float32(s.profile.IdleW)}
			}
			if m < down && c.sensed {
				state.MeasuredW = float32(watts)
			}
		}
		s.run(20)
		assert.InDelta(t, s.trueKW()+down*(watts-s.profile.IdleW)/1000, s.last.Status.PowerKW, 1.5, name)
	}
}

func TestAGuessAtHungEnginesPadsNoBaseline(t *testing.T) {
	s := newSite()
	s.meter = func(float64) (float64, bool) { return 0, false }
	s.amend = func(m int, state *report.Instance) {
		if m < 10 {
			*state = report.Instance{Hung: true, ModelW: float32(s.profile.IdleW)}
		}
	}
	s.run(40)
	assert.InDelta(t, s.trueKW(), s.last.Status.BaselineKW, 1.5)
}
