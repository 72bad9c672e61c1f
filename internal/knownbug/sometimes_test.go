package knownbug_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestABugFailsItsTestOnceItIsTheRuleOrHasGone(t *testing.T) {
	t.Setenv("EBBGATE_MEASURE_RATE", "")
	for name, c := range map[string]struct {
		rate  knownbug.Rate
		shows bool
		runs  int
		want  string
	}{
		"rare, and now the rule":   {knownbug.Rate{Missed: 1, Of: 40}, true, 3, "showed on all 3 seeds"},
		"rare, and not seen":       {knownbug.Rate{Missed: 1, Of: 40}, false, 1, ""},
		"even, and now the rule":   {knownbug.Rate{Missed: 20, Of: 40}, true, 14, "showed on all 14 seeds"},
		"even, and now gone":       {knownbug.Rate{Missed: 20, Of: 40}, false, 14, "showed on none of 14 seeds"},
		"certain, and now gone":    {knownbug.Rate{Missed: 40, Of: 40}, false, 3, "showed on none of 3 seeds"},
		"certain, and still there": {knownbug.Rate{Missed: 40, Of: 40}, true, 1, ""},
		"hardly measured":          {knownbug.Rate{Missed: 1, Of: 2}, true, 0, "too few"},
	} {
		told, runs := &spy{TB: t}, 0
		knownbug.Sometimes(told, "X1", c.rate, func(uint64) bool {
			runs++
			return c.shows
		})
		assert.Equal(t, c.runs, runs, name)
		assert.Equal(t, c.want == "", told.errors == "", name)
		assert.Contains(t, told.errors, c.want, name)
	}
}

// Each trial draws a bug's true chance, measures it on 20 seeds as a person would, and then checks it on others.
func TestABugAtItsRateFailsItsTestLessThanOnceInAThousand(t *testing.T) {
	t.Setenv("EBBGATE_MEASURE_RATE", "")
	const trials = 200_000
	random, alarms, runs := rand.New(rand.NewPCG(1, 2)), 0, 0
	for range trials {
		chance, rate := random.Float64(), knownbug.Rate{Of: 20}
		for range rate.Of {
			if random.Float64() < chance {
				rate.Missed++
			}
		}
		told := &spy{TB: t}
		knownbug.Sometimes(told, "X1", rate, func(uint64) bool {
			runs++
			return random.Float64() < chance
		})
		if told.errors != "" {
			alarms++
		}
	}
	assert.Less(t, alarms, trials/1000)
	assert.Less(t, runs, 2*trials, "a check takes under two runs on average")
}

func TestARateIsMeasuredOnRequest(t *testing.T) {
	t.Setenv("EBBGATE_MEASURE_RATE", "12")
	told := &spy{TB: t}
	knownbug.Sometimes(told, "X1", knownbug.Rate{}, func(seed uint64) bool { return seed%4 == 0 })
	assert.Contains(t, told.logs, "Rate{Missed:3, Of:12}")
}
