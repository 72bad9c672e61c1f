package knownbug

import (
	"math"
	"strings"
	"sync"
	"testing"
)

// falseAlarm is the chance that a miss which is still at its measured rate passes its budget, once a change has shifted the seeds.
const falseAlarm = 0.001

// Rate is how often a statistical miss was measured to show: in so many runs of so many.
//
// Use it for a target that some seeds miss, since any change of timing moves such a miss to other seeds.
// Never use it for a lost, doubled, misrouted or out-of-place answer. No rate of those is acceptable.
type Rate struct{ Missed, Of int }

// Most is the budget for so many runs: the binomial quantile at 1-falseAlarm.
func (r Rate) Most(runs int) int {
	if r.Missed == r.Of {
		return runs
	}
	p := float64(r.Missed) / float64(r.Of)
	exactly := math.Pow(1-p, float64(runs))
	most := 0
	for more := 1 - exactly; more > falseAlarm && most < runs; more -= exactly {
		exactly *= float64(runs-most) / float64(most+1) * p / (1 - p)
		most++
	}
	return most
}

// Budget counts the runs of one test that had a statistical miss. Parallel subtests may share it.
type Budget struct {
	mu     sync.Mutex
	runs   int
	misses []string
}

// AtRate returns a budget that is judged once t and its subtests have ended. It fails t if more runs missed than the rate explains.
func AtRate(t testing.TB, id string, rate Rate) *Budget {
	t.Helper()
	b := &Budget{}
	t.Cleanup(func() {
		if len(b.misses) == 0 {
			return
		}
		tell, most := t.Logf, rate.Most(b.runs)
		if len(b.misses) > most {
			tell = t.Errorf
		}
		tell("known bug %s showed in %d of %d runs, and its budget is %d:\n%s", id, len(b.misses), b.runs, most, strings.Join(b.misses, "\n"))
	})
	return b
}

// Count adds one run. The description is shown if the run missed, so it should name the seed.
func (b *Budget) Count(missed bool, description string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.runs++
	if missed {
		b.misses = append(b.misses, description)
	}
}
