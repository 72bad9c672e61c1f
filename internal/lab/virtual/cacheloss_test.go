//go:build long

package virtual_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// agentsBesideChat has contexts that take 4 s to read, on instances whose answers can wait for about one.
func agentsBesideChat(t *testing.T, seed uint64) *scenario.Scenario {
	s, err := scenario.Read(strings.NewReader(fmt.Sprintf(`
fleet: {large: 24, small: 0, routers: 2, machines: 24}
duration_s: 240
seed: %d
engines: {prefix_cache: true}
traffic:
  rate: 20
  classes: {large: 1, small: 0, flex: 0}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 200, sigma: 0.5, max: 1024}
extra_traffic:
  - name: agent
    rate: 2
    classes: {large: 1, small: 0, flex: 0}
    prompt_tokens: {mean: 50000, sigma: 0.3}
    output_tokens: {mean: 400, sigma: 0.8}
    sessions: {turns: 20, gap_s: 12, think_s: 5, later_tokens: {mean: 1000, sigma: 0.8}}
    tool_calls: {share: 0.8, tokens: 100}
`, seed)), ".")
	require.NoError(t, err)
	return s
}

// bystanders counts the late requests among those that never moved.
type bystanders struct {
	record.Tee
	starts map[uint64]int
	late   int
}

func (b *bystanders) Engine(e record.Engine) {
	if e.Step == record.Start {
		b.starts[e.RequestID]++
	}
}

func (b *bystanders) Request(r record.Request) {
	if b.starts[r.ID] == 1 && r.PaceS > fleet.DefaultClasses()[r.Class].FirstTokenS(r.PromptTokens) {
		b.late++
	}
}

func TestLongPromptsThatMissALostCacheMakeNobodyElseLate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		others := &bystanders{starts: map[uint64]int{}}
		report, err := virtual.Run(t.Context(), agentsBesideChat(t, 1+seed), virtual.Options{CachesLostAtS: []float64{100, 160}, Sink: others})
		require.NoError(t, err)
		assert.Zero(t, others.late)
		assert.Positive(t, report.Requests.Recovered)
		assert.Equal(t, report.Requests.Sent, report.Requests.Completed+report.Requests.Refused)
	}
}

func TestNoPromptIsTakenToMissACacheThatHoldsIt(t *testing.T) {
	t.Parallel()
	requests := play(t, agentsBesideChat(t, 1)).Requests
	assert.Zero(t, requests.Recovered)
	assert.Zero(t, requests.Late)
}

// repeatedText counts the clients that got any text twice.
type repeatedText struct {
	record.Tee
	count int
}

func (c *repeatedText) Request(r record.Request) {
	if r.Repeated > 0 || r.Restarts > 0 || r.Tokens > r.WantTokens {
		c.count++
	}
}

func TestABusyPoolThatLosesAllItsCachesMakesNobodyLate(t *testing.T) {
	t.Parallel()
	clients := new(repeatedText)
	report, err := virtual.Run(t.Context(), smallPoolAt(t, 8, 8, 1), virtual.Options{CachesLostAtS: []float64{100, 160}, Sink: clients})
	require.NoError(t, err)
	assert.Less(t, report.Requests.Late, 40, "over 50 are late if gates go on counting on their caches")
	// A prompt that misses its cache can move, and the scorer counts its two runs as doubled. Its client must still get one answer.
	tolerated{score.Late: 39, score.Moved: 90, score.Doubled: 90}.check(t, report.Violations)
	assert.EqualValues(t, countOf(score.Moved, report.Violations), report.Requests.Doubled)
	assert.Zero(t, clients.count)
	knownbug.Expect(t, "B4", func(t knownbug.T) { assert.Zero(t, report.Requests.Doubled) })
	knownbug.Sometimes(t, "B4", knownbug.Rate{Missed: 24, Of: 24}, func(seed uint64) bool {
		report, err := virtual.Run(t.Context(), smallPoolAt(t, 8, 8, seed), virtual.Options{CachesLostAtS: []float64{100, 160}})
		require.NoError(t, err)
		return report.Requests.Late > 0
	})
}
