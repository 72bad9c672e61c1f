//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// tenant is an API key that sends large requests steadily.
type tenant struct {
	key  string
	rank uint8
	perS int
}

// The overload has settled from settledS, and ends at sharedS.
const settledS, sharedS = 35, 60

// admissions counts each tenant's requests, which it tells apart by their prompts' length.
type admissions struct {
	record.Tee
	promptTokens   int
	sent, admitted [8]float64
	// everRefused counts from the start.
	everRefused [8]int
}

func (a *admissions) Request(r record.Request) {
	at := r.PromptTokens - a.promptTokens
	if r.Class != larkspur.ClassLarge {
		return
	}
	if r.Outcome == record.Refused {
		a.everRefused[at]++
	}
	if r.SentS < settledS {
		return
	}
	a.sent[at]++
	if r.Outcome == record.Completed {
		a.admitted[at]++
	}
}

func (a *admissions) share(at int) float64 { return a.admitted[at] / a.sent[at] }

// share plays the tenants on so many large instances.
func share(t *testing.T, instances, promptTokens int, answers scenario.Burst, tenants ...tenant) *admissions {
	counts, report := playTenants(t, instances, promptTokens, answers, tenants...)
	assert.True(t, report.Passed, report.Summary())
	return counts
}

func emptyLargePool(t *testing.T, instances int) *scenario.Scenario {
	s := load(t, "overload", float64(instances)/1000)
	s.DurationS, s.Traffic.Rate, s.Traffic.Classes = sharedS, 1, &scenario.Classes{Small: 1}
	return s
}

// playTenants takes the answers' lengths and cap from a burst.
func playTenants(t *testing.T, instances, promptTokens int, answers scenario.Burst, tenants ...tenant) (*admissions, *score.Report) {
	return playTenantsOn(t, emptyLargePool(t, instances), promptTokens, answers, tenants...)
}

func playTenantsOn(t *testing.T, s *scenario.Scenario, promptTokens int, answers scenario.Burst, tenants ...tenant) (*admissions, *score.Report) {
	counts, ranks := &admissions{promptTokens: promptTokens}, map[string]uint8{}
	for at, tenant := range tenants {
		ranks[tenant.key] = tenant.rank
		s.Events = append(s.Events, scenario.Event{AtS: 0.01 * float64(at), Burst: &scenario.Burst{
			Requests: tenant.perS * (sharedS - 1), OverS: sharedS - 1, Class: new(larkspur.ClassLarge), Key: tenant.key,
			PromptTokens: scenario.Lognormal{Mean: float64(promptTokens + at)},
			OutputTokens: answers.OutputTokens, MaxTokens: answers.MaxTokens,
		}})
	}
	report, err := virtual.Run(t.Context(), s, virtual.Options{Ranks: ranks, Sink: counts})
	require.NoError(t, err)
	t.Logf("admitted %v of %v, and refused %v from the start",
		counts.admitted[:len(tenants)], counts.sent[:len(tenants)], counts.everRefused[:len(tenants)])
	return counts, report
}

func TestAnOverloadRefusesTheLowestPriorityAndTheHeaviestKeysFirst(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		instances, promptTokens int
		outputTokens            float64
		// capacity is about how many requests the pool serves each second.
		capacity int
	}{
		"limited by its steps":   {6, 600, 400, 50},
		"limited by its prompts": {6, 4000, 30, 20},
		"limited by its memory":  {30, 12000, 900, 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			answers := scenario.Burst{OutputTokens: scenario.Lognormal{Mean: c.outputTokens, Sigma: 0.5, Max: 1024}}
			play := func(tenants ...tenant) *admissions {
				return share(t, c.instances, c.promptTokens, answers, tenants...)
			}
			tenth, whole := max(c.capacity/10, 1), c.capacity
			alone := play(tenant{perS: 3 * whole}).admitted[0]

			ranked := play(tenant{"chat", 0, whole / 2}, tenant{"batch", 1, 3 * whole})
			assert.Greater(t, ranked.share(0), 0.97)
			assert.Greater(t, ranked.admitted[0]+ranked.admitted[1], 0.9*alone)

			playEquals := func(seed uint64) (*admissions, *score.Report) {
				s := emptyLargePool(t, c.instances)
				s.Seed = seed
				return playTenantsOn(t, s, c.promptTokens, answers, tenant{"light", 0, tenth}, tenant{"heavy", 0, whole}, tenant{"heavier", 0, 3 * whole})
			}
			var heavy, heavier float64 // one run admits so few that these can differ by a quarter by chance
			allNeedless := 0
			for seed := range uint64(3) {
				equal, report := playEquals(1 + seed)
				if needless := report.Requests.RefusedNeedlessly; needless > 0 && name == "limited by its steps" {
					allNeedless += needless
					tolerated{score.NeedlessRefusal: 200}.check(t, report.Violations)
					assert.Empty(t, report.Misses)
				} else {
					assert.True(t, report.Passed, report.Summary())
				}
				assert.Greater(t, equal.share(0), 0.9)
				assert.Greater(t, equal.admitted[0]+equal.admitted[1]+equal.admitted[2], 0.9*alone)
				heavy, heavier = heavy+equal.admitted[1], heavier+equal.admitted[2]
			}
			assert.InEpsilon(t, heavy, heavier, 0.2)
			assert.LessOrEqual(t, allNeedless, 200)
			if name == "limited by its steps" {
				knownbug.Sometimes(t, "T3", knownbug.Rate{Missed: 8, Of: 24}, func(seed uint64) bool {
					_, report := playEquals(seed)
					return report.Requests.RefusedNeedlessly > 0
				})
			}
		})
	}
}

