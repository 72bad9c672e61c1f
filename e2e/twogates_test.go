//go:build long

package e2e_test

import (
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	commands "github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// shareEnginesByTwoURLs gives gate-1 the engines of gate-0 under another host name, and takes away all that measures or names them.
func shareEnginesByTwoURLs(site *config.Config) {
	site.Meter = config.Meter{}
	for name, gate := range maps.Clone(site.Gates) {
		gate.PowerURL = ""
		for at := range gate.Engines {
			gate.Engines[at].GPUs = nil
			if name == "gate-1" {
				gate.Engines[at].URL = strings.Replace(site.Gates["gate-0"].Engines[at].URL, "127.0.0.1", "[::ffff:127.0.0.1]", 1)
			}
		}
		site.Gates[name] = gate
	}
}

func TestTwoGatesThatReachOneEngineByDifferentURLsOverstateNoCut(t *testing.T) {
	const scale = 2
	cluster := startCluster(t, func(o *local.Options) {
		o.ClockScale, o.Edit = scale, shareEnginesByTwoURLs
		o.Fleet = scenario.Fleet{Large: 32, Machines: 2, Routers: 1, Controllers: 1}
	})
	operator := operatorOf(cluster, cluster.Controllers...)
	load := startSteadyLoad(t, cluster, scale, 12)
	load.wait(50)
	calledS := load.clock.NowS()
	_, err := operator.Curtail(t.Context(), commands.Request{ID: "cut", CutKW: new(40.0), ForS: 3600})
	require.NoError(t, err)
	load.wait(15)

	const samples = 20
	fromS, saidKW := load.clock.NowS(), 0.0
	for range samples {
		status, err := operator.Status(t.Context())
		require.NoError(t, err)
		saidKW += status.DeliveredKW / samples
		load.wait(0.5)
	}
	trueKW := load.meanKW(calledS-30, calledS) - load.meanKW(fromS, load.clock.NowS())
	load.stop()
	t.Logf("status gives %.1f kW for a true %.1f", saidKW, trueKW)
	assert.Empty(t, load.failures())
	assert.Less(t, saidKW, 1.05*trueKW)
	assert.Greater(t, saidKW, 0.5*trueKW)
}
