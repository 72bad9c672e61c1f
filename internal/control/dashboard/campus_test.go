//go:build long

package dashboard

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/control/api/apitest"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

const (
	campusMachines, campusFeeds = 12_000, 500
	markup                      = `<img src=x onerror=alert(1)>`
)

// campus is a bad day at 12,000 machines: half of them rest, and every feed has a standing limit and a ceiling, a fifth of which are passed.
func campus() (*loop.Account, Picture) {
	unstreamed := planner.Latency{Class: "large", AnswersPerS: 5, FirstTokenTargetS: 1, PerTokenP50Ms: 16, PerTokenP99Ms: 20, PerTokenTargetMs: 50}
	account := &loop.Account{LiveRouters: 400, DeadGates: []string{}, DeadRouters: []string{}, Status: planner.Status{
		State: planner.Normal, PowerKW: 80_000, BaselineKW: 80_000, AvailableKW: 14_000, CommitmentKW: 11_000,
		OldPlan: []string{}, Forecast: []planner.ForecastPoint{}, Rest: &rest.Status{Reserves: []rest.PoolStatus{}, SavedKW: 21_000},
		Service: planner.Service{RefusedPerS: map[string]float64{}, Latency: []planner.Latency{unstreamed}},
		Pools:   []planner.PoolStatus{{Pool: fleet.Large}, {Pool: fleet.Small}},
	}}
	picture := Picture{ClockScale: 1, History: aDay()}
	gates, random := make([]plan.Gate, campusMachines), rand.New(rand.NewPCG(1, 2))
	for i := range gates {
		gates[i].Name = fmt.Sprintf("gpu-%05d", i)
		for engine, pool := range []fleet.Pool{fleet.Large, fleet.Small, fleet.Small, fleet.Small, fleet.Small} {
			gates[i].Instances = append(gates[i].Instances, plan.Instance{Name: fmt.Sprint(pool, "/", 5*i+engine), Pool: pool})
			activity, load := planner.Resting, 0
			if i < campusMachines/2 {
				load = random.IntN(256)
				activity = []planner.Activity{planner.Idle, planner.Open, planner.Open, planner.Draining}[random.IntN(4)]
			}
			picture.Activity, picture.Loads = append(picture.Activity, activity), append(picture.Loads, plan.Load(load))
		}
		if i >= campusMachines/2 {
			account.Rest.Machines = append(account.Rest.Machines, rest.MachineStatus{Name: gates[i].Name, State: rest.Off, Since: time.Now(), Power: "off"})
		}
	}
	account.Rest.Machines[5000].State, account.Rest.Machines[5000].Problem = rest.Stuck, markup
	for i := range campusFeeds {
		name, kw := fmt.Sprint("row-", i), 150+14*random.Float64()
		account.Feeds = append(account.Feeds, planner.FeedStatus{Name: name, Machines: 24, PowerKW: kw, IdleKW: kw / 3})
		ceiling := planner.Limit{Name: "the command on the feed " + name, Feed: name, CommandID: name, LimitKW: 165, PowerKW: kw, Binds: i%2 == 0}
		if i%5 == 4 {
			ceiling.ShortfallKW, ceiling.Reason = 3, "running answers have not finished yet"
			account.LimitWarnings = append(account.LimitWarnings, ceiling.Name+" is passed: "+markup)
		}
		account.InForce = append(account.InForce, planner.Limit{Name: "the limit of the feed " + name, Feed: name, LimitKW: 200, PowerKW: kw}, ceiling)
	}
	picture.Roster = new(plan.Roster{}.Join(gates...))
	account.Roster, account.Activity, account.RestingGates = picture.Roster, picture.Activity, campusMachines/2
	return account, picture
}

