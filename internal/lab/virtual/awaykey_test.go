//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

func TestCallersKeysMakeACutByLeaving(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string][]string{
		"with no fault":            nil,
		"a first router dies":      {"{at_s: 105, site: south-1, kill: router/0, back_after_s: 10}"},
		"a peer's router dies":     {"{at_s: 105, site: east-1, kill: router/0, back_after_s: 10}"},
		"the peer loses power":     {"{at_s: 105, kill: site/east-1, back_after_s: 30}"},
		"the links to peers break": {"{at_s: 105, isolate: [site/south-1], from: sites, back_after_s: 20}"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := playFleet(t, busyFleet(t, append([]string{busyCall}, fault...)...), "", virtual.Options{CallersKeyShare: 1})
			require.True(t, report.Passed, report.Summary())
			called := report.Sites[0].Report
			assert.Greater(t, report.Requests.SentAway, 1000)
			assert.Equal(t, called.Requests.Sent, called.Requests.Completed)
			assert.Equal(t, fault != nil, called.Requests.Recovered > 0)
			assert.True(t, fault != nil || called.Steps[0].Met, report.Summary())
		})
	}
}

func TestRandomFaultsLoseAndDoubleNoCallersKeyThatWasSentAway(t *testing.T) {
	t.Parallel()
	sentAway := 0
	for seed := uint64(1); seed <= 6; seed++ {
		schedule, err := busyFleet(t, busyCall).Schedule(seed)
		require.NoError(t, err)
		report := playFleet(t, schedule, "", virtual.Options{CallersKeyShare: 1})
		assertNothingLostOrMisplaced(t, report)
		sentAway += report.Requests.SentAway // none, if the called site loses power
	}
	assert.Greater(t, sentAway, 5000)
}
