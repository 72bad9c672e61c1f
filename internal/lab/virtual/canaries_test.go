//go:build long

package virtual_test

import (
	"slices"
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
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// rollout is a drill in which the first instances of the large pool have a new revision.
type rollout struct {
	*score.Report
	instances int
	// starts has the large pool's runs, and sessions each request's conversation, by its ID.
	starts   []record.Engine
	sessions map[uint64]string
	// problems has the first time at which status gave each.
	problems map[string]float64
}

type startsSink struct {
	record.Tee
	*rollout
}

func (s startsSink) Engine(e record.Engine) {
	if e.Step == record.Start && e.Pool == larkspur.Large {
		s.starts = append(s.starts, e)
	}
}

type problemsPlanner struct {
	*planner.Planner
	problems map[string]float64
}

func (p problemsPlanner) Step(nowS float64, order *plan.Order) planner.Decision {
	decision := p.Planner.Step(nowS, order)
	for _, canary := range decision.Status.Canaries {
		if canary.Problem != "" && nowS > 5 && p.problems[canary.Problem] == 0 { // gates have reported by then
			p.problems[canary.Problem] = nowS
		}
	}
	return decision
}

// rollOut gives the new revision no weight if weight is negative.
func rollOut(t *testing.T, s *scenario.Scenario, instances int, weight float64) *rollout {
	t.Helper()
	r := &rollout{instances: instances, sessions: map[uint64]string{}, problems: map[string]float64{}}
	options := virtual.Options{Sink: startsSink{rollout: r}, Revisions: map[record.Instance]string{}}
	for index := range s.Fleet.Large {
		options.Revisions[record.Instance{Pool: larkspur.Large, Index: index}] = map[bool]string{false: "@v1", true: "@v2"}[index < instances]
	}
	options.Blocks = func(a traffic.Arrival) ([]uint64, int) {
		r.sessions[record.NewRequest(a).ID] = a.Session
		return nil, 0
	}
	options.Policy.NewPlanner = func(settings planner.Settings) virtual.Planner {
		if weight >= 0 {
			settings.Canaries = map[fleet.Pool]map[string]float64{fleet.Large: {"v2": weight}}
		}
		return problemsPlanner{planner.New(settings), r.problems}
	}
	var err error
	r.Report, err = virtual.Run(t.Context(), s, options)
	require.NoError(t, err)
	assert.Zero(t, r.mixed(func(e record.Engine) any { return e.RequestID }, true), "answers that moved between revisions")
	return r
}

// share is the new revision's, of the answers that began in a span of time.
func (r *rollout) share(fromS, toS float64) float64 {
	var own, all float64
	for _, e := range r.starts {
		if e.AtS >= fromS && e.AtS < toS && e.PrefixTokens == 0 {
			if all++; e.Index < r.instances {
				own++
			}
		}
	}
	return own / all
}

// mixed counts the runs, or only the continuations, that are not on the revision of the run before them with the same key.
func (r *rollout) mixed(key func(record.Engine) any, continuations bool) (count int) {
	wasNew := map[any]bool{}
	for _, e := range r.starts {
		if was, seen := wasNew[key(e)]; seen && was != (e.Index < r.instances) && (e.PrefixTokens > 0 || !continuations) {
			count++
		}
		wasNew[key(e)] = e.Index < r.instances
	}
	return count
}

// cutByItsOffer cuts a site for 60 s from atS, by all that it offers then.
func cutByItsOffer(t *testing.T, s *scenario.Scenario, atS float64, instances int, weight float64) *rollout {
	t.Helper()
	command := &scenario.Command{CutKW: 1, ForS: 1}
	s.Events, s.DurationS = []scenario.Event{{AtS: atS, Curtail: command}}, atS+1
	command.CutKW = rollOut(t, s, instances, weight).Commands[0].AvailableKW
	command.ForS, s.DurationS = 60, atS+60
	return rollOut(t, s, instances, weight)
}

func TestAWeightIsKeptThroughACutOfTheWholeOffer(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		instances       int
		weight, leastKW float64
	}{"in proportion": {5, 0.05, 100}, "with many instances": {30, 0.05, 50}, "with most requests": {90, 0.9, 100}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := cutByItsOffer(t, load(t, "larkspur-peak", 0.1), 90, test.instances, test.weight)
			assert.True(t, r.Passed && r.Commands[0].Firm, r.Summary())
			assert.Greater(t, r.Commands[0].CutKW, test.leastKW)
			assert.Zero(t, r.Requests.Refused+r.Requests.Late)
			assert.InDelta(t, test.weight, r.share(10, 90), min(test.weight, 1-test.weight)/5)
			assert.InDelta(t, test.weight, r.share(90, 150), min(test.weight, 1-test.weight)/5)
			assert.Empty(t, r.problems)
		})
	}
}

