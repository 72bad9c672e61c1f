//go:build long

package virtual_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

const busySite = `fleet: {large: 48, small: 8, routers: 3, machines: 28}
duration_s: 170
traffic:
  rate: 90
  classes: {large: 0.8, small: 0.2, flex: 0}
  prompt_tokens: {mean: 1500, sigma: 0.6, max: 8192}
  output_tokens: {mean: 250, sigma: 0.4, max: 600}
  keys: {count: 60}
  may_run_in: {site: 0.1, area: 0.1, any: 0.8}
`

// The first site is called for a cut that it cannot make alone.
const busyCall, busyCutKW = "{at_s: 70, site: south-1, curtail: {cut_kw: 52, for_s: 90}}", 52

// busyFleet has two sites in the south and one in each other area. Each limit is a few percent over a site's own draw.
func busyFleet(t *testing.T, events ...string) *scenario.MultiSite {
	t.Helper()
	return fleetOf(t, busySite, events...)
}

func fleetOf(t *testing.T, site string, events ...string) *scenario.MultiSite {
	t.Helper()
	return readFleet(t, site, fmt.Sprintf(`duration_s: 170
sites:
  - {name: south-1, area: south, scenario: site.yaml}
  - {name: south-2, area: south, scenario: site.yaml}
  - {name: east-1, area: east, scenario: site.yaml, limit_kw: 205}
  - {name: west-1, area: west, scenario: site.yaml, limit_kw: 205}
round_trip_ms: {south: {south: 5, east: 35, west: 50}, east: {west: 70}}
events: [%s]`, strings.Join(events, ", ")))
}

// pairOf is two like sites in different areas, with no limits.
func pairOf(t *testing.T, site string, durationS int, events ...string) *scenario.MultiSite {
	t.Helper()
	return readFleet(t, site, fmt.Sprintf(`duration_s: %d
sites: [{name: south-1, area: south, scenario: site.yaml}, {name: east-1, area: east, scenario: site.yaml}]
round_trip_ms: {south: {east: 35}}
events: [%s]`, durationS, strings.Join(events, ", ")))
}

func readFleet(t *testing.T, site, text string) *scenario.MultiSite {
	t.Helper()
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "site.yaml"), []byte(site), 0o600))
	m, err := scenario.ReadMultiSite(strings.NewReader(text), dir)
	require.NoError(t, err)
	return m
}

// watched keeps the statuses of one site's leaders, and the times of its requests.
type watched struct {
	record.Tee
	statuses []planner.Status
	atS      []float64
	sentS    map[uint64]float64
	starts   []record.Engine
}

func (w *watched) Request(r record.Request) { w.sentS[r.ID] = r.SentS }

func (w *watched) Engine(e record.Engine) {
	if e.Step == record.Start {
		w.starts = append(w.starts, e)
	}
}

func (w *watched) at(atS float64) planner.Status {
	at, _ := slices.BinarySearch(w.atS, atS)
	return w.statuses[at]
}

type watchedPlanner struct {
	*planner.Planner
	*watched
}

func (p watchedPlanner) Step(nowS float64, order *plan.Order) planner.Decision {
	decision := p.Planner.Step(nowS, order)
	p.statuses, p.atS = append(p.statuses, decision.Status), append(p.atS, nowS)
	return decision
}

func watchFleet(t *testing.T, m *scenario.MultiSite) (*score.FleetReport, map[string]*watched) {
	t.Helper()
	sites := map[string]*watched{}
	report, err := virtual.RunFleet(t.Context(), m, "", func(site string) (virtual.Options, error) {
		w := &watched{sentS: map[uint64]float64{}}
		sites[site] = w
		policy := virtual.Policy{NewPlanner: func(s planner.Settings) virtual.Planner { return watchedPlanner{planner.New(s), w} }}
		return virtual.Options{Policy: policy, Sink: w}, nil
	})
	require.NoError(t, err)
	return report, sites
}

func TestASiteCutsMoreWithTheFleetThanItCouldAlone(t *testing.T) {
	t.Parallel()
	report, sites := watchFleet(t, busyFleet(t, busyCall))
	south := sites["south-1"]
	t.Log(report.Summary())
	require.True(t, report.Passed)
	assert.True(t, report.Sites[0].Report.Steps[0].Met)
	assert.Zero(t, report.Requests.Refused+report.Requests.Recovered)
	assert.Zero(t, guests(report)[1], "power that stays in the area is no cut")
	assert.Less(t, south.at(69).AvailableAloneKW, 0.8*south.at(69).AvailableKW)
	assert.Less(t, south.at(69).AvailableAloneKW, 0.8*busyCutKW)
	assert.Contains(t, south.at(75).Peers[0].Reason, "it is in this site's area")
	assert.Zero(t, south.at(69).AwayPerS)

	away := 0
	for _, start := range south.starts {
		if oneWayS, abroad := map[string]float64{"east-1": 0.0175, "west-1": 0.025}[start.Site]; abroad {
			away++
			assert.Less(t, start.AtS-south.sentS[start.RequestID], oneWayS+0.010, "one trip, and no more than 10 ms besides")
		}
	}
	assert.Greater(t, away, 1000)
}

