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

// Their loads would jam the links. If the planner took that for a slow tier, gates would give up the loads and start them again.
func TestToolCallsThatReturnTogetherRunNoPromptTwice(t *testing.T) {
	t.Parallel()
	s := load(t, "agents", 0.05)
	s.DurationS = 330
	s.Events = []scenario.Event{
		{AtS: 200, Curtail: &scenario.Command{CutKW: 40, ForS: 130}},
		{AtS: 240, Agents: &scenario.AgentsEvent{HangShare: 0.5, ForS: 60}},
	}
	for seed := range uint64(3) {
		s.Seed = seed + 1
		report := playAgents(t, s)
		assert.Zero(t, countOf(score.Moved, report.Violations), "seed %d", s.Seed)
		assert.Zero(t, report.Requests.Late, "seed %d", s.Seed)
		assert.Zero(t, report.Requests.Refused, "seed %d", s.Seed)
	}
}
