package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestStatusAllowsForWhatStartingGatesAreAboutToDraw(t *testing.T) {
	for restarted, holds := range map[int]bool{1: true, 6 * machines / 10: false} {
		s := newSite()
		s.command(40, 600)
		s.run(35)
		for m := range restarted {
			s.silent[m] = true
		}
		s.run(6)
		s.amend = func(m int, state *report.Instance) { state.Up = m >= restarted }
		for m := range restarted {
			s.silent[m] = false
		}
		s.run(0.4)
		assert.LessOrEqual(t, s.last.Status.DeliveredKW, 40.0, restarted)
		assert.Equal(t, holds, s.last.Status.State == planner.Holding, restarted)
		s.amend = nil
		s.run(30)
		assert.Equal(t, planner.Holding, s.last.Status.State, restarted)
	}
}
