package controller

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

// gaugesOf gives the values of each of a planning controller's metrics, in the order of their labels.
func gaugesOf(t *testing.T, account loop.Account) map[string][]float64 {
	s := &site{clock: clock.New(0.001), config: &config.Config{}}
	s.latest.Store(&outcome{account: account, sentAtS: s.clock.NowS()})
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector(s.metrics))
	families, err := registry.Gather()
	require.NoError(t, err)
	gauges := map[string][]float64{}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			gauges[family.GetName()] = append(gauges[family.GetName()], metric.GetGauge().GetValue())
		}
	}
	return gauges
}

func TestTheWorstShortfallOfEachFeedsLimitsIsExported(t *testing.T) {
	var account loop.Account
	account.InForce = []planner.Limit{{ShortfallKW: 5}, {Feed: "a", ShortfallKW: 2}, {Feed: "a", CommandID: "due-later"}, {Feed: "b"}}
	assert.Equal(t, []float64{5000, 2000, 0}, gaugesOf(t, account)["ebbgate_limit_shortfall_watts"])
}

func TestARestoredControllerIsNoLeaderInMetrics(t *testing.T) {
	assert.Equal(t, []float64{1}, gaugesOf(t, loop.Account{})["ebbgate_controller_leader"])
	assert.Equal(t, []float64{0}, gaugesOf(t, loop.Account{Restored: "gate-1"})["ebbgate_controller_leader"])
}
