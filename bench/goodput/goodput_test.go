package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// A request is about 440 new tokens at 0.07 ms, and 150 steps at 0.075 ms and 4,200 tokens of memory: 57 ms.
// A step has 67% of its 50 ms to give. Each unshared opening adds 28 ms to a mean request.
func TestTheRooflineAgreesWithArithmetic(t *testing.T) {
	for unshared, want := range map[bool]float64{false: 0.672 / 0.057, true: 0.672 / 0.085} {
		got, err := (&workload{unshared: unshared}).roofline()
		require.NoError(t, err)
		assert.InEpsilon(t, want, got, 0.03)
	}
}

func TestARunThatIsLateFromItsRampOnMissesAllAndNoMore(t *testing.T) {
	r := row{rateEach: 1, reports: []*score.Report{{Requests: score.Requests{Sent: 1300, Completed: 1300, Late: 1100}}}}
	_, worst := r.missed(&workload{instances: 10, holdS: 100})
	assert.InDelta(t, 1, worst, 0)
}

func TestGoodputEndsAtTheFirstRateThatMissesTooMany(t *testing.T) {
	load := &workload{instances: 10, holdS: 100}
	rows := newRows([]string{ebbgate}, []float64{3, 1, 2, 4}, 1)
	for at, n := range []score.Requests{
		{Sent: 1000, Completed: 1000},
		{Sent: 2000, Completed: 1990, Refused: 5, Failed: 5, Late: 14, LateAndBroken: 5},
		{Sent: 3000, Completed: 2980, Refused: 10, Failed: 10, Late: 11},
		{Sent: 4000, Completed: 4000},
	} {
		rows[at].reports[0] = &score.Report{Requests: n}
	}
	var text strings.Builder
	require.NoError(t, printTable(&text, load, rows, 5))
	assert.Contains(t, text.String(), "Goodput of ebbgate, among these rates: 2\n")
}
