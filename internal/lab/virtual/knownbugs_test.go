//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// expectBreach plays a scenario of testdata/open, and expects a figure to pass its limit.
// It takes the worst of several seeds, so that a change of timing elsewhere does not hide the bug.
func expectBreach(t *testing.T, id, name string, figure func(*score.Report) float64, limit float64) {
	t.Helper()
	figures := figuresOn(t, name, figure, 1, 2, 3)
	knownbug.Expect(t, id, func(t knownbug.T) {
		for _, got := range figures {
			assert.LessOrEqual(t, got, limit)
		}
	})
}

// figuresOn plays a scenario of testdata/open on each seed, in parallel with other tests.
func figuresOn(t *testing.T, name string, figure func(*score.Report) float64, seeds ...uint64) (figures []float64) {
	t.Helper()
	t.Parallel()
	for _, seed := range seeds {
		report := play(t, openScenario(t, name, seed))
		require.Positive(t, report.Requests.Completed)
		figures = append(figures, figure(report))
	}
	t.Logf("by seed: %.3g", figures)
	return figures
}

func lateRequests(r *score.Report) float64 { return float64(r.Requests.Late) }

func gapAfterFailureS(r *score.Report) float64 { return r.Requests.OnFailedMaxGapS }

func movedAnswers(r *score.Report) float64 {
	if r.Moves == nil {
		return 0
	}
	return float64(r.Moves.Answers)
}

func deliveredShare(r *score.Report) float64 { return r.Commands[0].MeanKW / r.Commands[0].CutKW }

func TestALongContextGoesOnInTimeAfterAFailure(t *testing.T) {
	expectBreach(t, "T6", "long-contexts", gapAfterFailureS, fleet.RecoveryGapS)
}

func TestAFullPoolOfLongAnswersTakesOverAMachineInTime(t *testing.T) {
	expectBreach(t, "T6", "full-pool", gapAfterFailureS, fleet.RecoveryGapS)
}

func TestAFullPoolTakesOverTwoMachinesInTime(t *testing.T) {
	expectBreach(t, "T6", "half-of-full-pool", gapAfterFailureS, fleet.RecoveryGapS)
}

func TestVeryLongAnswersWithNoCapDoNotStall(t *testing.T) {
	expectBreach(t, "T6", "very-long-answers", lateRequests, 0)
}

func TestAnOverloadOfTenTimesLongerAnswersMakesNobodyLate(t *testing.T) {
	expectBreach(t, "T6", "tenfold-overload", lateRequests, 0)
}

func TestNewRequestsAreOnTimeAsAPartitionBegins(t *testing.T) {
	expectBreach(t, "T6", "partitions", lateRequests, 0)
}

func TestAnAnswerGoesOnInTimeThroughFailuresInARow(t *testing.T) {
	expectBreach(t, "T6", "engines-in-a-row", gapAfterFailureS, fleet.RecoveryGapS)
}

func TestABriefStallDoesNotRunLongContextsTwice(t *testing.T) {
	moved := tolerated{score.UnavoidableGap: 5, score.Late: 3}.checking(t, movedAnswers, 20)
	figuresOn(t, "brief-stalls", moved, 1, 2, 3, 25, 42)
	knownbug.Sometimes(t, "T6", knownbug.Rate{Missed: 3, Of: 24}, func(seed uint64) bool {
		return movedAnswers(play(t, openScenario(t, "brief-stalls", seed))) > 0
	})
}

func TestARouterWithAFullNetworkAcceptsOnlyWhatWillBeOnTime(t *testing.T) {
	expectBreach(t, "T6", "full-network", lateRequests, 0)
}

func TestPacketLossAtEveryRouterMakesNobodyLate(t *testing.T) {
	expectBreach(t, "T6", "packet-loss", lateRequests, 0)
}

func TestDelayedRacksMakeNobodyLate(t *testing.T) {
	late := tolerated{score.Late: 5, score.NeedlessRefusal: 20}.checking(t, lateRequests, 5)
	figuresOn(t, "delayed-racks", late, 1, 2, 3, 187, 325)
	knownbug.Sometimes(t, "T6", knownbug.Rate{Missed: 0, Of: 24}, func(seed uint64) bool {
		return lateRequests(play(t, openScenario(t, "delayed-racks", seed))) > 0
	})
}

func TestWithNoControllerACutIsNotTooDeepAfterTrafficRises(t *testing.T) {
	expectBreach(t, "C5", "traffic-rises", deliveredShare, 1.1)
}

// heldAfterAFall is the least share of its cut that a site holds on three seeds, after its 250 requests a second fall to a rate.
func heldAfterAFall(t *testing.T, rate float64) float64 {
	t.Helper()
	least := 1.0
	for seed := range uint64(3) {
		s, err := scenario.Load("testdata/traffic-falls.yaml")
		require.NoError(t, err)
		s.Seed, s.Events[2].Traffic.Rate = 1+seed, &rate
		least = min(least, deliveredShare(play(t, s)))
	}
	return least
}

func TestWithNoControllerACutIsHeldInFullAfterTrafficFalls(t *testing.T) {
	t.Parallel()
	assert.GreaterOrEqual(t, heldAfterAFall(t, 125), 1.0)
	assert.Greater(t, heldAfterAFall(t, 62.5), 0.97)
}

func TestWithNoControllerACutIsHeldInFullAfterASteepFall(t *testing.T) {
	t.Parallel()
	least := heldAfterAFall(t, 25)
	require.Greater(t, least, 0.78)
	knownbug.Expect(t, "C5", func(t knownbug.T) { assert.GreaterOrEqual(t, least, 1.0) })
}
