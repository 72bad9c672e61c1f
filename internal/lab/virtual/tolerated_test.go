//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// tolerated is how many violations of each kind a run's known bugs may cause. Any other kind fails the test.
// knownbug.Sometimes judges only how often a bug shows, so each use of it needs a bound on the size too.
// journal/bugs/CK2-checks-that-could-not-fail.md has the measurements.
type tolerated map[score.Kind]int

func (most tolerated) check(t *testing.T, violations []score.Finding) {
	t.Helper()
	for _, found := range violations {
		assert.LessOrEqual(t, found.Count, most[found.Kind], found.String())
	}
}

// checking returns a figure that also checks each report that it is taken from.
func (most tolerated) checking(t *testing.T, figure func(*score.Report) float64, bound float64) func(*score.Report) float64 {
	return func(report *score.Report) float64 {
		most.check(t, report.Violations)
		assert.LessOrEqual(t, figure(report), bound)
		return figure(report)
	}
}

// neverTolerated are the violations that fail every drill, whatever its test goes on to read of the report.
var neverTolerated = []score.Kind{score.Lost, score.Misrouted, score.OutOfPlace, score.RefusedButRun, score.CommandLost}

func checkNothingLost(t *testing.T, violations []score.Finding) {
	t.Helper()
	for _, found := range violations {
		assert.NotContains(t, neverTolerated, found.Kind, found.String())
	}
}
