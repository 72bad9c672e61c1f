//go:build long

package e2e_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/timeline"
)

func TestACommandsTimelineOutlivesItsLeader(t *testing.T) {
	cluster := startCluster(t)
	leader, _ := settledLeader(t, cluster)
	operator := operatorOf(cluster, cluster.Controllers...)
	_, err := operator.Curtail(t.Context(), hourLongCut("a"))
	require.NoError(t, err)
	everywhere := func(d timeline.Delivery) bool {
		return d.Gates.Done == len(cluster.Machines) && d.Routers.Done == len(cluster.Routers)
	}
	var got *timeline.Timeline
	await := func(done func() bool) {
		require.Eventually(t, func() bool {
			got, err = operator.Timeline(t.Context(), "a")
			return err == nil && got != nil && done()
		}, patience, poll)
	}
	await(func() bool { return everywhere(got.Delivery) })
	require.NotNil(t, got.DurableS)
	assert.IsNonDecreasing(t, []float64{0, *got.DurableS, got.PlannedS, *got.AcknowledgedS})
	assert.IsNonDecreasing(t, []float64{got.PlannedS, *got.Gates.HalfS, *got.Gates.AllS})

	leader.Terminate()
	await(func() bool { return len(got.Takeovers) > 0 && everywhere(got.Takeovers[len(got.Takeovers)-1].Delivery) })
	assert.Equal(t, leader.Name, got.Leader)
	output, code := ebbgate(t, "report", "a", "--dir", cluster.Dir)
	require.Zero(t, code, output)
	assert.Regexp(t, `(?s)Timeline .*Takeover.*Gates +\d+ had the plan: half after `, output)
}
