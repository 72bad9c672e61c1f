//go:build long

package virtual_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// restScale gives 20 machines, of which a deep cut rests about half.
const restScale = 0.02

var everyController = scenario.Targets{"controller/0", "controller/1", "controller/2"}

// deepCut comes with no notice, and lasts from 90 to 490 s.
func deepCut(kw float64) []scenario.Event {
	return []scenario.Event{{AtS: 90, Curtail: &scenario.Command{CutKW: kw, ForS: 400, DueInS: 300}}}
}

// playRest plays such a cut on the site of limits/rest, and requires that no request suffers.
func playRest(t *testing.T, edit func(*scenario.Scenario)) *score.Report {
	t.Helper()
	s := load(t, "limits/rest", restScale)
	s.Fleet.Routers, s.Facility.StuckShare = 4, new(0.0)
	s.Events = deepCut(3600 * restScale)
	edit(s)
	require.NoError(t, s.Complete())
	report := play(t, s)
	assert.Empty(t, report.Violations)
	assert.Equal(t, report.Requests.Sent, report.Requests.Completed)
	return report
}

// leastCutKW is that of the first command, in 10 s means.
func leastCutKW(report *score.Report, fromS, toS int) float64 {
	var cutsKW []float64
	for atS := fromS; atS+10 <= toS; atS += 10 {
		cutsKW = append(cutsKW, report.Commands[0].BaselineKW-tenSecondsKW(report, atS))
	}
	return slices.Min(cutsKW)
}

func TestSuccessiveLeadersHoldARestAndForgetNoMachine(t *testing.T) {
	t.Parallel()
	report := playRest(t, func(s *scenario.Scenario) {
		s.DurationS = 1400
		for _, atS := range []float64{106, 130, 175, 300, 488, 520} { // as machines clear, stop, are off, and wake
			s.Events = append(s.Events, scenario.Event{AtS: atS, Kill: scenario.Targets{"controller/leader"}, BackAfterS: 10})
		}
	})
	assert.Greater(t, leastCutKW(report, 390, 480), 0.97*report.Commands[0].CutKW)
	assert.Equal(t, report.Rests.SwitchedOff, report.Rests.MostAtOnce)
	assert.Zero(t, report.Rests.LeftOut)
}

func TestWithEveryControllerDownMachinesWakeAtTheCommandsEndAndServe(t *testing.T) {
	t.Parallel()
	report := playRest(t, func(s *scenario.Scenario) {
		s.DurationS = 1500
		s.Events = append(s.Events, scenario.Event{AtS: 300, Kill: everyController}, scenario.Event{AtS: 1420, Surge: 2.5})
	})
	assert.Greater(t, leastCutKW(report, 390, 480), 0.9*report.Commands[0].CutKW)
	assert.Positive(t, report.Rests.Woken)
	assert.Zero(t, report.Rests.LeftOut)
}

type statusWatcher struct {
	*planner.Planner
	untilS float64
	all    *[]planner.Status
}

func (w statusWatcher) Step(nowS float64, order *plan.Order) planner.Decision {
	made := w.Planner.Step(nowS, order)
	if nowS < w.untilS {
		*w.all = append(*w.all, made.Status)
	}
	return made
}

// statusAt plays a scenario with no events, and returns its status at a time.
func statusAt(t *testing.T, s scenario.Scenario, atS float64) planner.Status {
	t.Helper()
	all := statusesUntil(t, s, atS)
	return all[len(all)-1]
}

func statusesUntil(t *testing.T, s scenario.Scenario, atS float64) (all []planner.Status) {
	t.Helper()
	s.DurationS, s.Events = atS, nil
	watch := func(settings planner.Settings) virtual.Planner {
		return statusWatcher{planner.New(settings), atS, &all}
	}
	_, err := virtual.Run(t.Context(), &s, virtual.Options{Policy: virtual.Policy{NewPlanner: watch}})
	require.NoError(t, err)
	return all
}

