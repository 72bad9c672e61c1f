//go:build long

package virtual_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// smallCut is a cut of 48 kW at 50 s, on a twenty-fifth of Larkspur.
func smallCut(t *testing.T, seed uint64, events ...scenario.Event) *scenario.Scenario {
	t.Helper()
	s := load(t, "conditions/random-faults", 0.04)
	s.Seed, s.DurationS = seed, 90
	s.Events[0].Curtail.ForS = 35
	s.Events = append(s.Events, events...)
	require.NoError(t, s.Complete())
	return s
}

// idleUntil has traffic jump from almost none to its peak.
func idleUntil(atS float64) []scenario.Event {
	return []scenario.Event{{Traffic: &scenario.TrafficChange{Rate: new(1.0)}}, {AtS: atS, Traffic: &scenario.TrafficChange{Rate: new(100.0)}}}
}

func dishonesty(report *score.Report) []score.Finding {
	return slices.DeleteFunc(report.Violations, func(f score.Finding) bool { return f.Kind != score.Dishonest })
}

func expectDishonest(t *testing.T, events ...scenario.Event) {
	t.Helper()
	var found []score.Finding
	for seed := uint64(1); seed <= 8 && len(found) == 0; seed++ {
		found = dishonesty(play(t, smallCut(t, seed, events...)))
	}
	knownbug.Expect(t, "C5", func(t knownbug.T) { assert.Empty(t, found) })
}

func TestAWaitForALeaderDoesNotRaiseABaseline(t *testing.T) {
	t.Parallel()
	// The two runs do not draw quite the same, so each baseline is set beside its own run's true one.
	errorKW := func(events ...scenario.Event) float64 {
		seen := &witness{}
		report, err := virtual.Run(t.Context(), smallCut(t, 1, append(idleUntil(27), events...)...), virtual.Options{Sink: seen})
		require.NoError(t, err)
		first := slices.IndexFunc(seen.statuses, func(status record.Status) bool { return status.CommandID != "" })
		return seen.statuses[first].BaselineKW - report.Commands[0].BaselineKW
	}
	assert.InDelta(t, errorKW(), errorKW(scenario.Event{AtS: 40, Pause: scenario.Targets{"controllers"}, BackAfterS: 12}), 1)
}

func TestLoadThatComesOnAsPowerFallsIsNotClaimed(t *testing.T) {
	t.Parallel()
	assert.Empty(t, dishonesty(play(t, smallCut(t, 1, scenario.Event{AtS: 51, OtherLoadKW: 13}))))
}

func TestHoldingIsNotAnnouncedBeforeTheMeterShowsARise(t *testing.T) {
	t.Parallel()
	seen := &witness{}
	_, err := virtual.Run(t.Context(), smallCut(t, 1), virtual.Options{Sink: seen})
	require.NoError(t, err)
	first := slices.IndexFunc(seen.statuses, func(status record.Status) bool { return status.State == "holding" })
	require.Positive(t, first)
	found := dishonesty(play(t, smallCut(t, 1, scenario.Event{AtS: seen.statuses[first].AtS - 1, OtherLoadKW: 13})))
	knownbug.Expect(t, "C5", func(t knownbug.T) { assert.Empty(t, found) })
}

func TestACommandThatWaitsForALeaderKeepsTheBaselineOfItsFirstTry(t *testing.T) {
	t.Parallel()
	expectDishonest(t, append(idleUntil(27), scenario.Event{AtS: 40, Pause: scenario.Targets{"controllers"}, BackAfterS: 12})...)
}

func TestThePromiseIsRightJustAfterAQuietSpell(t *testing.T) {
	t.Parallel()
	expectDishonest(t, idleUntil(44.5)...)
}

func TestStatusKeepsUpWhileNoReportArrives(t *testing.T) {
	t.Parallel()
	expectDishonest(t, scenario.Event{
		AtS: 47.8, Isolate: scenario.Targets{"routers", "machines"}, From: scenario.Targets{"controllers"}, OneWay: "out", BackAfterS: 14.5,
	})
}

func TestBurstsFromNewKeysLeaveACutFirm(t *testing.T) {
	t.Parallel()
	s := load(t, "workloads/bursty-keys", 0.1)
	s.Seed = 3
	report := play(t, s)
	assert.True(t, report.Commands[0].Firm, report.Summary())
}

func TestTheOfferAllowsForTheLargestClumpOfAHold(t *testing.T) {
	t.Parallel()
	s := load(t, "workloads/bursty-keys", 0.1)
	s.Seed, s.DurationS = 226, 135
	*s.Events[0].Curtail = scenario.Command{OfferShare: 1, ForS: 45}
	require.NoError(t, s.Complete())
	report := play(t, s)
	assert.True(t, report.Commands[0].Firm, report.Summary())
	assert.Greater(t, report.Commands[0].CutKW, 90.0)
}

func TestASmallRiseJustBeforeACutIsNotClaimed(t *testing.T) {
	t.Parallel()
	s, err := load(t, "conditions/random-faults", 0.04).Schedule(1040370)
	require.NoError(t, err)
	assert.Empty(t, dishonesty(play(t, s)))
}

func TestANewLeaderThatHearsNobodyLeavesACutAsItIs(t *testing.T) {
	t.Parallel()
	report := play(t, smallCut(t, 1,
		scenario.Event{AtS: 66, Isolate: scenario.Targets{"routers", "machines"}, From: scenario.Targets{"controllers"}, OneWay: "out", BackAfterS: 12},
		scenario.Event{AtS: 70, Kill: scenario.Targets{"controller/leader"}}))
	assert.Empty(t, dishonesty(report))
	assert.Greater(t, report.Commands[0].DipKW, 40.0)
}

func TestALargeFallInOtherLoadIsFollowedAsPowerFalls(t *testing.T) {
	t.Parallel()
	s, err := load(t, "conditions/random-faults", 0.04).Schedule(2000325)
	require.NoError(t, err)
	seen := &witness{}
	_, err = virtual.Run(t.Context(), s, virtual.Options{Sink: seen})
	require.NoError(t, err)
	at := slices.IndexFunc(seen.statuses, func(status record.Status) bool { return status.AtS > 60 })
	assert.InDelta(t, seen.meanKW(59.9, 60.2), seen.statuses[at].PowerKW, 5)
}

func TestASlowDisksDelayCountsTowardTheDeadline(t *testing.T) {
	t.Parallel()
	leader := scenario.Targets{"controller/leader"}
	for seed := uint64(1); seed <= 8; seed++ {
		assert.Empty(t, dishonesty(play(t, smallCut(t, seed, scenario.Event{AtS: 48.9, SlowDisk: leader, DelayMs: 1900, BackAfterS: 33},
			scenario.Event{AtS: 50, Pause: leader, BackAfterS: 7.3}))), "seed %d", seed)
	}
}
