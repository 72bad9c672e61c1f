package command

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

var origin = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

func at(s float64) time.Time { return origin.Add(time.Duration(s * float64(time.Second))) }

// site drives a State as a leader would. Its meter reads meterKW.
type site struct {
	State
	t       *testing.T
	meterKW float64
	// powerKW is what it draws at the moment, or 0 as in entries from before that was recorded.
	powerKW float64
	vetting bool
}

func newSite(t *testing.T) *site { return &site{t: t, meterKW: 7000, vetting: true} }

func cut(id string, kw, forS float64, changes ...func(*Request)) Request {
	r := Request{ID: id, CutKW: &kw, ForS: forS}
	for _, change := range changes {
		change(&r)
	}
	return r
}

func from(s float64) func(*Request)      { return func(r *Request) { r.StartAt = at(s) } }
func replacing(id string) func(*Request) { return func(r *Request) { r.Replaces = id } }
func alongside(r *Request)               { r.Alongside = true }
func ceiling(r *Request)                 { r.CutKW, r.LimitKW = nil, r.CutKW }

func (s *site) baseline() Baseline {
	return Baseline{KW: s.meterKW, Measured: true, PowerKW: s.powerKW}
}

func (s *site) try(nowS float64, r Request) (Result, error) {
	s.order(nowS)
	return s.Apply(Entry{At: at(nowS), By: "ana", ClockScale: 1, Vetted: s.vetting, Submit: &r, Baseline: s.baseline()})
}

func (s *site) submit(nowS float64, r Request) Command {
	s.t.Helper()
	result, err := s.try(nowS, r)
	require.NoError(s.t, err)
	return result.Command
}

func (s *site) order(nowS float64) *plan.Order {
	for due, _ := s.Due(at(nowS)); s.Lapsed(at(nowS)) || due && s.meterKW > 0; due, _ = s.Due(at(nowS)) {
		_, err := s.Apply(Entry{At: at(nowS), Baseline: s.baseline()})
		require.NoError(s.t, err)
	}
	return s.Order(at(nowS), nowS)
}

func (s *site) release(nowS float64, id string) Result {
	result, err := s.Apply(Entry{At: at(nowS), By: "bo", Release: &id, Baseline: Baseline{PowerKW: s.powerKW}})
	require.NoError(s.t, err)
	return result
}

func (s *site) outcome(id string) Outcome { return s.find(id).Outcome }

func TestLifeOfACommand(t *testing.T) {
	s := newSite(t)
	assert.Nil(t, s.order(0))
	s.submit(10, cut("a", 1200, 100))
	s.meterKW = 5800
	want := &plan.Order{
		CommandID: "a", StartS: 10, DueS: 10, EndS: 110, BaselineKW: 7000, CutKW: 1200, Margin: plan.DefaultMargin, ReleaseS: 60,
		FreshBaseline: true, WindowS: 30,
	}
	assert.Equal(t, want, s.order(50))
	assert.Equal(t, want, s.order(169))
	assert.Equal(t, Completed, s.outcome("a"))
	assert.Nil(t, s.order(170))
}

func TestEndsAreRealTimesOnAScaledClock(t *testing.T) {
	var s State
	result, err := s.Apply(Entry{At: at(0), ClockScale: 4, Submit: new(cut("a", 1, 100)), Baseline: Baseline{KW: 9}})
	require.NoError(t, err)
	assert.Equal(t, at(25), result.Command.End)
	assert.Equal(t, FromModel, result.Command.Baseline.Source)
	assert.Equal(t, 1080.0, s.Order(at(5), 1000).EndS)
	assert.Nil(t, s.Order(at(40), 1140))
}

func TestRepeatsChangeNothing(t *testing.T) {
	s := newSite(t)
	first := s.submit(0, cut("a", 100, 100, from(5)))
	again, err := s.try(1, cut("a", 100, 100, func(r *Request) { r.StartAt = at(5).In(time.FixedZone("", 3600)) }))
	require.NoError(t, err)
	assert.Equal(t, Result{first, true}, again)
	_, err = s.try(1, cut("a", 101, 100, from(5)))
	assert.ErrorIs(t, err, ErrConflict)

	s.order(5)
	assert.False(t, s.release(20, "a").Repeat)
	assert.Equal(t, at(20), s.release(30, "a").Command.End)
	again, err = s.try(31, cut("a", 100, 100, from(5)))
	require.NoError(t, err)
	assert.Equal(t, Released, again.Command.Outcome, "a late repeat must not bring it back")
	_, err = s.Apply(Entry{At: at(31), Release: new("b")})
	assert.ErrorIs(t, err, ErrNotFound)
}

