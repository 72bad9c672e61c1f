//go:build long

package virtual_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// agentsSite adds conversations that take over 3 s to read.
const agentsSite = busySite + `engines: {prefix_cache: true}
extra_traffic:
  - name: agent
    rate: 1
    classes: {large: 1, small: 0, flex: 0}
    prompt_tokens: {mean: 50000, sigma: 0.1}
    output_tokens: {mean: 500, sigma: 0.2, max: 800}
    sessions: {turns: 40, gap_s: 3, think_s: 3, later_tokens: {mean: 300, sigma: 0.3}}
    keys: {count: 5}
    may_run_in: {any: 1}
`

// longAway counts the long contexts that started at other sites in a span of time.
func (w *watched) longAway(fromS, toS float64) (count int) {
	for _, start := range w.starts {
		if start.Site != "" && start.PromptTokens > 33000 && fromS <= start.AtS && start.AtS < toS {
			count++
		}
	}
	return count
}

func TestLongContextsComeBackToTheCachesThatTheyLeft(t *testing.T) {
	t.Parallel()
	m := fleetOf(t, agentsSite, "{at_s: 130, site: south-1, curtail: {cut_kw: 70, for_s: 60}}", "{at_s: 162, isolate: [site/south-1], from: sites}")
	report, sites := watchFleet(t, m)
	away := sites["south-1"].longAway(152, 162)
	t.Log(away, report.Summary())
	require.GreaterOrEqual(t, away, 4)
	assert.LessOrEqual(t, report.Sites[0].Report.Requests.Late, away/2, "only a conversation that began at a peer must be read again whole")
	tolerated{score.Late: 20, score.UnavoidableGap: 30, score.Displaced: 10}.check(t, report.Violations)
	played := map[uint64]*score.FleetReport{}
	playSeed := func(seed uint64) *score.FleetReport {
		if played[seed] == nil {
			m.Seed = seed
			played[seed] = playFleet(t, m, "", virtual.Options{})
		}
		return played[seed]
	}
	knownbug.Sometimes(t, "F6", knownbug.Rate{Missed: 0, Of: 24}, func(seed uint64) bool {
		return strings.Contains(playSeed(seed).Summary(), string(score.Displaced))
	})
	knownbug.Sometimes(t, "F2", knownbug.Rate{Missed: 9, Of: 24}, func(seed uint64) bool {
		return playSeed(seed).Requests.Late > 0
	})
}

func TestAPartialCutKeepsLongPromptsAtHome(t *testing.T) {
	t.Parallel()
	documents := strings.Replace(busySite, "rate: 90", "rate: 60", 1) + `extra_traffic:
  - name: documents
    rate: 1
    classes: {large: 1, small: 0, flex: 0}
    prompt_tokens: {mean: 45000, sigma: 0.1}
    output_tokens: {mean: 500, sigma: 0.2, max: 800}
    keys: {count: 5}
    may_run_in: {any: 1}
`
	report, sites := watchFleet(t, fleetOf(t, documents, "{at_s: 70, site: south-1, curtail: {cut_kw: 32, for_s: 90}}"))
	away := sites["south-1"].longAway(100, 160)
	t.Log(away, report.Summary())
	assert.True(t, report.Passed)
	assert.True(t, report.Sites[0].Report.Commands[0].Firm)
	assert.Greater(t, report.Requests.SentAway, 2200, "over half of the requests that may leave")
	assert.Less(t, away, 15, "of about 60")
}

func TestAnswersOfUnevenLengthsAllComeBackInTime(t *testing.T) {
	t.Parallel()
	uneven := `fleet: {large: 48, small: 8, routers: 3, machines: 28}
duration_s: 170
traffic:
  rate: 84
  classes: {large: 0.8, small: 0.2, flex: 0}
  prompt_tokens: {mean: 1700, sigma: 1.3, max: 14000}
  output_tokens: {mean: 400, sigma: 0.4, max: 900}
  keys: {count: 60}
  may_run_in: {site: 0.1, area: 0.1, any: 0.8}
`
	report := playFleet(t, fleetOf(t, uneven, busyCall, "{at_s: 130, isolate: [site/south-1], from: sites}"), "", virtual.Options{})
	t.Log(report.Summary())
	assert.Greater(t, report.Requests.Recovered, 200)
	assert.Zero(t, report.Requests.Late)
}

