package planner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/longtest"
)

// retire takes the last machines from the roster. They stay on, with the work of another balancer that they have.
func (s *site) retire(count int) {
	for m := machines - count; m < machines; m++ {
		s.roster = s.roster.Leave(fmt.Sprint("gate-", m))
	}
	s.SetRoster(s.roster)
}

// configure starts a planner with no memory, under a config.
func (s *site) configure(site model.Site) {
	site.CoolingLagS = 120
	s.Planner = planner.New(planner.Settings{Classes: fleet.DefaultClasses(), Site: site})
	s.SetRoster(s.roster)
}

func TestALeaderThatDidNotSeeACutBeginClaimsOnlyWhatWasCut(t *testing.T) {
	longtest.Only(t)
	const askedKW, leavers = 30, 15
	// Each prepares a site, and returns what lowers its figures in the cut while the engines' power stays.
	falls := map[string]func(s *site) func(){
		"nothing, with a meter":  func(*site) func() { return func() {} },
		"nothing, with no meter": func(s *site) func() { s.meter = noMeter; return func() {} },
		"other load goes off": func(s *site) func() {
			plain := s.meter
			s.meter = func(kw float64) (float64, bool) { return plain(kw + 20) }
			return func() { s.meter = plain }
		},
		"other load goes off, and then the meter": func(s *site) func() {
			plain := s.meter
			s.meter = func(kw float64) (float64, bool) { return plain(kw + 20) }
			return func() { s.meter = plain; s.run(10); s.meter = noMeter }
		},
		"machines leave": func(s *site) func() { s.meter = noMeter; return func() { s.retire(leavers) } },
		"busy machines leave": func(s *site) func() {
			for m := machines - leavers; m < machines; m++ {
				s.foreign[m] = 1
			}
			s.meter = noMeter
			return func() { s.retire(leavers) }
		},
	}
	for fall, prepare := range falls {
		for _, known := range []string{"the makeup", "an old memory", "a memory from before the fall", "nothing"} {
			t.Run(fall+", and it knows "+known, func(t *testing.T) {
				t.Parallel()
				s := newSite()
				trigger := prepare(s)
				s.Planner = newPlanner(s.roster)
				s.run(40)
				beforeKW := s.trueKW()
				cutKW := func() float64 { return beforeKW - s.trueKW() }
				if s.command(askedKW, 3600); known != "the makeup" {
					s.order.Makeup = plan.Makeup{}
				}
				s.run(20)
				early := s.Memory()
				trigger()
				s.run(15)
				late := s.Memory()
				s.Planner = newPlanner(s.roster)
				switch known {
				case "an old memory":
					s.RestoreOld(late)
				case "a memory from before the fall":
					s.Restore(early.AtS, early)
				}
				for range 40 {
					lateKW := cutKW() // this site's power has no lag, where the estimate has an accelerator's
					s.run(1)
					require.Less(t, s.last.Status.DeliveredKW, max(lateKW, cutKW())+3, "at %.1f s", s.nowS)
				}
				assert.Greater(t, cutKW(), 0.95*askedKW)
				assert.Equal(t, planner.Holding, s.last.Status.State)
				if s.roster.Revision == machines { // otherwise the leavers' work is unknown
					assert.Less(t, cutKW(), 1.4*askedKW)
				}
			})
		}
	}
}

func TestWithNoMeterAnEditOfTheSiteCountsUnderACeilingAndMovesNoCut(t *testing.T) {
	const askedKW = 30
	floorKW := func(site model.Site) float64 { return site.OtherLoadKW + 4*machines*site.HostWPerAccelerator/1000 }
	for name, edit := range map[string]struct{ from, to model.Site }{
		"more other load": {to: model.Site{OtherLoadKW: 12}}, "less other load": {from: model.Site{OtherLoadKW: 12}},
		"larger hosts": {to: model.Site{HostWPerAccelerator: 30}}, "smaller hosts": {from: model.Site{HostWPerAccelerator: 30}},
	} {
		for _, ceiling := range []bool{false, true} {
			s := newSite()
			s.configure(edit.from)
			s.meter = noMeter
			s.run(40)
			beforeKW := s.trueKW()
			s.command(askedKW, 3600)
			s.order.Ceiling, s.order.Modelled = ceiling, true
			s.run(20)
			memory := s.Memory()
			s.configure(edit.to)
			s.Restore(s.nowS, memory)
			s.run(20)
			assert.InDelta(t, s.trueKW()+floorKW(edit.to), s.last.Status.PowerKW, 3, "%s, %v", name, ceiling)
			fallKW := beforeKW - s.trueKW()
			if ceiling {
				fallKW += floorKW(edit.from) - floorKW(edit.to)
			}
			assert.InDelta(t, 1.25*askedKW, fallKW, 0.25*askedKW, "%s, %v", name, ceiling)
		}
	}
}

func TestACutThatKeepsTheBaselineOfOneThatIsOverClaimsOnlyWhatWasCut(t *testing.T) {
	for name, metered := range map[string]bool{"other load went off": true, "machines left": false} {
		s := newRecorded(t)
		if s.otherKW = 20; !metered {
			s.meter = noMeter
		}
		s.Planner = newPlanner(s.roster)
		s.run(40)
		beforeKW := s.trueKW()
		s.submit(command.Request{ID: "first", CutKW: new(10.0), ForS: 20})
		s.run(5)
		if s.otherKW = 0; !metered {
			s.retire(20)
		}
		s.run(90)
		require.Nil(t, s.order)
		s.submit(command.Request{ID: "second", CutKW: new(40.0), ForS: 60, BaselineOf: "first"})
		s.run(20)
		assert.Less(t, s.last.Status.DeliveredKW, beforeKW-s.trueKW()+3, name)
		assert.Greater(t, beforeKW-s.trueKW(), 39.0, name)
	}
}

