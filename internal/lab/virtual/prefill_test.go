//go:build long

package virtual_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/study"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// withWorkers is onGroups with a fifth of the large instances as prefill workers.
func withWorkers(t *testing.T, name string, ranks int, scale, durationS float64, events ...scenario.Event) *scenario.Scenario {
	s := load(t, name, 1)
	s.Fleet.Group, s.Fleet.Prefill = ranks, s.Fleet.Large/5
	s, err := s.Scaled(scale)
	require.NoError(t, err)
	s.DurationS, s.Events = durationS, events
	require.NoError(t, s.Complete())
	return s
}

// handovers counts the contexts that workers began to read, and those that decoders took up.
type handovers struct {
	record.Tee
	read, taken int
}

func (h *handovers) Engine(e record.Engine) {
	if e.Step == record.Start && e.Worker {
		h.read++
	} else if e.Handed {
		h.taken++
	}
}

// The same groups refuse long prompts if they must read them themselves.
func TestWorkersLetGroupsOfEightServeTheProductionMix(t *testing.T) {
	t.Parallel()
	seen := &handovers{}
	report, err := virtual.Run(t.Context(), withWorkers(t, "production", 8, 0.2, 80), virtual.Options{Sink: seen})
	require.NoError(t, err)
	assert.Empty(t, report.Violations)
	assert.Equal(t, report.Requests.Sent, report.Requests.Completed)
	assert.Greater(t, seen.taken, report.Requests.Sent/3)
	assert.Equal(t, seen.read, seen.taken)
}

func TestAFailureOfEitherLegGivesOneWholeAnswer(t *testing.T) {
	t.Parallel()
	// Large instances 80 to 99 are the workers, each on the machine of its number. Machines 0 and 5 have the first two groups.
	workers, workerGates := scenario.Targets{"instance/large/81", "instance/large/82"}, scenario.Targets{"machine/81", "machine/82"}
	ranks, groupGates := scenario.Targets{"instance/large/1", "instance/large/6"}, scenario.Targets{"machine/0", "machine/5"}
	for name, fault := range map[string]scenario.Event{
		"workers die":           {Kill: workers},
		"workers hang":          {Pause: workers},
		"workers' gates die":    {Kill: workerGates},
		"workers' gates hang":   {Pause: workerGates},
		"workers are cut off":   {Isolate: workerGates, From: scenario.Targets{"all"}},
		"ranks die":             {Kill: ranks},
		"decoders' gates die":   {Kill: groupGates},
		"decoders' gates hang":  {Pause: groupGates},
		"routers die":           {Kill: scenario.Targets{"router/25%"}},
		"routers hang for long": {Pause: scenario.Targets{"router/25%"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var events []scenario.Event
			for _, atS := range []float64{20, 40, 60} {
				fault.AtS, fault.BackAfterS = atS, 12
				events = append(events, fault)
			}
			seen := &handovers{}
			report, err := virtual.Run(t.Context(), withWorkers(t, "groups", 4, 0.1, 90, events...), virtual.Options{Sink: seen})
			require.NoError(t, err)
			assert.Empty(t, report.Violations)
			assert.Equal(t, report.Requests.Sent, report.Requests.Completed)
			assert.Greater(t, seen.read, seen.taken, "the fault broke no handover")
		})
	}
}

// A decoder shows that it has its context by opening its stream, though a tool call then keeps that silent for longer than a fetch may take.
func TestAMovedAnswerWithOnlyAToolCallLeftRunsOnceMore(t *testing.T) {
	t.Parallel()
	s := withWorkers(t, "production", 8, 0.1, 70, scenario.Event{AtS: 40, Kill: scenario.Targets{"machine/0", "machine/10"}, BackAfterS: 10})
	s.Traffic.Clients.ToolCallShare = 0.5
	report, err := virtual.Run(t.Context(), s, virtual.Options{})
	require.NoError(t, err)
	assert.Positive(t, report.Requests.Recovered)
	assert.Zero(t, report.Requests.Doubled)
}

