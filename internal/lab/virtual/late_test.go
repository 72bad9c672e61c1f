package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/knownbug"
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

// Any change of timing may move this bug to another seed.
func TestAnOverloadedSmallSiteIsInTimeOnItsWorstSeed(t *testing.T) {
	t.Parallel()
	late := play(t, seeded(t, "faults/overload-small-site", 1, 172)).Requests.Late
	knownbug.Sometimes(t, "T4", func(t knownbug.T) { assert.Zero(t, late) })
}