// The limits are on bytes and elements, which are exact. The log has the CPU time of the page's thread.
func TestThePageStaysSmallAtACampus(t *testing.T) {
	browserPath, found := launcher.LookPath()
	if !found {
		t.Skip("needs Chromium or Chrome")
	}
	cluster := apitest.New(t, nil)
	var mux *http.ServeMux
	account, picture := campus()
	for _, name := range cluster.Names {
		node := cluster.Node(name)
		node.Stale.Store(account)
		mux = http.NewServeMux() // The page asks the last, but any may lead.
		Register(mux, Config{Site: &fixedSite{picture, true}, Server: node.Server, Ledger: node.Ledger})
	}
	var recording errgroup.Group
	recording.SetLimit(8)
	for _, feed := range account.Feeds {
		recording.Go(func() error {
			ceiling := command.Request{ID: feed.Name, Feed: feed.Name, LimitKW: new(165.0), ForS: 3600, Note: markup}
			_, err := cluster.Client(cluster.Names...).Curtail(t.Context(), ceiling)
			return err
		})
	}
	require.NoError(t, recording.Wait())
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)

	chromium := launcher.New().Bin(browserPath).Leakless(false).NoSandbox(true).UserDataDir(t.TempDir())
	browser := rod.New().ControlURL(chromium.MustLaunch()).NoDefaultDevice().MustConnect()
	t.Cleanup(func() {
		assert.NoError(t, browser.Close())
		chromium.Cleanup()
	})
	page := browser.MustPage().MustSetViewport(1440, 900, 1, false).Timeout(3 * time.Minute)
	require.NoError(t, proto.PerformanceEnable{TimeDomain: proto.PerformanceEnableTimeDomainThreadTicks}.Call(page))
	page.MustNavigate(server.URL + "/#token=" + cluster.Tokens[auth.Command]).MustElement("#map canvas")
	for _, window := range []string{"15 min", "24 h"} {
		page.MustElement("#window").MustSelect(window)
		fromS := threadS(t, page)
		page.MustEval(`() => performance.clearResourceTimings()`)
		const refreshes = 10
		page.MustWait(`count => performance.getEntriesByType("resource").filter(({ name }) => name.includes("/live")).length >= count`, refreshes)
		t.Logf("with %s shown, a refresh takes %.0f ms of CPU", window, 1000*(threadS(t, page)-fromS)/refreshes)
		replies := page.MustEval(`() => Object.fromEntries(performance.getEntriesByType("resource")
			.toSorted((a, b) => a.decodedBodySize - b.decodedBodySize)
			.map((reply) => [new URL(reply.name).pathname, [reply.decodedBodySize, reply.encodedBodySize]]))`)
		for path, size := range replies.Map() {
			t.Logf("%s has %d kB, and %d kB as sent", path, size.Arr()[0].Int()/1000, size.Arr()[1].Int()/1000)
			assert.Greater(t, size.Arr()[0].Int(), 50_000, "%s is no error", path)
			assert.Less(t, size.Arr()[0].Int(), 400_000, path)
			assert.Less(t, size.Arr()[1].Int(), 100_000, path)
		}
	}
	sees := func(selector, pattern string) {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			assert.Regexp(c, pattern, page.MustElement(selector).MustText())
		}, time.Minute, 50*time.Millisecond)
	}
	sees("#notices", "96 more warnings")
	size := page.MustEval(`() => [document.querySelectorAll("*").length, document.documentElement.scrollHeight]`).Arr()
	t.Logf("the page has %d elements, and is %d pixels high", size[0].Int(), size[1].Int())
	assert.Less(t, size[0].Int(), 2500)
	assert.Less(t, size[1].Int(), 2500)
	if dir := os.Getenv("EBBGATE_SCREENSHOTS"); dir != "" {
		page.MustScreenshotFullPage(filepath.Join(dir, "campus.png"))
	}

	sees("#rests", `(?s)Off\s+5,999\s+gpu-06000, .* and 5,995 more\s+Stuck\s+1\s+gpu-11000 \(<img src=x`)
	sees(".class", `First token\s+not timed; target 1,000\+ ms\s+Each token\s+16 · 20 of 50 ms`)
	sees("#nodes", "6,000 up, 6,000 resting")
	sees("#feed-rows", `^row-4\s.*over by 3.0 kW`) // A feed that is over its ceiling comes first.
	assert.True(t, page.MustEval(`() => [...document.querySelectorAll("canvas")].every((map) =>
		map.getBoundingClientRect().bottom <= map.closest(".card").getBoundingClientRect().bottom)`).Bool(), "the map stays in its card")
	assert.Empty(t, page.MustElements(`img[src="x"]`))
	page.MustElement("#feed-filter").MustInput("row-333")
	page.MustElement(`[data-feed="row-333"]`)
	page.MustEval(`() => document.querySelector("#all-open").click()`)
	page.MustElement(`[data-id="row-499"]`)
}

func threadS(t *testing.T, page *rod.Page) float64 {
	reply, err := proto.PerformanceGetMetrics{}.Call(page)
	require.NoError(t, err)
	for _, metric := range reply.Metrics {
		if metric.Name == "ThreadTime" {
			return metric.Value
		}
	}
	return 0
}
