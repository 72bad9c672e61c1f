//go:build long

package virtual_test

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

const smallSite = `fleet: {large: 12, small: 12, routers: 3, machines: 12}
duration_s: 60
traffic:
  rate: 16
  classes: {large: 0.3, small: 0.4, flex: 0.3}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 300, sigma: 0.5, max: 1024}
  keys: {count: 30}
  may_run_in: {site: 0.3, area: 0.3, any: 0.4}
`

// smallFleet has two sites in the south, one in the east, and one further off in the west.
func smallFleet(t *testing.T, events string) *scenario.MultiSite {
	t.Helper()
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "site.yaml"), []byte(smallSite), 0o600))
	text := fmt.Sprintf(`duration_s: 60
sites:
  - {name: south-1, area: south, scenario: site.yaml}
  - {name: south-2, area: south, scenario: site.yaml}
  - {name: east-1, area: east, scenario: site.yaml}
  - {name: west-1, area: west, scenario: site.yaml}
round_trip_ms: {south: {south: 5, east: 35, west: 50}, east: {west: 70}}
events: [%s]`, events)
	m, err := scenario.ReadMultiSite(strings.NewReader(text), dir)
	require.NoError(t, err)
	return m
}

func playFleet(t *testing.T, m *scenario.MultiSite, outDir string, options virtual.Options) *score.FleetReport {
	t.Helper()
	report, err := virtual.RunFleet(t.Context(), m, outDir, func(string) (virtual.Options, error) { return options, nil })
	require.NoError(t, err)
	checkNothingLost(t, report.Violations)
	return report
}

func guests(report *score.FleetReport) (each []int) {
	for _, site := range report.Sites {
		each = append(each, site.Guests)
	}
	return each
}

func TestAnAreasCallIsScoredAtEachSiteAndOnTheirSum(t *testing.T) {
	t.Parallel()
	m, dir := smallFleet(t, "{at_s: 60, area: south, curtail: {cut_kw: 8, for_s: 44}}"), t.TempDir()
	m.DurationS = 105
	report := playFleet(t, m, dir, virtual.Options{NoHistory: true})
	assert.True(t, report.Passed, report.Summary())
	require.Len(t, report.Areas, 1)
	area, one, two := report.Areas[0].Steps[0], report.Sites[0].Report.Steps[0], report.Sites[1].Report.Steps[0]
	assert.InDeltaSlice(t, []float64{8, 8}, []float64{area.CutKW, one.CutKW + two.CutKW}, 1e-9)
	assert.InDelta(t, one.CutKW, two.CutKW, 1, "sites of one size have like offers")
	assert.InDelta(t, one.MeanKW+two.MeanKW, area.MeanKW, 1e-6)
	assert.Empty(t, report.Sites[2].Report.Commands)
	assert.NotEqual(t, report.Sites[2].Report.Requests.Sent, report.Sites[3].Report.Requests.Sent, "each site has its own seed")

	total, err := score.Read(filepath.Join(dir, "east-1"))
	require.NoError(t, err)
	assert.Equal(t, report.Sites[2].Report.Requests, total.Requests)
	assert.FileExists(t, filepath.Join(dir, "east-1", record.PowerFile))
	assert.NoFileExists(t, filepath.Join(dir, "east-1", record.HistoryFile))
	text, err := os.ReadFile(filepath.Join(dir, score.ReportFile))
	require.NoError(t, err)
	for _, field := range []string{"passed", "sent_away", "waited", "expired", "out_of_place"} {
		assert.Contains(t, string(text), `"`+field+`"`)
	}
}

func TestASiteWithNoCauseToUseOthersRunsAsItDoesAlone(t *testing.T) {
	t.Parallel()
	m := smallFleet(t, "")
	m.Sites = m.Sites[:1]
	alone, err := scenario.Read(strings.NewReader(smallSite), ".")
	require.NoError(t, err)
	assert.Equal(t, play(t, alone).PowerKW, playFleet(t, m, "", virtual.Options{}).Sites[0].Report.PowerKW)
}

func TestClientsLeaveASiteThatLosesPowerForTheNearestThatTheyMayUse(t *testing.T) {
	t.Parallel()
	report := playFleet(t, smallFleet(t, "{at_s: 20, kill: site/south-1, back_after_s: 20}"), "", virtual.Options{})
	assert.True(t, report.Passed, report.Summary())
	dark := report.Sites[0].Report.Requests
	assert.Equal(t, []int{0, dark.SentAway, 0, 0}, guests(report))
	assert.Equal(t, dark.Sent, dark.Completed+dark.Stranded)
	assert.InDelta(t, 0.3, float64(dark.Stranded)/float64(dark.Stranded+dark.SentAway), 0.1, "those pinned to the site")
	assert.InDelta(t, 16*26, dark.Stranded+dark.SentAway, 80, "those under way, and the arrivals until it is back")
	assert.Greater(t, report.Sites[0].Report.Moves.Answers, 20, "answers that had begun continue")
	assert.Greater(t, report.Sites[0].Report.Moves.GapS.P50, 1.2, "a loss of power is noticed only by silence")
}

