package planner_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/profiles"
)

const (
	machines = 100
	// Every answer is 300 tokens and gains 12 a report, so it lasts 5 s.
	answerTokens, tokensPerReport = 300, 12
	// busyKW is what a machine with a few requests draws above idle.
	busyKW = 1.25
)

// site is a fleet of large instances with no network and no noise. Closed-loop
// tests against the simulator's physics are in package virtual.
type site struct {
	*planner.Planner
	roster  plan.Roster
	profile model.Profile
	nowS    float64
	ages    [][]uint32
	next    int
	last    planner.Decision

	order   *plan.Order
	perTick int
	// choices is each request's n, or 0 for one.
	choices  int
	silent   map[int]bool
	foreign  map[int]int
	meter    func(trueKW float64) (kw float64, ok bool)
	recentKW []float64
	// amend, if set, changes what a machine reports.
	amend func(machine int, state *report.Instance)
	// beforeStep, if set, is called when the fleet has done a period's work and the planner has yet to see it.
	beforeStep func()
	// With leaderless set, no planner hears or plans. With deaf set, gates get no plans, and with unheard their reports are lost.
	leaderless, deaf, unheard bool
	held                      plan.Held
	// router, if set, is the report of the site's one router. Silent machines are paused unless it reaches them.
	router    *report.Router
	reporters [machines]report.Reporter
	// bootS has when the hosts booted that have done so lately.
	bootS map[int]float64
}

func newPlanner(roster plan.Roster) *planner.Planner {
	p := planner.New(planner.Settings{Classes: fleet.DefaultClasses(), Site: model.Site{CoolingLagS: 120, MeterDelayS: 2}})
	p.SetRoster(roster)
	return p
}

func newSite() *site {
	s := &site{profile: profiles.Larkspur(fleet.Large), ages: make([][]uint32, machines), perTick: 20, silent: map[int]bool{}, foreign: map[int]int{}}
	for m := range machines {
		s.roster = s.roster.Join(plan.Gate{Name: fmt.Sprint("gate-", m), Instances: []plan.Instance{{Pool: fleet.Large, Profile: s.profile}}})
	}
	s.Planner = newPlanner(s.roster)
	s.meter = func(trueKW float64) (float64, bool) { return trueKW + 1e-6*s.nowS, true }
	s.run(40)
	return s
}

func (s *site) watts(m int) float64 {
	if running := len(s.running(m)) + s.foreign[m]; running > 0 {
		return s.profile.DecodeW(float64(running))
	}
	return s.profile.IdleW
}

func (s *site) trueKW() float64 {
	kw := 0.0
	for m := range machines {
		kw += s.watts(m) / 1000
	}
	return kw
}

func (s *site) run(forS float64) {
	for range int(forS/plan.PeriodS + 0.5) {
		s.nowS += plan.PeriodS
		s.serve()
		const reportsPerS, meterDelay = 5, 11
		if s.recentKW = append(s.recentKW, s.trueKW()); s.leaderless {
			continue
		}
		if len(s.recentKW)%reportsPerS == 0 && len(s.recentKW) > meterDelay {
			if kw, ok := s.meter(s.recentKW[len(s.recentKW)-1-meterDelay]); ok {
				s.Meter(s.nowS, kw)
			}
		}
		if s.router != nil && !s.unheard {
			s.Router(s.nowS, *s.router)
		}
		if s.beforeStep != nil {
			s.beforeStep()
		}
		s.last = s.Step(s.nowS, s.order)
		if s.last.Plan.Version.Seq = uint64(len(s.recentKW)); !s.deaf {
			s.held = plan.Held{Plan: s.last.Plan, MadeAtS: s.nowS}
		}
	}
}

