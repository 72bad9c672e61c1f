//go:build long

package e2e_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

func TestAnOperatorLimitsAFeed(t *testing.T) {
	cluster := startCluster(t, func(o *local.Options) {
		o.Feeds = []scenario.Feed{{Name: "a", Machines: scenario.MachineRange{End: 1}, Meter: true}}
	})
	await := func(what string, holds func(api.Status) bool) {
		require.Eventually(t, func() bool {
			status, err := operatorOf(cluster, cluster.Controllers...).Status(t.Context())
			return err == nil && holds(status)
		}, patience, poll, what)
	}
	curtail := func(args ...string) (output string, exitCode int) {
		return ebbgate(t, append([]string{"curtail", "--for", "1h", "--dir", cluster.Dir}, args...)...)
	}
	await("the feed's meter is believed", func(s api.Status) bool { return len(s.Feeds) == 1 && !s.Feeds[0].Estimated })

	output, code := curtail("5kW", "--limit", "--feed", "b")
	assert.Equal(t, 1, code)
	assert.Contains(t, output, `feed is "b", but the site's feeds are a`)
	output, code = curtail("5kW", "--feed", "a")
	assert.Equal(t, 1, code)
	assert.Contains(t, output, "--limit")

	output, code = curtail("50kW", "--limit", "--feed", "a", "--id", "easy")
	assert.Zero(t, code, output)
	assert.Contains(t, output, "keep the feed a under 50")
	output, code = curtail("1kW", "--limit", "--feed", "a", "--id", "hard", "--replaces", "easy")
	assert.Equal(t, 3, code, output)
	assert.Contains(t, output, "with no work")
	assert.Contains(t, operate(t, cluster, "status"), "the command hard on the feed a")

	for _, controller := range cluster.Controllers {
		controller.Kill()
	}
	for _, controller := range cluster.Controllers {
		require.NoError(t, controller.Start())
	}
	await("the command outlasts every controller", func(s api.Status) bool {
		return s.State == planner.Normal && len(s.InForce) == 1 && s.InForce[0].CommandID == "hard" && s.InForce[0].ShortfallKW > 0
	})
	operate(t, cluster, "release")

	site, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	site.LimitKW = new(100.0)
	site.PowerFeeds = append(site.PowerFeeds, config.Feed{Name: "typo", Labels: map[string]config.LabelValues{"rak": {"r0"}}})
	require.NoError(t, site.Write(cluster.ConfigPath, "Changed."))
	await("limits and feeds change without a restart", func(s api.Status) bool {
		warns := slices.ContainsFunc(s.Warnings, func(w string) bool { return strings.Contains(w, "no machine has the labels of the feed typo") })
		return warns && len(s.InForce) == 1 && s.InForce[0].LimitKW == 100
	})
}
