//go:build long

package e2e_test

import (
	"testing"
	"time"

	"github.com/go-rod/rod/lib/launcher"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/local"
)

// These tests hold the page to what the controllers know: which sites have confirmed a change, and what stays in force.

// openOutsideSouth opens the page of east-1, which takes calls for the area south and has no part in them.
func openOutsideSouth(t *testing.T, changes ...func(*local.SitesOptions)) (*twoAreas, tab) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	f := startTwoAreas(t, 1, changes...)
	b := openTab(t, f.east, f.east.Controllers[0].URL+"/#token="+f.east.OperatorToken)
	b.sees("#site-table", "south-2")
	return f, b
}

func (f *twoAreas) callSouthFromEast(id, cut string, flags ...string) {
	operate(f.t, f.east, append([]string{"curtail", cut, "--for", "1h", "--area", "south", "--id", id, "--no-wait"}, flags...)...)
}

// stop kills a southern site's controller, and waits until the page shows that.
func (b tab) stop(site *local.Cluster) {
	site.Controllers[0].Kill()
	b.sees("#summary", "A call may be open at .*"+site.Site)
}

// draftSouth fills in the form for a call. replaces and at may be empty.
func (b tab) draftSouth(cut, replaces, at string) {
	b.click("#call")
	b.find("#area").MustSelect("All sites in south")
	b.enter("#cut", cut)
	b.enter("#hold", "1h")
	if replaces != "" {
		b.sees("#replaces", replaces)
		b.find("#replaces").MustSelect(replaces)
	}
	if at != "" {
		b.find("#when").MustEval(`function () { this.value = "later"; this.dispatchEvent(new Event("change")) }`)
		b.enter("#at", at)
	}
}

func inMinutes(minutes int) (at, timeOfDay string) {
	then := time.Now().Add(time.Duration(minutes) * time.Minute).UTC()
	return then.Format(time.RFC3339), then.Format(time.TimeOnly)
}

func TestTheDashboardWarnsThatAStoppedSiteMayRunAPostponedCall(t *testing.T) {
	f, b := openOutsideSouth(t)
	due, dueTime := inMinutes(20)
	later, _ := inMinutes(40)
	f.callSouthFromEast("peak", "4kW", "--at", due)
	b.stop(f.other)
	b.draftSouth("4kW", "peak", later)
	b.click("#review")
	b.sees("#confirm-body", "south-2 does not answer, and will start its part at .*"+dueTime+" UTC unless it can be told")
	b.neverSees("#confirm-body", "will not run")
	b.click("#confirm")
	b.sees("#receipt.warn", "south-2 has yet to confirm that, and may start its part at .*"+dueTime)

	require.NoError(t, f.other.Controllers[0].Start())
	b.sees("#receipt.good #receipt-text", `peak\) was replaced by \S+ at .* UTC\.$`)
}

func TestCurtailWarnsThatAStoppedSiteMayRunAPostponedCall(t *testing.T) {
	f := startTwoAreas(t, 1)
	due, _ := inMinutes(20)
	later, _ := inMinutes(40)
	f.callSouthFromEast("first", "4kW", "--at", due)
	postpone := func(id, replaces, at string) (string, int) {
		return ebbgate(t, "curtail", "4kW", "--for", "1h", "--area", "south", "--id", id, "--replaces", replaces, "--at", at, "--dir", f.east.Dir)
	}
	output, code := postpone("second", "first", due)
	require.Zero(t, code, output)
	assert.Contains(t, output, "first, which is cancelled and will not run")

	f.other.Controllers[0].Kill()
	output, code = postpone("third", "second", later)
	assert.Equal(t, 5, code, output)
	assert.Regexp(t, `second, which is cancelled, but south-2 may still start its part at`, output)
	assert.NotContains(t, output, "will not run")
}

func TestTheDashboardSaysThatAStoppedSiteMayHoldAReplacedPart(t *testing.T) {
	f, b := openOutsideSouth(t)
	f.callSouthFromEast("deep", "5kW")
	b.stop(f.other)
	output, code := ebbgate(t, "curtail", "0.2kW", "--for", "1h", "--area", "south", "--id", "eased", "--replaces", "deep", "--no-wait", "--dir", f.east.Dir)
	require.Equal(t, 5, code, output)
	b.MustReload()
	b.sees("#notices", `south-2 may still hold its part of deep, which has ended`)
	assert.Contains(t, output, "deep, which has ended, but south-2 may still hold its part")

	require.NoError(t, f.other.Controllers[0].Start())
	require.EventuallyWithT(t, func(c *assert.CollectT) { assert.NotContains(c, b.text(c, "#notices"), "part of deep") }, patience, poll)
}

