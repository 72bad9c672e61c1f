package virtual_test

import (
	"testing"

	"github.com/ebbgate/ebbgate/internal/lab/score"
)

func TestStatusAnswersThroughASlowDiskAndAPausedLeader(t *testing.T) {
	silences := func(r *score.Report) float64 { return countOf(score.NoStatus, r.Violations) }
	withinLimit(t, "slow-disk-and-pause", silences, 0)(t)
}
