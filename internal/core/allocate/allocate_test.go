package allocate_test

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/allocate"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/forecast/forecasttest"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/profiles"
)

// site plans for an estimate that never changes.
type site struct {
	*allocate.Allocator
	e     *forecast.Estimate
	f     forecast.Forecaster
	roles []plan.Role
}

func newSite(e *forecast.Estimate, settings allocate.Settings) *site {
	s := &site{e: e, roles: make([]plan.Role, forecasttest.Slots(e))}
	settings.Prepare, settings.Allowances = true, fleet.DefaultAllowances()
	s.Allocator = allocate.New(settings, &s.f, len(e.Pools))
	return s
}

func (s *site) run(seconds int, order *plan.Order) (choice allocate.Choice) {
	for range seconds {
		s.e.NowS, s.e.ElapsedS = s.e.NowS+1, 1
		s.f.Update(s.e, true, s.Hurried(order))
		choice = s.Step(order, s.roles)
	}
	return choice
}

func (s *site) count(role plan.Role) (count int) {
	for _, r := range s.roles {
		if r == role {
			count++
		}
	}
	return count
}

// mixed has a fifth of its flexible requests long, and every large instance busy.
func mixed() (e *forecast.Estimate, short, long *forecast.Flow) {
	e = forecasttest.Site(profiles.Larkspur, 100, 400)
	short = forecasttest.AddFlow(e, forecasttest.Flex, 0, 80, 200, 200)
	long = forecasttest.AddFlow(e, forecasttest.Flex, 9, 20, 2000, 3000)
	forecasttest.Start(e, short, 100, 50)
	return e, short, long
}

func movedShare(e *forecast.Estimate, f *forecast.Flow, choice allocate.Choice) float64 {
	return e.Pools[forecasttest.Small].Share(f, choice.Moves)
}

func TestFlexibleWorkMovesAheadOnlyIfAllowedAndNeededAndHeaviestFirst(t *testing.T) {
	e, short, long := mixed()
	assert.Zero(t, newSite(e, allocate.Settings{ReadyForKW: new(1000.0)}).run(60, nil).Routing.LaterPool)
	assert.Zero(t, newSite(e, allocate.Settings{ReadyForKW: new(1.0), FlexAheadShare: 0.1}).run(60, nil).Routing.LaterPool)

	choice := newSite(e, allocate.Settings{ReadyForKW: new(1000.0), FlexAheadShare: 0.1}).run(60, nil)
	assert.InDelta(t, 0.095, choice.Routing.LaterPool, 0.005)
	assert.InDelta(t, 0.475, movedShare(e, long, choice), 0.025)
	assert.Zero(t, movedShare(e, short, choice))
}

func TestRequestsThatMayNotMoveLowerTheOffer(t *testing.T) {
	offerKW := func(fixedShare float64) float64 {
		e, short, long := mixed()
		short.FixedShare, long.FixedShare = fixedShare, fixedShare
		s := newSite(e, allocate.Settings{})
		s.run(1, nil)
		return s.FirmKW(e.Site.KW, forecast.DeadlineS)
	}
	assert.Less(t, offerKW(1), offerKW(0.5))
	assert.Less(t, offerKW(0.5), offerKW(0))
}

func TestLongAnswersGatherHoweverLittleRoomTheyTake(t *testing.T) {
	e := forecasttest.Site(profiles.Larkspur, 8, 0)
	forecasttest.AddFlow(e, forecasttest.Fixed, 9, 0.2, 200, 3000)
	forecasttest.Start(e, forecasttest.AddFlow(e, forecasttest.Fixed, 0, 8, 200, 100), 8, 50)
	s := newSite(e, allocate.Settings{})
	require.NotNil(t, s.run(10, nil).Pools[forecasttest.Large].Lanes)
	assert.Equal(t, 1, s.count(plan.Open))
}

func TestSlowAnswersBendTheLanesByDegreesAndWithinBounds(t *testing.T) {
	e, _, _ := mixed()
	p := e.Pools[forecasttest.Large]
	p.Paces = forecast.Paces{MedianS: 1, LongS: 1, TailS: 1}
	s := newSite(e, allocate.Settings{})
	lanes := &s.Lanes[forecasttest.Large]
	for range 600 {
		before := *lanes
		s.run(1, nil)
		require.InDelta(t, before.Bend, lanes.Bend, 0.01)
	}
	assert.Zero(t, lanes.Bend)
	assert.Less(t, lanes.OpenTrim, 0.9)
	assert.InDelta(t, 0.75, lanes.HeavyTrim, 1e-9)
}

func TestTheOpenLaneSpeedsUpForATailThatTheHeavyLaneCannotMend(t *testing.T) {
	e, _, _ := mixed()
	p := e.Pools[forecasttest.Large]
	p.Paces = forecast.Paces{MedianS: 0.001, LongS: 0.001, TailS: 1}
	s := newSite(e, allocate.Settings{})
	lanes := &s.Lanes[forecasttest.Large]
	for range 2000 {
		before := *lanes
		if s.run(1, nil); lanes.HeavyTrim > 0.75 {
			require.GreaterOrEqual(t, lanes.OpenTrim, before.OpenTrim, "the Heavy lane gives way first")
		}
	}
	assert.InDelta(t, 0.75, lanes.OpenTrim, 1e-9)
	p.Paces.TailS = 0.001
	s.run(300, nil)
	assert.Greater(t, lanes.OpenTrim, 0.76)
}

