package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

func TestStatusAnswersThroughASlowDiskAndAPausedLeader(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		s, err := scenario.Load("testdata/slow-disk-and-pause.yaml")
		require.NoError(t, err)
		s.Seed = seed
		seen := &witness{}
		report, err := virtual.Run(t.Context(), s, virtual.Options{Sink: seen})
		require.NoError(t, err)
		require.Positive(t, report.Requests.Completed)
		assert.Zero(t, countOf(score.NoStatus, report.Violations), report.Summary())
		for i, status := range seen.statuses[1:] {
			assert.LessOrEqual(t, status.AtS-seen.statuses[i].AtS, 2.0, "seed %d, at %.1f s", seed, status.AtS)
			assert.Positive(t, status.PowerKW)
		}
	}
}
