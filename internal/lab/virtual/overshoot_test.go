package virtual_test

import (
	"testing"

	"github.com/ebbgate/ebbgate/internal/lab/score"
)

func unsteadySeconds(r *score.Report) float64 {
	for _, miss := range r.Misses {
		if miss.Kind == score.NotSteady {
			return float64(miss.Count)
		}
	}
	return 0
}

func TestASmallCutIsSteady(t *testing.T) {
	expectBreach(t, "X1004", "small-cut", unsteadySeconds, 0)
}
