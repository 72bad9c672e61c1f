//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

func TestAPartOfACallMustArriveUnlessFaultsLeaveItNoTime(t *testing.T) {
	const cutOff = ", isolate: [site/south-2], from: sites"
	for faults, planned := range map[string]int{
		"{at_s: 50" + cutOff + "}":                                                   0,
		"{at_s: 50" + cutOff + ", back_after_s: 65}":                                 0,
		"{at_s: 50" + cutOff + ", back_after_s: 30}":                                 1,
		"{at_s: 100" + cutOff + "}":                                                  1,
		"{at_s: 50, kill: site/east-1}":                                              1,
		"{at_s: 50" + cutOff + ", back_after_s: 30}, {at_s: 85, kill: site/south-1}": 0,
	} {
		sites, err := busyFleet(t, "{at_s: 60, area: south, curtail: {cut_kw: 30, for_s: 60}}", faults).Scenarios()
		require.NoError(t, err)
		run, err := record.Describe(sites[1])
		require.NoError(t, err)
		assert.Equal(t, planned, run.PlannedCommands, faults)
	}
}
