package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/longtest"
)

// recorded is a site whose orders come from a record of commands. Its meter also sees otherKW.
type recorded struct {
	*site
	t       *testing.T
	record  command.State
	otherKW float64
}

func newRecorded(t *testing.T) *recorded {
	s := &recorded{site: newSite(), t: t}
	s.meter = func(trueKW float64) (float64, bool) { return trueKW + s.otherKW + 1e-6*s.nowS, true }
	s.beforeStep = func() {
		s.apply(command.Entry{})
		s.order = s.record.OrderAt(s.in(0), s.nowS, s.baseline())
	}
	return s
}

func (s *recorded) in(aheadS float64) time.Time {
	return time.Unix(1e9, int64((s.nowS+aheadS)*1e9)).UTC()
}

func (s *recorded) baseline() command.Baseline {
	kw, measured := s.BaselineKW(s.nowS, plan.DefaultBaselineS)
	status := s.last.Status
	return command.Baseline{
		KW: kw, Measured: measured, PowerKW: status.PowerKW, UncutKW: status.UncutKW, HeldBackS: new(status.HeldBackS),
		CeilingLacksKW: status.CeilingBaselineLacksKW, UncountedKW: status.UncountedKW, Makeup: s.Makeup(s.nowS, plan.DefaultBaselineS),
	}
}

func (s *recorded) apply(entry command.Entry) command.Command {
	entry.At, entry.Baseline = s.in(0), s.baseline()
	result, err := s.record.Apply(entry)
	require.NoError(s.t, err)
	return result.Command
}

func (s *recorded) submit(r command.Request) command.Command {
	return s.apply(command.Entry{Submit: &r, ClockScale: 1, Vetted: true})
}

// cut starts one alongside any others, and returns its baseline.
func (s *recorded) cut(id string, kw float64) (baselineKW float64) {
	return s.submit(command.Request{ID: id, CutKW: &kw, ForS: 600, Alongside: true}).Baseline.KW
}

func (s *recorded) ceiling(kw float64) {
	s.submit(command.Request{ID: "ceiling", LimitKW: &kw, ForS: 86400, Alongside: true})
}

// beginAhead schedules a cut, which begins to shed at once.
func (s *recorded) beginAhead(cutKW, inS, rampKWPerS float64) {
	s.submit(command.Request{ID: "evening", CutKW: &cutKW, ForS: 600, StartAt: s.in(inS), RampDownKWPerS: rampKWPerS})
	s.apply(command.Entry{Started: []command.Start{{ID: "evening", At: s.in(0), Baseline: s.baseline()}}})
}

func TestAnUrgentCutIsDeliveredBesideADeeperOneOnASlowRamp(t *testing.T) {
	s := newRecorded(t)
	s.beginAhead(70, 900, 0.1)
	s.run(2)
	baselineKW := s.cut("urgent", 50)
	s.run(10)
	assert.InDelta(t, 52, baselineKW-s.trueKW(), 4)
	assert.Equal(t, "urgent", s.last.Status.CommandID)
	assert.Equal(t, planner.Holding, s.last.Status.State)

	s.run(580)
	assert.InDelta(t, 61, baselineKW-s.trueKW(), 4, "the ramp has passed it")
	assert.Equal(t, "evening", s.last.Status.CommandID)
}

func TestACutThatShedsAheadHidesNoShortfall(t *testing.T) {
	s := newRecorded(t)
	s.beginAhead(160, 200, 0)
	s.run(1)
	baselineKW := s.cut("urgent", 150)
	s.cut("other", 140)
	s.run(10)
	status := s.last.Status
	assert.Equal(t, planner.Short, status.State)
	assert.Equal(t, "urgent", status.CommandID)
	assert.InDelta(t, 150-(baselineKW-s.trueKW()), status.ShortfallKW, 5)
	require.Len(t, status.OthersShort, 1)
	assert.InDelta(t, status.ShortfallKW-10, status.OthersShort[0].KW, 0.1)
	for _, id := range []string{"evening", "other"} {
		deliveredKW, _, known := status.Delivered(id)
		assert.True(t, known, id)
		assert.InDelta(t, baselineKW-s.trueKW(), deliveredKW, 5, id)
	}
}