func TestTheDashboardSaysWhichCallsStayInForce(t *testing.T) {
	f, b := openOutsideSouth(t)
	f.callSouthFromEast("three", "3kW")
	f.callSouthFromEast("four", "4kW", "--alongside")
	operate(t, f.east, "curtail", "1kW", "--for", "1h", "--id", "elsewhere", "--no-wait")
	b.sees("#active", "elsewhere")
	b.click(`#area-calls [aria-label^="Release three"]`)
	b.sees("#confirm-body", `It leaves in force the cut of 4 kW in the area south by operator \(four\)\.`)
	b.neverSees("#confirm-body", "ramp back|elsewhere")
	b.click("#confirm-cancel")

	b.draftSouth("2kW", "three", "")
	b.click("#review")
	b.sees("#confirm-body", `It leaves in force the cut of 4 kW in the area south by operator \(four\)\.`)
}

func TestTheDashboardGivesAReplacedCallOneEnd(t *testing.T) {
	f, east := openOutsideSouth(t)
	next, nextTime := inMinutes(20)
	f.callSouthFromEast("running", "3kW")
	f.callSouthFromEast("next", "2kW", "--replaces", "running", "--at", next)
	south := openTab(t, f.other, f.other.Controllers[0].URL+"/#token="+f.other.OperatorToken)
	south.sees("#left-note", nextTime)
	south.sees("#active", "until .*"+nextTime)
	for _, b := range []tab{south, east} {
		b.sees("#area-calls", "running · is in force until .*"+nextTime)
	}
}

func TestTheReceiptOfAReleaseCatchesUpWithEachSite(t *testing.T) {
	f, b := openOutsideSouth(t)
	f.callSouthFromEast("peak", "4kW")
	b.stop(f.giver)
	b.stop(f.other)
	b.click("#area-calls .end")
	b.click("#confirm")
	b.sees("#receipt.warn", "yet to confirm")
	assert.Contains(t, b.text(t, "#receipt"), "south-1 and south-2 have yet to confirm")
	require.NoError(t, f.giver.Controllers[0].Start())
	b.sees("#receipt.warn", "but south-2 has yet to confirm")
	require.NoError(t, f.other.Controllers[0].Start())
	b.sees("#receipt.good #receipt-text", `was released by operator at .* UTC\.$`)
}

func TestTheReceiptCatchesUpAtASiteThatDidNotTakeTheCall(t *testing.T) {
	f, _ := openOutsideSouth(t)
	f.callSouthFromEast("peak", "4kW")
	b := openTab(t, f.giver, f.giver.Controllers[0].URL+"/#token="+f.giver.OperatorToken)
	b.stop(f.other)
	b.click("#area-calls .end")
	b.click("#confirm")
	b.sees("#receipt.warn", "but south-2 has yet to confirm")
	require.NoError(t, f.other.Controllers[0].Start())
	b.sees("#receipt.good #receipt-text", `was released by operator at .* UTC\.$`)
}

func TestTheDashboardSaysThatASiteWithNoShareIsHeldToItsBaseline(t *testing.T) {
	f, b := openOutsideSouth(t)
	b.draftSouth("0.04kW", "", "")
	b.sees("#preview", `south-2\s*is held to its baseline`)
	b.click("#call-cancel")
	output := operate(t, f.east, "curtail", "0.04kW", "--for", "1h", "--area", "south", "--no-wait")
	assert.Contains(t, output, "south-2 is to stay under its baseline")
	b.sees("#area-calls", `south-2\s+to its baseline`)
	south := openTab(t, f.other, f.other.Controllers[0].URL+"/#token="+f.other.OperatorToken)
	south.sees("#summary", "It holds this site to its baseline")
}

func TestAReplacementDoesNotWarnOfTheCallThatItReplaces(t *testing.T) {
	f, b := openOutsideSouth(t)
	f.callSouthFromEast("peak", "4kW")
	b.draftSouth("2kW", "", "")
	b.sees("#preview", "The area is already called")
	b.find("#replaces").MustSelect("peak")
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		preview := b.text(c, "#preview")
		assert.Contains(c, preview, "division by present offers")
		assert.NotContains(c, preview, "already called")
	}, patience, poll)
}

func TestTheDashboardKeepsTheCaseOfNames(t *testing.T) {
	f, b := openOutsideSouth(t)
	f.callSouthFromEast("peak", "4kW")
	b.stop(f.other)
	b.sees("#notices", "(?i)south-2 counts as")
	assert.NotRegexp(t, "South-", b.text(t, "#notices"))
}

func TestAPhoneShowsACallsShortfall(t *testing.T) {
	f, b := openOutsideSouth(t)
	f.callSouthFromEast("peak", "4kW")
	b.stop(f.other)
	b.MustSetViewport(390, 844, 1, true)
	b.sees("#area-calls .error:not(:empty)", `\d kW`)
	b.capture("phone-shortfall")
	assert.True(t, b.MustEval(`() => {
		const shortfall = document.querySelector("#area-calls .error:not(:empty)")
		return shortfall.getBoundingClientRect().right <= shortfall.closest("li > div").getBoundingClientRect().right
	}`).Bool())
}
