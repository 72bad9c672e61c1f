//go:build long

package e2e_test

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/input"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

// tab is the dashboard in a real browser. With EBBGATE_SCREENSHOTS set to a directory, it saves what it sees.
type tab struct {
	*rod.Page
	t *testing.T
}

// openTab fails the test if the page's script throws, or if it asks anyone but a controller for anything.
func openTab(t *testing.T, cluster *local.Cluster, url string) tab {
	t.Helper()
	browserPath, _ := launcher.LookPath()
	chromium := launcher.New().Bin(browserPath).Leakless(false).NoSandbox(true).UserDataDir(t.TempDir())
	browser := rod.New().ControlURL(chromium.MustLaunch()).NoDefaultDevice().MustConnect()
	page := browser.MustPage().MustSetViewport(1440, 900, 1, false).Context(t.Context())
	var watching sync.WaitGroup
	watching.Go(page.EachEvent(
		func(e *proto.RuntimeExceptionThrown) {
			t.Errorf("the page threw: %s", e.ExceptionDetails.Exception.Description)
		},
		func(e *proto.NetworkRequestWillBeSent) {
			asked := func(p *local.Process) bool { return strings.HasPrefix(e.Request.URL, p.URL+"/") }
			assert.True(t, slices.ContainsFunc(cluster.Controllers, asked), e.Request.URL)
		},
	))
	t.Cleanup(func() {
		watching.Wait()
		assert.NoError(t, browser.Close())
		chromium.Cleanup()
	})
	return tab{page.MustNavigate(url), t}
}

func (b tab) find(selector string) *rod.Element {
	b.t.Helper()
	element, err := b.Timeout(patience).Element(selector)
	require.NoError(b.t, err, selector)
	return element
}

func (b tab) text(t require.TestingT, selector string) string {
	seen, err := b.Eval(`s => { const e = document.querySelector(s); return e?.checkVisibility() ? e.innerText : "(hidden)" }`, selector)
	require.NoError(t, err)
	return seen.Value.Str()
}

func (b tab) sees(selector, pattern string) {
	b.t.Helper()
	require.EventuallyWithT(b.t, func(c *assert.CollectT) { assert.Regexp(c, pattern, b.text(c, selector)) }, patience, poll, selector)
}

// neverSees watches for long enough for the page to be renewed several times.
func (b tab) neverSees(selector, pattern string) {
	b.t.Helper()
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(poll) {
		require.NotRegexp(b.t, pattern, b.text(b.t, selector))
	}
}

// guardClick swallows the next click unless it is on this element, and notes whether it was.
const guardClick = `function () {
	removeEventListener("click", window.clickGuard, true)
	window.clickLanded = false
	window.clickGuard = event => {
		window.clickLanded = this.contains(event.target)
		if (!window.clickLanded) { event.preventDefault(); event.stopImmediatePropagation() }
	}
	addEventListener("click", window.clickGuard, { capture: true, once: true })
}`

// click presses a button with the mouse. The page is live, so a notice or a forecast can move the button between
// the measuring of its place and the click. A click that misses does nothing, and is made again.
func (b tab) click(selector string) {
	b.t.Helper()
	for range 5 {
		button := b.find(selector)
		require.NoError(b.t, button.WaitEnabled(), selector)
		point, err := button.WaitInteractable()
		require.NoError(b.t, err, selector)
		button.MustEval(guardClick)
		require.NoError(b.t, b.Mouse.MoveTo(*point), selector)
		require.NoError(b.t, b.Mouse.Click(proto.InputMouseButtonLeft, 1), selector)
		if b.MustEval(`() => window.clickLanded`).Bool() {
			return
		}
	}
	require.Fail(b.t, "no click landed", selector)
}

func (b tab) enter(selector, text string) {
	b.t.Helper()
	require.NoError(b.t, b.find(selector).MustSelectAllText().Input(text), selector)
}

func (b tab) signIn(token string) {
	b.t.Helper()
	b.sees("#sign-in", "Token")
	b.enter("#token", token)
	b.click("#sign-in button")
}

func (b tab) capture(name string) {
	if dir := os.Getenv("EBBGATE_SCREENSHOTS"); dir != "" {
		b.MustScreenshot(filepath.Join(dir, name+".png"))
	}
}

