//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// A stand-in answers in time, but it cannot record the command, and so has no cut to give.
func TestStatusAnswersThroughASlowDiskAndAPausedLeader(t *testing.T) {
	t.Parallel()
	spellsWithNoCut := 0.0
	for seed := uint64(1); seed <= 3; seed++ {
		s, err := scenario.Load("testdata/slow-disk-and-pause.yaml")
		require.NoError(t, err)
		s.Seed = seed
		seen := &witness{}
		report, err := virtual.Run(t.Context(), s, virtual.Options{Sink: seen})
		require.NoError(t, err)
		require.Positive(t, report.Requests.Completed)
		spellsWithNoCut += countOf(score.NoStatus, report.Violations)
		for i, status := range seen.statuses[1:] {
			assert.LessOrEqual(t, status.AtS-seen.statuses[i].AtS, 2.0, "seed %d, at %.1f s", seed, status.AtS)
			assert.Positive(t, status.PowerKW)
		}
	}
	knownbug.Expect(t, "C7", func(t knownbug.T) { assert.Zero(t, spellsWithNoCut) })
}

func TestALeaderThatWaitedForASlowVoteAndHearsNobodyGivesStatusInTime(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		report := play(t, smallCut(t, seed,
			scenario.Event{AtS: 60, SlowDisk: scenario.Targets{"controller/leader"}, DelayMs: 900, BackAfterS: 20},
			scenario.Event{AtS: 64, Isolate: scenario.Targets{"routers", "machines"}, From: scenario.Targets{"controllers"}, BackAfterS: 10},
			scenario.Event{AtS: 66, Stop: scenario.Targets{"controller/leader"}, BackAfterS: 10},
		))
		assert.Zero(t, countOf(score.NoStatus, report.Violations), "seed %d", seed)
	}
}
