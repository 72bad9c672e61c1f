//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// The site is just large enough for its reports to be shared among cores. It is worth running with -race.
func TestADrillGivesTheSameReportOnManyCoresAsOnOne(t *testing.T) {
	t.Parallel()
	s := load(t, "agents", 0.8)
	s.DurationS, s.Events = 8, nil
	onMany, err := virtual.Run(t.Context(), s, virtual.Options{StopAtEnd: true})
	require.NoError(t, err)
	// Any account of a policy's own keeps a drill on one core.
	own := func(in plan.Instance, classes fleet.Classes) virtual.Account {
		return admit.New(in.Profile, in.Pool, classes)
	}
	onOne, err := virtual.Run(t.Context(), s, virtual.Options{StopAtEnd: true, Policy: virtual.Policy{NewAccount: own}})
	require.NoError(t, err)
	assert.Greater(t, onOne.Requests.Completed, 1000)
	assert.Equal(t, onOne, onMany)
}
