package planner

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
)

// The lanes may be half as slow again as this tail, so one that is too slow pads the baseline.
func TestUnderSpreadingNoAnswerMeetsAPromptThatItCouldNotWaitFor(t *testing.T) {
	_, large := plannerOfAgents()
	large.Gathers, large.FirstS, large.PerTokenS = true, 1, 0.05
	large.paces.spreading = forecast.Spreading{StepS: 0.018, PromptsPerS: 0.2}
	longestStallS := func(promptS float32, steps float64) float64 {
		large.paces.promptsS = []float32{promptS}
		stallsS := make([]float64, 1000)
		for at := range stallsS {
			stallsS[at] = large.paces.stalledS(large, steps, 0.05)
		}
		return slices.Max(stallsS)
	}
	assert.Zero(t, longestStallS(4, 20))
	assert.GreaterOrEqual(t, longestStallS(0.5, 20), 0.5)
	assert.GreaterOrEqual(t, longestStallS(4, 400), 4.0, "a long answer earns the time")
}
