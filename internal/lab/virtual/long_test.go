//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

func loadOpen(t *testing.T, name string, seed uint64) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("testdata/open/" + name + ".yaml")
	require.NoError(t, err)
	s.Seed = seed
	return s
}

// engineLogs has the engines' lines for each request, in order.
type engineLogs struct {
	record.Tee
	lines map[uint64][]record.Engine
}

func (l *engineLogs) Engine(line record.Engine) {
	l.lines[line.RequestID] = append(l.lines[line.RequestID], line)
}

// requireMovesOnlyAfterEvictions requires that an answer starts again only once its engine has given it up while it was evicted.
// It must then go on from further than before, or it would be passed around with no progress. It returns the number of such moves.
func (l *engineLogs) requireMovesOnlyAfterEvictions(t *testing.T) (moves int) {
	t.Helper()
	for id, lines := range l.lines {
		require.Zero(t, len(lines)%2, "request %d: %+v", id, lines)
		for at := 0; at < len(lines); at += 2 {
			start, end := lines[at], lines[at+1]
			require.Equal(t, record.Start, start.Step, "request %d: %+v", id, lines)
			require.Equal(t, start.Instance, end.Instance, "request %d: %+v", id, lines)
			if at == len(lines)-2 {
				require.Equal(t, record.End, end.Step, "request %d: %+v", id, lines)
				break
			}
			require.True(t, end.Step == record.Abort && end.Evicted, "request %d: %+v", id, lines)
			require.Greater(t, lines[at+2].PrefixTokens, start.PrefixTokens, "request %d: %+v", id, lines)
			moves++
		}
	}
	return moves
}

// Ordinary requests go on arriving while the engines are overfull, and none of them is late.
func TestVeryLongAnswersThatAreEvictedRunOnceAndEndWhole(t *testing.T) {
	t.Parallel()
	s := loadOpen(t, "very-long-answers", 3)
	s.DurationS = 1200
	logs := &engineLogs{lines: map[uint64][]record.Engine{}}
	report, err := virtual.Run(t.Context(), s, virtual.Options{Sink: logs})
	require.NoError(t, err)
	for _, found := range report.Violations {
		assert.Equal(t, score.Late, found.Kind, found.Examples)
	}
	longAnswers := s.Events[0].Burst.Requests
	assert.LessOrEqual(t, report.Requests.Late, longAnswers)
	assert.Len(t, logs.lines, report.Requests.Completed)
	moves := logs.requireMovesOnlyAfterEvictions(t)
	assert.Positive(t, moves)
	assert.LessOrEqual(t, moves, longAnswers*3/2) // six seeds have 30 to 35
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