func TestACutThatHoversAtItsTargetDoesNotFlap(t *testing.T) {
	t.Parallel()
	_, sites := watchFleet(t, busyFleet(t, "{at_s: 70, site: south-1, curtail: {cut_kw: 40, for_s: 100}}", "{at_s: 60, isolate: [site/south-1], from: sites}"))
	south, endedS, pausesS := sites["south-1"], 0.0, []float64{}
	for at := 1; at < len(south.statuses); at++ {
		was, is := south.statuses[at-1].State, south.statuses[at].State
		if was == planner.Short && is != was {
			endedS = south.atS[at]
		} else if was == planner.Shedding && is == planner.Short && endedS > 81 {
			pausesS = append(pausesS, south.atS[at]-endedS)
		}
	}
	t.Logf("%.1f", pausesS)
	require.Greater(t, len(pausesS), 3)
	assert.Greater(t, slices.Min(pausesS), 0.7)
}

func TestAPromiseHoldsThroughALaterLossOfPeers(t *testing.T) {
	t.Parallel()
	m := busyFleet(t, "{at_s: 70, site: south-1, curtail: {cut_kw: 90, for_s: 60}}", "{at_s: 85, isolate: [site/south-1], from: sites}")
	m.DurationS = 110
	report := playFleet(t, m, "", virtual.Options{})
	for _, found := range report.Violations {
		require.Equal(t, []any{score.Overtaken, 1}, []any{found.Kind, found.Count}, "the change itself is reported in time")
	}
	knownbug.Expect(t, "F3", func(t knownbug.T) { assert.True(t, report.Passed) })
}

func TestAPromiseAllowsForTheClientsOfAPeerThatHasJustLostPower(t *testing.T) {
	t.Parallel()
	m := pairOf(t, busySite, 105, "{at_s: 70, site: south-1, curtail: {cut_kw: 52, for_s: 35}}", "{at_s: 77.5, kill: site/east-1}")
	report, sites := watchFleet(t, m)
	assertNothingLostOrMisplaced(t, report)
	south := sites["south-1"]
	assert.Less(t, south.at(79.8).DeliverableKW, south.at(100).OwnCutKW+0.1*52)
}

func TestStatusDoesNotRunAheadAsALostPeersAnswersAreReadAgain(t *testing.T) {
	t.Parallel()
	m, err := scenario.LoadMultiSite("../../../scenarios/fleet/short-contexts.yaml")
	require.NoError(t, err)
	m.Scale = 0.04
	require.NoError(t, m.Complete())
	m, err = m.Schedule(9305) // a peer loses power 3 s before the deadline
	require.NoError(t, err)
	assert.Empty(t, overstatements(&score.Report{Violations: playFleet(t, m, "", virtual.Options{NoHistory: true}).Violations}))
}

// The peer's answers take the whole cut within a second, which is faster than gates report it.
func TestStatusAllowsForTheAnswersOfAPeerThatIsLostJustBeforeTheDeadline(t *testing.T) {
	t.Parallel()
	tooLow := knownbug.AtRate(t, "F3", knownbug.Rate{Missed: 1, Of: 50})
	for _, fault := range []string{"kill: site/east-1", "isolate: [site/south-1], from: sites"} {
		report, sites := watchFleet(t, pairOf(t, busySite, 85, "{at_s: 70, site: south-1, curtail: {cut_kw: 45, for_s: 15}}", "{at_s: 78.8, "+fault+"}"))
		south, cut := sites["south-1"], report.Sites[0].Report.Commands[0]
		require.NotEqual(t, planner.Short, south.at(78.6).State, fault)
		require.False(t, cut.Firm, fault)
		warned := south.at(79.4)
		assert.Equal(t, planner.Short, warned.State, fault)
		assert.Contains(t, warned.Reason, "another site has just fallen silent", fault)
		assert.Less(t, warned.DeliveredKW, 0.9*45, fault)
		assert.Less(t, warned.DeliverableKW, 0.9*45, "the site cannot cut that much alone")
		allowanceKW := south.at(83).OwnCutKW - south.at(83).DeliveredKW
		assert.True(t, -10 <= allowanceKW && allowanceKW <= 13, "the allowance ends once the answers have come, but was %.1f kW", allowanceKW)
		tooLow.Count(allowanceKW > 10, fault)
	}
}

