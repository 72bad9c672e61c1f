//go:build long

package e2e_test

import (
	"testing"
	"time"

	"github.com/go-rod/rod/lib/launcher"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

// patchReplies changes each reply that the page gets, with the body of a JavaScript function of `reply`.
func (b tab) patchReplies(body string) {
	b.MustEval(`() => {
		window.realFetch ??= window.fetch;
		window.fetch = async (url, options) => {
			const response = await realFetch(url, options);
			const reply = await response.json();
			` + body + `
			return Response.json(reply, response);
		};
	}`)
}

func TestTheDashboardGivesTheLeastOfferAndTheCostOfReadiness(t *testing.T) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	fast := func(options *local.Options) { options.ClockScale = 6 } // the first 3 minutes of the site's time do not count
	priced := editSite(func(site *config.Config) { site.EnergyPrice = &config.EnergyPrice{PerMWh: 125, Currency: "EUR"} })
	cluster := startCluster(t, oneController, fast, priced)
	b := openTab(t, cluster, cluster.Controllers[0].URL+"/#token="+cluster.OperatorToken)
	b.sees("#readiness-note", "^€[0-9.]+ a day, at €125/MWh")
	b.patchReplies(`if (reply.state) reply.paces = [{ pool: "large", token_ms: 18.2, token_ms_under_save: 27.1 }];`) // an idle site has none
	b.sees("#paces", "^large: 18 ms a token, or 27 without it$")
	time.Sleep(20 * time.Second)
	b.sees("#least-offer", `^lowest in .*: 0.0 kW, at \d\d:\d\d:\d\d UTC$`)
}

// The patched replies stand in for a site that a cut has taken to its floor.
func TestThePreviewOfADeeperCutNeverShowsPowerRising(t *testing.T) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	cluster := startCluster(t, oneController)
	b := openTab(t, cluster, cluster.Controllers[0].URL+"/#token="+cluster.OperatorToken)
	b.patchReplies(`
		if (reply.state) Object.assign(reply, { state: "holding", power_kw: 50 });
		if (reply.preview) reply.preview = { ...reply.preview, reason: "", baseline_kw: 60, deliverable_kw: 9.5 };`)
	b.fillForm("20kW", time.Time{})
	b.sees("#preview", `Site power\s+can fall no further than about 50.5 kW`)
}

func TestTheDaysHistoryOutlastsItsLeaderAndAReload(t *testing.T) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	cluster := startCluster(t)
	leader, followers := settledLeader(t, cluster)
	b := openTab(t, cluster, followers[0].URL+"/#token="+cluster.OperatorToken)
	// The ceiling is in the history only if the first leader's part of it is.
	showsCeiling := func() {
		b.sees("#power-note", "baseline")
		b.find("#window").MustSelect("24 h")
		for _, path := range []string{"#chart .limit", "#chart .range", "#offer-chart .offer"} {
			b.find(".summed " + path + `[d^="M"]`)
		}
	}
	operate(t, cluster, "curtail", "1kW", "--limit", "--for", "1h", "--id", "brief", "--release", "0s", "--no-wait")
	showsCeiling()
	operate(t, cluster, "release", "brief")
	b.sees("#state", "Normal")
	leader.Kill()
	b.sees("#nodes", "Dead: "+leader.Name)
	b.MustReload()
	showsCeiling()
}