func TestAWeightThatCannotBeKeptHarmsNobodyAndStatusSaysSo(t *testing.T) {
	t.Parallel()
	const none, full, crowded = "no instance", "its instances are full", "other revisions lack room"
	machines := scenario.Targets{"machine/0", "machine/1"}
	for name, test := range map[string]struct {
		instances int
		weight    float64
		events    []scenario.Event
		problem   string
	}{
		"absent":         {0, 0.2, nil, none},
		"dead":           {2, 0.2, []scenario.Event{{Kill: machines}}, none},
		"hung":           {2, 0.2, []scenario.Event{{Pause: machines}}, none},
		"full":           {1, 0.45, nil, full},
		"the rest full":  {38, 0.05, nil, crowded},
		"the only one":   {40, 0.05, nil, crowded},
		"full and heavy": {2, 1, nil, full},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := load(t, "larkspur-peak", 0.04)
			s.Events, s.DurationS = test.events, 60
			r := rollOut(t, s, test.instances, test.weight)
			assert.Equal(t, r.Requests.Sent, r.Requests.Completed, r.Summary())
			assert.Zero(t, r.Requests.Late)
			require.Len(t, r.problems, 1)
			for problem := range r.problems {
				assert.Contains(t, problem, test.problem)
			}
		})
	}
}

func TestAHeavyWeightOnFewInstancesLeavesTheOffer(t *testing.T) {
	t.Parallel()
	r := cutByItsOffer(t, load(t, "larkspur-peak", 0.1), 90, 2, 1)
	assert.True(t, r.Passed && r.Commands[0].Firm, r.Summary())
	assert.Greater(t, r.Commands[0].CutKW, 100.0)
}

func TestACanaryOutlastsOneOfItsMachinesAndTheControllers(t *testing.T) {
	t.Parallel()
	s := load(t, "faults/no-controllers-in-cut", 0.1)
	s.Events[0].Curtail.CutKW = 80
	s.Events = slices.Insert(s.Events, 0, scenario.Event{AtS: 30, Kill: scenario.Targets{"machine/0"}})
	r := rollOut(t, s, 10, 0.1)
	assert.True(t, r.Passed, r.Summary())
	assert.Positive(t, r.Requests.Recovered)
	assert.Equal(t, r.Requests.Sent, r.Requests.Completed)
	assert.InEpsilon(t, 0.1, r.share(85, 140), 0.2)
}

func TestAConversationStaysOnOneRevision(t *testing.T) {
	t.Parallel()
	s := load(t, "conversations", 1)
	s.Events = nil
	r := rollOut(t, s, 4, 0.25)
	assert.Zero(t, r.mixed(func(e record.Engine) any { return r.sessions[e.RequestID] }, false))
	assert.InEpsilon(t, 0.25, r.share(0, s.DurationS), 0.2)
}

func TestAFeedsCeilingComesBeforeAWeight(t *testing.T) {
	t.Parallel()
	s := load(t, "limits/feeds", 0.1)
	s.Events[0].Curtail.LimitKW = 108 // the whole canary is on this feed, and would draw more by itself
	r := rollOut(t, s, 25, 0.25)
	assert.True(t, r.Passed, r.Summary())
	assert.Zero(t, r.Requests.Refused+r.Requests.Late)
	assert.InEpsilon(t, 0.25, r.share(10, 60), 0.2)
	require.NotEmpty(t, r.Ceilings)
	for _, ceiling := range r.Ceilings {
		assert.True(t, ceiling.Held, r.Summary())
	}
}
