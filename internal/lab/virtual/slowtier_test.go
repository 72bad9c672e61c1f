//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// loadsByPeriod sums the tokens that engines have loaded in each 20 s.
type loadsByPeriod struct {
	record.Tee
	tokens map[int]int
}

func (l *loadsByPeriod) Engine(line record.Engine) {
	l.tokens[int(line.AtS/20)*20] += line.LoadedTokens
}

// If no load is given up, about 200 requests are late. Those that began before the planner could tell still may be.
func TestATierThatSlowsInACutMakesFewLateAndIsUsedAgain(t *testing.T) {
	t.Parallel()
	s := load(t, "agents", 0.1)
	s.DurationS = 340
	s.Events = []scenario.Event{
		{AtS: 200, Curtail: &scenario.Command{CutKW: 150, ForS: 140}},
		{AtS: 240, SlowTier: scenario.Targets{"machines"}, Factor: 10, BackAfterS: 40},
	}
	loaded := &loadsByPeriod{tokens: map[int]int{}}
	report, err := virtual.Run(t.Context(), s, virtual.Options{StopAtEnd: true, Sink: loaded})
	require.NoError(t, err)
	assert.LessOrEqual(t, countOf(score.Late, report.Violations), 8.0)
	assert.Zero(t, countOf(score.Moved, report.Violations))
	assert.Greater(t, loaded.tokens[320], loaded.tokens[220]/2)
	assert.Greater(t, loaded.tokens[320], loaded.tokens[260])
}

// The links jam, the planner takes that for a slow tier, and gates give up the loads that would be late.
func TestToolCallsThatReturnTogetherRunNoPromptTwice(t *testing.T) {
	t.Parallel()
	s := load(t, "agents", 0.05)
	s.DurationS = 330
	s.Events = []scenario.Event{
		{AtS: 200, Curtail: &scenario.Command{CutKW: 40, ForS: 130}},
		{AtS: 240, Agents: &scenario.AgentsEvent{HangShare: 0.5, ForS: 60}},
	}
	report := playAgents(t, s)
	knownbug.Expect(t, "AG2", func(t knownbug.T) { assert.Zero(t, countOf(score.Moved, report.Violations)) })
	knownbug.Sometimes(t, "AG2", knownbug.Rate{Missed: 6, Of: 12}, func(seed uint64) bool {
		s.Seed = seed
		late := countOf(score.Late, playAgents(t, s).Violations)
		assert.LessOrEqual(t, late, 8.0)
		return late > 0
	})
}
