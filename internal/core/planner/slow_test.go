package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestOnlyAMachineThatIsSlowForItsPoolIsNamed(t *testing.T) {
	s := newSite()
	run := func(usual, third, fifth float32) {
		s.amend = func(machine int, state *report.Instance) {
			state.Slowdown, state.Running = usual, append(state.Running, 0) // An engine is timed only while it works.
			if slowdown, differs := map[int]float32{3: third, 5: fifth}[machine]; differs {
				state.Slowdown = slowdown
			}
		}
		s.run(5)
	}
	run(1.5, 1.5, 1.8)
	assert.Empty(t, s.SlowMachines(), "the profile is wrong for all of them")
	run(1.5, 2.25, 4.5)
	slow := s.SlowMachines()
	require.Len(t, slow, 2)
	assert.Equal(t, []any{s.roster.Members[5].Name, 3.0, s.roster.Members[3].Name, 1.5}, []any{slow[0].Name, slow[0].Ratio, slow[1].Name, slow[1].Ratio})
	run(0.8, 1.1, 0.8)
	assert.Empty(t, s.SlowMachines(), "one that keeps to its profile is not slow beside faster ones")
}
