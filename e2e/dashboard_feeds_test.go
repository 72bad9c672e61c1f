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

func TestTheDashboardSetsCeilingsThatEndOnlyByName(t *testing.T) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	cluster := startCluster(t, oneController, func(o *local.Options) {
		o.Feeds = []scenario.Feed{
			{Name: "ups-a", Machines: scenario.MachineRange{End: 1}, LimitKW: 100}, {Name: "ups-b", Machines: scenario.MachineRange{First: 1, End: 2}},
		}
	})
	operate(t, cluster, "curtail", "900kW", "--limit", "--for", "1h", "--id", "utility", "--no-wait")
	b := openTab(t, cluster, cluster.Controllers[0].URL+"/#token="+cluster.OperatorToken)
	b.sees("#feed-rows", `(?s)^ups-a\s+1\s.*100 kW\s+–.*ups-b`)
	set := func(opener, size, preview string) {
		b.click(opener)
		b.enter("#cut", size)
		b.enter("#hold", "1h")
		b.sees("#preview", preview)
	}
	confirm := func(title, body string) {
		b.click("#review")
		b.sees("#confirm-title", title)
		b.sees("#confirm-body", body)
		b.capture("ceiling")
		b.click("#confirm")
		b.sees("#receipt", "Recorded: the "+title)
	}
	set("#ceiling", "800kW", "holds nothing back yet")
	confirm("ceiling of 800 kW for 1 h", `leaves in force the ceiling of 900 kW.*utility`)
	set(`[data-feed="ups-b"] button`, "1kW", "out of reach: the feed ups-b draws")
	b.sees("#replaces", "hidden") // A feed's ceiling cannot end the site's.
	confirm("ceiling of 1 kW on the feed ups-b", "starts at once")
	b.sees("#feed-rows", `(?s)^ups-b.*–\s+1.0 kW\s+over by .*ups-a`)
	b.capture("feeds")
	set("#ceiling", "50kW", "Site power")
	b.find("#feed").MustSelect("The feed ups-b")
	b.sees("#replaces", `^Nothing[^\n]*\nceiling of 1 kW on the feed ups-b[^\n]*$`)
	b.find("#replaces").MustSelect("ceiling of 1 kW")
	confirm("ceiling of 50 kW on the feed ups-b", "It replaces the ceiling of 1 kW on the feed ups-b")
	b.sees("#active", `(?s)^Ceiling of 900 kW for.*Ceiling of 800 kW for.*Ceiling of 50 kW on the feed ups-b`)
	b.sees("#past", `(?s)^Ceiling of 1 kW on the feed ups-b.*replaced`)
	b.enter("#feed-filter", "S-A")
	b.sees("#feed-rows", `^ups-a[^b]*$`)

	cluster.Kill()
	b.sees("#feeds.stale .age", `\d s old`)
	b.click("#feed-rows button")
	b.sees("#feed", "The feed ups-a")
	b.sees("#preview", "no current status|cannot be checked")
	b.click("#call-cancel")
	b.click(`[data-id="utility"] .timeline`)
	b.sees("#timeline-error", "not current.*does not answer")
	b.click("#timeline-close")
	b.capture("stopped")
}
