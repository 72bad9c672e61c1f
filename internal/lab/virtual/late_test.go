package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/knownbug"
)

// Any change of timing may move these bugs to other seeds.
func TestNobodyIsLateInASmallFleetThatSlowsOrLosesHalfOfItsMachines(t *testing.T) {
	t.Parallel()
	for name, seeds := range map[string][]uint64{
		"admission/slow-engines":  {214, 232, 262},
		"faults/peak-with-faults": {18, 20},
	} {
		late := 0
		for _, seed := range seeds {
			s := load(t, name, 0.02)
			s.Seed = seed
			late += play(t, s).Requests.Late
		}
		knownbug.Sometimes(t, "T4", func(t knownbug.T) { assert.Zero(t, late, name) })
	}
}
