//go:build long

package virtual_test

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

var saidAndTrue = regexp.MustCompile(`(?:gave the cut as|promised) (\S+) kW.* was (\S+)$`)

// understates reports whether a finding is of a figure that was too low.
func understates(example string) bool {
	figures := saidAndTrue.FindStringSubmatch(example)
	if figures == nil {
		return false
	}
	saidKW, _ := strconv.ParseFloat(figures[1], 64)
	trueKW, _ := strconv.ParseFloat(figures[2], 64)
	return saidKW < trueKW
}

// overstatements are the dishonest statuses of a run, but for figures that were too low.
func overstatements(report *score.Report) (found []string) {
	for _, finding := range dishonesty(report) {
		found = append(found, slices.DeleteFunc(slices.Clone(finding.Examples), understates)...)
	}
	return found
}

func TestAShortCutIsNotOverstatedAfterAQuietSpell(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{4000115, 4000619, 4000780, 4000855, 4000861} {
		s, err := load(t, "conditions/random-faults", 0.04).Schedule(seed)
		require.NoError(t, err)
		assert.Empty(t, overstatements(play(t, s)), "seed %d", seed)
	}
}

func TestTrafficThatReturnsUnheardIsNotClaimedAsACut(t *testing.T) {
	t.Parallel()
	seen := &witness{}
	report, err := virtual.Run(t.Context(), smallCut(t, 1,
		scenario.Event{AtS: 55, Traffic: &scenario.TrafficChange{Rate: new(1.0)}},
		scenario.Event{AtS: 73, Isolate: scenario.Targets{"routers", "machines"}, From: scenario.Targets{"controllers"}, BackAfterS: 10},
		scenario.Event{AtS: 75, Traffic: &scenario.TrafficChange{Rate: new(100.0)}},
	), virtual.Options{Sink: seen})
	require.NoError(t, err)
	unheard := slices.DeleteFunc(seen.statuses, func(status record.Status) bool { return status.AtS < 74 || status.AtS > 83 })
	require.NotEmpty(t, unheard)
	for _, status := range unheard {
		trueKW := report.Commands[0].BaselineKW - seen.meanKW(status.AtS-0.1, status.AtS+0.1)
		require.LessOrEqual(t, status.DeliveredKW, 1.1*trueKW, "at %.1f s", status.AtS)
	}
}

func TestPowerThatWandersUnseenIsNotClaimedAsACut(t *testing.T) {
	t.Parallel()
	cutOff := scenario.Event{AtS: 45, Isolate: scenario.Targets{"routers", "machines"}, From: scenario.Targets{"controllers"}, BackAfterS: 40}
	for seed := uint64(1); seed <= 3; seed++ {
		seen := &witness{}
		report, err := virtual.Run(t.Context(), smallCut(t, seed, cutOff), virtual.Options{Sink: seen})
		require.NoError(t, err)
		for _, status := range seen.statuses {
			if status.AtS > 51 && status.AtS < 79 {
				trueKW := report.Commands[0].BaselineKW - seen.meanKW(status.AtS-0.1, status.AtS+0.1)
				require.LessOrEqual(t, status.DeliveredKW, trueKW+0.1*math.Abs(trueKW), "seed %d, at %.1f s", seed, status.AtS)
			}
		}
	}
}

func TestAReadingFromBeforeASplitDoesNotHideTheOtherHalf(t *testing.T) {
	t.Parallel()
	seen := &witness{}
	s := load(t, "production", 0.1)
	s.Fleet.Routers, s.DurationS = 10, 85
	s.Events = []scenario.Event{
		{AtS: 50, Curtail: &scenario.Command{CutKW: 100, ForS: 35}},
		{AtS: 80, Isolate: scenario.Targets{"machine/50-99", "router/50%", "controller/2"}, BackAfterS: 5},
	}
	require.NoError(t, s.Complete())
	_, err := virtual.Run(t.Context(), s, virtual.Options{Sink: seen, StopAtEnd: true})
	require.NoError(t, err)
	for _, status := range seen.statuses {
		if status.AtS > 81.5 && status.AtS < 84 {
			assert.Greater(t, status.PowerKW, seen.meanKW(status.AtS-0.1, status.AtS+0.1)-15, "at %.1f s", status.AtS)
		}
	}
}