func addViewer(t *testing.T, cluster *local.Cluster) (token string) {
	path := filepath.Join(cluster.Dir, "credentials.yaml")
	keys, err := auth.ReadFile(path)
	require.NoError(t, err)
	viewer, token := auth.NewKey("wall-screen", auth.View)
	require.NoError(t, auth.WriteFile(path, append(keys, viewer)...))
	require.Eventually(t, func() bool {
		code, _ := call(t, http.MethodGet, cluster.Controllers[0].URL+"/v1/status", token, "")
		return code == http.StatusOK
	}, patience, poll)
	return token
}

// operate runs an operator's verb, which must succeed.
func operate(t *testing.T, cluster *local.Cluster, args ...string) string {
	t.Helper()
	output, code := ebbgate(t, append(args, "--dir", cluster.Dir)...)
	require.Zero(t, code, output)
	return output
}

func TestDashboardInABrowser(t *testing.T) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	cluster := startCluster(t)
	var status api.Status
	require.NoError(t, json.Unmarshal([]byte(operate(t, cluster, "status", "--json")), &status))
	leader := slices.IndexFunc(cluster.Controllers, func(p *local.Process) bool { return p.Name == status.Leader })
	url := cluster.Controllers[leader].URL
	page := openTab(t, cluster, url)

	page.signIn(cluster.APIKey)
	page.sees("#sign-in-error", `^The token .* has the role chat`)
	page.signIn("ab\u200bc")
	page.sees("#sign-in-error", `token has a character.*U\+200B`)
	page.signIn(addViewer(t, cluster))
	page.sees("#who", `wall-screen \(view only\)`)
	page.sees("#state", "Normal")
	page.sees("#map", `(?s)large.*4 .*small.*4 `)
	page.sees("#call", "hidden")
	page.MustEval(`token => { location.hash = "token=" + token }`, cluster.OperatorToken)
	page.sees("#call", "Call a cut")
	assert.Equal(t, url+"/", page.MustInfo().URL, "the token leaves the address bar")

	page.callsAndEndsCommands(cluster)
	page.ignoresDoubleTaps(cluster)
	page.namesFailures(cluster, leader)
}

