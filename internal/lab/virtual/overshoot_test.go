//go:build long

package virtual_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

func countOf(kind score.Kind, findings []score.Finding) float64 {
	for _, finding := range findings {
		if finding.Kind == kind {
			return float64(finding.Count)
		}
	}
	return 0
}

func TestASmallCutIsSteady(t *testing.T) {
	unsteadyS := func(r *score.Report) float64 { return countOf(score.NotSteady, r.Misses) }
	expectBreach(t, "X1004", "small-cut", unsteadyS, 0)
}

// A small site shows in ten minutes what a large one does in hours.
func TestALongHoldIsNeverTooDeep(t *testing.T) {
	t.Parallel()
	const scale, cutKW, forS = 0.03, 24.0, 600
	s := load(t, "day/long-reasoning", scale)
	s.Events[0].AtS, s.Events[0].Curtail.CutKW, s.Events[0].Curtail.ForS, s.DurationS = 120, cutKW, forS, 120+forS
	cut := playSoundly(t, s).Commands[0]
	assert.Less(t, cut.MeanKW, 1.25*cutKW)
	assert.Less(t, cut.PeakKW, 1.75*cutKW)
	knownbug.Sometimes(t, "X1004", knownbug.Rate{Missed: 24, Of: 24}, func(seed uint64) bool {
		s.Seed = seed
		return play(t, s).Commands[0].PeakKW > cutKW+max(0.05*cutKW, 35*math.Sqrt(scale))
	})
}
