//go:build long

package virtual_test

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

const (
	halvedFleet     = "faults/production-with-faults at 0.02"
	lostControllers = "faults/gates-without-controllers"
	hugePrompts     = "workloads/mooncake"
)

// shippedRun is one seed of a shipped scenario.
type shippedRun struct {
	scenario string
	seed     uint64
	report   *score.Report
}

// chanceMiss is a small miss of a target that a few seeds have, and the known issue that causes it.
type chanceMiss struct {
	id string
	// runs had it, of measuredRuns.
	runs   int
	covers func(shippedRun, score.Finding) bool
}

// measuredRuns is six seeds of every shipped scenario.
const measuredRuns = 636

// chanceMisses each have a budget. Any finding that none of them covers fails its run at once.
// If a budget is passed, trace the misses: do not raise a rate to fit them.
var chanceMisses = []chanceMiss{
	{"C5 (a promise too low)", 1, func(_ shippedRun, f score.Finding) bool {
		return f.Kind == score.Dishonest && ratiosWithin(f, promisedAndTrue, 0.8, 1)
	}},
	{"C5 (a promise too high)", 4, func(run shippedRun, f score.Finding) bool {
		if f.Kind != score.Dishonest {
			return false
		}
		switch run.scenario {
		case "production", halvedFleet:
			return ratiosWithin(f, promisedAndTrue, 1, 1.25)
		case lostControllers: // only its small fleet gives so few kW
			return ratiosWithin(f, promisedAndTrue, 1, 1.25) && pairsHold(f, promisedAndTrue, func(saidKW, _ float64) bool { return saidKW < 25 })
		case hugePrompts: // one instance wakes between two plans, in its small fleet
			return pairsHold(f, gaveAndTrue, func(saidKW, trueKW float64) bool { return saidKW >= trueKW && saidKW <= trueKW+2 && saidKW < 12 })
		}
		return false
	}},
	{"C6", 1, func(run shippedRun, f score.Finding) bool { // a command within the offer is a FalseOffer too, which has no budget
		farFromFirm := func(c score.Command) bool { return c.MeanFromS == 30 && (c.T90S > 15 || c.MeanKW < c.CutKW) }
		return f.Kind == score.NotFirm && !slices.ContainsFunc(run.report.Commands, farFromFirm)
	}},
	{"X1004", 2, func(run shippedRun, f score.Finding) bool {
		noiseKW := 35 * math.Sqrt(run.report.Run.FleetScale)
		farTooDeep := func(c score.Command) bool { return c.TooDeep && c.PeakKW > c.CutKW+max(0.1*c.CutKW, 4*noiseKW) }
		return f.Kind == score.TooDeep && ratiosWithin(f, cutAndBound, 1, 1.1) && !slices.ContainsFunc(run.report.Commands, farTooDeep)
	}},
	{"T3", 1, func(_ shippedRun, f score.Finding) bool { return f.Kind == score.NeedlessRefusal && f.Count <= 3 }},
}

var (
	promisedAndTrue = regexp.MustCompile(`status promised (\S+) kW.* was (\S+)$`)
	gaveAndTrue     = regexp.MustCompile(`after 10 s: status gave the cut as (\S+) kW, but it was (\S+)$`)
	cutAndBound     = regexp.MustCompile(`cut was (\S+) kW.* over (\S+)$`)
)

// ratiosWithin reports whether every breach in a finding gives two figures whose ratio is within the bounds.
func ratiosWithin(f score.Finding, figures *regexp.Regexp, least, most float64) bool {
	return pairsHold(f, figures, func(first, second float64) bool { return least*second <= first && first <= most*second })
}

func pairsHold(f score.Finding, figures *regexp.Regexp, holds func(first, second float64) bool) bool {
	return f.Count == len(f.Examples) && !slices.ContainsFunc(f.Examples, func(example string) bool {
		pair := figures.FindStringSubmatch(example)
		if pair == nil {
			return true
		}
		first, _ := strconv.ParseFloat(pair[1], 64)
		second, _ := strconv.ParseFloat(pair[2], 64)
		return !holds(first, second)
	})
}

