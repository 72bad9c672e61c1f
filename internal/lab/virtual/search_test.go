//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheReportSaysWhatFindingRoomCost(t *testing.T) {
	t.Parallel()
	roomy := play(t, seeded(t, "impossible-cut", 0.05, 1)).Searches
	require.NotNil(t, roomy)
	assert.InDelta(t, 1.1, roomy.Before.RoundTrips, 0.1)
	assert.Zero(t, roomy.Before.Wakes)
	assert.Greater(t, roomy.During.Declines, roomy.Before.Declines, "the deepest cut leaves less room")
	assert.GreaterOrEqual(t, roomy.During.GatesAsked, 1+roomy.During.Declines, "each request is placed")
	assert.Greater(t, roomy.During.GatesAsked, roomy.During.RoundTrips, "some rounds ask several gates")
	assert.GreaterOrEqual(t, roomy.During.Declines, roomy.During.RoundTrips-1, "every gate answers, so each later round follows a decline")
	assert.InDelta(t, roomy.Before.GatesAsked, 1+roomy.Before.Declines, 0.01, "with room to spare, each request is placed once")
	assert.Less(t, roomy.During.GatesAsked, 1.6+roomy.During.Declines, "rounds leave few reservations unused")

	full := play(t, seeded(t, "overload", 0.02, 1)).Searches
	require.NotNil(t, full)
	assert.Greater(t, full.Before.Declines, 1.0, "refused requests count too")
}