func (s *site) serve() {
	states := make([]report.Instance, machines)
	for m := range machines {
		var ages []uint32
		for _, age := range s.ages[m] {
			if s.silent[m] && (s.router == nil || s.router.SilentGates > 0) {
				ages = append(ages, age)
			} else if age += tokensPerReport; age < answerTokens {
				ages = append(ages, age)
			} else {
				states[m].FinishedSequences = states[m].FinishedSequences.With(len(states[m].Finished), max(s.choices, 1))
				states[m].Finished = append(states[m].Finished, report.Finished{Growth: estimate.Growth{ToTokens: answerTokens}})
			}
		}
		s.ages[m] = ages
	}
	s.place(states)
	for m, state := range states {
		state.Up, state.Slowdown, state.Running, state.Foreign = true, 1, s.running(m), s.foreign[m]
		state.ModelW = float32(s.watts(m))
		if s.amend != nil {
			s.amend(m, &state)
		}
		gate := s.reporters[m].Report(s.nowS, s.held, []report.Instance{state})
		if bootS, rebooted := s.bootS[m]; rebooted {
			gate.HostUpS = float32(s.nowS - bootS)
		}
		if gate.Name = fmt.Sprint("gate-", m); !s.silent[m] && !s.leaderless && !s.unheard {
			s.Gate(s.nowS, gate)
		}
	}
}

// place gives each vacant instance a request, and deals the rest to all that take work.
func (s *site) place(states []report.Instance) {
	if s.held.Plan == nil {
		return
	}
	left, roles := s.perTick, s.held.Plan.Roles
	start := func(m int) {
		s.ages[m], left = append(s.ages[m], 0), left-1
		answer := estimate.Means{Tokens: answerTokens, AgeTokens: answerTokens / 2}
		states[m].StartedSequences = states[m].StartedSequences.With(len(states[m].Started), max(s.choices, 1))
		states[m].Started = append(states[m].Started, report.Started{PromptTokens: 10, Answer: answer})
	}
	for m := range machines {
		if left > 0 && roles[m] == plan.Solo && len(s.ages[m]) == 0 {
			start(m)
		}
	}
	for left > 0 {
		if s.next = (s.next + 1) % machines; roles[s.next] >= plan.Open && roles[s.next] != plan.Capped {
			start(s.next)
		}
	}
}

func (s *site) running(m int) (answers []report.Answer) {
	for _, age := range s.ages[m] {
		for range max(s.choices, 1) {
			answers = append(answers, report.AnswerOf(0, int(age)))
		}
	}
	return answers
}

// command starts a cut and returns a function that gives its true depth.
func (s *site) command(cutKW, forS float64) func() float64 {
	baselineKW, _ := s.BaselineKW(s.nowS, plan.DefaultBaselineS)
	s.order = &plan.Order{
		CommandID: fmt.Sprint(s.nowS), StartS: s.nowS, EndS: s.nowS + forS, BaselineKW: baselineKW, CutKW: cutKW,
		Margin: plan.DefaultMargin, ReleaseS: plan.DefaultReleaseS, Makeup: s.Makeup(s.nowS, plan.DefaultBaselineS),
	}
	return func() float64 { return baselineKW - s.trueKW() }
}

func TestACutIsDeliveredHeldAndRampedBack(t *testing.T) {
	s := newSite()
	cutKW := s.command(60, 60)
	s.run(1)
	assert.Equal(t, planner.Shedding, s.last.Status.State)
	s.run(8)
	for range 50 {
		require.InDelta(t, 62, cutKW(), 3, "at %.0f s", s.nowS)
		require.Equal(t, planner.Holding, s.last.Status.State)
		s.run(1)
	}
	s.run(31)
	assert.Equal(t, planner.Releasing, s.last.Status.State)
	assert.InDelta(t, 31, cutKW(), 5)
	s.run(32)
	assert.Equal(t, planner.Normal, s.last.Status.State)
	assert.Nil(t, s.last.Plan.Cut)
	assert.InDelta(t, 0, cutKW(), 3)
}

func TestAnImpossibleCutIsShortAtOnceWithTheRightFigure(t *testing.T) {
	s := newSite()
	offeredKW := s.last.Status.AvailableKW
	cutKW := s.command(500, 100)
	s.run(1)
	promised := s.last.Status
	s.run(29)

	assert.Equal(t, planner.Short, promised.State)
	assert.InEpsilon(t, cutKW(), promised.DeliverableKW, 0.05)
	assert.InDelta(t, 500-promised.DeliverableKW, promised.ShortfallKW, 1e-6)
	assert.LessOrEqual(t, offeredKW, cutKW())
	assert.Greater(t, offeredKW, 0.9*cutKW())
}

func TestTheOfferCountsEveryChoiceOfARequest(t *testing.T) {
	offerKW := func(perTick, choices int) float64 {
		s := newSite()
		s.perTick, s.choices = perTick, choices
		s.run(120)
		return s.last.Status.AvailableKW
	}
	assert.InEpsilon(t, offerKW(160, 1), offerKW(20, 8), 0.1)
}

