//go:build long

package virtual_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

func TestTheOfferOfASavingSiteWithWaitingWorkIsFirm(t *testing.T) {
	t.Parallel()
	report := called(t, seeded(t, "fleet/site/save", 0.2, 4), 70, scenario.Command{OfferShare: 1, ForS: 35})
	assert.True(t, report.Commands[0].Firm, report.Misses)
}

func TestASavingSitesCutMakesNoWorkWaitNeedlessly(t *testing.T) {
	t.Parallel()
	budget := knownbug.AtRate(t, "X7001", knownbug.Rate{Missed: 1, Of: 6})
	for seed := uint64(1); seed <= 2; seed++ {
		report := called(t, seeded(t, "fleet/site/save", 0.15, seed), 150, scenario.Command{OfferShare: 1, ForS: 65})
		c := report.Commands[0]
		assert.Greater(t, c.MeanKW, c.CutKW, "seed %d", seed)
		assert.Less(t, c.MeanKW, c.CutKW+50, "seed %d: it is known to be about 36 kW too deep", seed)
		budget.Count(slices.ContainsFunc(report.Violations, func(f score.Finding) bool { return f.Kind == score.NeedlessWait }), report.Summary())
	}
}
