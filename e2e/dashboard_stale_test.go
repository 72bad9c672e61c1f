//go:build long

package e2e_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/launcher"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

func outcomes(t *testing.T, cluster *local.Cluster) map[string]string {
	var list api.Curtailments
	require.NoError(t, json.Unmarshal([]byte(operate(t, cluster, "status", "--commands", "--json")), &list))
	found := map[string]string{}
	for _, c := range list.Curtailments {
		found[c.ID] = string(c.Outcome)
	}
	return found
}

// fillForm opens the form for a cut of an hour, which starts at once if at is zero.
func (b tab) fillForm(cut string, at time.Time) {
	b.click("#call")
	b.enter("#cut", cut)
	b.enter("#hold", "1h")
	if !at.IsZero() {
		b.find("#when").MustSelect("Later")
		b.enter("#at", at.Format(time.RFC3339))
	}
}

// pressesWithdrawnButton waits for the page to withdraw a confirmation. A press could come just before that, so it makes one too.
func (b tab) pressesWithdrawnButton() {
	b.t.Helper()
	b.sees("#confirm-error", "^This is out of date")
	b.sees("#confirm", "hidden")
	b.MustEval(`() => { document.querySelector("#confirm").onclick() }`)
}

func (b tab) confirmsInVain() {
	b.t.Helper()
	b.pressesWithdrawnButton()
	b.sees("#confirm-error", "Nothing was recorded.*review it again")
	b.click("#confirm-cancel")
}

func TestTheDashboardDoesOnlyWhatItShowed(t *testing.T) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	cluster := startCluster(t)
	cut := func(id, size string, more ...string) {
		operate(t, cluster, append([]string{"curtail", size, "--for", "1h", "--id", id, "--alongside", "--no-wait"}, more...)...)
	}
	cut("six", "6kW")
	cut("five", "5kW")
	b := openTab(t, cluster, cluster.Controllers[0].URL+"/#token="+cluster.OperatorToken)

	b.sees("#active", "five")
	b.click(`[data-id="six"] .end`)
	b.sees("#confirm-body", "leaves in force the cut of 5 kW")
	operate(t, cluster, "release", "five")
	b.confirmsInVain()
	assert.Equal(t, "active", outcomes(t, cluster)["six"], "it was to be released only because the other stayed")

	b.fillForm("1kW", time.Time{})
	b.click("#review")
	b.sees("#confirm-body", "cuts nothing more")
	operate(t, cluster, "release", "six")
	b.confirmsInVain()

	const lead = 15 * time.Second // for a busy machine to open the dialog in
	start := time.Now().Add(lead).Truncate(time.Second)
	b.fillForm("2kW", start)
	b.click("#review")
	b.sees("#confirm-title", "Schedule")
	time.Sleep(time.Until(start))
	b.confirmsInVain()
	assert.Len(t, outcomes(t, cluster), 2)

	start = time.Now().Add(lead).Truncate(time.Second)
	cut("soon", "1kW", "--at", start.Format(time.RFC3339))
	b.click(`[data-id="soon"] .end`)
	b.sees("#confirm-title", "Cancel the scheduled")
	time.Sleep(time.Until(start))
	b.confirmsInVain()
	assert.Equal(t, "active", outcomes(t, cluster)["soon"])

	cut("deep", "900MW")
	b.fillForm("800MW", time.Now().Add(24*time.Hour))
	b.sees("#preview", "exceeds the site's whole draw")
	b.click("#call-cancel")

	b.fillForm("2kW", time.Time{})
	b.click("#review")
	b.click("#confirm")
	b.sees("#receipt", "is in force")
	for id, outcome := range outcomes(t, cluster) {
		if outcome == "active" {
			operate(t, cluster, "release", id)
		}
	}
	b.sees("#receipt", "was released")
	b.click("#sign-out")
	b.signIn(cluster.OperatorToken)
	b.sees("#call", "Call a cut")
	b.sees("#receipt", "hidden")

	b.fillForm("1kW", time.Time{})
	b.click("#review")
	b.sees("#confirm-body", "Site power")
	for _, controller := range cluster.Controllers {
		controller.Kill()
	}
	b.sees("#confirm-body .preview", "^(There is no|The form cannot be checked)[^\n]*$")
}

// The page's own fetch stands in for a leader that gives these replies.
func TestTheDashboardDeniesNoChangeWhoseOutcomeIsUnknown(t *testing.T) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	cluster := startCluster(t, oneController)
	b := openTab(t, cluster, cluster.Controllers[0].URL+"/#token="+cluster.OperatorToken)
	b.fillForm("1kW", time.Time{})
	b.click("#review")
	for _, reply := range [][2]string{{"stale_ticket", "unknown"}, {"needs_recovery", "refused"}} {
		b.MustEval(`(code, outcome) => {
			window.realFetch ??= window.fetch;
			window.fetch = async (url, options) => options.headers["Ebbgate-Ticket"]
				? Response.json({ error: { code, message: code }, outcome }, { status: 409 })
				: realFetch(url, options);
		}`, reply[0], reply[1])
		b.click("#confirm")
		b.sees("#confirm-error", "^It may have been recorded.*"+reply[0])
	}
}

// The page's own fetch stands in for the half minute that it takes a ceiling to turn slack.
func TestTheDashboardCallsASlackCeilingNoCut(t *testing.T) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	cluster := startCluster(t, oneController)
	operate(t, cluster, "curtail", "--limit", "1MW", "--for", "1h", "--no-wait")
	b := openTab(t, cluster, cluster.Controllers[0].URL+"/#token="+cluster.OperatorToken)
	b.patchReplies(`if (reply.state) reply.slack = true;`)
	b.sees("#summary", "No cut is in force: the ceiling .* holds nothing back")
	b.sees("#delivered-note", "holds nothing back")
}
