package knownbug

import (
	"os"
	"strconv"
	"testing"
)

const (
	// longestStreak bounds the runs that one check may take.
	longestStreak = 24
	// The seeds of checks and those of measurements are apart from each other, and from the seeds that tests have chosen.
	firstCheckedSeed, firstMeasuredSeed = 700_001, 800_001
)

// Sometimes checks a bug that shows on some seeds and not on others, against the rate that was measured for it.
// showsOn plays one seed. It should assert only what holds on every seed.
//
// It fails t if the bug has become the rule, or has gone: that is, if the first seeds all show it, or none does, for a streak that the
// rate gives by chance less than once in 2,000. It stops as soon as neither streak can happen, which takes a few runs on average.
// A rare bug cannot be shown to have gone in so few runs, and a common one cannot be shown to be the rule, so only the other end is checked.
//
// To measure a rate, set EBBGATE_MEASURE_RATE to a number of seeds, and run the test with -v.
func Sometimes(t testing.TB, id string, rate Rate, showsOn func(seed uint64) bool) {
	t.Helper()
	if seeds, _ := strconv.Atoi(os.Getenv("EBBGATE_MEASURE_RATE")); seeds > 0 {
		t.Logf("known bug %s has the rate %#v", id, measure(seeds, showsOn))
		return
	}
	ruleAfter, goneAfter := rate.unlikelyStreak(), Rate{Missed: rate.Of - rate.Missed, Of: rate.Of}.unlikelyStreak()
	if ruleAfter == 0 && goneAfter == 0 {
		t.Errorf("the rate of known bug %s rests on %d runs, which are too few for any check", id, rate.Of)
		return
	}
	shows, limit := showsOn(firstCheckedSeed), goneAfter
	if shows {
		limit = ruleAfter
	}
	streak := 1
	for streak < limit && showsOn(firstCheckedSeed+uint64(streak)) == shows {
		streak++
	}
	switch {
	case streak == limit && shows:
		t.Errorf("known bug %s showed on all %d seeds from %d, but had shown on only %d of %d", id, streak, firstCheckedSeed, rate.Missed, rate.Of)
	case streak == limit:
		t.Errorf("known bug %s showed on none of %d seeds from %d, but had shown on %d of %d: if it is fixed, make this an ordinary test, "+
			"and take it out of the known issues", id, streak, firstCheckedSeed, rate.Missed, rate.Of)
	default:
		t.Logf("known bug %s is still at its rate. It showed on seed %d: %t", id, firstCheckedSeed, shows)
	}
}

func measure(seeds int, showsOn func(seed uint64) bool) Rate {
	rate := Rate{Of: seeds}
	for seed := range uint64(seeds) {
		if showsOn(firstMeasuredSeed + seed) {
			rate.Missed++
		}
	}
	return rate
}

// unlikelyStreak is the fewest misses in a row that would be a false alarm at one end, or 0 if that is over longestStreak.
// The rate is itself uncertain, so each miss makes the next more likely, by Laplace's rule of succession.
func (r Rate) unlikelyStreak() int {
	chance := 1.0
	for streak := range longestStreak {
		chance *= float64(r.Missed+streak+1) / float64(r.Of+streak+2)
		if chance < falseAlarm/2 {
			return streak + 1
		}
	}
	return 0
}