func TestWeakeningOrShorteningMustBeMeant(t *testing.T) {
	for _, test := range []struct {
		next    Request
		refused string
	}{
		{next: cut("b", 1000, 90)},
		{next: cut("b", 6000, 90, ceiling, replacing("a"))},
		{next: cut("b", 1, 1, replacing("a"))},
		{cut("b", 999, 500), "weaken"},
		{cut("b", 1000, 500, func(r *Request) { r.BaselineKW = 7100 }), "weaken"},
		{cut("b", 2000, 89), "end before"},
		{cut("b", 999, 500, from(50)), "weaken"},
		{cut("b", 2000, 500, replacing("typo")), "no command has that id"},
	} {
		s := newSite(t)
		s.submit(0, cut("a", 1000, 100))
		s.meterKW = 6000
		result, err := s.try(10, test.next)
		if test.refused != "" {
			assert.ErrorIs(t, err, ErrConflict)
			assert.ErrorContains(t, err, test.refused)
			assert.Equal(t, "a", s.order(10).CommandID)
			continue
		}
		require.NoError(t, err)
		assert.Equal(t, Frozen{KW: 7000, Source: FromMeter, InheritedFrom: "a"}, result.Command.Baseline)
		assert.Equal(t, "b", s.order(10).CommandID)
		assert.Equal(t, Replaced, s.outcome("a"))
	}
}

func TestBaselineIsKeptThroughTheReleaseOnly(t *testing.T) {
	s := newSite(t)
	s.submit(0, cut("a", 1000, 100))
	s.meterKW = 6500
	assert.Equal(t, Frozen{KW: 7000, Source: FromMeter, InheritedFrom: "a"}, s.submit(110, cut("b", 10, 10)).Baseline)
	assert.Equal(t, "b", s.order(110).CommandID, "a new command ends an old one's release")
	assert.Equal(t, Frozen{KW: 7000, Source: FromMeter, InheritedFrom: "a"}, s.submit(179, cut("c", 10, 1)).Baseline)
	assert.Equal(t, Frozen{KW: 6500, Source: FromMeter}, s.submit(240, cut("d", 10, 10)).Baseline)
	s.meterKW = 6400
	assert.Equal(t, 6400.0, s.submit(241, cut("e", 10, 10, func(r *Request) { r.FreshBaseline = true }, alongside)).Baseline.KW)
	assert.Equal(t, Frozen{KW: 6000, Source: FromContract, SiteKW: s.meterKW, SiteSource: FromMeter}, s.submit(242, cut("f", 10, 10, func(r *Request) { r.BaselineKW = 6000 })).Baseline)
}

func TestBackToBackCommandsShareABaselineWithoutARamp(t *testing.T) {
	s := newSite(t)
	s.submit(0, cut("a", 1000, 100, func(r *Request) { r.ReleaseS = new(0.0) }))
	s.submit(0, cut("b", 500, 100, from(100)))
	s.meterKW = 6000
	assert.Equal(t, 7000.0, s.order(100.1).BaselineKW)
}

func TestScheduledCommands(t *testing.T) {
	s := newSite(t)
	s.submit(0, cut("a", 100, 50, from(1000), func(r *Request) { r.BaselineWindowS = 300 }))
	s.submit(0, cut("cancelled", 100, 50, from(2000)))
	s.submit(0, cut("moved", 100, 50, from(3000)))
	s.submit(0, cut("missed", 100, 50, from(4000)))
	assert.Equal(t, Cancelled, s.release(1, "cancelled").Command.Outcome)
	s.submit(2, cut("earlier", 50, 10, from(2500), replacing("moved")))
	assert.Equal(t, Replaced, s.outcome("moved"))

	assert.Nil(t, s.order(999))
	_, windowS := s.Due(at(1000))
	assert.Equal(t, 300.0, windowS)
	s.meterKW = 6000
	assert.Equal(t, 6000.0, s.order(1000).BaselineKW, "frozen at its start")
	assert.Nil(t, s.order(5000))
	assert.Equal(t, Missed, s.outcome("missed"))

	assert.Equal(t, at(5010), s.submit(5000, cut("late", 1, 100, from(4910))).End)
	_, err := s.try(5000, cut("past", 1, 10, from(4000)))
	assert.ErrorContains(t, err, "has passed")
}

func TestCommandWaitsForABaseline(t *testing.T) {
	s := newSite(t)
	s.meterKW = 0
	assert.Equal(t, Scheduled, s.submit(0, cut("a", 100, 50)).Outcome)
	assert.Nil(t, s.order(1))
	s.meterKW = 7000
	assert.Equal(t, 50.0, s.order(2).EndS)
}

