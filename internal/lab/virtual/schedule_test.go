//go:build long

package virtual_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// witness keeps a drill's true power and statuses.
type witness struct {
	record.Tee
	power    []record.Power
	statuses []record.Status
}

func (w *witness) Power(sample record.Power)   { w.power = append(w.power, sample) }
func (w *witness) Status(status record.Status) { w.statuses = append(w.statuses, status) }

func (w *witness) meanKW(fromS, toS float64) (kw float64) {
	span := slices.DeleteFunc(slices.Clone(w.power), func(p record.Power) bool { return p.AtS < fromS || p.AtS >= toS })
	for _, p := range span {
		kw += p.TrueKW / float64(len(span))
	}
	return kw
}

// scheduled plays a tenth of Larkspur with the given events.
func scheduled(t *testing.T, durationS float64, events ...scenario.Event) (*score.Report, *witness) {
	s, seen := load(t, "faults/scheduled-no-controllers", 0.1), &witness{}
	s.DurationS, s.Events = durationS, events
	require.NoError(t, s.Complete())
	report, err := virtual.Run(t.Context(), s, virtual.Options{Sink: seen})
	require.NoError(t, err)
	assert.True(t, report.Passed, report.Summary())
	return report, seen
}

func cutAt60(cutKW, forS float64) scenario.Event {
	return scenario.Event{AtS: 40, Curtail: &scenario.Command{CutKW: cutKW, ForS: forS, StartInS: 20}}
}

var allControllersDie = scenario.Event{AtS: 55, Kill: scenario.Targets{"controllers"}}

func TestScheduledCutsGoOnWithNoControllerWhileNodesRestart(t *testing.T) {
	t.Parallel()
	report, seen := scheduled(t, 220, cutAt60(80, 45), allControllersDie,
		scenario.Event{AtS: 41, Curtail: &scenario.Command{CutKW: 110, ForS: 45, StartInS: 64}},
		scenario.Event{AtS: 57, Kill: scenario.Targets{"router/25%"}, BackAfterS: 2},
		scenario.Event{AtS: 75, Kill: scenario.Targets{"machine/3%"}, BackAfterS: 2},
	)
	for _, c := range report.Commands {
		const noiseKW = 11 // a small cut runs deep, so as to be firm
		assert.True(t, c.Firm && !c.TooDeep, report.Summary())
		assert.Less(t, c.MeanKW, c.CutKW+noiseKW)
	}
	baselineKW := report.Commands[0].BaselineKW
	assert.InDelta(t, baselineKW-60, seen.meanKW(175, 185), 15, "halfway through the release")
	assert.InDelta(t, baselineKW, seen.meanKW(210, 220), 25, "cooling is still low")
}

func TestAScheduledCeilingHoldsWithNoControllerWhileTrafficGrows(t *testing.T) {
	t.Parallel()
	const limitKW = 590
	_, seen := scheduled(t, 120, allControllersDie,
		scenario.Event{AtS: 40, Curtail: &scenario.Command{LimitKW: limitKW, ForS: 60, StartInS: 20}},
		scenario.Event{AtS: 56, Surge: 1.25},
	)
	for fromS := 75.0; fromS < 120; fromS += 5 {
		assert.Less(t, seen.meanKW(fromS, fromS+5), float64(limitKW))
	}
}

func TestTheLastControllerTrimsTheCutAndSaysSo(t *testing.T) {
	t.Parallel()
	report, seen := scheduled(t, 120, cutAt60(100, 60),
		scenario.Event{AtS: 50, Kill: scenario.Targets{"controller/0", "controller/1"}, BackAfterS: 55},
		scenario.Event{AtS: 80, Surge: 1.2},
	)
	assert.True(t, report.Commands[0].Firm, report.Summary())
	leaderless := slices.DeleteFunc(seen.statuses, func(s record.Status) bool { return s.Leader != "" })
	assert.InDelta(t, 52, leaderless[0].AtS, 1)
	assert.Equal(t, "holding", leaderless[len(leaderless)-1].State)
}

