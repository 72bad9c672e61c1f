//go:build long

package e2e_test

import (
	"context"
	"crypto/tls"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// TestACrowdDoesNotDeposeTheLeader is not parallel, since it would starve the other clusters.
func TestACrowdDoesNotDeposeTheLeader(t *testing.T) {
	const callersEach = 2000
	if testing.Short() {
		t.Skip("starts processes")
	}
	cluster, err := local.Start(t.Context(), local.Options{
		Dir: t.TempDir(), ClockScale: 1, Seed: 1, Fleet: scenario.Fleet{Large: 1, Small: 1, Machines: 1, Routers: 1, Controllers: 3},
	})
	require.NoError(t, err)
	defer cluster.Kill()
	settledLeader(t, cluster)
	site, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	cluster.Routers[0].Kill()
	identity, err := pki.Load(site.Certificates, cluster.Routers[0].Name)
	require.NoError(t, err)
	options := feed.Options{Clock: clock.New(1), Identity: identity, Controllers: site.Feeds(), Log: slog.New(slog.DiscardHandler)}
	witness := feed.NewRouter(options, func(float64) report.Router { return report.Router{} })
	go witness.Run(t.Context())
	ledTerm := func() uint64 {
		before := witness.View().Held.Version()
		require.Eventually(t, func() bool {
			version := witness.View().Held.Version()
			return version != before && version.Interim == 0
		}, patience, poll)
		return witness.View().Held.Version().Term
	}
	term := ledTerm()

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var crowd sync.WaitGroup
	var answered atomic.Int64
	dialer := tls.Dialer{Config: identity.ClientConfigForAny(pki.Controller)}
	for _, address := range site.Feeds() {
		for range callersEach {
			crowd.Go(func() {
				if conn, err := dialer.DialContext(ctx, "tcp", address); err == nil {
					answered.Add(1)
					conn.Close()
				}
			})
		}
	}
	crowd.Wait()
	require.Positive(t, answered.Load())
	after := ledTerm()
	assert.Equal(t, term, after)
}