func TestACeilingThatDoesNotBindChangesNothing(t *testing.T) {
	free, under := newRecorded(t), newRecorded(t)
	under.ceiling(1000)
	frozenKW := under.record.Commands[0].Baseline.KW
	for _, s := range []*recorded{free, under} {
		s.SetCommitment(20)
		s.run(40)
		s.perTick = 2
		s.run(60)
	}
	want, got := free.last.Status, under.last.Status
	assert.True(t, got.Slack)
	assert.Equal(t, planner.Holding, got.State)
	assert.InDelta(t, want.PowerKW, got.PowerKW, 2)
	assert.InDelta(t, want.BaselineKW, got.OfferBaselineKW, 2)
	assert.InDelta(t, frozenKW, got.BaselineKW, 1e-6, "the ceiling's own figures are those of its report")
	assert.InDelta(t, frozenKW-got.PowerKW, got.DeliveredKW, 1e-6)
	assert.InDelta(t, want.AvailableKW, got.AvailableKW, 2)
	assert.InDelta(t, want.ReadinessKW, got.ReadinessKW, 2)
	assert.InDelta(t, free.cut("a", 5), under.cut("a", 5), 2)
}

func TestACeilingFromAQuietHourIsKeptAndLendsNoBaseline(t *testing.T) {
	s := newRecorded(t)
	busyKW := s.trueKW()
	s.perTick = 0
	s.run(60)
	s.ceiling(busyKW - 30)
	s.run(60)
	require.True(t, s.last.Status.Slack)
	s.perTick = 20
	s.run(10)
	for range 50 {
		s.run(1)
		require.Less(t, s.trueKW(), busyKW-30+1, "at %.0f s", s.nowS)
	}
	assert.False(t, s.last.Status.Slack)
	heldKW, offerKW := s.trueKW(), s.last.Status.AvailableKW
	assert.InDelta(t, heldKW, s.cut("a", offerKW), 3)
	s.run(10)
	assert.Greater(t, offerKW, 10.0)
	assert.Greater(t, heldKW-s.trueKW(), 0.9*offerKW)
}

func TestACeilingLendsItsBaselineUntilTheSiteHasRunFree(t *testing.T) {
	for _, lull := range []bool{false, true} {
		s := newRecorded(t)
		wantKW := s.trueKW()
		s.ceiling(wantKW - 15)
		s.run(20)
		if lull {
			s.perTick = 0
			s.run(60)
			s.perTick = 20
		}
		s.run(60)
		if lull {
			wantKW = s.trueKW()
		}
		assert.InDelta(t, wantKW, s.last.Status.NextBaselineKW(), 3, "lull %v", lull)
		assert.InDelta(t, wantKW, s.cut("a", 30), 3, "lull %v", lull)
	}
}

func TestASlackCeilingLendsNoBaselineOfACutThatHasEnded(t *testing.T) {
	free, under := newRecorded(t), newRecorded(t)
	for _, s := range []*recorded{free, under} {
		s.submit(command.Request{ID: "ended", CutKW: new(10.0), ForS: 100})
		s.run(5)
		if s == under {
			s.ceiling(1000)
		}
		s.perTick = 8
		s.run(165)
	}
	assert.True(t, under.last.Status.Slack)
	assert.InDelta(t, free.cut("a", 5), under.cut("a", 5), 2)
}

func TestOtherLoadCountsFromACutsOwnBaselineUnderACeiling(t *testing.T) {
	for name, c := range map[string]struct{ aboveKW, atCeilingKW, beforeCutKW float64 }{
		"slack, off during the cut":    {500, 0, 20},
		"slack, off before the cut":    {500, 20, 0},
		"binding, off during the cut":  {-10, 0, 20},
		"binding, off before its mean": {-40, 20, 0},
	} {
		s := newRecorded(t)
		s.otherKW = c.atCeilingKW
		s.run(60)
		s.ceiling(s.trueKW() + s.otherKW + c.aboveKW)
		s.run(2)
		s.otherKW = c.beforeCutKW
		s.run(60)
		beforeKW := s.trueKW()
		s.submit(command.Request{ID: "a", CutKW: new(15.0), ForS: 600, Alongside: true, FreshBaseline: true})
		s.run(2)
		s.otherKW = 0
		s.run(40)
		assert.InDelta(t, beforeKW-s.trueKW(), s.last.Status.DeliveredKW, 4, name)
	}
}