func TestARampLimitIsKept(t *testing.T) {
	s := newSite()
	cutKW := s.command(60, 100)
	s.order.RampDownKWPerS = 1
	s.run(30)
	assert.InDelta(t, 30, cutKW(), 4)
	assert.Equal(t, planner.Shedding, s.last.Status.State)
}

func TestSilentMachinesAreAssumedToDrawUntilTheMeterShowsOtherwise(t *testing.T) {
	s := newSite()
	beforeKW := s.trueKW()
	for m := range 20 {
		s.silent[m], s.ages[m] = true, nil // killed: idle power
	}
	s.run(2)
	assert.Len(t, s.last.Status.Silent, 20)
	assert.Equal(t, plan.Out, s.last.Plan.Roles[0])
	assert.InDelta(t, beforeKW, s.last.Status.PowerKW, 2)
	s.run(15)
	assert.InDelta(t, s.trueKW(), s.last.Status.PowerKW, 1)

	clear(s.silent)
	s.run(1)
	assert.InDelta(t, s.trueKW(), s.last.Status.PowerKW, 3, "the correction outlived the silence")
}

func TestABadMeterIsNamedAndIgnored(t *testing.T) {
	for state, read := range map[metering.State]func(float64) (float64, bool){
		metering.Zero:    func(float64) (float64, bool) { return 0, true },
		metering.Frozen:  func(float64) (float64, bool) { return 175, true },
		metering.Missing: func(float64) (float64, bool) { return 0, false },
	} {
		s := newSite()
		s.meter = read
		cutKW := s.command(60, 100)
		s.run(40)
		assert.Equal(t, state, s.last.Status.Meter)
		assert.InDelta(t, 62, cutKW(), 3, state)
		_, measured := s.BaselineKW(s.nowS, plan.DefaultBaselineS)
		assert.False(t, measured, state)
	}
}

func TestCordonedMachinesTakeNothing(t *testing.T) {
	s := newSite()
	s.SetCordoned([]string{"gate-7"})
	s.run(6)
	assert.Equal(t, plan.Barred, s.last.Plan.Roles[7])
	assert.Equal(t, planner.Cordoned, s.last.Status.Activity[7])
	s.SetCordoned(nil)
	s.run(1)
	assert.Equal(t, plan.Open, s.last.Plan.Roles[7])
}

func TestSharedInstancesAreLeftOutOfTheOffer(t *testing.T) {
	s := newSite()
	wholeKW := s.last.Status.AvailableKW
	for m := range 40 {
		s.foreign[m] = 1
	}
	s.run(5)
	assert.Less(t, s.last.Status.AvailableKW, wholeKW-25*busyKW)
	assert.Greater(t, s.last.Status.AvailableKW, 50*busyKW)
}

func TestInstancesThatAloneHaveAnAdapterAreNotOffered(t *testing.T) {
	// Each of the first so many machines has the adapter that name gives it.
	load := func(count int, name func(m int) string) *site {
		s := newSite()
		for m := range count {
			s.roster.Members[m].Instances[0].Adapters = []string{name(m)}
		}
		s.SetRoster(s.roster)
		s.run(5)
		return s
	}
	one := func(int) string { return "sql" }
	wholeKW := load(0, one).last.Status.AvailableKW
	assert.InDelta(t, wholeKW, load(machines, one).last.Status.AvailableKW, 0)
	assert.InDelta(t, wholeKW, load(machines-1, one).last.Status.AvailableKW, 3*busyKW, "one adapter needs no more than the pool does")

	s := load(40, func(m int) string { return fmt.Sprint("tenant-", m/2) })
	assert.Less(t, s.last.Status.AvailableKW, wholeKW-25*busyKW)
	assert.Greater(t, s.last.Status.AvailableKW, 50*busyKW)
	s.command(wholeKW, 60)
	s.run(2)
	assert.Equal(t, planner.Short, s.last.Status.State)
	assert.GreaterOrEqual(t, slices.Min(s.last.Plan.Roles[:40]), plan.Open, "they all take work")
}

func TestTheFallbackSetHoldsTheCutFromTheFirstPlan(t *testing.T) {
	s := newSite()
	s.command(60, 100)
	s.run(plan.PeriodS)
	assert.InDelta(t, machines-61/busyKW, s.openIfPlansStop(), 4)
}