func TestStatusFollowsTwoFallsOfOtherLoadInARow(t *testing.T) {
	t.Parallel()
	seen := &witness{}
	s := smallCut(t, 1, scenario.Event{AtS: 55, OtherLoadKW: 15, BackAfterS: 15}, scenario.Event{AtS: 55, OtherLoadKW: 15, BackAfterS: 19})
	_, err := virtual.Run(t.Context(), s, virtual.Options{Sink: seen})
	require.NoError(t, err)
	for _, status := range seen.statuses {
		if status.AtS > 79 && status.AtS < 82 {
			assert.InDelta(t, seen.meanKW(status.AtS-0.2, status.AtS+0.2), status.PowerKW, 7, "at %.1f s", status.AtS)
		}
	}
}

// The meter's readings are those of other load that comes on and stays.
func TestStatusIsRightAfterAMeterStepsUpAndDies(t *testing.T) {
	t.Parallel()
	report := play(t, smallCut(t, 1, scenario.Event{AtS: 55, Meter: "step", ByKW: 30, BackAfterS: 12}, scenario.Event{AtS: 67, Meter: "missing"}))
	assert.Empty(t, overstatements(report))
	knownbug.Expect(t, "C5", func(t knownbug.T) { assert.Empty(t, dishonesty(report)) })
}

func TestStatusIsRightAsRacksAreCutOff(t *testing.T) {
	t.Parallel()
	s := load(t, "production", 0.1)
	s.DurationS, s.Events = 95, []scenario.Event{
		{AtS: 60, Curtail: &scenario.Command{CutKW: 100, ForS: 35}},
		{AtS: 63, Isolate: scenario.Targets{"rack/0", "rack/1", "rack/2", "rack/3"}, BackAfterS: 30},
	}
	require.NoError(t, s.Complete())
	seen := &witness{}
	report, err := virtual.Run(t.Context(), s, virtual.Options{Sink: seen})
	require.NoError(t, err)
	assert.Empty(t, overstatements(report))
	said := seen.statuses[slices.IndexFunc(seen.statuses, func(status record.Status) bool { return status.AtS > 69 })]
	trueKW := report.Commands[0].BaselineKW - seen.meanKW(said.AtS-0.1, said.AtS+0.1)
	knownbug.Expect(t, "C5", func(t knownbug.T) { assert.InEpsilon(t, trueKW, said.DeliveredKW, 0.1) })
}

// offerAndTruth asks for too much at a moment, and so finds the most that would have been firm.
func offerAndTruth(t *testing.T, s *scenario.Scenario, atS float64) (offerKW, firmKW float64) {
	t.Helper()
	s.DurationS, s.Events = atS+45, []scenario.Event{{AtS: atS, Curtail: &scenario.Command{CutKW: s.Fleet.ImpossibleKW(), ForS: 45}}}
	require.NoError(t, s.Complete())
	report, err := virtual.Run(t.Context(), s, virtual.Options{StopAtEnd: true})
	require.NoError(t, err)
	return report.Commands[0].AvailableKW, report.Commands[0].SupportedKW
}

func TestTheOfferIsFirmJustAfterEveryKeyChanges(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 2; seed++ {
		s := seeded(t, "predictions/new-keys", 0.1, seed)
		s.Traffic.Clients.NewKeysAtS = 100
		offerKW, firmKW := offerAndTruth(t, s, 110)
		assert.LessOrEqual(t, offerKW, firmKW)
		assert.Greater(t, offerKW, 0.6*firmKW)
	}
}