// Most gates and half of the routers reach only a controller that is cut off from the others, and never learns of the cancellation.
func TestACancellationCrossesAPartitionBetweenControllers(t *testing.T) {
	t.Parallel()
	partition := scenario.Event{AtS: 45, Isolate: scenario.Targets{"controller/2", "machine/60%", "router/50%"}, From: scenario.Targets{"controller/0", "controller/1"}}
	_, cancelled := scheduled(t, 90, cutAt60(200, 60), partition, scenario.Event{AtS: 50, Release: true})
	_, neverGiven := scheduled(t, 90, partition)
	assert.InDelta(t, neverGiven.meanKW(70, 90), cancelled.meanKW(70, 90), 10)
}

func TestAStepOfEveryClockMovesNoScheduledCut(t *testing.T) {
	t.Parallel()
	report, _ := scheduled(t, 100, cutAt60(100, 40),
		scenario.Event{AtS: 45, Skew: scenario.Targets{"controllers"}, ByS: 3600, BackAfterS: 3},
		scenario.Event{AtS: 55, Skew: scenario.Targets{"controllers"}, ByS: -3600},
	)
	assert.True(t, report.Commands[0].Firm, report.Summary())
}

func TestALeaderWithASlowDiskHandsOverUnlessAllAreSlow(t *testing.T) {
	t.Parallel()
	for slow, want := range map[string]struct {
		leader string
		ackS   float64
	}{"controller/leader": {"controller-1", 0.6}, "controllers": {"controller-0", 3.01}} {
		s, seen := load(t, "conditions/random-faults", 0.02), &witness{}
		s.DurationS, s.Events = 12, []scenario.Event{
			{AtS: 5, SlowDisk: scenario.Targets{slow}, DelayMs: 1500},
			{AtS: 5.01, Curtail: &scenario.Command{CutKW: 10, ForS: 5}},
		}
		report, err := virtual.Run(t.Context(), s, virtual.Options{Sink: seen})
		require.NoError(t, err)
		assert.InDelta(t, want.ackS, report.Commands[0].AckS-5.01, 0.3, slow)
		assert.Equal(t, want.leader, seen.statuses[len(seen.statuses)-1].Leader)
	}
}

func TestWithNoControllerACutIsNotShortAfterTrafficFalls(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		s, err := scenario.Load("testdata/traffic-falls.yaml")
		require.NoError(t, err)
		s.Seed = seed
		report := play(t, s)
		assert.InEpsilon(t, report.Commands[0].CutKW, report.Commands[0].MeanKW, 0.1, report.Summary())
		assert.Zero(t, report.Requests.Late+report.Requests.Refused, report.Summary())
	}
}

func TestACutFarDownTheScheduleIsDeliveredWithNoController(t *testing.T) {
	t.Parallel()
	events := []scenario.Event{allControllersDie}
	for i := range command.MaxAhead {
		events = append(events, scenario.Event{AtS: 40, Curtail: &scenario.Command{CutKW: 1, ForS: 1, StartInS: 16 + float64(i)}})
	}
	report, _ := scheduled(t, 185, append(events, scenario.Event{AtS: 41, Curtail: &scenario.Command{CutKW: 110, ForS: 45, StartInS: 95}})...)
	last := report.Commands[command.MaxAhead]
	assert.InEpsilon(t, last.CutKW, last.MeanKW, 0.05, report.Summary())
}

func TestWithNoControllerACutIsNotShortOnceTrafficReturns(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("testdata/traffic-falls.yaml")
	require.NoError(t, err)
	back := *s.Events[2].Traffic
	back.Rate = &s.Traffic.Rate
	s.Events = append(s.Events, scenario.Event{AtS: 85, Traffic: &back})
	report := play(t, s)
	assert.InEpsilon(t, report.Commands[0].CutKW, report.Commands[0].MeanKW, 0.1, report.Summary())
	assert.Zero(t, report.Requests.Late+report.Requests.Refused, report.Summary())
}
