//go:build long

package e2e_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/local"
)

func skewControllers(t *testing.T, cluster *local.Cluster, by string) {
	for _, p := range cluster.Controllers {
		require.NoError(t, os.WriteFile(cluster.SkewPath(p), []byte(by), 0o600))
	}
}

func TestACutThatARebootWithWrongClocksEndedComesBack(t *testing.T) {
	for _, by := range []string{"nodes that are heard late", "clocks that are put right"} {
		t.Run(by, func(t *testing.T) {
			cluster := startCluster(t, func(o *local.Options) { o.Skewable = true })
			operator, nodes := operatorOf(cluster, cluster.Controllers...), slices.Concat(cluster.Gates(), cluster.Routers)
			given, err := operator.Curtail(t.Context(), hourLongCut("a"))
			require.NoError(t, err)
			is := func(want string) func() bool {
				return func() bool {
					c, err := operator.Command(t.Context(), "a")
					return err == nil && string(c.Outcome) == want
				}
			}
			require.Eventually(t, is("active"), patience, poll)

			for _, p := range cluster.Controllers {
				p.Kill()
				require.NoError(t, os.RemoveAll(filepath.Join(cluster.DataDir(p), "clock.json")))
			}
			skewControllers(t, cluster, "3h")
			for _, p := range nodes {
				if p.Pause(); by == "clocks that are put right" {
					p.Kill()
					require.NoError(t, p.Start())
				}
			}
			for _, p := range cluster.Controllers {
				require.NoError(t, p.Start())
			}
			require.Eventually(t, is("completed"), patience, poll)

			if by == "clocks that are put right" {
				skewControllers(t, cluster, "0s")
			}
			for _, p := range nodes {
				p.Resume()
			}
			require.Eventually(t, is("active"), patience, poll)
			require.Eventually(t, func() bool {
				status, err := operator.Status(t.Context())
				return err == nil && status.CommandID == "a"
			}, patience, poll)
			back, err := operator.Command(t.Context(), "a")
			require.NoError(t, err)
			assert.Equal(t, given.Command.End, back.End)
		})
	}
}