// shippedBudgets has a budget for each of chanceMisses, one for all of them together, and one for each scenario.
// The last keeps a scenario that misses on every seed from hiding in the budgets of all the others.
type shippedBudgets struct {
	byMiss     []*knownbug.Budget
	total      *knownbug.Budget
	byScenario map[string]*knownbug.Budget
	// unsteady counts the runs whose cut was unsteady on the deep side, which is no finding of theirs.
	unsteady *knownbug.Budget
}

func newShippedBudgets(t *testing.T, scenarios []string) *shippedBudgets {
	b, total := &shippedBudgets{byScenario: map[string]*knownbug.Budget{}}, 0
	for _, miss := range chanceMisses {
		b.byMiss = append(b.byMiss, knownbug.AtRate(t, miss.id, knownbug.Rate{Missed: miss.runs, Of: measuredRuns}))
		total += miss.runs
	}
	// One seed of each scenario had 20 of 88. A budget takes its rate to be exact, so this is the top of that figure's 99% interval.
	b.unsteady = knownbug.AtRate(t, "X1004 (not steady)", knownbug.Rate{Missed: 31, Of: 88})
	b.total = knownbug.AtRate(t, "of any kind", knownbug.Rate{Missed: total, Of: measuredRuns})
	for _, name := range append([]string{halvedFleet}, scenarios...) {
		rate := knownbug.Rate{Missed: 1, Of: 4}
		if name == lostControllers || name == hugePrompts {
			rate = knownbug.Rate{Missed: 2, Of: 100}
		}
		b.byScenario[name] = knownbug.AtRate(t, "of "+name, rate)
	}
	return b
}

// charge counts a run's chance misses, and returns its other findings.
func (b *shippedBudgets) charge(t *testing.T, run shippedRun, found []score.Finding) []score.Finding {
	t.Helper()
	if run.scenario == "workloads/bursty-keys" { // on every seed, so not by chance
		knownbug.Expect(t, "X1004", func(t knownbug.T) { assert.Zero(t, countOf(score.TooDeep, found)) })
		found = slices.DeleteFunc(found, func(f score.Finding) bool { return f.Kind == score.TooDeep })
	}
	description, all := fmt.Sprintf("%s, seed %d: %v", run.scenario, run.seed, found), len(found)
	for at, miss := range chanceMisses {
		before := len(found)
		found = slices.DeleteFunc(found, func(f score.Finding) bool { return miss.covers(run, f) })
		b.byMiss[at].Count(len(found) < before, description)
	}
	b.total.Count(len(found) < all, description)
	b.byScenario[run.scenario].Count(len(found) < all, description)
	return found
}

func TestOnlySmallMissesOfATargetHaveABudget(t *testing.T) {
	covered := func(kind score.Kind, example string) bool {
		run, f := shippedRun{"production", 1, &score.Report{}}, score.Finding{Kind: kind, Count: 1, Examples: []string{example}}
		return slices.ContainsFunc(chanceMisses, func(miss chanceMiss) bool { return miss.covers(run, f) })
	}
	const small = "status promised 21.8 kW at 30 s, but the cut was 19.0"
	assert.True(t, covered(score.Dishonest, small))
	assert.False(t, covered(score.Dishonest, "status promised 25.0 kW at 30 s, but the cut was 19.0"))
	assert.False(t, covered(score.Dishonest, "status gave the cut as 21.8 kW, but it was 19.0"))
	for _, kind := range []score.Kind{
		score.Lost, score.Failed, score.Doubled, score.Misrouted, score.OutOfPlace, score.Late, score.RefusedButRun, score.CommandLost, score.FalseOffer,
	} {
		assert.False(t, covered(kind, small), kind)
	}
}
