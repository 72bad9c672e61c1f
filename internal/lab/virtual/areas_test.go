//go:build long

package virtual_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

func TestASiteThatIsCutOffAtTheCallGetsItsPartLate(t *testing.T) {
	t.Parallel()
	m := smallFleet(t, "{at_s: 55, isolate: [site/south-2], from: sites, back_after_s: 15}, {at_s: 60, area: south, curtail: {cut_kw: 2, for_s: 44}}")
	m.DurationS = 105
	report := playFleet(t, m, "", virtual.Options{NoHistory: true})
	one, two := report.Sites[0].Report.Steps, report.Sites[1].Report.Steps
	require.Len(t, one, 2)
	require.Len(t, two, 2)
	assert.InDelta(t, 2, one[0].CutKW, 0.01, "the site that answers has the offer for all of it")
	assert.InDelta(t, 0, two[0].CutKW, 0.01)
	assert.InDeltaSlice(t, []float64{1.9, 0.1}, []float64{one[1].CutKW, two[1].CutKW}, 0.01, "it then starts to take its share")
}

func TestASiteAnswersForItsPartFromWhenItArrives(t *testing.T) {
	t.Parallel()
	m := busyFleet(t, "{at_s: 65, isolate: [site/south-2], from: sites, back_after_s: 20}", "{at_s: 70, area: south, curtail: {cut_kw: 95, for_s: 600}}")
	m.DurationS = 125
	report := playFleet(t, m, "", virtual.Options{NoHistory: true})
	assert.True(t, report.Passed, report.Summary())
	assert.False(t, report.Areas[0].Steps[0].Met, "the area's cut was late all the same")
	assert.GreaterOrEqual(t, slices.Min(areaCutsKW(report)[100:124]), 0.9*95)
}

// areaCutsKW is the south's true cut in each second.
func areaCutsKW(report *score.FleetReport) (cutsKW []float64) {
	for second, kw := range report.Sites[0].Report.PowerKW {
		cutsKW = append(cutsKW, report.Areas[0].Steps[0].BaselineKW-kw-report.Sites[1].Report.PowerKW[second])
	}
	return cutsKW
}

func TestAnAreasCutComesBackAtTheSiteThatHasRoom(t *testing.T) {
	t.Parallel()
	for _, from := range []string{"[site/east-1, site/west-1]", "sites"} {
		m := busyFleet(t, "{at_s: 70, area: south, curtail: {cut_kw: 88, for_s: 600}}", "{at_s: 105, isolate: [site/south-2], from: "+from+"}")
		m.DurationS = 200
		report := playFleet(t, m, "", virtual.Options{NoHistory: true})
		cutsKW := areaCutsKW(report)
		t.Logf("%.0f\n%s", cutsKW[100:200], report.Summary())
		require.Len(t, report.Areas[0].Steps, 1, "a new division is no new step")
		assert.InDelta(t, 200, report.Areas[0].Steps[0].ToS, 0.1)
		assert.Less(t, slices.Min(cutsKW[105:125]), 0.9*88, "the fault must cost some of the cut")
		for tenKW := range slices.Chunk(cutsKW[130:200], 10) {
			assert.GreaterOrEqual(t, slices.Max(tenKW), 88.0)
			assert.GreaterOrEqual(t, slices.Min(tenKW), 0.9*88)
			assert.LessOrEqual(t, slices.Min(tenKW), 1.15*88)
		}
		assert.LessOrEqual(t, len(report.Sites[0].Report.Steps), 3, "the parts settle")
	}
}

func TestAnAreaKeepsACeilingAndThenAWeakerOne(t *testing.T) {
	t.Parallel()
	m := busyFleet(t, "{at_s: 70, area: south, curtail: {limit_kw: 300, for_s: 600}}", "{at_s: 120, area: south, curtail: {limit_kw: 340, for_s: 600}}")
	report := playFleet(t, m, "", virtual.Options{NoHistory: true})
	t.Logf("%.0f\n%s", areaCutsKW(report)[70:], report.Summary())
	assert.True(t, report.Passed)
	steps := report.Areas[0].Steps
	require.Len(t, steps, 2)
	assert.True(t, steps[0].Met && steps[1].Met)
	assert.Less(t, steps[1].AtDueKW, (steps[0].CutKW+steps[1].CutKW)/2, "the weaker one does not wait for a release's ramp")
}

func TestADeeperCallForAnAreaTakesOverWithNoGap(t *testing.T) {
	t.Parallel()
	m := smallFleet(t, "{at_s: 60, area: south, curtail: {cut_kw: 5, for_s: 200}}")
	m.Events = append(m.Events,
		scenario.FleetEvent{Area: "south", Event: scenario.Event{AtS: 95, Curtail: &scenario.Command{CutKW: 8, ForS: 200}}},
		scenario.FleetEvent{Area: "south", Event: scenario.Event{AtS: 135, Release: true}})
	m.DurationS = 140
	report := playFleet(t, m, "", virtual.Options{NoHistory: true})
	assert.True(t, report.Passed, report.Summary())
	steps := report.Areas[0].Steps
	require.Len(t, steps, 2)
	assert.InDelta(t, steps[0].BaselineKW, steps[1].BaselineKW, 1e-6)
	assert.GreaterOrEqual(t, steps[1].MeanKW, 8.0, report.Summary())
	assert.InDelta(t, 135, steps[1].ToS, 0.5)
}

func TestTheOthersMakeUpASitesShortfallWithinTenSeconds(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]string{
		"it loses its receivers": "isolate: [site/south-2], from: [site/east-1, site/west-1]",
		"it falls silent":        "isolate: [site/south-2], from: sites",
		"it took the call":       "isolate: [site/south-1], from: sites",
	} {
		m := busyFleet(t, "{at_s: 70, area: south, curtail: {cut_kw: 88, for_s: 600}}", "{at_s: 105, "+fault+", back_after_s: 25}")
		m.DurationS = 145
		report := playFleet(t, m, "", virtual.Options{NoHistory: true})
		cutsKW := areaCutsKW(report)
		t.Logf("%s: %.0f", name, cutsKW[104:145])
		assert.True(t, report.Passed, report.Summary())
		assert.GreaterOrEqual(t, slices.Min(cutsKW[115:145]), 0.97*88, name)
	}
}