func (s *site) openIfPlansStop() (open int) {
	last := *s.last.Plan
	last.Schedule = new(s.Schedule([]plan.Aim{{CommandID: s.order.CommandID}}))
	for slot := range last.Roles {
		if (plan.Held{Plan: &last}).Role(2*plan.StaleS, last.Numbering, plan.Slot(slot)) == plan.Open {
			open++
		}
	}
	return open
}

func TestASuccessorCarriesOnFromMemory(t *testing.T) {
	s := newSite()
	cutKW := s.command(60, 100)
	s.run(2)
	encoded, err := json.Marshal(s.Memory()) // it must survive the wire
	require.NoError(t, err)
	var memory planner.Memory
	require.NoError(t, json.Unmarshal(encoded, &memory))
	offeredKW := s.last.Status.AvailableKW
	memory.Allocator.Readiness.KW = 12 // this site keeps none

	s.Planner = newPlanner(s.roster)
	s.Restore(s.nowS, memory)
	s.run(plan.PeriodS)
	assert.InEpsilon(t, offeredKW, s.last.Status.AvailableKW, 0.05)
	assert.Equal(t, []float64{12, 12}, []float64{s.last.Status.ReadinessKW, s.Memory().Allocator.Readiness.KW})
	s.run(7)
	assert.InDelta(t, 62, cutKW(), 3)
}

func TestPreviewForecastsTheDrain(t *testing.T) {
	s := newSite()
	preview := s.Preview(60)
	require.NotNil(t, preview.ReachS)
	assert.True(t, preview.Firm)
	cutKW, fromS := s.command(60, 100), s.nowS
	for cutKW() < 54 && s.nowS < fromS+30 {
		s.run(plan.PeriodS)
	}
	assert.InDelta(t, s.nowS-fromS, *preview.ReachS, 1.2)

	impossible := newSite().Preview(500)
	assert.Nil(t, impossible.ReachS)
	assert.False(t, impossible.Firm)
}

func TestAPlannerWithNoMemoryLeavesACutAsItFindsIt(t *testing.T) {
	s := newSite()
	cutKW := s.command(60, 100)
	s.run(30)
	s.Planner = newPlanner(s.roster)
	s.Meter(s.nowS, s.trueKW())
	for range 50 {
		s.run(plan.PeriodS)
		require.InDelta(t, 61, cutKW(), 4, "at %.1f s", s.nowS)
		require.InDelta(t, cutKW(), s.last.Status.DeliveredKW, 4)
	}
}

func TestAGateThatLeavesDoesNotLookLikeACut(t *testing.T) {
	s := newSite()
	s.SetCordoned([]string{"gate-0", "gate-1", "gate-2", "gate-3"})
	s.run(10)
	s.SetRoster(s.roster.Leave("gate-0", "gate-1", "gate-2", "gate-3"))
	for range 20 {
		s.run(plan.PeriodS)
		require.InDelta(t, s.trueKW(), s.last.Status.PowerKW, 0.5)
	}
}

func TestReadingsFromABlindSpellDoNotTrimTheModelAfterIt(t *testing.T) {
	s := newSite()
	for m := range machines {
		s.silent[m], s.ages[m] = true, nil
	}
	s.perTick = 0
	s.run(2.6)
	clear(s.silent)
	for range 25 {
		s.run(plan.PeriodS)
		if s.nowS > 43.5 { // once power's own lag has passed
			require.InDelta(t, s.trueKW(), s.last.Status.PowerKW, 1, "at %.1f s", s.nowS)
		}
	}
}

func TestTheOfferGivesItsDepthByTime(t *testing.T) {
	s := newSite()
	depths := s.last.Status.AvailableByTime
	require.Len(t, depths, 4)
	assert.Equal(t, planner.Depth{AfterS: 10, KW: s.last.Status.AvailableKW}, depths[0])
	assert.Equal(t, []float64{60, 300, 900}, []float64{depths[1].AfterS, depths[2].AfterS, depths[3].AfterS})
	assert.Greater(t, depths[1].KW, 0.0)
	assert.True(t, slices.IsSortedFunc(depths, func(a, b planner.Depth) int { return cmp.Compare(a.KW, b.KW) }))

	cutKW := s.command(depths[1].KW, 200)
	s.run(60)
	assert.GreaterOrEqual(t, cutKW(), depths[1].KW)
}
