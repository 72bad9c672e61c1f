//go:build long

package virtual_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

const chatSite = `fleet: {large: 16, small: 4, routers: 2, machines: 10}
duration_s: 170
engines: {prefix_cache: true}
traffic:
  rate: 11
  classes: {large: 0.6, small: 0.2, flex: 0.2}
  prompt_tokens: {mean: 700, sigma: 0.8, max: 8192}
  output_tokens: {mean: 200, sigma: 0.4, max: 600}
  keys: {count: 10}
  may_run_in: {site: 0.1, area: 0.1, any: 0.8}
`

const conversationsSite = chatSite + `extra_traffic:
  - name: agent
    rate: 1.5
    classes: {large: 1, small: 0, flex: 0}
    prompt_tokens: {mean: 14000, sigma: 0.3, max: 26000}
    output_tokens: {mean: 200, sigma: 0.3, max: 600}
    sessions: {turns: 14, gap_s: 2.5, think_s: 2.5, later_tokens: {mean: 500, sigma: 0.3}}
    keys: {count: 2}
    may_run_in: {any: 1}
`

// trioOf has two like sites in the south, and one receiver for both.
func trioOf(t *testing.T, site string, seed, durationS int, limitKW float64, events ...string) *scenario.MultiSite {
	t.Helper()
	return readFleet(t, site, fmt.Sprintf(`duration_s: %d
seed: %d
sites:
  - {name: south-1, area: south, scenario: site.yaml}
  - {name: south-2, area: south, scenario: site.yaml}
  - {name: east-1, area: east, scenario: site.yaml, limit_kw: %g}
round_trip_ms: {south: {south: 5, east: 35}}
events: [%s]`, durationS, seed, limitKW, strings.Join(events, ", ")))
}

// largerConversationsSite has four times the instances and traffic.
var largerConversationsSite = strings.NewReplacer(
	"large: 16, small: 4", "large: 64, small: 16", "machines: 10", "machines: 40", "rate: 11", "rate: 44", "rate: 1.5", "rate: 6",
).Replace(conversationsSite)

// callWholeOffer cuts the south of a trio by all that it offers at 90 s. There is no call if it offers nothing.
func callWholeOffer(t *testing.T, seed int, limitKW float64) (offerKW, aloneKW float64, called *scenario.MultiSite) {
	t.Helper()
	_, sites := watchFleet(t, trioOf(t, conversationsSite, seed, 91, limitKW))
	one, other := sites["south-1"].at(89.7), sites["south-2"].at(89.7)
	offerKW = one.AvailableKW + other.AvailableKW
	if offerKW < 0.05 { // which would be rounded to 0
		return offerKW, 0, nil
	}
	call := fmt.Sprintf("{at_s: 90, area: south, curtail: {cut_kw: %.1f, for_s: 65}}", offerKW)
	return offerKW, one.AvailableAloneKW + other.AvailableAloneKW, trioOf(t, conversationsSite, seed, 160, limitKW, call)
}

// missedItsPart judges every revision of a site's part. One that the area evens out before its hold has no mean to judge.
func missedItsPart(report *score.Report) bool {
	const deadlineS, holdFromS = 10, 30
	return slices.ContainsFunc(report.Commands, func(c score.Command) bool {
		return c.T90S > deadlineS || c.MeanFromS == holdFromS && !c.Firm
	})
}

func TestAnOfferThatRestsOnALimitedReceiverAllowsForUncachedContexts(t *testing.T) {
	t.Parallel()
	const limitKW = 62 // the receiver draws 59
	var offersKW, offersAloneKW float64
	notFirm := knownbug.AtRate(t, "X6305", knownbug.Rate{Missed: 2, Of: 72})
	for _, seed := range []int{1, 2, 3, 4, 14, 15} { // on the last three, a grant of all the spare power is taken back
		offerKW, aloneKW, called := callWholeOffer(t, seed, limitKW)
		require.NotNil(t, called, "seed %d", seed)
		offersKW, offersAloneKW = offersKW+offerKW, offersAloneKW+aloneKW
		report := playFleet(t, called, "", virtual.Options{})
		leastKW := offerKW
		for second := 100; second < 154; second++ {
			cutKW := 0.0
			for _, site := range report.Sites[:2] {
				cutKW += site.Report.Commands[0].BaselineKW - site.Report.PowerKW[second]
			}
			leastKW = min(leastKW, cutKW)
		}
		for _, site := range report.Sites[:2] {
			notFirm.Count(missedItsPart(site.Report), fmt.Sprint("seed ", seed))
		}
		assert.Greater(t, offerKW, aloneKW, "seed %d", seed)
		assert.Greater(t, leastKW, 0.9*offerKW, "seed %d", seed)
		assert.Less(t, report.Sites[2].Report.Ceilings[0].HighestKW, 1.01*limitKW, "seed %d", seed)
	}
	assert.Greater(t, offersKW, 1.05*offersAloneKW, "the offers must rest on the receiver")
}