func TestASiteThatNeverRestsSaysWhichMachinesCouldAndOffersNone(t *testing.T) {
	t.Parallel()
	s := load(t, "limits/rest", restScale)
	s.RestMachines = "never"
	status := statusAt(t, *s, 120)
	assert.Greater(t, len(status.Rest.CouldRest), 10)
	assert.Less(t, status.AvailableByTime[2].KW, status.Rest.CouldSaveKW)
	assert.Empty(t, status.Rest.Machines)
}

func TestASiteWithAsManyRequestsAsLarkspurRestsToo(t *testing.T) {
	t.Parallel()
	s := load(t, "limits/rest", restScale)
	s.Fleet.Routers, s.Traffic.Rate = 4, 1000
	s.Traffic.PromptTokens.Mean, s.Traffic.OutputTokens.Mean = 20, 4
	assert.NotEmpty(t, statusAt(t, *s, 80).Rest.CouldRest)
}

func TestNoMoreMachinesCloseWhileTheFirstAreRecorded(t *testing.T) {
	t.Parallel()
	s := load(t, "limits/rest", 0.05)
	s.Fleet.Routers, s.Traffic.Rate, s.LimitKW = 4, 10, 160
	var out []int
	for _, status := range statusesUntil(t, *s, 100) {
		out = append(out, len(status.Rest.Machines))
	}
	require.Positive(t, out[len(out)-1])
	assert.LessOrEqual(t, slices.Max(out), out[len(out)-1]+2)
}

func TestMachinesThatHoldLongContextsCloseAFewAtATime(t *testing.T) {
	t.Parallel()
	s := load(t, "agents", 0.04)
	s.Fleet.Routers, s.RestMachines, s.LimitKW = 4, "in_cuts", 120
	all := statusesUntil(t, *s, 200)
	const plansIn10S = int(10 / plan.PeriodS)
	for at, later := range all[plansIn10S:] {
		require.LessOrEqual(t, len(later.Rest.Machines)-len(all[at].Rest.Machines), 3, "at once, their contexts' loads undo a part of the cut")
	}
	assert.Greater(t, len(all[len(all)-1].Rest.Machines), 10)
}

func TestAnAutoscalerIsNotToldToRemoveWhatRests(t *testing.T) {
	t.Parallel()
	s := load(t, "limits/rest", restScale)
	s.Fleet.Routers, s.LimitKW = 4, 3400*restScale
	status := statusAt(t, *s, 240)
	assert.Less(t, status.PowerKW, s.LimitKW, "a standing ceiling rests machines too")
	assert.Equal(t, s.Fleet.Large, status.NeededInstances[fleet.Large])
	assert.Empty(t, status.Silent)
}

func TestTheDepthOnOfferAtFiveMinutesIsDelivered(t *testing.T) {
	t.Parallel()
	for _, hostFactor := range []float64{1, 0.66} {
		s := load(t, "limits/rest", restScale)
		s.Fleet.Routers, s.Facility.HostFactor, s.DurationS = 4, hostFactor, 490
		offeredKW := statusAt(t, *s, 90).AvailableByTime[2].KW
		s.Events = deepCut(offeredKW)
		require.NoError(t, s.Complete())
		report := play(t, s)
		assert.Empty(t, report.Violations)
		assert.Greater(t, offeredKW, 0.45*report.Commands[0].BaselineKW, "no cut of the work alone is so deep")
		assert.Greater(t, leastCutKW(report, 390, 490), 0.97*offeredKW)
	}
}

func TestAScheduledCeilingUnderTheIdleFloorIsMetAtItsStartAndHeldThroughTheNext(t *testing.T) {
	t.Parallel()
	const limitKW = 3400 * restScale
	report := playRest(t, func(s *scenario.Scenario) {
		s.DurationS = 900
		s.Events = []scenario.Event{
			{AtS: 90, Curtail: &scenario.Command{LimitKW: limitKW, StartInS: 410, ForS: 200}},
			{AtS: 90, Curtail: &scenario.Command{LimitKW: limitKW + 1, StartInS: 610, ForS: 200}},
			{AtS: 600, Kill: everyController},
		}
	})
	assert.Less(t, tenSecondsKW(report, 500), 1.01*limitKW)
	assert.Less(t, tenSecondsKW(report, 880), 1.1*limitKW, "no machine woke at the first ceiling's end")
}

