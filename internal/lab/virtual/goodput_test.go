//go:build long

package virtual_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	gatereport "github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/rival"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// conversationsAt is the built-in scenario at so many requests a second for each instance. The engines could do 11.7.
func conversationsAt(t *testing.T, rateEach float64) *scenario.Scenario {
	s := load(t, "conversations", 1)
	*s.Events[0].Traffic.Rate = rateEach * float64(s.Fleet.Large)
	return s
}

func playRival(t *testing.T, s *scenario.Scenario, name string) *score.Report {
	policy, err := rival.Named(name)
	require.NoError(t, err)
	report, err := virtual.Run(t.Context(), s, virtual.Options{Policy: policy})
	require.NoError(t, err)
	return report
}

func TestConversationsAreServedAtARateThatMakesAConsistentHashLate(t *testing.T) {
	t.Parallel()
	ours := play(t, conversationsAt(t, 9)).Requests
	assert.Zero(t, ours.Late)
	assert.Less(t, ours.Refused, ours.Sent/200)
	hashed := playRival(t, conversationsAt(t, 9), rival.Hashed).Requests
	assert.Greater(t, hashed.Late, hashed.Sent/100)
}

func TestCacheHitsSurviveAnOverloadOfConversations(t *testing.T) {
	t.Parallel()
	calm, overloaded := play(t, conversationsAt(t, 8)), play(t, conversationsAt(t, 13))
	assert.True(t, overloaded.Passed, overloaded.Summary())
	assert.Greater(t, overloaded.Cache.Before.ReusedShare, calm.Cache.Before.ReusedShare-0.07)
	assert.Greater(t, overloaded.Requests.Completed, calm.Requests.Completed*6/5)
}

func TestAFullPoolOfConversationsIsInTimeThroughALoss(t *testing.T) {
	t.Parallel()
	s := conversationsAt(t, 11)
	s.Events = append(s.Events,
		scenario.Event{AtS: 80, Kill: scenario.Targets{"instance/large/1"}, BackAfterS: 4},
		scenario.Event{AtS: 110, Pause: scenario.Targets{"instance/large/2"}, BackAfterS: 4},
		scenario.Event{AtS: 140, Pause: scenario.Targets{"machine/3"}, BackAfterS: 4})
	require.NoError(t, s.Complete())
	report := play(t, s)
	assert.True(t, report.Passed, report.Summary())
	assert.Greater(t, report.Requests.Recovered, 100)
}

func smallPoolAt(t *testing.T, instances int, rateEach float64, seed uint64) *scenario.Scenario {
	s, rate := load(t, "conversations", 1), rateEach*float64(instances)
	s.Fleet.Large, s.Fleet.Machines, s.Seed = instances, instances, seed
	s.Traffic.Rate, *s.Events[0].Traffic.Rate = rate/4, rate
	require.NoError(t, s.Complete())
	return s
}

func TestSmallPoolsMissFewerConversationsThanAConsistentHashAtItsLimit(t *testing.T) {
	t.Parallel()
	for _, instances := range []int{4, 8} {
		var refused, lateIfHashed int
		for seed := range uint64(3) {
			ours := play(t, smallPoolAt(t, instances, 8.6, 1+seed)).Requests
			assert.Zero(t, ours.Late)
			refused += ours.Refused
			lateIfHashed += playRival(t, smallPoolAt(t, instances, 8.6, 1+seed), rival.Hashed).Requests.Late
		}
		assert.Less(t, refused, lateIfHashed, "%d instances", instances)
	}
}

// The other instances need all of the recovery gap for reading, so no moved answer may wait its turn.
func TestASmallBusyPoolIsInTimeThroughHangs(t *testing.T) {
	t.Parallel()
	s := smallPoolAt(t, 8, 8.5, 1)
	for i, target := range []string{"instance/large/0", "machine/1", "instance/large/2", "instance/large/3", "machine/4", "instance/large/5"} {
		s.Events = append(s.Events, scenario.Event{AtS: float64(70 + 19*i), Pause: scenario.Targets{target}, BackAfterS: 4})
	}
	require.NoError(t, s.Complete())
	report := play(t, s)
	assert.True(t, report.Passed, report.Summary())
	assert.Greater(t, report.Requests.Recovered, 200)
}

