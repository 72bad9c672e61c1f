package virtual_test

import (
	"testing"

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
