//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

func TestASmallFleetInACutTakesOverHalfOfItsMachinesInTime(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{18, 20} {
		report := play(t, seeded(t, "faults/peak-with-faults", 0.02, seed))
		assert.Empty(t, report.Violations, report.Summary())
	}
}

func TestNobodyIsLateInASmallFleetThatSlows(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{4, 214, 232, 242, 262} {
		report := play(t, seeded(t, "admission/slow-engines", 0.02, seed))
		assert.Empty(t, report.Violations, report.Summary())
	}
}

func TestAnOverloadedSmallSiteIsInTimeOnItsWorstSeeds(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{2, 77, 172, 2129} {
		report := play(t, seeded(t, "faults/overload-small-site", 1, seed))
		assert.Empty(t, report.Violations, report.Summary())
	}
}

func TestAnOverloadedSmallSiteIsInTimeThroughEveryPause(t *testing.T) {
	t.Parallel()
	report := play(t, openScenario(t, "small-site-pauses", 31))
	assert.Empty(t, report.Violations, report.Summary())
}

func TestAnOverloadedSmallSiteRefusesNobodyBesideRoomAfterAPause(t *testing.T) {
	t.Parallel()
	requests := play(t, seeded(t, "faults/overload-small-site", 1, 148)).Requests
	require.Positive(t, requests.Refused)
	assert.Zero(t, requests.RefusedNeedlessly)
}

func TestAJumpFromIdleMakesNobodyLate(t *testing.T) {
	t.Parallel()
	s := load(t, "overload", 0.1)
	s.DurationS, s.Traffic.Rate = 90, 0.01
	s.Events = []scenario.Event{{AtS: 82, Traffic: &scenario.TrafficChange{Rate: new(200.0)}}}
	report := play(t, s)
	assert.Greater(t, report.Requests.Sent, 1000)
	assert.Zero(t, report.Requests.Refused+report.Requests.Late, report.Summary())
}

func TestPromptsOfFifteenTimesTheirApparentSizeMakeNobodyLate(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{5, 37, 124, 250, 286} {
		assert.Empty(t, play(t, seeded(t, "requests/unforeseen-prompts", 0.09, seed)).Violations, "seed %d", seed)
	}
}

// A rack loses 5% of its packets, and one of its machines has just been cut off.
func TestLightPacketLossAtOneRackMakesNobodyLate(t *testing.T) {
	t.Parallel()
	s, err := load(t, "conditions/random-faults", 0.04).Schedule(300927)
	require.NoError(t, err)
	report := play(t, s)
	require.Positive(t, report.Requests.Completed)
	assert.Zero(t, report.Requests.Late, report.Summary())
}
