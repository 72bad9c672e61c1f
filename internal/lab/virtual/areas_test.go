package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

func TestASiteThatIsCutOffAtTheCallGetsItsPartLate(t *testing.T) {
	t.Parallel()
	m := smallFleet(t, "{at_s: 55, isolate: [site/south-2], from: sites, back_after_s: 15}, {at_s: 60, area: south, curtail: {cut_kw: 2, for_s: 44}}")
	m.DurationS = 105
	report := playFleet(t, m, "", virtual.Options{NoHistory: true})
	one, two := report.Sites[0].Report.Steps, report.Sites[1].Report.Steps
	require.Len(t, one, 1)
	require.Len(t, two, 1)
	assert.InDelta(t, 2, one[0].CutKW, 0.01, "the site that answers has the offer for all of it")
	assert.InDelta(t, 0, two[0].CutKW, 0.01)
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
