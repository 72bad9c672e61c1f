//go:build long

package e2e_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

func repositoryText(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile("../" + path)
	require.NoError(t, err)
	return string(text)
}

func TestAlertRulesPassPromtool(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("needs promtool")
	}
	for _, args := range [][]string{
		{"check", "rules", "--lint-fatal", "../deploy/alerts.yaml"},
		{"test", "rules", "../deploy/alerts_test.yaml"},
	} {
		output, err := exec.CommandContext(t.Context(), "promtool", args...).CombinedOutput()
		assert.NoError(t, err, string(output))
	}
}

func TestEveryAlertHasATestAndAdvice(t *testing.T) {
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(repositoryText(t, "deploy/alerts.yaml"), -1)
	require.NotEmpty(t, alerts)
	tests, advice := repositoryText(t, "deploy/alerts_test.yaml"), repositoryText(t, "docs/monitoring.md")
	for _, alert := range alerts {
		assert.Contains(t, tests, "alertname: "+alert[1]+"\n", "%s has no test", alert[1])
		assert.Contains(t, advice, "`"+alert[1]+"`", "%s has no advice", alert[1])
	}
}

// A rule on a misspelt metric passes promtool and never fires.
func TestAlertsAndTheirManualNameRealMetrics(t *testing.T) {
	cluster := startCluster(t, func(o *local.Options) {
		o.Feeds = []scenario.Feed{{Name: "a", Machines: scenario.MachineRange{End: 1}}}
	}, editSite(func(site *config.Config) { site.LimitKW = new(1000.0) }))
	operate(t, cluster, "curtail", "1kW", "--for", "1h", "--no-wait") // some metrics exist only under a limit or a command
	require.Eventually(t, func() bool {
		return strings.Contains(operate(t, cluster, "status", "--json"), "metered_cut_kw")
	}, patience, poll)
	var served strings.Builder
	for _, process := range cluster.Processes() {
		page, err := process.Get(t.Context(), "/metrics")
		require.NoError(t, err)
		served.WriteString(page)
	}
	named := repositoryText(t, "deploy/alerts.yaml") + repositoryText(t, "docs/monitoring.md")
	for _, metric := range regexp.MustCompile(`ebbgate_\w+`).FindAllString(named, -1) {
		// This cluster has no grid link.
		if !strings.HasPrefix(metric, "ebbgate_grid_") {
			assert.True(t, regexp.MustCompile(`\b`+metric+`\b`).MatchString(served.String()), "no node serves %s", metric)
		}
	}
}