func TestDecodersServeAloneWhileEveryWorkerIsDead(t *testing.T) {
	t.Parallel()
	dead := scenario.Targets{"instance/large/16", "instance/large/17", "instance/large/18", "instance/large/19"}
	report := play(t, withWorkers(t, "groups", 2, 0.02, 70, scenario.Event{AtS: 20, Kill: dead, BackAfterS: 25}))
	assert.Empty(t, report.Violations)
	assert.Equal(t, report.Requests.Sent, report.Requests.Completed)
}

func TestAnOverloadWithWorkersMakesNobodyLate(t *testing.T) {
	t.Parallel()
	needless, refused := 0.0, 0.0
	for _, name := range []string{"overload", "admission/overload-long-answers", "admission/overload-mooncake"} {
		report := play(t, withWorkers(t, name, 4, 0.02, load(t, name, 1).DurationS))
		require.Positive(t, report.Requests.Refused, name)
		refused += float64(report.Requests.Refused)
		needless += countOf(score.NeedlessRefusal, report.Violations)
		assert.Empty(t, without(report.Violations, score.NeedlessRefusal), name)
	}
	assert.Less(t, needless, 0.005*refused, "four seeds had from 0.17 to 0.26 in a hundred")
	knownbug.Expect(t, "X4901", func(t knownbug.T) { assert.Zero(t, needless) })
}

func TestConversationsFindTheirWorkers(t *testing.T) {
	t.Parallel()
	reused := func(workerShare float64) float64 {
		var prompts, cached int
		s := onGroups(t, "conversations", 1, 1, 60)
		s.Fleet.Prefill = int(workerShare * float64(s.Fleet.Large))
		s.Traffic.Rate /= 2
		report, err := virtual.Run(t.Context(), s, virtual.Options{Prefilled: func(_ float64, _ larkspur.Pool, promptTokens, cachedTokens int) {
			prompts, cached = prompts+promptTokens, cached+cachedTokens
		}})
		require.NoError(t, err)
		assert.Empty(t, report.Violations)
		return float64(cached) / float64(prompts)
	}
	assert.InDelta(t, reused(0), reused(0.5), 0.1, "a worker lacks only the last answer")
}

func TestRandomFaultsWithWorkersBreakNoPromise(t *testing.T) {
	t.Parallel()
	base := load(t, "groups", 0.1)
	schedules, err := study.FaultSchedules(withWorkers(t, "groups", 4, 0.1, base.DurationS, base.Events...), 10)
	require.NoError(t, err)
	reports, err := study.New(2).CheckAll(t.Context(), schedules, "", true)
	require.NoError(t, err)
	tooLow := knownbug.AtRate(t, "X4902", knownbug.Rate{Missed: 4, Of: 120})
	for _, report := range reports {
		for _, found := range report.Violations {
			overstates := func(example string) bool { return !atDeadline.MatchString(example) || !understates(example) }
			assert.False(t, found.Kind != score.Dishonest || slices.ContainsFunc(found.Examples, overstates), "%s: %v", report.Run.Scenario, found)
		}
		tooLow.Count(len(report.Violations) > 0, fmt.Sprintf("seed %d: %v", report.Run.Seed, report.Violations))
	}
}

// Routers and leaders must weigh a lease alike, though the decoders of this site read almost no prompts.
func TestASiteWithWorkersSendsAwayWhatItOffered(t *testing.T) {
	t.Parallel()
	m, err := scenario.LoadMultiSite("fleet/separate-prefill")
	require.NoError(t, err)
	m.Scale = 0.05
	require.NoError(t, m.Complete())
	report, _ := watchFleet(t, m)
	assert.True(t, report.Passed, report.Summary())
	assert.Equal(t, report.Requests.Sent, report.Requests.Completed)
	assert.Positive(t, report.Requests.SentAway)
	assert.Zero(t, countOf(score.NotFirm, report.Misses), report.Summary())
}

func TestWorkersMustLeaveWholeGroups(t *testing.T) {
	s := load(t, "groups", 1)
	s.Fleet.Prefill = 1000
	require.ErrorContains(t, s.Complete(), "fleet.prefill: is 1000, but must be from 0 to 999")
	s.Fleet.Prefill = 201
	assert.ErrorContains(t, s.Complete(), "fleet.group: the 799 large instances that are not prefill workers do not make whole groups of 4")
}
