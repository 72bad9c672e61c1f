//go:build long

package virtual_test

import (
	"cmp"
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

const sizedS = 185

type poolSizes struct{ large, small int }

// needWatcher notes the pools' needs just before a command, and their least from then on.
type needWatcher struct {
	*planner.Planner
	before, least *poolSizes
	called        bool
	startS        float64
}

func (w *needWatcher) Step(nowS float64, order *plan.Order) planner.Decision {
	made := w.Planner.Step(nowS, order)
	if w.startS = cmp.Or(w.startS, nowS); nowS-w.startS > sizedS-5 { // traffic then stops
		return made
	}
	now := poolSizes{made.Status.NeededInstances[fleet.Large], made.Status.NeededInstances[fleet.Small]}
	if w.called = w.called || order != nil; !w.called {
		*w.before, *w.least = now, now
	}
	*w.least = poolSizes{min(w.least.large, now.large), min(w.least.small, now.small)}
	return made
}

// playSized plays a scenario's traffic on pools of some sizes, and calls its commitment if it has one.
func playSized(t *testing.T, s scenario.Scenario, sizes poolSizes, commitmentKW float64) (report *score.Report, before, least poolSizes) {
	return playSizedWithCanary(t, s, sizes, commitmentKW, 0)
}

// playSizedWithCanary gives a canary its weight's share of the large pool.
func playSizedWithCanary(t *testing.T, s scenario.Scenario, sizes poolSizes, commitmentKW, weight float64) (report *score.Report, before, least poolSizes) {
	revisions := map[record.Instance]string{}
	for index := range int(math.Ceil(weight * float64(sizes.large))) {
		revisions[record.Instance{Pool: larkspur.Large, Index: index}] = "@v2"
	}
	s.Fleet.Large, s.Fleet.Small, s.Fleet.Machines = sizes.large, sizes.small, min(s.Fleet.Machines, sizes.large)
	s.CommitmentKW, s.DurationS, s.Events = &commitmentKW, sizedS, nil
	if commitmentKW > 0 {
		s.Events = load(t, "saving/committed", 1).Events
		s.Events[0].Curtail.CutKW = commitmentKW
	}
	report, err := virtual.Run(t.Context(), &s, virtual.Options{Revisions: revisions, Policy: virtual.Policy{NewPlanner: func(settings planner.Settings) virtual.Planner {
		if weight > 0 {
			settings.Canaries = map[fleet.Pool]map[string]float64{fleet.Large: {"v2": weight}}
		}
		return &needWatcher{Planner: planner.New(settings), before: &before, least: &least}
	}}})
	require.NoError(t, err)
	return report, before, least
}

func TestPoolsOfTheSizeThatIsAskedForKeepTheCommitment(t *testing.T) {
	t.Parallel()
	const commitmentKW = 15
	s := *load(t, "production", 0.02)
	_, forTraffic, _ := playSized(t, s, poolSizes{s.Fleet.Large, s.Fleet.Small}, 0)
	assert.Less(t, forTraffic.large+forTraffic.small, (s.Fleet.Large+s.Fleet.Small)/3)

	report, needed, _ := playSized(t, s, forTraffic, commitmentKW)
	assert.Less(t, report.Requests.Refused+report.Requests.Late, report.Requests.Sent/1000)
	assert.Less(t, report.Commands[0].AvailableKW, commitmentKW/2.0, "sized for its traffic alone, the site has lost its offer")

	_, needed, _ = playSized(t, s, needed, commitmentKW)
	report, needed, least := playSized(t, s, needed, commitmentKW)
	assert.GreaterOrEqual(t, report.Commands[0].AvailableKW, float64(commitmentKW))
	assert.Less(t, report.Commands[0].AvailableKW, 2.0*commitmentKW)
	assert.True(t, report.Commands[0].Firm)
	assert.Equal(t, needed, least, "no need falls in the cut")
}

// Most of this traffic's answers outlast a cut's deadline, so the instances that they keep busy offer nothing.
func TestACommitmentOutOfReachAsksOnlyForInstancesThatAddToTheOffer(t *testing.T) {
	t.Parallel()
	const commitmentKW, idleKW = 1000, 0.486
	s := *load(t, "day/long-reasoning", 0.05)
	_, needed, _ := playSized(t, s, poolSizes{50, 20}, commitmentKW)
	offerKW := func(large int) float64 {
		report, _, _ := playSized(t, s, poolSizes{large, needed.small}, commitmentKW)
		return report.Commands[0].AvailableKW
	}
	askedKW := offerKW(needed.large)
	assert.Greater(t, askedKW/float64(needed.large), idleKW/2, "%v offer only %.0f kW", needed, askedKW)
	assert.Greater(t, askedKW, 2.0/3*offerKW(2*needed.large), "more than %v would have added much", needed)
}

func TestTheSizeThatIsAskedForMakesUpForACanary(t *testing.T) {
	t.Parallel()
	const commitmentKW, weight = 40, 0.25
	s := *load(t, "production", 0.05)
	_, plain, _ := playSized(t, s, poolSizes{70, 18}, commitmentKW)
	_, needed, _ := playSizedWithCanary(t, s, plain, commitmentKW, weight)
	assert.Greater(t, needed.large, plain.large)
	report, _, _ := playSizedWithCanary(t, s, needed, commitmentKW, weight)
	assert.GreaterOrEqual(t, report.Commands[0].AvailableKW, float64(commitmentKW))
	assert.True(t, report.Commands[0].Firm)
}