func exactly(tokens int) scenario.Burst {
	return scenario.Burst{OutputTokens: scenario.Lognormal{Mean: float64(tokens)}, MaxTokens: tokens}
}

// Answers of one length fill six instances together, and no room comes free until they all end.
func TestTheHighestPriorityIsServedWhileAnswersEndInWaves(t *testing.T) {
	t.Parallel()
	const capacity = 106
	counts, report := playTenants(t, 6, 20, exactly(400), threeKeys(capacity)...)
	assert.Zero(t, counts.everRefused[0], "even in the first wave")
	assert.Greater(t, counts.share(1), 0.75)
	assert.Greater(t, counts.admitted[0]+counts.admitted[1]+counts.admitted[2], 0.75*capacity*(sharedS-settledS))
	assert.Zero(t, report.Requests.Late)
}

func TestKeepingRoomForAKeyRefusesNobodyAsAWaveEnds(t *testing.T) {
	t.Parallel()
	const capacity = 323
	_, report := playTenants(t, 6, 50, exactly(100), threeKeys(capacity)...)
	assert.Zero(t, report.Requests.RefusedNeedlessly)
}

func TestNoRefusalCrossesTheEndOfAWave(t *testing.T) {
	t.Parallel()
	const capacity = 350
	for promptTokens, tokens := range map[int]int{40: 90, 44: 80} {
		_, report := playTenants(t, 6, promptTokens, exactly(tokens), threeKeys(capacity)...)
		assert.Zero(t, report.Requests.RefusedNeedlessly)
	}
}

// threeKeys ask for a sixth, a third and three times what the pool serves each second.
func threeKeys(capacity int) []tenant {
	return []tenant{{"high", 0, capacity / 6}, {"normal", 1, capacity / 3}, {"low", 2, 3 * capacity}}
}

func TestTheHighestPriorityIsServedByAPoolThatEndsFewAnswers(t *testing.T) {
	t.Parallel()
	answers := scenario.Burst{OutputTokens: scenario.Lognormal{Mean: 900, Sigma: 0.5, Max: 1024}}
	for instances, promptTokens := range map[int]int{3: 8000, 6: 12_000} {
		counts := share(t, instances, promptTokens, answers, tenant{"high", 0, 2}, tenant{"low", 1, 12})
		assert.Equal(t, counts.sent[0], counts.admitted[0])
	}
}

// A small pool keeps places, and time, for a lost machine's answers. The lower keys must leave the highest its part of what remains.
func TestTheHighestPriorityIsServedBesideAWaveOfLongAnswers(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ instances, promptTokens, outputTokens, capacity int }{
		"answers grow into that time":     {6, 20, 900, 48},
		"a quarter of the places is kept": {4, 20, 900, 32},
		"that time is the first limit":    {6, 300, 700, 48},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			counts := share(t, c.instances, c.promptTokens, exactly(c.outputTokens), threeKeys(c.capacity)...)
			assert.Zero(t, counts.everRefused[0])
		})
	}
}

// Until the first of them end, all keys' answers might overfill their engines, and none is taken on trust.
func TestTheHighestPriorityIsServedBesideANewKeysWaveWithNoCap(t *testing.T) {
	t.Parallel()
	counts, _ := playTenants(t, 6, 20, scenario.Burst{OutputTokens: scenario.Lognormal{Mean: 400}}, threeKeys(106)...)
	knownbug.Expect(t, "T5", func(t knownbug.T) { assert.Zero(t, counts.everRefused[0]) })
}

func TestTheHighestPriorityIsServedBesideAWaveThoughItAsksInSpurts(t *testing.T) {
	t.Parallel()
	s, counts := emptyLargePool(t, 6), &admissions{promptTokens: 100}
	ranks := map[string]uint8{"high": 0, "low": 1}
	send := func(key string, perS, atS, forS int) {
		burst := exactly(600)
		burst.Requests, burst.OverS, burst.Class, burst.Key = perS*forS, float64(forS), new(larkspur.ClassLarge), key
		burst.PromptTokens.Mean = float64(counts.promptTokens + int(ranks[key]))
		s.Events = append(s.Events, scenario.Event{AtS: float64(atS), Burst: &burst})
	}
	send("low", 200, 0, sharedS-1)
	for atS := 0; atS < sharedS; atS += 6 {
		send("high", 30, atS, 2)
	}
	_, err := virtual.Run(t.Context(), s, virtual.Options{Ranks: ranks, Sink: counts})
	require.NoError(t, err)
	knownbug.Expect(t, "T5", func(t knownbug.T) { assert.Zero(t, counts.everRefused[0]) })
}
