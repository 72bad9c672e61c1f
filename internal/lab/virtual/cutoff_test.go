//go:build long

package virtual_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/planner"
)

func TestAnswersLeaveARouterThatIsCutOffAtEitherEndOfALink(t *testing.T) {
	t.Parallel()
	for _, site := range []string{"south-1", "east-1"} {
		report, _ := watchFleet(t, busyFleet(t, busyCall, "{at_s: 105, site: "+site+", isolate: [router/0], back_after_s: 15}"))
		assert.True(t, report.Passed, report.Summary())
		assert.Greater(t, report.Sites[0].Report.Moves.Answers, 30, site)
	}
}

func TestLeasesPassFromLeadersThatAreCutOffToTheirSuccessors(t *testing.T) {
	t.Parallel()
	report, sites := watchFleet(t, busyFleet(t, busyCall,
		"{at_s: 110, site: south-1, isolate: [controller/leader]}", "{at_s: 110, site: east-1, isolate: [controller/leader]}"))
	assert.True(t, report.Passed && report.Sites[0].Report.Steps[0].Met, report.Summary())
	assert.Greater(t, sites["south-1"].at(118).AwayPerS, 0.9*sites["south-1"].at(109).AwayPerS)
}

func TestAnAreasCallOutlivesTheSiteThatTookIt(t *testing.T) {
	t.Parallel()
	report, sites := watchFleet(t, busyFleet(t,
		"{at_s: 60, area: south, curtail: {cut_kw: 30, for_s: 100}}", "{at_s: 95, kill: site/south-1, back_after_s: 15}"))
	assertNothingLostOrMisplaced(t, report)
	assert.Contains(t, sites["south-2"].at(105).CommandID, ":south-1:")
	for _, site := range []string{"south-1", "south-2"} {
		assert.Equal(t, []planner.State{planner.Holding, planner.Releasing}, []planner.State{sites[site].at(158).State, sites[site].at(163).State}, site)
	}
	assert.InDelta(t, 30, sites["south-1"].at(158).TargetKW+sites["south-2"].at(158).TargetKW, 1)
	t.Log(report.Summary())
}

func TestALeaseInUseOutlastsItsGrantersLeaderThoughItsHolderHasNone(t *testing.T) {
	t.Parallel()
	m := busyFleet(t, "{at_s: 70, site: south-1, curtail: {cut_kw: 60, for_s: 600}}", "{at_s: 90, site: south-1, kill: controllers}",
		"{at_s: 100, site: east-1, kill: controller/leader}", "{at_s: 100, site: west-1, kill: controller/leader}")
	m.DurationS = 140
	report, _ := watchFleet(t, m)
	assert.True(t, report.Passed, report.Summary())
	south := report.Sites[0]
	assert.GreaterOrEqual(t, south.BeforeKW-slices.Max(south.Report.PowerKW[95:140]), 0.9*60, "alone it cuts under 40 kW")
}

func TestWorkGoesOnLeavingWithNoControllerUntilTheCutEnds(t *testing.T) {
	t.Parallel()
	m := busyFleet(t, "{at_s: 70, site: south-1, curtail: {cut_kw: 60, for_s: 80}}", "{at_s: 90, site: south-1, kill: controllers, back_after_s: 25}",
		"{at_s: 130, site: south-1, kill: controllers}")
	m.DurationS = 230
	report, sites := watchFleet(t, m)
	assert.True(t, report.Passed, report.Summary())
	south := report.Sites[0]
	assert.GreaterOrEqual(t, south.BeforeKW-slices.Max(south.Report.PowerKW[85:150]), 0.95*60, "alone it cuts under 40 kW")
	assert.Less(t, sites["south-1"].at(116).AvailableAloneKW, 50.0, "the new leader does not take the work at home for all there is")
	assert.NotEmpty(t, sites["east-1"].at(145).Peers[0].Granted)
	assert.Empty(t, sites["east-1"].at(229).Peers[0].Granted, "a lease that is no longer used lapses")
}