func TestOldScheduleCannotWeakenOrShortenAnEmergency(t *testing.T) {
	s := newSite(t)
	s.submit(0, cut("weak", 100, 1000, from(100)))
	s.submit(0, cut("brief", 2000, 50, from(200), replacing("weak")))
	s.submit(10, cut("emergency", 1000, 990))
	assert.Equal(t, "emergency", s.order(100).CommandID)
	assert.Equal(t, "brief", s.order(200).CommandID)
	assert.Equal(t, "emergency", s.order(265).CommandID)
	assert.Equal(t, 5500.0, s.order(265).RampKW, "on the way back from the deeper one")
	assert.Zero(t, s.order(281).RampKW)
}

func TestAlongsideCommandOutlivesADeeperOne(t *testing.T) {
	s := newSite(t)
	s.submit(0, cut("grid", 500, 1000, alongside))
	s.submit(10, cut("operator", 1000, 2000))
	s.submit(11, cut("grid2", 1, 1, alongside))
	assert.Equal(t, "operator", s.order(11).CommandID)
	s.release(100, "operator")
	assert.Equal(t, "grid", s.order(131).CommandID)
}

func TestStandingCeilingDoesNotLendAStaleBaseline(t *testing.T) {
	s := newSite(t)
	s.submit(0, cut("limit", 9000, 90000, ceiling, alongside))
	assert.Equal(t, -2000.0, s.order(0).CutKW)
	s.meterKW = 5000
	assert.Equal(t, 5000.0, s.submit(40000, cut("a", 1000, 100)).Baseline.KW)
	assert.Equal(t, "a", s.order(40159).CommandID)
	assert.Equal(t, "limit", s.order(40161).CommandID)
}

func TestACeilingLendsItsBaselineOnlyWhileItBinds(t *testing.T) {
	for meterKW, wantKW := range map[float64]float64{4000: 4000, 5480: 7000} {
		s := newSite(t)
		s.submit(0, cut("limit", 6000, 90000, ceiling, alongside, func(r *Request) { r.Margin = new(0.5) }))
		s.meterKW = meterKW
		assert.Equal(t, wantKW, s.submit(40000, cut("a", 1000, 100)).Baseline.KW, "at %g kW", meterKW)
	}
}

func TestAReleaseIsBoundedByACeilingAboveItsBaseline(t *testing.T) {
	s := newSite(t)
	s.submit(0, cut("limit", 7200, 1000, ceiling, alongside))
	s.submit(10, cut("a", 1000, 100))
	releasing := s.order(140)
	assert.Equal(t, "a", releasing.CommandID)
	assert.Equal(t, 7200.0, releasing.ReleaseToKW)
	assert.Zero(t, s.order(171).ReleaseToKW, "the ceiling is now the order itself")
}

func TestRampLimitsHoldAcrossReplacements(t *testing.T) {
	limited := func(r *Request) { r.RampDownKWPerS, r.RampUpKWPerS, r.Margin = 10, 5, new(0.0) }
	s := newSite(t)
	s.submit(0, cut("a", 500, 1000, limited))
	assert.Equal(t, 100.0, s.order(0).ReleaseS)
	s.submit(200, cut("b", 1000, 1000, limited))
	assert.Equal(t, 150.0, s.order(200).StartS, "the ramp goes on from 500 kW")
	s.submit(400, cut("c", 500, 1000, limited, replacing("b")))
	assert.Equal(t, 300.0, s.order(400).StartS, "the ramp down must not let power jump up")
	assert.Equal(t, 6250.0, s.order(450).RampKW)
	assert.Zero(t, s.order(501).RampKW)
}

func TestSlowClockRevivesNothing(t *testing.T) {
	s := newSite(t)
	s.submit(100, cut("a", 100, 1000))
	assert.Equal(t, 90.0, s.Order(at(90), 90).StartS)
	s.release(200, "a")
	assert.Equal(t, 190.0, s.Order(at(190), 190).EndS)
}

// Whatever else is sent, an acknowledged command binds to its end unless someone names it.
func TestNoCommandIsWeakenedUnnamed(t *testing.T) {
	for seed := range uint64(50) {
		dice, s := rand.New(rand.NewPCG(seed, 0)), newSite(t)
		promised := map[string]Command{}
		for step := range 200 {
			nowS := float64(10 * step)
			r := cut(fmt.Sprint("c", step), float64(1+dice.IntN(20))*100, float64(1+dice.IntN(30))*10, from(nowS+float64(10*dice.IntN(3)*dice.IntN(9))))
			r.Alongside = dice.IntN(4) == 0
			if result, err := s.try(nowS, r); err == nil {
				promised[r.ID] = result.Command
			}
			order := s.order(nowS)
			for id, c := range promised {
				if !at(nowS).Before(c.Start) && at(nowS).Before(c.End) {
					require.NotNil(t, order)
					require.GreaterOrEqual(t, order.CutKW, *c.CutKW, "seed %d: %s at %g", seed, id, nowS)
				}
			}
		}
		require.Greater(t, len(promised), 40)
	}
}

