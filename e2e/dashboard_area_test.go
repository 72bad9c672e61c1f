//go:build long

package e2e_test

import (
	"regexp"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/launcher"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheDashboardCallsAndReleasesAnArea(t *testing.T) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	f := startTwoAreas(t, 1)
	b := openTab(t, f.giver, f.giver.Controllers[0].URL+"/#token="+f.giver.OperatorToken)
	b.sees("#site-table", `(?s)south-1.*south-2.*east-1\s+east\s+normal`)
	b.click("#call")
	b.find("#area").MustSelect("All sites in south")
	b.enter("#cut", "4kW")
	b.enter("#hold", "1h")
	b.sees("#preview", `(?s)Beyond the offers.*south-2\s*cuts`)
	b.click("#review")
	b.sees("#confirm-title", "Start a cut of 4 kW in the area south")
	b.click("#confirm")
	b.sees("#area-calls", `(?s)Cut of 4 kW in the area south.*south-1.*yes.*south-2.*yes`)
	b.sees("#active h3", "as this site's part for the area south")
	heal := f.isolateOther()
	b.sees("#site-table", `south-2\s+south\s+.*(answer|reached)`)
	opened := b.Timeout(patience).MustWaitOpen()
	b.click("#area-calls .report")
	report := tab{opened(), t}
	report.sees("body", `(?s)Nothing is claimed for south-2.*in the area south.*area:south-1:.*incomplete`)
	report.capture("area-report")
	report.MustClose()
	b.MustActivate()
	b.capture("area")
	heal()
	b.click("#area-calls .end")
	b.sees("#confirm-title", "Release the cut of 4 kW in the area south early")
	b.click("#confirm")
	b.sees("#past h3", "(?is)part for the area south.*released")
}

func TestTheDashboardFollowsACallAtEverySite(t *testing.T) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	f := startTwoAreas(t, 1)
	east := openTab(t, f.east, f.east.Controllers[0].URL+"/#token="+f.east.OperatorToken)
	draft := func(cut string) {
		east.sees("#site-table", "south-2")
		east.click("#call")
		east.find("#area").MustSelect("All sites in south")
		east.enter("#cut", cut)
		east.enter("#hold", "1h")
	}
	draft("5MW")
	east.sees("#preview", "exceeds the area's whole draw.*Check its unit")
	east.enter("#cut", "4kW")
	f.other.Controllers[0].Kill()
	east.click("#review")
	east.click("#confirm")
	east.sees("#receipt.warn", "not yet durable at south-2")
	require.NoError(t, f.other.Controllers[0].Start())
	east.sees("#receipt.good #receipt-text", `is in force until .* UTC\.$`)

	south := openTab(t, f.other, f.other.Controllers[0].URL+"/#token="+f.other.OperatorToken)
	south.sees("#left", `^5\d:`)
	draft("2kW")
	east.sees("#preview", "The area is already called")
	east.sees("#replaces", "cut of 4 kW in the area south")
	east.find("#replaces").MustSelect("cut of 4 kW in the area south")
	east.find("#when").MustEval(`function () { this.value = "later"; this.dispatchEvent(new Event("change")) }`)
	east.enter("#at", time.Now().Add(20*time.Minute).UTC().Format(time.RFC3339))
	east.click("#review")
	east.sees("#confirm-body", "It replaces the cut of 4 kW in the area south")
	east.click("#confirm")
	south.sees("#left", `^(1\d|20):`)
	south.sees("#area-calls li:last-child", "Cut of 2 kW")
	south.click("#area-calls li:last-child .end")
	south.sees("#confirm-title", "Cancel the scheduled cut of 2 kW")
	south.click("#confirm")
	south.sees("#receipt", "was cancelled by operator")
	east.sees("#receipt", "was cancelled by site south-2")

	south.MustSetViewport(390, 844, 1, true)
	south.Timeout(patience).MustWait(`() => [...document.querySelectorAll("#site-table td")].every(cell => cell.offsetHeight < 40)`)
	south.MustSetViewport(1440, 900, 1, false)

	south.sees("#left", `^5\d:`)
	south.click("#active .end")
	south.click("#confirm")
	south.sees("#summary", "No cut is in force at this site, but the cut of 4 kW in the area south goes on")
	south.sees("#past h3", "(?i)released")
	south.click("#release")
	south.sees("#confirm-title", "Release the cut of 4 kW in the area south early")
	south.click("#confirm")
	east.sees("#past li", "(?is)Cut of 4 kW in the area south.*released.*Report")
}