func TestPowerComesBackAtItsLimitThoughTrafficHasGrown(t *testing.T) {
	const rampKWPerS = 0.2
	for name, overBaselineKW := range map[string]float64{"a ceiling over its baseline": 40, "a ceiling under it": -1} {
		s := newRecorded(t)
		busyKW := s.trueKW()
		s.perTick = 2
		s.run(60)
		limitKW := min(s.trueKW()+overBaselineKW, busyKW-30)
		s.submit(command.Request{ID: "c", LimitKW: &limitKW, ForS: 86400, RampUpKWPerS: rampKWPerS, ReleaseS: new(10.0)})
		s.perTick = 20
		s.run(60)
		heldKW := s.trueKW()
		s.apply(command.Entry{Release: new("c")})
		s.run(50)
		assert.InDelta(t, 50*rampKWPerS, s.trueKW()-heldKW, 5, name)
		s.run((busyKW - heldKW) / rampKWPerS)
		assert.InDelta(t, busyKW, s.trueKW(), 5, name)
	}
}

// twoCuts is a cut of 30 kW with a baseline of its own, beside an older one, and the other load before, between and after them.
type twoCuts struct {
	olderKW, betweenKW, afterKW, olderForS float64
	newLeader                              bool
}

func (c twoCuts) play(t *testing.T) (s *recorded, cutKW float64) {
	s = newRecorded(t)
	s.otherKW = c.olderKW
	s.run(60)
	s.submit(command.Request{ID: "older", CutKW: new(10.0), ForS: c.olderForS, Alongside: true})
	s.run(2)
	s.otherKW = c.betweenKW
	s.run(60)
	beforeKW := s.trueKW()
	newer := s.submit(command.Request{ID: "newer", CutKW: new(30.0), ForS: 600, Alongside: true, FreshBaseline: true})
	s.run(2)
	if c.newLeader {
		s.outage(func() { s.run(1) })
	}
	s.otherKW = c.afterKW
	s.run(40)
	assert.InDelta(t, newer.Baseline.KW, s.last.Status.BaselineKW, 1e-6, "%+v", c)
	return s, beforeKW - s.trueKW()
}

func TestARiseInOtherLoadIsNotForgottenWhilePowerFalls(t *testing.T) {
	s := newRecorded(t)
	s.run(60)
	baselineKW := s.cut("cut", 10)
	s.run(2)
	s.otherKW = 20
	s.run(2)
	for range 40 {
		s.run(1)
		cutKW := baselineKW - s.trueKW() - s.otherKW
		require.Less(t, s.last.Status.DeliveredKW, cutKW+2, "at %.0f s", s.nowS)
		require.InDelta(t, 17, cutKW, 7, "at %.0f s", s.nowS)
	}
}

func TestACutBesideAnotherIsNotTooDeep(t *testing.T) {
	for _, c := range []twoCuts{{20, 0, 0, 600, false}, {0, 20, 0, 600, false}} {
		_, cutKW := c.play(t)
		knownbug.Expect(t, "C2", func(t knownbug.T) { assert.InDelta(t, 30, cutKW, 4, "%+v", c) })
	}
}

func TestOtherLoadCountsFromEachCutsOwnBaseline(t *testing.T) {
	longtest.Only(t)
	const loneCutKW = 36 // what this site holds for a single cut of 30
	for _, c := range []twoCuts{{20, 0, 0, 600, false}, {40, 20, 0, 600, false}, {0, 20, 0, 600, false}, {20, 0, 0, 80, false}, {20, 0, 0, 600, true}} {
		s, cutKW := c.play(t)
		_, withNoFallKW := twoCuts{min(c.olderKW, c.betweenKW), c.betweenKW, c.betweenKW, c.olderForS, c.newLeader}.play(t)
		assert.InDelta(t, withNoFallKW, cutKW, 2, "%+v", c)
		assert.GreaterOrEqual(t, cutKW, 30.0, "%+v", c)
		assert.LessOrEqual(t, cutKW, loneCutKW+2.0, "%+v", c)
		assert.InDelta(t, cutKW, s.last.Status.DeliveredKW, 4, "%+v", c)
		assert.InDelta(t, c.betweenKW-c.afterKW, s.MeterVerdict().UnconfirmedFor("newer"), 3, "%+v", c)
		if c.olderForS == 600 {
			assert.InDelta(t, c.olderKW-c.afterKW, s.MeterVerdict().UnconfirmedFor("older"), 3, "%+v", c)
		}
	}
}

