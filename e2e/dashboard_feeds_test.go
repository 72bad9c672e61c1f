//go:build long

package e2e_test

import (
	"testing"

	"github.com/go-rod/rod/lib/launcher"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

func TestTheDashboardShowsAndReleasesAFeedsCeiling(t *testing.T) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	cluster := startCluster(t, oneController, func(o *local.Options) {
		o.Feeds = []scenario.Feed{{Name: "a", Machines: scenario.MachineRange{End: 1}, LimitKW: 100}}
	})
	b := openTab(t, cluster, cluster.Controllers[0].URL+"/#token="+cluster.OperatorToken)
	b.sees("#power-note", "baseline")
	output, code := ebbgate(t, "curtail", "1kW", "--limit", "--feed", "a", "--for", "1h", "--id", "row", "--dir", cluster.Dir)
	require.Equal(t, 3, code, output)
	b.sees("#active h3", "^Ceiling of 1 kW on the feed a")
	b.sees("#limit", `^the command row on the feed a binds: [0-9.]+ kW against 1.0 kW$`)
	b.neverSees("#limit", `^\(hidden\)$|^$|against 100`)
	b.click("#active .end")
	b.sees("#confirm-title", "Release the ceiling of 1 kW on the feed a early")
	b.click("#confirm")
	b.sees("#past h3", "(?is)on the feed a.*released")
	b.neverSees("#limit", "binds: .* against 100") // The standing limit is far above the feed's power.
}

func TestTheDashboardAndStatusNameEveryFeedThatBinds(t *testing.T) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	cluster := startCluster(t, oneController, func(o *local.Options) {
		o.Feeds = []scenario.Feed{{Name: "a", Machines: scenario.MachineRange{End: 1}}, {Name: "b", Machines: scenario.MachineRange{First: 1, End: 2}}}
	})
	b := openTab(t, cluster, cluster.Controllers[0].URL+"/#token="+cluster.OperatorToken)
	for _, feed := range []string{"a", "b"} {
		operate(t, cluster, "curtail", "1kW", "--limit", "--feed", feed, "--for", "1h", "--id", "row-"+feed, "--no-wait")
	}
	operate(t, cluster, "curtail", "1MW", "--limit", "--for", "1h", "--id", "loose", "--no-wait")
	b.sees("#limit", `(?s)row-a on the feed a binds.*row-b on the feed b binds`)
	b.sees(`[data-id="row-a"] .tag`, "(?i)binds")
	b.sees(`[data-id="row-b"] .tag`, "(?i)binds")
	b.sees(`[data-id="loose"] .tag`, "(?i)in force")
	require.Regexp(t, `(?s)Binding +the command row-a on the feed a\n.*Binding +the command row-b on the feed b\n`, operate(t, cluster, "status"))
}
