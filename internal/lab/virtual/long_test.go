package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

func loadOpen(t *testing.T, name string, seed uint64) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("testdata/open/" + name + ".yaml")
	require.NoError(t, err)
	s.Seed = seed
	return s
}

// Ordinary requests go on arriving while the engines are overfull, and none of them is late.
func TestVeryLongAnswersThatAreEvictedEndWhole(t *testing.T) {
	t.Parallel()
	s := loadOpen(t, "very-long-answers", 3)
	s.DurationS = 1200
	report := play(t, s)
	for _, found := range report.Violations {
		assert.Equal(t, score.Late, found.Kind, found.Examples)
	}
	assert.LessOrEqual(t, report.Requests.Late, s.Events[0].Burst.Requests)
}

// Six instances have memory for all the answers, which are packed onto fewer. Reading one of them again takes about 5 s.
func TestEvictedAnswersMoveToInstancesWithRoom(t *testing.T) {
	t.Parallel()
	s, err := loadOpen(t, "very-long-answers", 1).Scaled(3)
	require.NoError(t, err)
	s.Events[0].Burst.Requests = 28
	report := play(t, s)
	for _, found := range report.Violations {
		assert.Equal(t, score.Late, found.Kind, found.Examples)
	}
	require.NotNil(t, report.Moves)
	assert.Equal(t, report.Requests.Late, report.Moves.Answers, "each that is late has moved")
	assert.Less(t, report.Moves.WorstGapS, 10.0)
}

func TestTenTimesLongerAnswersAreRefusedOnceTheyFailToEnd(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ scale, rate float64 }{{1, 20}, {5, 30}, {1, 35}, {5, 45}} {
		s := loadOpen(t, "tenfold-overload", 1)
		s.Events[0].Traffic.Rate = &c.rate
		s, err := s.Scaled(c.scale)
		require.NoError(t, err)
		report := play(t, s)
		assert.True(t, report.Passed, report.Summary())
	}
}
