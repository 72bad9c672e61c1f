package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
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
	for _, seed := range []uint64{214, 232, 242, 262} {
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
