//go:build long

package virtual_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

func TestAnAreasCutHoldsAsOneSiteLosesItsLinks(t *testing.T) {
	t.Parallel()
	m := busyFleet(t, "{at_s: 70, area: south, curtail: {cut_kw: 88, for_s: 600}}", "{at_s: 105, isolate: [site/south-2], from: sites}")
	m.DurationS = 135
	cutsKW := areaCutsKW(playFleet(t, m, "", virtual.Options{NoHistory: true}))
	require.GreaterOrEqual(t, slices.Min(cutsKW[95:104]), 0.9*88)
	knownbug.Expect(t, "CU4", func(t knownbug.T) { assert.GreaterOrEqual(t, slices.Min(cutsKW[105:135]), 0.9*88) })
}

func TestASplitSiteGoesOnSendingTheWorkOfBothHalvesAway(t *testing.T) {
	t.Parallel()
	const halves = "isolate: [rack/0-9, router/0-1, controller/0], from: [rack/10-19, router/2, controller/1-2]"
	m := busyFleet(t, "{at_s: 70, site: south-1, curtail: {cut_kw: 60, for_s: 600}}", "{at_s: 105, site: south-1, "+halves+"}")
	m.DurationS = 150
	report := playFleet(t, m, "", virtual.Options{NoHistory: true})
	assertNothingLostOrMisplaced(t, report)
	south := report.Sites[0]
	cutKW := south.BeforeKW - slices.Max(south.Report.PowerKW[115:150])
	t.Logf("%.1f kW", cutKW)
	assert.GreaterOrEqual(t, cutKW, 0.9*60)
}

func TestASiteThatRestsMachinesRefusesNobodyWhenItsWorkComesHome(t *testing.T) {
	t.Parallel()
	resting := strings.NewReplacer("rate: 90", "rate: 40", "mean: 1500", "mean: 3500", "mean: 250", "mean: 600", "max: 600", "max: 1200")
	m := fleetOf(t, resting.Replace(busySite)+"rest_machines: in_cuts\n",
		"{at_s: 60, site: south-1, curtail: {cut_kw: 100, for_s: 3600}}", "{at_s: 160, isolate: [site/south-1], from: sites}")
	report := playFleet(t, m, "", virtual.Options{NoHistory: true})
	assertNothingLostOrMisplaced(t, report)
	require.NotNil(t, report.Sites[0].Report.Rests)
	knownbug.Expect(t, "F7", func(t knownbug.T) { assert.NotContains(t, report.Summary(), string(score.NeedlessRefusal)) })
}

func TestFewAnswersAreLateWhenARestingSiteCannotReadThemAllInTime(t *testing.T) {
	t.Parallel()
	resting := strings.NewReplacer("rate: 90", "rate: 40", "mean: 1500, sigma: 0.6, max: 8192", "mean: 4500, sigma: 1.2, max: 20000",
		"mean: 250", "mean: 700", "max: 600", "max: 1200")
	m := fleetOf(t, resting.Replace(busySite)+"rest_machines: in_cuts\n",
		"{at_s: 60, site: south-1, curtail: {cut_kw: 100, for_s: 3600}}", "{at_s: 160, isolate: [site/south-1], from: sites}")
	var late, moved int
	for m.Seed = 1; m.Seed <= 3; m.Seed++ {
		report := playFleet(t, m, "", virtual.Options{NoHistory: true})
		assertNothingLostOrMisplaced(t, report)
		south := report.Sites[0].Report
		late, moved = late+south.Requests.Late, moved+south.Moves.Answers
	}
	assert.Less(t, late, moved/6, "a quarter are late if the longest contexts go first")
}