func (b tab) callsAndEndsCommands(cluster *local.Cluster) {
	t := b.t
	recorded := func() (list api.Curtailments) {
		require.NoError(t, json.Unmarshal([]byte(operate(t, cluster, "status", "--commands", "--json")), &list))
		return list
	}
	operate(t, cluster, "curtail", "1kW", "--for", "1h", "--id", "grid", "--alongside", "--no-wait")
	b.sees("#active", "grid")
	b.click("#call")
	b.enter("#cut", "1,5")
	b.enter("#hold", "1:30")
	b.click("#review")
	b.sees("#cut-problem", "comma")
	b.sees("#hold-problem", "hours or minutes")
	b.capture("problems")
	b.enter("#cut", "1.2345 MW")
	b.enter("#hold", "1h")
	b.enter("#note", "<b>drill</b>")
	b.sees("#preview", "exceeds the site's whole draw")
	b.click("#review")
	b.sees("#confirm-title", `cut of 1,234.5 kW for 1 h\?`)
	b.click("#confirm-back")
	b.enter("#hold", "2h")
	b.click("#review")
	b.sees("#confirm-dialog", `(?s)for 2 h\?.*leaves in force .*grid.*<b>drill</b>`)
	b.capture("confirm")
	assert.Len(t, recorded().Curtailments, 1, "nothing is sent before the confirmation")

	// A slow send: the command arrives, and its reply is held up.
	b.MustEval(`() => {
		const [plain, held] = [fetch, new Promise((resolve) => { window.letGo = resolve })]
		window.fetch = (url, options) => plain(url, options).finally(() => options.method === "POST" && held)
	}`)
	b.click("#confirm")
	b.MustEval(`() => document.querySelector("#confirm-cancel").click()`)
	require.NoError(t, b.Keyboard.Type(input.Escape))
	b.sees("#confirm-dialog", `(?s)can no longer be called back.*Close`)
	b.MustEval(`() => letGo()`)
	b.sees("#receipt:focus", `Recorded: the cut of 1,234.5 kW for 2 h .* is in force`)
	b.sees("#notices", `Short by .* kW\. .*exceeds the site's whole draw`)

	b.click("#call")
	b.enter("#cut", "2kW")
	b.enter("#hold", "10m")
	b.find("#when").MustSelect("Later")
	b.enter("#at", time.Now().Add(48*time.Hour).Format(time.RFC3339))
	b.click("#review")
	b.sees("#confirm-title", "Schedule a cut of 2 kW")
	b.click("#confirm")
	b.sees("#scheduled", "Cut of 2 kW for 10 min")
	b.sees("#active", `(?s)Cut of 1 kW.*grid.*Cut of 1,234.5 kW.*By operator.*<b>drill</b>`)
	commands := recorded().Curtailments
	require.Len(t, commands, 3)
	called := commands[1]
	assert.Equal(t, []any{1234.5, 7200.0, "<b>drill</b>"}, []any{*called.CutKW, called.ForS, called.Note})
	b.capture("commands")
	b.MustSetViewport(390, 2400, 1, true).MustWait(`() => document.documentElement.scrollWidth <= 390 &&
		[...document.querySelectorAll("button")].every((b) => !b.checkVisibility() || b.offsetHeight >= 44)`)
	b.capture("phone")
	b.MustSetViewport(3840, 2160, 0.25, false).MustWait(`() => {
		const box = document.querySelector("main").getBoundingClientRect()
		return box.width > 3700 && box.bottom > 2080 && parseFloat(getComputedStyle(document.body).fontSize) > 30
	}`)
	b.MustSetViewport(1440, 900, 1, false)

	b.click(`[data-id="grid"] .end`)
	b.sees("#confirm-title", "Release the cut of 1 kW")
	operate(t, cluster, "curtail", "3kW", "--for", "1h", "--id", "grid-2", "--replaces", "grid", "--alongside", "--no-wait")
	b.pressesWithdrawnButton()
	b.sees("#confirm-error", "Nothing was released.*replaced by grid-2")
	b.click("#confirm-cancel")
	for _, end := range [][2]string{{commands[2].ID, "cancelled"}, {called.ID, "released"}, {"grid-2", "released"}} {
		b.click(`[data-id="` + end[0] + `"] .end`)
		b.click("#confirm")
		b.sees(`#past [data-id="`+end[0]+`"]`, end[1])
		b.sees("#receipt", end[0]+`\) was `+end[1]+" by operator")
	}

	opened := b.Timeout(patience).MustWaitOpen()
	b.click(`[data-id="` + called.ID + `"] .report`)
	report := tab{opened(), t}
	report.sees("body", `(?s)Settlement of `+called.ID+`.*<b>drill</b>`)
	assert.Equal(t, "grid", report.MustEval(`() => getComputedStyle(document.querySelector("dl")).display`).Str(), "its style sheet is admitted")
	report.MustClose()
	b.MustActivate()
}

// ignoresDoubleTaps taps the confirm button as soon as it is there, as the second tap of two would. It leaves a cut in force.
func (b tab) ignoresDoubleTaps(cluster *local.Cluster) {
	operate(b.t, cluster, "curtail", "3kW", "--for", "1h", "--id", "deep", "--no-wait")
	b.MustSetViewport(390, 844, 1, true)
	// The page's timers stand still, so that a busy machine cannot make the tap late.
	tapAtOnce := func(opener string) {
		b.MustEval(`() => {
			const [plain, held] = [setTimeout, []]
			window.setTimeout = (act, ms) => ms === 800 ? void held.push(act) : plain(act, ms)
			window.resume = () => { window.setTimeout = plain; held.at(-1)() }
		}`)
		b.click(opener)
		b.sees("#confirm-cancel", "^(Cancel|Keep it)$") // so the dialog has opened
		at := b.find("#confirm").MustShape().OnePointInside()
		b.Touch.MustTap(at.X, at.Y)
		b.sees("#confirm-cancel", "^(Cancel|Keep it)$")
		b.capture("double-tap-" + opener[1:])
		b.MustEval(`() => resume()`)
		b.click("#confirm-cancel")
	}
	b.sees("#active", "deep")
	b.click("#call")
	b.enter("#cut", "1kW")
	b.enter("#hold", "1h")
	b.sees("#preview", `(?s)cuts nothing more while the cut of 3 kW.*stays at about`)
	tapAtOnce("#review")
	tapAtOnce("#release")
	b.MustSetViewport(1440, 900, 1, false)
	b.sees("#active", `^Cut of 3 kW[^·]*· deep[^·]*$`)
}