func TestMachinesRestAheadOfAScheduledCeilingThatIsOutOfReach(t *testing.T) {
	t.Parallel()
	report := playRest(t, func(s *scenario.Scenario) {
		s.DurationS = 520
		s.Events = []scenario.Event{{AtS: 90, Curtail: &scenario.Command{LimitKW: 1500 * restScale, StartInS: 410, ForS: 20}}}
	})
	assert.Less(t, tenSecondsKW(report, 500), 3400*restScale, "which is under the idle floor")
}

func TestACeilingThatOnlyRestsKeepStillHoldsTheSiteBack(t *testing.T) {
	t.Parallel()
	report := playRest(t, func(s *scenario.Scenario) {
		s.DurationS = 520
		s.Events = []scenario.Event{
			{AtS: 90, Curtail: &scenario.Command{LimitKW: 3000 * restScale, ForS: 260, DueInS: 200}},
			{AtS: 350, Curtail: &scenario.Command{LimitKW: 4500 * restScale, ForS: 120}},
			{AtS: 460, Curtail: &scenario.Command{LimitKW: 3200 * restScale, ForS: 50}},
		}
	})
	assert.True(t, report.Commands[2].Honest, "the last is counted from the first one's baseline")
}

func TestASavingSiteRestsNoMoreMachinesThanItsCutNeeds(t *testing.T) {
	t.Parallel()
	s := load(t, "limits/rest", 0.03)
	s.Fleet.Routers, s.BetweenCuts, s.Events = 4, scenario.Save, deepCut(2000*0.03)
	s.DurationS = 490
	require.NoError(t, s.Complete())
	report := play(t, s)
	askedKW := report.Commands[0].CutKW
	assert.Greater(t, leastCutKW(report, 390, 490), 0.97*askedKW)
	assert.Less(t, leastCutKW(report, 430, 490), 1.05*askedKW)
}

func TestAReleaseWakesMachinesOnlyWithinTheirFeedsCeilings(t *testing.T) {
	t.Parallel()
	report := playRest(t, func(s *scenario.Scenario) {
		s.DurationS = 1500
		s.Feeds = []scenario.Feed{
			{Name: "under-idle", Machines: scenario.MachineRange{End: 10}, Meter: true},
			{Name: "busy", Machines: scenario.MachineRange{First: 10, End: 20}, Meter: true},
		}
		s.Events = append(s.Events,
			scenario.Event{AtS: 400, Curtail: &scenario.Command{Feed: "under-idle", LimitKW: 28, ForS: 1090}},
			scenario.Event{AtS: 400, Curtail: &scenario.Command{Feed: "busy", LimitKW: 44, ForS: 1090}})
	})
	require.Len(t, report.Ceilings, 2)
	for _, ceiling := range report.Ceilings {
		assert.True(t, ceiling.Held, "%+v", ceiling)
	}
	assert.Greater(t, report.Rests.Woken, report.Rests.SwitchedOff/2, "the busy feed's work has made way for its machines")
}

func TestASiteThatAlwaysRestsFollowsItsTraffic(t *testing.T) {
	t.Parallel()
	report := playRest(t, func(s *scenario.Scenario) {
		s.BetweenCuts, s.RestMachines, s.DurationS = scenario.Save, "always", 1700
		s.Events = []scenario.Event{{AtS: 900, Surge: 1.5}}
	})
	assert.Less(t, tenSecondsKW(report, 880), 0.8*tenSecondsKW(report, 500))
	assert.Positive(t, report.Rests.Woken)
}
