//go:build long

package virtual_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// pressedPair is a site with changes to busySite, and a plain one in some area.
func pressedPair(t *testing.T, changes []string, limitKW float64, otherArea, events string) *scenario.MultiSite {
	t.Helper()
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "pressed.yaml"), []byte(strings.NewReplacer(changes...).Replace(busySite)), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "other.yaml"), []byte(busySite), 0o600))
	text := fmt.Sprintf(`duration_s: 170
sites:
  - {name: pressed, area: south, scenario: pressed.yaml, limit_kw: %g}
  - {name: other, area: %s, scenario: other.yaml}
round_trip_ms: {south: {%[2]s: 5}}
events: [%s]`, limitKW, otherArea, events)
	m, err := scenario.ReadMultiSite(strings.NewReader(text), dir)
	require.NoError(t, err)
	return m
}

func (w *watched) meanKW(fromS float64, seconds int) (kw float64) {
	for second := range seconds {
		kw += w.at(fromS+float64(second)).PowerKW / float64(seconds)
	}
	return kw
}

func keysThatMayRunIn(residency string) []string {
	return []string{"{site: 0.1, area: 0.1, any: 0.8}", "{" + residency + ": 1}"}
}

func TestAnOverloadedSiteOverflowsWhereKeysAllow(t *testing.T) {
	t.Parallel()
	refused := func(residency, otherArea string) int {
		report, _ := watchFleet(t, pressedPair(t, append(keysThatMayRunIn(residency), "large: 48", "large: 12", "machines: 28", "machines: 10"), 0, otherArea, ""))
		assertNothingLostOrMisplaced(t, report)
		assert.Zero(t, report.Requests.Late+report.Sites[1].Report.Requests.Refused)
		return report.Requests.Refused
	}
	alone := refused("area", "east")
	assert.Greater(t, alone, 500)
	assert.Less(t, refused("area", "south"), alone/10)
	assert.Less(t, refused("any", "east"), alone/10)
}

func TestAStandingLimitSendsWorkWithinTheArea(t *testing.T) {
	t.Parallel()
	const limitKW = 130
	_, alone := watchFleet(t, pressedPair(t, keysThatMayRunIn("site"), limitKW, "south", ""))
	assert.Greater(t, alone["pressed"].at(160).PowerKW, 1.03*limitKW)

	report, sites := watchFleet(t, pressedPair(t, keysThatMayRunIn("area"), limitKW, "south", ""))
	assert.True(t, report.Passed, report.Summary())
	for atS := 60.0; atS < 160; atS += 10 {
		assert.Less(t, sites["pressed"].meanKW(atS, 10), float64(limitKW))
	}
	assert.Less(t, sites["pressed"].at(160).AwayPerS, 80.0, "no more leaves than the limit needs")
}

func TestRoomAtANeighbourIsNoPartOfAnOfferOrACut(t *testing.T) {
	t.Parallel()
	report, sites := watchFleet(t, pressedPair(t, nil, 0, "south", "{at_s: 70, site: pressed, curtail: {cut_kw: 52, for_s: 90}}"))
	before := sites["pressed"].at(69)
	assert.NotEmpty(t, before.Peers[0].Leased)
	assert.InDelta(t, before.AvailableAloneKW, before.AvailableKW, 0.01)
	assert.Zero(t, report.Requests.SentAway)
}

func TestANeighboursWorkInTheBaselineIsNoCut(t *testing.T) {
	t.Parallel()
	const call = "{at_s: 90, site: other, curtail: {cut_kw: 10, for_s: 70}}"
	report, sites := watchFleet(t, pressedPair(t, keysThatMayRunIn("area"), 130, "south", call))
	t.Log(report.Summary())
	sumKW := func(atS float64) float64 { return sites["pressed"].meanKW(atS, 20) + sites["other"].meanKW(atS, 20) }
	assert.True(t, report.Passed)
	assert.Greater(t, sites["other"].at(89).GuestsPerS, 10.0)
	assert.Greater(t, sumKW(69)-sumKW(135), 10.0, "the area as a whole makes the cut")
}

func TestGuestsThatACutTurnsAwayLeaveItsArea(t *testing.T) {
	t.Parallel()
	report, sites := watchFleet(t, busyFleet(t,
		"{at_s: 40, site: east-1, curtail: {cut_kw: 52, for_s: 125}}", "{at_s: 100, site: south-1, curtail: {cut_kw: 10, for_s: 65}}"))
	assert.True(t, report.Passed, report.Summary())
	assert.Less(t, sites["south-1"].at(160).GuestsPerS, 1.0)
	assert.Less(t, sites["south-2"].at(160).GuestsPerS, 1.1*sites["south-2"].at(99).GuestsPerS)
	assert.Greater(t, sites["west-1"].at(160).GuestsPerS, 1.3*sites["west-1"].at(99).GuestsPerS)
}

func TestASiteWellWithinItsLimitPullsNoLeverAsTrafficBegins(t *testing.T) {
	t.Parallel()
	m, err := scenario.LoadMultiSite("fleet/resold")
	require.NoError(t, err)
	m.Scale, m.DurationS, m.Events = 0.05, 30, nil
	require.NoError(t, m.Complete())
	report, _ := watchFleet(t, m)
	assert.Zero(t, report.Requests.SentAway)
}

func TestAFeedsCeilingSendsWorkWithinTheArea(t *testing.T) {
	t.Parallel()
	feed := []string{"traffic:", "feeds: [{name: hall, machines: 0-27, limit_kw: 108}]\ntraffic:"}
	report, sites := watchFleet(t, pressedPair(t, append(keysThatMayRunIn("area"), feed...), 0, "south", ""))
	assert.True(t, report.Passed, report.Summary())
	assert.Less(t, sites["pressed"].at(160).Feeds[0].PowerKW, 108.0)
	assert.Greater(t, sites["pressed"].at(160).AwayPerS, 10.0)
}

func TestAnswersThatComeHomeAreNotTakenForNoise(t *testing.T) {
	t.Parallel()
	_, sites := watchFleet(t, busyFleet(t, busyCall, "{at_s: 105, isolate: [site/south-1], from: sites, back_after_s: 3}"))
	south := sites["south-1"]
	assert.InDelta(t, south.meanKW(90, 15), south.meanKW(140, 15), 0.05*busyCutKW)
}