func TestOldCommandsAreForgottenButNotOpenOnes(t *testing.T) {
	s := newSite(t)
	s.submit(0, cut("far", 1, 1, from(1e7)))
	for i := range MaxCommands {
		s.submit(float64(100*i), cut(fmt.Sprint("c", i), 1, 1))
	}
	assert.Len(t, s.Commands, MaxCommands)
	assert.Equal(t, []string{"far", "c1"}, []string{s.Commands[0].ID, s.Commands[1].ID})
}

func TestBadRequestsNameTheField(t *testing.T) {
	for want, r := range map[string]Request{
		"id is required":     cut("", 1, 1),
		"id must be":         cut("../x", 1, 1),
		"cut_kw is -5":       cut("a", -5, 1),
		"cut_kw is 0":        cut("a", 0, 1),
		"cut_kw is NaN":      cut("a", math.NaN(), 1),
		"limit_kw is -1":     cut("a", -1, 1, ceiling),
		"for_s is 0":         cut("a", 1, 0),
		"for_s is 1e+300":    cut("a", 1, 1e300),
		"exactly one":        {ID: "a", ForS: 1},
		"margin is 5":        cut("a", 1, 1, func(r *Request) { r.Margin = new(5.0) }),
		"the command itself": cut("a", 1, 1, replacing("a")),
		"a year ahead":       cut("a", 1, 1, from(4e7)),
	} {
		_, err := newSite(t).try(0, r)
		assert.ErrorIs(t, err, ErrInvalid, want)
		assert.ErrorContains(t, err, want)
	}
}

func TestCordons(t *testing.T) {
	var s State
	member := func(name, rack string) plan.Member {
		return plan.Member{Gate: plan.Gate{Name: name, Labels: map[string]string{"rack": rack}}}
	}
	members := []plan.Member{member("m1", "r1"), member("m2", "r1"), member("m3", "r2"), member("m4", "r11")}
	for i, selector := range []Selector{"rack=r1", "m3", "m3"} {
		result, err := s.Apply(Entry{Cordon: &Cordon{Selector: selector}})
		require.NoError(t, err)
		assert.Equal(t, i == 2, result.Repeat)
	}
	assert.Equal(t, []string{"m1", "m2", "m3"}, Selected(members, s.Cordons...))
	_, err := s.Apply(Entry{Uncordon: new(Selector("m1"))})
	assert.ErrorIs(t, err, ErrNotFound)
	_, err = s.Apply(Entry{Uncordon: new(Selector("rack=r1"))})
	require.NoError(t, err)
	assert.Equal(t, []string{"m3"}, Selected(members, s.Cordons...))
	_, err = s.Apply(Entry{Cordon: &Cordon{Selector: "rack="}})
	assert.ErrorIs(t, err, ErrInvalid)
}

func TestRecordKeepsEachWantedSampleOnce(t *testing.T) {
	s := newSite(t)
	var seen Record
	for second := range 400 {
		seen.Samples = append(seen.Samples, Sample{AtMS: at(float64(second)).UnixMilli(), KW: 1})
	}
	assert.Empty(t, s.Wanted(seen).Samples)
	s.submit(100, cut("a", 1, 50))
	batch := s.Wanted(seen)
	for range 2 {
		_, err := s.Apply(Entry{At: at(400), Observed: &batch})
		require.NoError(t, err)
	}
	assert.Equal(t, seen.Samples[70:211], s.Record.Samples)
	assert.Empty(t, s.Wanted(seen).Samples)
}

func TestRetirementsMakeRoomForNewOnes(t *testing.T) {
	var s State
	add := func(name string, retired bool) error {
		_, err := s.Apply(Entry{Cordon: &Cordon{Selector: Selector(name), Retired: retired}})
		return err
	}
	require.NoError(t, add("a", false))
	require.NoError(t, add("a", true))
	require.NoError(t, add("a", false))
	assert.Equal(t, []string{"a"}, s.RetiredMachines())
	require.ErrorIs(t, add("rack=1", true), ErrInvalid)
	s.Cordons = append(s.Cordons, make([]Cordon, MaxCordons-1)...)
	require.NoError(t, add("b", true))
	assert.Equal(t, []string{"b"}, s.RetiredMachines())
	assert.Len(t, s.Cordons, MaxCordons)
}