// Each host has two equally busy engines with no power_url or accelerator_ids. The site's true power counts one of each pair.
func TestEnginesThatShareAcceleratorsWithNoIDsAddNothingToACut(t *testing.T) {
	for mayShare, countedTimes := range map[bool]float64{true: 1, false: 2} {
		s := newSite()
		for m := range machines {
			s.roster = s.roster.Join(plan.Gate{Name: fmt.Sprint("second-", m), Instances: []plan.Instance{{Pool: "spare", Profile: s.profile}}})
		}
		s.Planner, s.meter = newPlanner(s.roster), noMeter
		s.amend = func(m int, state *report.Instance) { state.Host = uint32(m + 1) }
		s.beforeStep = func() {
			for m := range machines {
				state := report.Instance{Up: true, Running: s.running(m), ModelW: float32(s.watts(m)), Host: uint32(m + 1), MayShare: mayShare}
				s.Gate(s.nowS, report.Gate{Name: fmt.Sprint("second-", m), Instances: []report.Instance{state}})
			}
		}
		s.run(40)
		beforeKW, offeredKW := s.trueKW(), s.last.Status.AvailableKW
		s.command(60, 100)
		s.order.Modelled = true
		s.run(30)
		cutKW := func() float64 { return countedTimes * (beforeKW - s.trueKW()) }
		assert.Less(t, s.last.Status.DeliveredKW, cutKW()+3, mayShare)
		assert.Greater(t, s.last.Status.DeliveredKW, 0.85*cutKW(), mayShare)
		assert.Equal(t, mayShare, offeredKW == 0)
		for _, known := range []plan.Makeup{s.order.Makeup, {}} {
			s.Planner, s.order.Makeup = newPlanner(s.roster), known
			s.run(20)
			assert.Less(t, s.last.Status.DeliveredKW, cutKW()+3, "%v, under a new leader that knows %+v", mayShare, known)
		}
	}
}

func TestACommandThatIsGivenAgainAfterARecoveryClaimsOnlyWhatWasCut(t *testing.T) {
	for name, toldFirst := range map[string]bool{"after nodes told of it": true, "before they did": false} {
		t.Run(name, func(t *testing.T) {
			s := newRecorded(t)
			s.Planner, s.otherKW = newPlanner(s.roster), 20
			s.run(40)
			beforeKW, lost := s.trueKW(), loop.LostBaselines{"peak": {KW: s.cut("peak", 40), Measured: true}}
			s.run(10)
			s.otherKW = 0
			s.run(10)
			s.record, s.Planner = command.State{}, newPlanner(s.roster)
			s.run(10)
			again := command.Request{ID: "peak", CutKW: new(40.0), ForS: 600}
			first := lost.For(again, command.Baseline{})
			entry := command.Entry{At: s.in(0), Submit: &again, Baseline: first, ClockScale: 1, Vetted: true}
			if !toldFirst {
				s.submit(again)
				s.run(2)
				entry = command.Entry{At: s.in(0), Started: []command.Start{{ID: "peak", At: entry.At, Baseline: first, Recalled: true}}}
			}
			_, err := s.record.Apply(entry)
			require.NoError(t, err)
			s.run(40)
			assert.InDelta(t, first.KW, s.last.Status.BaselineKW, 0.01)
			assert.Less(t, s.last.Status.DeliveredKW, beforeKW-s.trueKW()+3)
			assert.Greater(t, beforeKW-s.trueKW(), 39.0)
		})
	}
}

func TestACutThatKeepsASlackCeilingsBaselineClaimsOnlyWhatWasCut(t *testing.T) {
	s := newRecorded(t)
	s.Planner, s.otherKW = newPlanner(s.roster), 30
	s.run(40)
	beforeKW, baselineKW := s.trueKW(), s.cut("first", 10)
	s.run(10)
	s.otherKW = 0
	s.run(40)
	s.submit(command.Request{ID: "ceiling", LimitKW: &baselineKW, ForS: 3600, BaselineOf: "first", Alongside: true})
	s.run(700)
	require.True(t, s.last.Status.Slack)
	s.submit(command.Request{ID: "second", CutKW: new(20.0), ForS: 600, BaselineOf: "first", Alongside: true})
	s.run(20)
	require.InDelta(t, baselineKW, s.last.Status.BaselineKW, 0.01)
	assert.InDelta(t, beforeKW-s.trueKW(), s.last.Status.DeliveredKW, 3)
}

func TestAnEditOfTheSiteNeverAddsToACutFromAContractsBaseline(t *testing.T) {
	for _, addedKW := range []float64{14, -14} {
		s := newRecorded(t)
		s.configure(model.Site{OtherLoadKW: 20})
		s.meter = noMeter
		s.run(40)
		beforeKW := s.trueKW()
		s.submit(command.Request{ID: "peak", CutKW: new(30.0), ForS: 600, BaselineKW: beforeKW + 20})
		s.run(20)
		memory := s.Memory()
		s.configure(model.Site{OtherLoadKW: 20 + addedKW})
		s.Restore(s.nowS, memory)
		s.run(20)
		assert.Less(t, s.last.Status.DeliveredKW, beforeKW-s.trueKW()-max(addedKW, 0)+3, addedKW)
	}
}
