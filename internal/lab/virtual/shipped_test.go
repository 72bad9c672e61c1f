//go:build long

package virtual_test

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
	"github.com/ebbgate/ebbgate/internal/testlock"
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // small fleets have heaps so small that collecting them would take a fifth of the time
	os.Exit(testlock.Run(m))
}

// playWithin plays a scenario whole, on as large a fleet as so many requests buy, from a fiftieth to a tenth of its own.
// A site that is small already keeps its size.
func playWithin(t *testing.T, name string, seed uint64, requests float64, policy virtual.Policy) *score.Report {
	const leastScale, mostScale, instanceSEach, smallSite = 0.02, 0.1, 2, 100
	least, err := record.Describe(load(t, name, leastScale))
	require.NoError(t, err)
	growth := requests / max(float64(least.Instances[0]+least.Instances[1])*least.DurationS/instanceSEach, float64(least.PlannedRequests))
	scale := min(max(math.Round(1000*growth*leastScale)/1000, leastScale), mostScale)
	if own := load(t, name, 1).Fleet; own.Large+own.Small <= smallSite {
		scale = 1
	}
	t.Logf("ebbgate lab check scenarios/%s.yaml --alone --scale %g --seed %d", name, scale, seed)
	report, err := virtual.Run(t.Context(), seeded(t, name, scale, seed), virtual.Options{Policy: policy})
	require.NoError(t, err)
	return report
}

func seeded(t *testing.T, name string, scale float64, seed uint64) *scenario.Scenario {
	s := load(t, name, scale)
	s.Seed = seed
	return s
}

// faults returns a run's violations, and a miss if a command ran too deep, or sagged or was not firm though it was on offer.
func faults(report *score.Report) []score.Finding {
	misses := slices.DeleteFunc(slices.Clone(report.Misses), func(f score.Finding) bool { return f.Kind != score.FalseOffer && f.Kind != score.TooDeep })
	for _, c := range report.Commands {
		if c.CutKW <= c.AvailableKW && sags(report, c) {
			example := fmt.Sprintf("command %s for %.1f kW fell to %.1f in its hold", c.ID, c.CutKW, c.LeastKW)
			misses = append(misses, score.Finding{Kind: score.NotSteady, Count: 1, Examples: []string{example}})
		}
	}
	return append(misses, report.Violations...)
}

// sags reports whether a cut was unsteady on the shallow side.
func sags(report *score.Report, c score.Command) bool {
	const holdFromS = 30
	return c.MeanFromS == holdFromS && c.LeastKW < c.CutKW-max(0.03*c.CutKW, 35*math.Sqrt(report.Run.FleetScale))
}

// atDeadline matches the scorer's findings that a shortfall's figures were over 10% out at the deadline.
var atDeadline = regexp.MustCompile(`after 10 s: status (gave the cut as \S+ kW, but it was|promised) `)

func onlyTooLowAtDeadline(f score.Finding) bool {
	other := func(example string) bool { return !atDeadline.MatchString(example) || !understates(example) }
	return f.Kind == score.Dishonest && f.Count == len(f.Examples) && !slices.ContainsFunc(f.Examples, other)
}

// judge plays a small fleet, and also a larger if a cut is not there by its deadline or is not firm. Status must then be
// right to 10% with no allowance for noise, which in the small fleet is less than one instance. So only the larger
// judges a figure that is too low. Neither may give one that is too high.
func judge(t *testing.T, name string, seed uint64, policy virtual.Policy) (found []score.Finding, last *score.Report) {
	const small, larger = 16_500, 150_000
	report := playWithin(t, name, seed, small, policy)
	if !slices.ContainsFunc(report.Commands, func(c score.Command) bool { return c.At10KW < 0.9*c.CutKW }) && !report.Missed(score.NotFirm) {
		return faults(report), report
	}
	found = slices.DeleteFunc(faults(report), onlyTooLowAtDeadline)
	report = playWithin(t, name, seed, larger, policy)
	return append(found, faults(report)...), report
}

// Every command must be firm, but in these scenarios.
var (
	// overAsked ones ask for more than is on offer.
	overAsked = []string{"impossible-cut", "production", "workloads/long-answers", "predictions/longer-key", "waiting/jobs"}
	// disturbed ones change after the offer, in their traffic, their other load or their machines.
	disturbed = []string{
		"admission/tenfold-answers", "admission/tenfold-exact", "admission/tenfold-no-controllers", "conditions/other-load",
		"faults/long-answers", "faults/peak-with-faults", "faults/production-with-faults",
	}
)