func TestAnySiteGetsAPlanOfFiniteNumbersThatKeepsSomeInstanceOpen(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		upTo := func(most float64) float64 { return math.Pow(most, random.Float64()) }
		e := forecasttest.Site(profiles.Larkspur, int(upTo(60)), int(upTo(60))-1)
		for tier := range estimate.Tier(random.IntN(4)) {
			flow := forecasttest.AddFlow(e, fleet.ClassID(random.IntN(2)), tier, upTo(1e8)*1e-5-1e-5, uint32(upTo(1e5)), uint32(upTo(3e4)))
			large := e.Pools[forecasttest.Large]
			forecasttest.Start(e, flow, random.IntN(len(large.Instances)-large.Busy+1), int(upTo(1000)))
		}
		s := newSite(e, allocate.Settings{Save: seed%2 == 0, ReadyForKW: []*float64{nil, new(0.0), new(upTo(100))}[seed%3], FlexAheadShare: random.Float64()})
		cut := &plan.Order{CommandID: "a", StartS: 3, EndS: 6, ReleaseS: 30, BaselineKW: e.Site.KW, CutKW: upTo(200), Margin: plan.DefaultMargin}
		for _, order := range []*plan.Order{nil, cut, cut} {
			choice := s.run(3, order)
			_, err := json.Marshal([]any{choice, s.State, s.FirmKW(e.Site.KW, forecast.DeadlineS), s.AfterRackLossKW(e.Site.KW)})
			require.NoError(t, err, "seed %d", seed)
			require.Less(t, s.count(plan.Closed), len(s.roles), "seed %d", seed)
		}
	}
}

func TestACutsMarginCoversTheMetersNoise(t *testing.T) {
	const cutKW, meterNoiseKW = 100, 40
	e, _, _ := mixed()
	e.Site.MeterNoiseKW = meterNoiseKW
	s := newSite(e, allocate.Settings{})
	order := &plan.Order{CommandID: "a", EndS: 90, ReleaseS: 30, BaselineKW: e.Site.KW, CutKW: cutKW, Margin: plan.DefaultMargin}
	s.run(1, order)
	meanErrorKW := meterNoiseKW / math.Sqrt(plan.DefaultBaselineS)
	assert.Greater(t, order.BaselineKW-s.TargetKW(e.NowS), cutKW+forecast.MomentDeviations*meanErrorKW)
}

func TestTheOfferWithoutALeverIsThatOfASiteWhereItCannotBeUsed(t *testing.T) {
	e, _, _ := mixed()
	s := newSite(e, allocate.Settings{})
	s.run(1, nil)
	withoutKW := s.DeepestWithout(func(t allocate.Traits) bool { return t.Degrades }).FirmKW(e.Site.KW, forecast.DeadlineS, 0)
	assert.Less(t, withoutKW, s.FirmKW(e.Site.KW, forecast.DeadlineS))

	e, short, long := mixed()
	short.FixedShare, long.FixedShare = 1, 1
	fixed := newSite(e, allocate.Settings{})
	fixed.run(1, nil)
	assert.InDelta(t, fixed.FirmKW(e.Site.KW, forecast.DeadlineS), withoutKW, 1e-6)
}

func TestALeverIsPulledOnlyAsFarAsACutNeeds(t *testing.T) {
	useFor := func(cutKW float64) float64 {
		e, _, _ := mixed()
		order := &plan.Order{CommandID: "a", EndS: 90, ReleaseS: 30, BaselineKW: 1000, CutKW: cutKW}
		return newSite(e, allocate.Settings{}).run(1, order).Routing.LaterPool
	}
	assert.Zero(t, useFor(5))
	assert.Positive(t, useFor(1000))
}

func TestRoomIsWhatTheInstancesAndTheLimitsLeave(t *testing.T) {
	e, _, _ := mixed()
	large := e.Pools[forecasttest.Large]
	extra := []forecast.Load{forecasttest.Large: large.SteadyLoad(nil), forecasttest.Small: {}}
	roomUnder := func(settings allocate.Settings, cutKW float64) float64 {
		var order *plan.Order
		if cutKW > 0 {
			order = &plan.Order{CommandID: "a", EndS: e.NowS + 90, ReleaseS: 30, BaselineKW: e.Site.KW, CutKW: cutKW}
		}
		s := newSite(e, settings)
		s.run(1, order)
		return s.Room(extra)
	}
	free := roomUnder(allocate.Settings{}, 0)
	assert.InDelta(t, 90, large.InstancesFor(large.SteadyLoad(nil).Times(1+free), large.PackedS()), 0.01)
	inCut := roomUnder(allocate.Settings{}, 10)
	assert.Positive(t, inCut)
	assert.Less(t, inCut, free)
	assert.Zero(t, roomUnder(allocate.Settings{}, 1000))
	assert.Zero(t, roomUnder(allocate.Settings{ReadyForKW: new(1000.0)}, 0))

	large.Workers.TokensPerS = 4 * extra[forecasttest.Large].PrefillTokens
	assert.Positive(t, roomUnder(allocate.Settings{}, 0))
	large.Workers.CappedTokensPerS = 3 * extra[forecasttest.Large].PrefillTokens
	assert.Zero(t, roomUnder(allocate.Settings{}, 0), "the site's own prompts fill the workers that are not capped")
}