func TestACutThatPackingCanMakeIsHeldWithNothingSentAway(t *testing.T) {
	t.Parallel()
	report, sites := watchFleet(t, busyFleet(t, "{at_s: 70, site: south-1, curtail: {cut_kw: 10, for_s: 90}}"))
	assert.True(t, report.Sites[0].Report.Steps[0].Met, report.Summary())
	assert.Less(t, sites["south-1"].at(155).AwayPerS, 0.01, "a few may go for the sake of the deadline")
	assert.Less(t, report.Requests.SentAway, 100)
}

func TestASiteTakesNoGuestsBeforeOrInACutOfItsOwn(t *testing.T) {
	t.Parallel()
	report, sites := watchFleet(t, busyFleet(t, busyCall, "{at_s: 60, site: west-1, curtail: {cut_kw: 10, start_in_s: 70, for_s: 30}}"))
	assert.True(t, report.Passed, report.Summary())
	assert.Zero(t, guests(report)[3])
	assert.Greater(t, guests(report)[2], 1000)
	assert.Contains(t, sites["south-1"].at(100).Peers[2].Reason, "cut in force or about to start")
}

func TestACutThatLosesItsRoomIsReportedAndComesBack(t *testing.T) {
	t.Parallel()
	report, sites := watchFleet(t, busyFleet(t, busyCall, "{at_s: 105, isolate: [site/south-1], from: sites, back_after_s: 20}"))
	south := sites["south-1"]
	assert.True(t, report.Passed, report.Summary())
	assert.Positive(t, report.Requests.Recovered)
	assert.Equal(t, []planner.State{planner.Holding, planner.Short, planner.Holding}, []planner.State{south.at(104).State, south.at(110).State, south.at(150).State})
	assert.Equal(t, "its leader does not answer", south.at(115).Peers[1].Reason)
	assert.Less(t, south.at(106.1).AvailableKW, 0.75*south.at(104).AvailableKW, "the forecast does not wait for its next renewal")
	assert.Contains(t, south.at(108).Reason, "other sites can take 0% of the work that may leave (east-1: this site's routers cannot reach it; west-1:")
}

func TestAChangeOfLeaderAtEitherEndBringsNoWorkHome(t *testing.T) {
	t.Parallel()
	report, sites := watchFleet(t, busyFleet(t, busyCall,
		"{at_s: 110, site: south-1, kill: controller/leader}", "{at_s: 110, site: east-1, kill: controller/leader}"))
	assert.True(t, report.Passed, report.Summary())
	assert.True(t, report.Sites[0].Report.Steps[0].Met, report.Summary())
	assert.Greater(t, sites["south-1"].at(114).AwayPerS, 0.9*sites["south-1"].at(109).AwayPerS)
}

func assertNothingLostOrMisplaced(t *testing.T, report *score.FleetReport) {
	t.Helper()
	assert.Zero(t, report.Requests.Failed)
	for _, found := range report.Violations {
		unsafe := []score.Kind{score.Lost, score.Doubled, score.Moved, score.Misrouted, score.OutOfPlace, score.DrawnIn, score.InvalidRun}
		assert.NotContains(t, unsafe, found.Kind, found.String())
	}
}

func TestAnswersSurviveTheLossOfTheSiteThatRunsThem(t *testing.T) {
	t.Parallel()
	report, _ := watchFleet(t, busyFleet(t, busyCall, "{at_s: 105, kill: site/east-1, back_after_s: 30}"))
	assert.True(t, report.Passed, report.Summary())
	assert.Greater(t, report.Sites[0].Report.Requests.Recovered, 50)
}

func TestRandomFaultsLoseAndMisplaceNothingThatWasSentAway(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 6; seed++ {
		schedule, err := busyFleet(t, busyCall).Schedule(seed)
		require.NoError(t, err)
		report := playFleet(t, schedule, "", virtual.Options{})
		assertNothingLostOrMisplaced(t, report)
		assert.Positive(t, report.Requests.SentAway)
	}
}

func TestASiteThatLosesAllItsPeersTakesBackLongAnswersInTime(t *testing.T) {
	t.Parallel()
	longer := strings.NewReplacer("rate: 90", "rate: 30", "mean: 1500", "mean: 5000", "mean: 250", "mean: 1200", "max: 600", "max: 2000")
	m := fleetOf(t, longer.Replace(busySite), busyCall, "{at_s: 130, isolate: [site/south-1], from: sites}")
	report := playFleet(t, m, "", virtual.Options{})
	assertNothingLostOrMisplaced(t, report)
	knownbug.Expect(t, "F1", func(t knownbug.T) { assert.Zero(t, report.Requests.Late+report.Requests.Refused) })
}

func TestWorkThatLeavesAfterTheTrafficEndsIsJudgedByTheGrantsOfThatTime(t *testing.T) {
	t.Parallel()
	jobs := busySite + `extra_traffic:
  - name: jobs
    rate: 30
    classes: {large: 1, small: 0, flex: 0}
    prompt_tokens: {mean: 300, sigma: 0.3}
    output_tokens: {mean: 50, sigma: 0.3}
    keys: {count: 5}
    may_run_in: {any: 1}
    may_wait_s: 20
`
	m := fleetOf(t, jobs, "{at_s: 40, site: south-1, curtail: {cut_kw: 45, for_s: 200}}")
	m.DurationS = 70
	report, _ := watchFleet(t, m)
	assert.Empty(t, report.Violations)
}