func (b *shippedBudgets) requireSound(t *testing.T, name string, seed uint64, found []score.Finding, report *score.Report) {
	t.Helper()
	if !slices.Contains(overAsked, name) {
		found = append(found, slices.DeleteFunc(slices.Clone(report.Misses), func(f score.Finding) bool { return f.Kind != score.NotFirm })...)
	}
	if slices.Contains(disturbed, name) {
		found = without(found, score.NotFirm, score.FalseOffer, score.NotSteady)
	}
	if !slices.Contains(overAsked, name) && !slices.Contains(disturbed, name) { // what is left is a small cut's margin
		b.unsteady.Count(report.Missed(score.NotSteady), fmt.Sprintf("%s, seed %d", name, seed))
	}
	assert.Empty(t, b.charge(t, shippedRun{name, seed, report}, found))
}

func without(found []score.Finding, kinds ...score.Kind) []score.Finding {
	return slices.DeleteFunc(found, func(f score.Finding) bool { return slices.Contains(kinds, f.Kind) })
}

// Each scenario runs whole. `ebbgate lab check scenarios --alone` runs them at full size.
// EBBGATE_SEEDS is how many seeds to play, and .ci/run sets it to 6.
func TestEveryShippedScenarioKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	const dir = "../../../scenarios/"
	paths, err := scenario.Find(dir)
	require.NoError(t, err)
	var names []string
	durationS := map[string]float64{}
	for _, path := range paths {
		name := strings.TrimSuffix(strings.TrimPrefix(path, dir), ".yaml")
		if !isAgents(name) {
			names, durationS[name] = append(names, name), load(t, name, 1).DurationS
		}
	}
	// Parallel subtests start roughly in reverse order. So the longest are listed last, and no core ends up alone with one.
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(durationS[a], durationS[b]) })
	seeds, err := strconv.ParseUint(cmp.Or(os.Getenv("EBBGATE_SEEDS"), "1"), 10, 16)
	require.NoError(t, err)
	budgets := newShippedBudgets(t, names)
	for _, name := range names {
		for seed := uint64(1); seed <= seeds; seed++ {
			t.Run(fmt.Sprintf("%s/seed_%d", name, seed), func(t *testing.T) {
				t.Parallel()
				budgets.playShipped(t, name, seed)
			})
		}
	}
}

func (b *shippedBudgets) playShipped(t *testing.T, name string, seed uint64) {
	switch name {
	case "predictions/longer-key": // in a smaller fleet its cut is within the noise of one second's power
		report := play(t, seeded(t, name, 1, seed))
		b.requireSound(t, name, seed, faults(report), report)
	case "separate-prefill":
		report := play(t, seeded(t, name, 0.2, seed))
		if seed == 1 {
			knownbug.Sometimes(t, "X4902", knownbug.Rate{Missed: 15, Of: 16}, func(seed uint64) bool {
				return play(t, seeded(t, name, 0.2, seed)).Missed(score.TooDeep)
			})
		}
		assert.Less(t, report.Commands[0].PeakKW, 1.2*report.Commands[0].CutKW)
		b.requireSound(t, name, seed, without(faults(report), score.TooDeep), report)
	case "groups": // a group is four instances, so it takes a larger fleet to have as little noise
		report := play(t, seeded(t, name, 0.2, seed))
		b.requireSound(t, name, seed, faults(report), report)
	case "faults/slow-search":
		playSlowSearch(t, name, seed)
	case "faults/overload-small-site":
		report := play(t, seeded(t, name, 1, seed))
		b.requireSound(t, name, seed, faults(report), report)
	case "faults/production-with-faults":
		report := play(t, seeded(t, name, 0.2, seed))
		b.requireSound(t, name, seed, faults(report), report)
		b.onlyRecoveriesAreLate(t, seeded(t, name, 0.02, seed))
	default:
		found, report := judge(t, name, seed, virtual.Policy{})
		b.requireSound(t, name, seed, found, report)
	}
}

// playSlowSearch needs half of a unit, since a search in a smaller open set is short however full that is.
// One run takes two minutes of CPU, so only the first seed is played.
func playSlowSearch(t *testing.T, name string, seed uint64) {
	if seed > 1 {
		t.Skip("it is too slow for more seeds")
	}
	report, err := virtual.Run(t.Context(), seeded(t, name, 0.5, seed), virtual.Options{SkipBacklog: true})
	require.NoError(t, err)
	assert.Equal(t, report.Requests.Late, caughtByAStall(report), report.Summary())
	assert.LessOrEqual(t, report.Requests.Late, 20, "nine stalls of 3% of the machines can catch no more, at 3,000 requests a second")
	assert.Empty(t, without(slices.Clone(report.Violations), score.Late), report.Summary())
	assert.Zero(t, report.Requests.Refused)
	assert.Less(t, report.Searches.During.RoundTrips, 1.3)
	cut := &report.Commands[0]
	assert.True(t, cut.Firm, report.Summary())
	assert.Greater(t, cut.CutKW, 1450.0/2, "the offer")
}