func TestACutBesideACeilingWithAGuessedBaselineIsGivenTruly(t *testing.T) {
	for _, c := range []struct{ configuredKW, otherKW, underKW float64 }{{50, 10, 15}, {0, 40, 45}} {
		s, meter := unmetered(t, c.configuredKW)
		s.otherKW = c.otherKW
		beforeKW := s.trueKW()
		s.ceiling(beforeKW + c.otherKW - c.underKW)
		s.run(10)
		s.meter = meter
		s.run(20)
		assert.InDelta(t, beforeKW-s.trueKW()-2, s.last.Status.DeliveredKW, 3, "the ceiling's own figure")

		s.cut("cut", c.underKW+15)
		s.run(20)
		assert.Equal(t, "cut", s.last.Status.CommandID)
		assert.InDelta(t, beforeKW-s.trueKW()-2, s.last.Status.DeliveredKW, 3, c)
		assert.Greater(t, beforeKW-s.trueKW(), c.underKW+15, c)
	}
}

// unmetered has no meter so far, and a config that gives configuredKW of other load.
func unmetered(t *testing.T, configuredKW float64) (s *recorded, meter func(float64) (float64, bool)) {
	s = newRecorded(t)
	s.Planner = planner.New(planner.Settings{
		Classes: fleet.DefaultClasses(), Site: model.Site{CoolingLagS: 120, MeterDelayS: 2, OtherLoadKW: configuredKW},
	})
	s.SetRoster(s.roster)
	meter, s.meter = s.meter, noMeter
	s.run(40)
	return s, meter
}

func TestALateMeterCorrectsTheSitesOwnBaselineBesideAGivenOne(t *testing.T) {
	s, meter := unmetered(t, 50)
	s.otherKW = 10
	beforeKW := s.trueKW()
	s.submit(command.Request{ID: "contract", CutKW: new(20.0), ForS: 600, BaselineKW: beforeKW + 10})
	s.run(10)
	s.meter = meter
	s.run(30)
	assert.InDelta(t, beforeKW-s.trueKW()-1, s.last.Status.DeliveredKW, 3, "the given one stands")
	assert.InDelta(t, 40, s.MeterVerdict().BaselineOverKW["contract"], 4)

	s.apply(command.Entry{Release: new("contract")})
	s.run(2)
	require.InDelta(t, beforeKW+50, s.cut("next", 30), 1, "it keeps the model's")
	s.run(30)
	assert.Greater(t, beforeKW-s.trueKW(), 30.0)
	assert.InDelta(t, beforeKW-s.trueKW()-2, s.last.Status.DeliveredKW, 3)
}

func TestLoadThatComesOnAfterADisputedCommandIsMadeUpFor(t *testing.T) {
	s := newRecorded(t)
	meter := s.meter
	s.meter = noMeter
	s.run(40)
	s.meter = meter
	s.run(9)
	beforeKW := s.trueKW()
	cut := s.submit(command.Request{ID: "cut", CutKW: new(20.0), ForS: 600, BaselineKW: beforeKW + 60})
	require.True(t, cut.Baseline.Disputed)
	require.Equal(t, command.FromModel, cut.Baseline.Source)
	s.run(1)
	s.otherKW = 30
	s.run(40)
	cutKW := beforeKW - s.trueKW() - s.otherKW
	assert.Greater(t, cutKW, 20.0)
	assert.InDelta(t, cutKW, s.last.Status.DeliveredKW, 2)
}

func TestARampUnderACeilingGetsNoStartFromOtherLoadThatWentOff(t *testing.T) {
	s := newRecorded(t)
	s.otherKW = 30
	s.run(60)
	beforeKW := s.trueKW()
	s.ceiling(beforeKW + 30 - 40)
	s.run(20)
	s.otherKW = 10
	s.run(120)
	cut := s.submit(command.Request{ID: "cut", CutKW: new(60.0), ForS: 600, Alongside: true, RampDownKWPerS: 0.2})
	require.Less(t, beforeKW-s.trueKW(), 35.0, "the fleet has taken up the room")
	assert.InDelta(t, beforeKW-s.trueKW(), cut.FromKW, 3)
}
