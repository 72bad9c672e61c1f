//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// The site is just large enough for its reports, ticks and plans to be shared among cores. It is worth running with -race.
func TestADrillGivesTheSameReportOnManyCoresAsOnOne(t *testing.T) {
	t.Parallel()
	s := load(t, "agents", 0.8)
	s.Fleet.Routers, s.DurationS, s.Events = 200, 8, nil
	onMany, err := virtual.Run(t.Context(), s, virtual.Options{StopAtEnd: true})
	require.NoError(t, err)
	// Any placer of a policy's own keeps a drill on one core.
	newPlacer := func(seed uint64, _, _ int) virtual.Placer { return virtual.ShippedPlacer{Placer: place.New(seed)} }
	onOne, err := virtual.Run(t.Context(), s, virtual.Options{StopAtEnd: true, Policy: virtual.Policy{NewPlacer: newPlacer}})
	require.NoError(t, err)
	assert.Greater(t, onOne.Requests.Completed, 1000)
	assert.Equal(t, onOne, onMany)
}