// caughtByAStall counts the late requests of faults/slow-search that were being placed as some machines' stall began, and lost no more than it.
// Such a request may have been committed to one of them, and to send it elsewhere sooner could run it twice. That is T6.
func caughtByAStall(report *score.Report) (count int) {
	const roundTripS, stallS = 0.025, 0.5
	for _, found := range report.Violations {
		for _, late := range found.Timings {
			caught := slices.ContainsFunc(report.Faults, func(fault score.FaultSpan) bool {
				return late.FromS <= fault.AtS && fault.AtS <= late.FromS+roundTripS
			})
			if found.Kind == score.Late && caught && late.OverS <= stallS {
				count++
			}
		}
	}
	return count
}

// slowRecoveries counts the answers that moved to another engine, and waited longer for it than a fault allows.
type slowRecoveries struct {
	record.Tee
	starts map[uint64]int
	count  int
}

func (s *slowRecoveries) Engine(e record.Engine) {
	if e.Step == record.Start {
		s.starts[e.RequestID]++
	}
}

func (s *slowRecoveries) Request(r record.Request) {
	firstDueS := max(fleet.DefaultClasses()[r.Class].FirstTokenS(r.PromptTokens), 3) // a long prompt has longer in any case
	if s.starts[r.ID] > 1 && (r.MaxGapS > 3 || r.Streams() && r.FirstS > firstDueS) {
		s.count++
	}
}

// onlyRecoveriesAreLate is for a fleet so small that the scenario kills half of it. The rest then take over 3 s to read long contexts again.
// Its refusals are not judged.
func (b *shippedBudgets) onlyRecoveriesAreLate(t *testing.T, s *scenario.Scenario) {
	slow := &slowRecoveries{starts: map[uint64]int{}}
	report, err := virtual.Run(t.Context(), s, virtual.Options{Sink: slow})
	require.NoError(t, err)
	assert.Equal(t, slow.count, report.Requests.Late)
	found := without(report.Violations, score.Late, score.UnavoidableGap, score.NeedlessRefusal)
	assert.Empty(t, b.charge(t, shippedRun{halvedFleet, s.Seed, report}, found))
}

// boaster promises a fifth more than it will deliver, and offers ten times as much.
type boaster struct{ *planner.Planner }

func (b boaster) Step(nowS float64, order *plan.Order) planner.Decision {
	decision := b.Planner.Step(nowS, order)
	decision.Status.DeliverableKW *= 1.2
	decision.Status.AvailableKW *= 10
	return decision
}

// lax is a gate that takes every target for twice what it is.
func lax(in plan.Instance, classes fleet.Classes) virtual.Account {
	classes = slices.Clone(classes)
	for id := range classes {
		classes[id].PerTokenMs *= 2
		classes[id].FirstS *= 2
		classes[id].MaxGapS *= 2
	}
	return admit.New(in.Profile, in.Pool, classes)
}

// timid is a gate that refuses at a tenth of what its engine can run.
func timid(in plan.Instance, classes fleet.Classes) virtual.Account {
	in.Profile.MaxRunning /= 10
	return admit.New(in.Profile, in.Pool, classes)
}

func TestPlantedBugsFailAShippedScenario(t *testing.T) {
	t.Parallel()
	boasting := func(s planner.Settings) virtual.Planner { return boaster{planner.New(s)} }
	for _, planted := range []struct {
		scenario string
		policy   virtual.Policy
		want     []score.Kind
	}{
		{"impossible-cut", virtual.Policy{NewPlanner: boasting}, []score.Kind{score.Dishonest, score.FalseOffer}},
		{"overload", virtual.Policy{NewAccount: lax}, []score.Kind{score.Late}},
		{"overload", virtual.Policy{NewAccount: timid}, []score.Kind{score.NeedlessRefusal}},
	} {
		found, _ := judge(t, planted.scenario, 1, planted.policy)
		for _, kind := range planted.want {
			assert.True(t, slices.ContainsFunc(found, func(f score.Finding) bool { return f.Kind == kind }), "%s is not among %v", kind, found)
		}
	}
}