func TestTheOfferOfASmallSiteWithLongConversationsIsFirm(t *testing.T) {
	t.Parallel()
	const limitKW = 40 // the receiver has nothing to grant
	notFirm := knownbug.AtRate(t, "X6305", knownbug.Rate{Missed: 1, Of: 100})
	for seed, calls := 1, 0; calls < 15; seed++ {
		require.LessOrEqual(t, seed, 18, "too many seeds have no offer")
		_, _, called := callWholeOffer(t, seed, limitKW)
		if called == nil {
			t.Logf("seed %d has no offer", seed)
			continue
		}
		calls++
		for _, site := range playFleet(t, called, "", virtual.Options{}).Sites[:2] {
			notFirm.Count(missedItsPart(site.Report), fmt.Sprint("seed ", seed))
		}
	}
}

func TestAnOfferAllowsForLongPromptsThatComeTogether(t *testing.T) {
	t.Parallel()
	notFirm := knownbug.AtRate(t, "X6305", knownbug.Rate{Missed: 1, Of: 100})
	for seed := uint64(1); seed <= 20; seed++ {
		s, err := scenario.Read(strings.NewReader(largerConversationsSite), "")
		require.NoError(t, err)
		s.Seed = seed
		report := called(t, s, 90, scenario.Command{OfferShare: 1, ForS: 65})
		c := report.Commands[0]
		notFirm.Count(!c.Firm, fmt.Sprint("seed ", seed))
		assert.Greater(t, c.CutKW, 0.8*c.SupportedKW, "seed %d", seed)
		assert.False(t, c.TooDeep, "seed %d", seed)
	}
}

func TestAReadyReceiverKeepsItsLimitAsGuestsArriveAllAtOnce(t *testing.T) {
	t.Parallel()
	const limitKW = 248 // the receiver draws 237
	m := trioOf(t, largerConversationsSite, 1, 110, limitKW, "{at_s: 90, area: south, curtail: {cut_kw: 150, for_s: 65}}")
	report := playFleet(t, m, "", virtual.Options{})
	assert.Less(t, report.Sites[2].Report.Ceilings[0].HighestKW, 1.01*limitKW, report.Summary())
}

func TestOneHugePromptMovesASmallSitesFlexibleWorkOnlyBriefly(t *testing.T) {
	t.Parallel()
	report, sites := watchFleet(t, readFleet(t, strings.Replace(chatSite, "rate: 11", "rate: 6", 1), `duration_s: 110
seed: 1
sites: [{name: east-1, area: east, scenario: site.yaml, limit_kw: 48}]
events:
  - at_s: 70
    site: east-1
    burst: {requests: 1, over_s: 0.1, class: large, key: doc, prompt_tokens: {mean: 61000, sigma: 0}, output_tokens: {mean: 200, sigma: 0}}`))
	assert.Zero(t, sites["east-1"].at(90).FlexShare)
	requireCeilingsHeld(t, report.Sites[0].Report)
}

func TestASmallReceiverDowngradesNobodyForASurgeOfGuests(t *testing.T) {
	t.Parallel()
	tiny := strings.NewReplacer("large: 16", "large: 4", "machines: 10", "machines: 4", "rate: 11", "rate: 4", "700, sigma: 0.8", "2200, sigma: 0.6")
	surgeOn := func(seed int) *score.FleetReport {
		return playFleet(t, trioOf(t, tiny.Replace(chatSite), seed, 120, 0, "{at_s: 45, area: south, curtail: {cut_kw: 6, for_s: 200}}",
			"{at_s: 60, site: south-1, surge: 6}", "{at_s: 60, site: south-2, surge: 6}"), "", virtual.Options{})
	}
	report := surgeOn(4)
	require.Greater(t, report.Requests.SentAway, 500)
	tolerated{score.Displaced: 20, score.Dishonest: 2}.check(t, report.Violations) // The surge comes after each called site has made its promise.
	knownbug.Sometimes(t, "X6301", knownbug.Rate{Missed: 24, Of: 24}, func(seed uint64) bool {
		return strings.Contains(surgeOn(int(seed)).Summary(), string(score.Displaced))
	})
}

// On these seeds, long prompts are a third or more under their usual number before the call.
func TestAnOfferThatIsMadeInALullOfLongPromptsIsFirm(t *testing.T) {
	t.Parallel()
	notFirm := knownbug.AtRate(t, "X6305", knownbug.Rate{Missed: 1, Of: 100})
	var offeredKW float64
	for _, seed := range []uint64{19194, 19357, 19527, 19574, 19581, 19630} {
		s, err := scenario.Read(strings.NewReader(conversationsSite), "")
		require.NoError(t, err)
		s.Seed = seed
		for _, c := range askForOffer(t, s, 90).Commands {
			notFirm.Count(!c.Firm, fmt.Sprint("seed ", seed))
			offeredKW += c.CutKW
		}
	}
	assert.Greater(t, offeredKW, 3.0, "offering nothing is no cure")
}