// greys waits until just these cards are grey.
func (b tab) greys(titles ...string) {
	b.t.Helper()
	require.EventuallyWithT(b.t, func(c *assert.CollectT) {
		seen := b.MustEval(`() => [...document.querySelectorAll(".stale")]
			.map((card) => card.querySelector("h2").firstChild.data.trim()).join()`)
		assert.Equal(c, strings.Join(titles, ","), seen.Str())
	}, patience, poll)
}

// namesFailures starts by killing the leader, which served the page.
func (b tab) namesFailures(cluster *local.Cluster, leader int) {
	b.sees("#nodes", `(?s)Controllers.*can lose 1.*Routers 2 up.*Gates 2 up`)
	cluster.Routers[0].Kill()
	b.sees("#nodes", "Dead: "+cluster.Routers[0].Name)
	cluster.Controllers[leader].Kill()
	b.sees("#health", `(?s)Degraded.*none to spare\s+Dead: `+cluster.Controllers[leader].Name+`.*Dead: `+cluster.Routers[0].Name)
	for _, machine := range cluster.Machines {
		machine.Gate.Kill()
	}
	gates := cluster.Machines[0].Gate.Name + ", " + cluster.Machines[1].Gate.Name
	b.sees("#health", `(?s)Outage.*Dead: `+gates)
	b.sees("#state", "Unknown")
	b.sees(".stale:has(#offer) .age", `\d s old`)
	b.sees("#map", "Silent: ")
	b.greys("On offer", "Readiness cost", "Flex work moved")
	b.capture("outage")
	b.click("#call")
	b.sees("#preview", "^There is no offer or forecast, since no gate is reporting.$")
	b.click("#call-cancel")
	assert.Regexp(b.t, `(?s)^Health +outage\n.*`+cluster.Controllers[leader].Name+`.*`+cluster.Routers[0].Name+`.*`+gates+`.*State +unknown`,
		operate(b.t, cluster, "status"))

	cluster.Routers[1].Kill()
	b.greys("On offer", "Readiness cost", "Flex work moved", "Latency", "Requests")

	cluster.Controllers[(leader+1)%3].Kill()
	b.sees("#health", `(?s)No status.*does not answer`)
	b.sees("#commands.stale .age", `\d s old`)
	b.capture("no-leader")

	b.MustNavigate(cluster.Controllers[(leader+2)%3].URL + "/#token=" + cluster.OperatorToken)
	b.sees("#summary", "not known whether a cut is in force")
	assert.Equal(b.t, `"Not known"`, b.MustEval(`() => getComputedStyle(document.querySelector("#active"), "::before").content`).Str())
	b.capture("new-page")
}

func TestANewPageShowsTheCutWithNoLeader(t *testing.T) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	cluster := startCluster(t)
	operate(t, cluster, "curtail", "1kW", "--for", "1h", "--id", "grid", "--no-wait")
	page := openTab(t, cluster, cluster.Controllers[0].URL+"/#token="+cluster.OperatorToken)
	page.sees("#active", "grid")
	page.sees("#evidence", `(?s)^Meter.*Engines\s.* ± .*In \d+ s`)
	for _, router := range cluster.Routers {
		router.Kill()
	}
	page.greys("On offer", "Readiness cost", "Flex work moved", "Latency", "Requests")
	page.capture("no-routers")

	cluster.Controllers[1].Kill()
	cluster.Controllers[2].Kill()
	page.MustReload()
	page.sees("#notices", "No leader")
	page.sees("#active", "Cut of 1 kW")
	page.sees("#commands .age", "no leader")
	page.sees("#offer-note", "^no call can be taken")
	page.capture("stand-in")
}
