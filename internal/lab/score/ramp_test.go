package score_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// The story's release gives back 1,010 kW in a minute, which is 17 kW a second.
func TestARiseIsJudgedByTheSitesRampLimit(t *testing.T) {
	reports := func(_ float64, status *record.Status) bool {
		status.Ramp.ShortfallKW = 20
		return true
	}
	missed := []score.Kind{score.RampMissed}
	for name, c := range map[string]struct {
		plant              func(*story)
		violations, misses []score.Kind
	}{
		"within it":  {plant: func(s *story) { s.run.RampUpKWPerS = 17 }},
		"over it":    {func(s *story) { s.run.RampUpKWPerS = 12 }, []score.Kind{score.OverRamp}, missed},
		"a slow one": {func(s *story) { s.run.RampUpKWPerS = 0.1 }, []score.Kind{score.OverRamp}, missed},
		"reported":   {func(s *story) { s.run.RampUpKWPerS, s.status = 12, reports }, nil, missed},
	} {
		report := scoreWith(c.plant)
		assert.Equal(t, c.violations, kinds(report.Violations), name)
		assert.Equal(t, c.misses, kinds(report.Misses), name)
	}
}