func TestTheDashboardSaysThatALostGiverMayHaveACall(t *testing.T) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	f := startTwoAreas(t, 1)
	south := openTab(t, f.other, f.other.Controllers[0].URL+"/#token="+f.other.OperatorToken)
	f.east.Controllers[0].Kill()
	south.sees("#summary", "A call may be open at .*east-1")
	south.sees("#site-table", "A call that .*east-1.* has taken and not yet sent here is not listed")
	require.NoError(t, f.east.Controllers[0].Start())
	south.sees("#summary", `^No cut is in force\.$`)
}

func TestTheDashboardShowsWhatReplacingAPartDoesToTheCall(t *testing.T) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	f := startTwoAreas(t, 1)
	operate(t, f.giver, "curtail", "4kW", "--for", "1h", "--area", "south", "--id", "peak", "--no-wait")
	b := openTab(t, f.other, f.other.Controllers[0].URL+"/#token="+f.other.OperatorToken)
	b.sees("#active h3", "as this site's part for the area south")
	b.click("#call")
	b.enter("#cut", "1kW")
	b.enter("#hold", "1h")
	b.find("#replaces").MustSelect("part for the area south")
	b.click("#review")
	b.sees("#confirm-body", "The call goes on without this site. The area's other sites keep their parts, and may take up this one")
	b.click("#confirm")
	b.sees("#active h3", "^Cut of 1 kW for")

	// Both sites still list the call, and divide it alike.
	const parts = `(?s)Cut of 4 kW in the area south.*south-1\s+\S+ kW.*south-2\s+\S+ kW.*its part is replaced there`
	division := regexp.MustCompile(`south-\d\s+\S+ kW`)
	giver := openTab(t, f.giver, f.giver.Controllers[0].URL+"/#token="+f.giver.OperatorToken)
	b.sees("#area-calls", parts)
	giver.sees("#area-calls", parts)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		assert.Equal(c, division.FindAllString(giver.text(c, "#area-calls"), -1), division.FindAllString(b.text(c, "#area-calls"), -1))
	}, patience, poll)
	giver.neverSees("#notices", `\b0\.0 kW short`)
}

func TestTheDashboardWarnsOfNoPartAtASiteThatNeverHadOne(t *testing.T) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	f := startTwoAreas(t, 1)
	f.other.Controllers[0].Kill()
	output, code := ebbgate(t, "curtail", "4kW", "--for", "1h", "--area", "south", "--id", "peak", "--no-wait", "--dir", f.east.Dir)
	require.Equal(t, 5, code, output)
	f.east.Controllers[0].Kill()
	output, code = ebbgate(t, "release", "peak", "--dir", f.giver.Dir)
	require.Equal(t, 5, code, output)
	require.NoError(t, f.other.Controllers[0].Start())
	require.NoError(t, f.east.Controllers[0].Start())

	b := openTab(t, f.east, f.east.Controllers[0].URL+"/#token="+f.east.OperatorToken)
	b.sees("#past li", "(?is)Cut of 4 kW in the area south.*released")
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		call, err := operatorOf(f.east, f.east.Controllers...).Command(t.Context(), "peak")
		require.NoError(c, err)
		for _, part := range call.Parts {
			assert.True(c, part.Withdrawn, part.Site)
		}
		assert.NotContains(c, b.text(c, "#notices"), "its part")
	}, patience, poll)
	b.neverSees("#notices", "its part")
}