func TestABusyPoolIsAsFastAsSpreadingWhileItsTrafficIsNew(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{100, 140} {
		s, err := scenario.Read(strings.NewReader(fmt.Sprintf(`
fleet: {large: 16, small: 0, routers: 2, machines: 16}
duration_s: 25
traffic:
  rate: %d
  classes: {large: 1, small: 0, flex: 0}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 200, sigma: 0.5, max: 1024}
  max_tokens: 1024
`, rate)), ".")
		require.NoError(t, err)
		medianS := func(report *score.Report) float64 { return report.Latency.Before[larkspur.Large].PerTokenS.P50 }
		assert.Less(t, medianS(play(t, s)), 1.1*medianS(playRival(t, s, rival.Spread)), "%d a second", rate)
	}
}

// manySystemPrompts has lone requests on 200 system prompts of 4,000 tokens, of which the nth is 1/n as popular as the first.
func manySystemPrompts(t *testing.T, rateEach float64) *scenario.Scenario {
	s := conversationsAt(t, rateEach)
	s.Traffic.Sessions, s.Traffic.PromptTokens.Mean, s.Traffic.SystemPrompts = nil, 300, &scenario.SystemPrompts{Tokens: 4000}
	for n := range 200 {
		s.Traffic.SystemPrompts.Weights = append(s.Traffic.SystemPrompts.Weights, 1/float64(n+1))
	}
	require.NoError(t, s.Complete())
	return s
}

// Placed by load alone, a fifth of these are refused.
func TestRequestsGoWhereTheirSystemPromptIsCached(t *testing.T) {
	t.Parallel()
	requests := play(t, manySystemPrompts(t, 8.5)).Requests
	assert.Zero(t, requests.Late)
	assert.Less(t, requests.Refused, requests.Sent/100)
}

// If answers may take all of the cache's memory, the pool finishes a third fewer at the higher rate.
func TestAnOverloadDoesNotPushSystemPromptsOutOfTheCache(t *testing.T) {
	t.Parallel()
	assert.Greater(t, play(t, manySystemPrompts(t, 12)).Requests.Completed, play(t, manySystemPrompts(t, 9.5)).Requests.Completed)
}

// Spreading leaves the most prompts there.
func TestAnOverloadOfPromptsAtTheEdgeOfTheCacheMakesNobodyLate(t *testing.T) {
	t.Parallel()
	for _, report := range []*score.Report{play(t, manySystemPrompts(t, 12)), playRival(t, manySystemPrompts(t, 8), rival.Spread)} {
		require.Positive(t, report.Requests.Refused)
		assert.True(t, report.Passed, report.Summary())
	}
}

// speeds has what gates reported of their engines' speeds, once the pool was full.
type speeds struct {
	*admit.Account
	slowdowns *[]float32
}

func (s *speeds) ReportInto(nowS float64, state *gatereport.Instance) {
	s.Account.ReportInto(nowS, state)
	if nowS > 70 {
		*s.slowdowns = append(*s.slowdowns, state.Slowdown)
	}
}

func TestCacheHitsDoNotPassForFastEngines(t *testing.T) {
	t.Parallel()
	var slowdowns []float32
	policy := virtual.Policy{NewAccount: func(in plan.Instance, classes fleet.Classes) virtual.Account {
		return &speeds{admit.New(in.Profile, in.Pool, classes), &slowdowns}
	}}
	_, err := virtual.Run(t.Context(), conversationsAt(t, 11), virtual.Options{Policy: policy})
	require.NoError(t, err)
	slices.Sort(slowdowns)
	assert.InDelta(t, 1, slowdowns[len(slowdowns)/2], 0.05, "every engine is within 5% of its profile")
}