func TestASiteThatIsCalledWhileItHasNoPowerKeepsTheBaselineOfTheCall(t *testing.T) {
	t.Parallel()
	m := busyFleet(t, "{at_s: 70, area: west, curtail: {cut_kw: 30, for_s: 100}}", "{at_s: 65, kill: site/west-1, back_after_s: 20}")
	m.DurationS = 120
	report := playFleet(t, m, "", virtual.Options{})
	assertNothingLostOrMisplaced(t, report)
	assert.NotContains(t, report.Summary(), string(score.Dishonest))
}

func TestASiteWhosePowerIsBackSendsNothingAwayUnderItsLimit(t *testing.T) {
	t.Parallel()
	m := busyFleet(t, "{at_s: 30, kill: site/east-1, back_after_s: 7}")
	m.DurationS = 55
	for m.Seed = 1; m.Seed <= 3; m.Seed++ {
		_, sites := watchFleet(t, m)
		away := func(start record.Engine) bool { return start.Site != "" && start.AtS > 41 }
		assert.False(t, slices.ContainsFunc(sites["east-1"].starts, away), "seed %d", m.Seed)
	}
}

func TestARunMayEndWhileClientsAreAtAnotherSite(t *testing.T) {
	t.Parallel()
	const jobs = `extra_traffic:
  - name: batch
    rate: 5
    classes: {large: 1, small: 0, flex: 0}
    prompt_tokens: {mean: 500, sigma: 0.5}
    output_tokens: {mean: 1500, sigma: 0.5}
    may_wait_s: 200
    may_run_in: {any: 1}
`
	m := fleetOf(t, busySite+jobs, "{at_s: 30, kill: site/west-1}")
	m.DurationS = 40
	report := playFleet(t, m, "", virtual.Options{SkipBacklog: true})
	assert.Positive(t, report.Requests.Unfinished)
	assert.Zero(t, report.Requests.Lost)
}

func TestALinkThatComesBackLossyMakesNobodyLate(t *testing.T) {
	t.Parallel()
	m := busyFleet(t, busyCall, "{at_s: 60, isolate: [site/south-1], from: sites, back_after_s: 45}",
		"{at_s: 70, loss: [site/south-1], from: sites, percent: 5}")
	m.DurationS = 120
	report := playFleet(t, m, "", virtual.Options{})
	assertNothingLostOrMisplaced(t, report)
	assert.Zero(t, report.Requests.Late)
}

func TestALinkThatLosesFewPacketsMakesNobodyLate(t *testing.T) {
	t.Parallel()
	m := busyFleet(t, busyCall, "{at_s: 60, loss: [site/south-1], from: sites, percent: 1}")
	m.DurationS = 100
	for _, seed := range []uint64{m.Seed, 10} {
		m.Seed = seed
		report := playFleet(t, m, "", virtual.Options{})
		assertNothingLostOrMisplaced(t, report)
		tolerated{score.Late: 5}.check(t, report.Violations)
	}
	knownbug.Sometimes(t, "F5", knownbug.Rate{Missed: 1, Of: 24}, func(seed uint64) bool {
		m.Seed = seed
		return playFleet(t, m, "", virtual.Options{}).Requests.Late > 0
	})
}