func TestClientsPassOverASiteThatHasNoPowerEither(t *testing.T) {
	t.Parallel()
	report := playFleet(t, smallFleet(t, "{at_s: 20, kill: site/south-1}, {at_s: 30, kill: site/south-2}"), "", virtual.Options{})
	assert.True(t, report.Passed, report.Summary())
	assert.Positive(t, report.Sites[2].Report.Guests["south-1"])
	assert.Zero(t, report.Sites[3].Guests)
}

func TestCallersOwnKeysStayWithTheirSite(t *testing.T) {
	t.Parallel()
	report := playFleet(t, smallFleet(t, "{at_s: 40, kill: site/east-1}"), "", virtual.Options{CallersKeyShare: 1})
	assert.True(t, report.Passed, report.Summary())
	assert.Equal(t, []int{0, 0, 0, 0}, guests(report))
	assert.Greater(t, report.Requests.Stranded, 300)
}

type requestLog struct {
	record.Tee
	requests     map[uint64]record.Request
	starts, ends map[uint64]float64
}

func (l *requestLog) Request(r record.Request) { l.requests[r.ID] = r }

func (l *requestLog) Engine(e record.Engine) {
	l.starts[e.RequestID], l.ends[e.RequestID] = cmp.Or(l.starts[e.RequestID], e.AtS), e.AtS
}

func TestTheRoundTripCountsAgainstAClientThatLeaves(t *testing.T) {
	t.Parallel()
	log := &requestLog{requests: map[uint64]record.Request{}, starts: map[uint64]float64{}, ends: map[uint64]float64{}}
	_, err := virtual.RunFleet(t.Context(), smallFleet(t, "{at_s: 20, kill: site/west-1}"), "", func(site string) (virtual.Options, error) {
		if site == "west-1" {
			return virtual.Options{Sink: log}, nil
		}
		return virtual.Options{}, nil
	})
	require.NoError(t, err)
	checked := 0
	for id, r := range log.requests {
		if r.SentS > 25 && r.Outcome == record.Completed {
			checked++
			assert.InDelta(t, 0.025, log.starts[id]-r.SentS, 0.005)
			assert.Greater(t, r.SentS+r.LastS, log.ends[id]+0.024, "the last token comes back too")
			assert.Greater(t, r.FirstS, 0.050+2*0.0067)
		}
	}
	assert.Greater(t, checked, 100)
}

func TestAFleetReplaysExactlyOnAnyNumberOfCores(t *testing.T) {
	m := smallFleet(t, "{at_s: 20, kill: site/south-1, back_after_s: 9}, {at_s: 22, site: south-2, kill: machine/3}, "+
		"{at_s: 10, delay: site/east-1, delay_ms: 80, back_after_s: 30}")
	histories := func(cores int) (each []string) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
		dir := t.TempDir()
		for _, site := range playFleet(t, m, dir, virtual.Options{}).Sites {
			history, err := os.ReadFile(filepath.Join(dir, site.Name, record.HistoryFile))
			require.NoError(t, err)
			each = append(each, string(history))
			again, err := score.Replay(filepath.Join(dir, site.Name))
			require.NoError(t, err)
			assert.Equal(t, site.Report.Summary(), again.Summary(), "a site's history is all that its score needs")
		}
		return each
	}
	assert.True(t, assert.ObjectsAreEqual(histories(1), histories(4)))
}

func TestRequestsShareTheirSystemPromptInACache(t *testing.T) {
	t.Parallel()
	cachedShare := func(edit func(*scenario.Traffic)) float64 {
		s := load(t, "conversations", 0.25)
		s.DurationS, s.Events, s.Traffic.Sessions = 30, nil, nil
		edit(s.Traffic)
		log := &cacheLog{}
		_, err := virtual.Run(t.Context(), s, virtual.Options{Sink: log})
		require.NoError(t, err)
		assert.LessOrEqual(t, log.mostTokens, 2000, "the rest of a prompt is its own")
		return float64(log.hits) / float64(log.ends)
	}
	assert.Greater(t, cachedShare(func(*scenario.Traffic) {}), 0.85)
	assert.Zero(t, cachedShare(func(traffic *scenario.Traffic) { traffic.SystemPrompts = nil }))
}

type cacheLog struct {
	record.Tee
	ends, hits, mostTokens int
}

func (l *cacheLog) Engine(e record.Engine) {
	if e.Step == record.End {
		l.ends, l.hits, l.mostTokens = l.ends+1, l.hits+min(e.CachedTokens/1984, 1), max(l.mostTokens, e.CachedTokens)
	}
}

// Sites so small cannot take a failed one's work on time, so only what must hold at any load is checked.
func TestRandomFaultsInAFleetLoseAndMisplaceNothing(t *testing.T) {
	t.Parallel()
	m, moved := smallFleet(t, "{at_s: 40, area: south, curtail: {cut_kw: 8, for_s: 15}}"), 0
	for seed := uint64(1); seed <= 12; seed++ {
		schedule, err := m.Schedule(seed)
		require.NoError(t, err)
		report := playFleet(t, schedule, "", virtual.Options{})
		for _, found := range report.Violations {
			unsafe := []score.Kind{score.Lost, score.Doubled, score.Moved, score.Misrouted, score.OutOfPlace, score.DrawnIn, score.InvalidRun}
			assert.NotContains(t, unsafe, found.Kind, "seed %d: %s", seed, found)
		}
		assert.NotEmpty(t, report.Faults)
		moved += report.Requests.SentAway
	}
	assert.Positive(t, moved)
}