func TestTheOfferIsFirmJustAfterATenantsAnswersTurnLonger(t *testing.T) {
	t.Parallel()
	knownbug.Sometimes(t, "C6", knownbug.Rate{Missed: 23, Of: 24}, func(seed uint64) bool {
		s := seeded(t, "predictions/longer-key", 0.04, seed)
		s.Traffic.Clients.Lengthen.AtS = 60
		offerKW, firmKW := offerAndTruth(t, s, 63)
		return offerKW > firmKW
	})
}

func TestNeitherEarlierLoadNorALowSpikeIsClaimedAsACut(t *testing.T) {
	t.Parallel()
	for name, seed := range map[string]uint64{"load comes on as the floor is set again": 5000725, "a spike while no machine reports": 6000026} {
		s, err := load(t, "conditions/random-faults", 0.04).Schedule(seed)
		require.NoError(t, err)
		assert.Empty(t, overstatements(play(t, s)), name)
	}
}

// A cut of 8 kW is aimed at about 20, and wanders by 3.
func TestASmallCutsPromiseAllowsForItsWander(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{3, 12} {
		s := load(t, "conditions/random-faults", 0.1)
		s.Seed, s.DurationS, s.Traffic.Rate = seed, 80, 2
		s.Events = []scenario.Event{
			{AtS: 30, Traffic: &scenario.TrafficChange{Rate: new(250.0)}},
			{AtS: 45, Curtail: &scenario.Command{CutKW: 8, ForS: 34}},
		}
		require.NoError(t, s.Complete())
		assert.Empty(t, overstatements(play(t, s)), "seed %d", seed)
	}
}

func TestAHoldThatIsWholeIsNotShortOnAForecastAlone(t *testing.T) {
	t.Parallel()
	s, seen := seeded(t, "workloads/long-answers", 0.02, 6), &witness{}
	s.DurationS = 560
	_, err := virtual.Run(t.Context(), s, virtual.Options{Sink: seen, StopAtEnd: true})
	require.NoError(t, err)
	whole := slices.DeleteFunc(seen.statuses, func(status record.Status) bool { return status.AtS < 431 || status.DeliveredKW < status.TargetKW })
	require.NotEmpty(t, whole)
	for _, status := range whole {
		require.NotEqual(t, "short", status.State, "at %.1f s", status.AtS)
	}
}

func TestACutIsKeptAsReportsComeBack(t *testing.T) {
	t.Parallel()
	for _, lostS := range []float64{4.4, 4.45, 4.5, 4.55} { // so that a plan falls between two gates' first reports
		s := smallCut(t, 1, scenario.Event{
			AtS: 74.1, Isolate: scenario.Targets{"routers", "machines"}, From: scenario.Targets{"controllers"}, OneWay: "out", BackAfterS: lostS,
		})
		s.Events[0].Curtail.CutKW, s.Events[0].Curtail.ForS = 100, 40
		seen := &witness{}
		_, err := virtual.Run(t.Context(), s, virtual.Options{Sink: seen})
		require.NoError(t, err)
		assert.Less(t, seen.meanKW(80, 84), seen.meanKW(74, 78)+2, "lost for %v s", lostS)
	}
}

// Long prompts at the deadline widen the margin of this cut of 7 kW, and it has narrowed again by 30 s.
func TestAPromiseLeavesOutTheRoomThatIsKeptForLongPrompts(t *testing.T) {
	t.Parallel()
	s, err := scenario.Read(strings.NewReader(conversationsSite), "")
	require.NoError(t, err)
	s.Seed, s.DurationS, s.Events = 19527, 125, []scenario.Event{{AtS: 90, Curtail: &scenario.Command{CutKW: 7, ForS: 35}}}
	require.NoError(t, s.Complete())
	seen := &witness{}
	report, err := virtual.Run(t.Context(), s, virtual.Options{Sink: seen, StopAtEnd: true})
	require.NoError(t, err)
	early := slices.DeleteFunc(seen.statuses, func(status record.Status) bool { return status.CommandID == "" || status.AtS > 100 })
	require.NotEmpty(t, early)
	for _, status := range early {
		require.LessOrEqual(t, status.DeliverableKW, 1.1*report.Commands[0].At30KW, "at %.1f s", status.AtS)
	}
}
