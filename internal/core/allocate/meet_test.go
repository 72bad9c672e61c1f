package allocate

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

var testTier = &tier{name: "test"}

func twoLevers() *rig {
	return newRig(shedding("harsh", 2, 0.3, Traits{}), shedding("mild", 1, 0.3, Traits{}))
}

func TestALimitThatPackingCanMeetPullsNoLever(t *testing.T) {
	r := twoLevers()
	limitKW := (r.levelFor(nil) + r.f.Power(r.ready.Allocation, forecast.Soon).Mean) / 2
	met := r.meet(testTier, []Limit{under("a", limitKW, anyLever)}, r.ready)
	assert.Empty(t, met.uses)
	assert.Less(t, met.Busy[large], r.ready.Busy[large])
	assert.True(t, r.Limits["a"].Binds)
}

func TestALimitThatIsNotReachedChangesNothing(t *testing.T) {
	r := twoLevers()
	met := r.meet(testTier, []Limit{under("a", 1e6, anyLever)}, r.ready)
	assert.Equal(t, r.ready.Allocation, met.Allocation)
	assert.Equal(t, Tracking{LevelKW: 1e6, AimKW: 1e6}, r.Limits["a"])
}

func TestLeversArePulledInOrderOfHarmAndOnlyAsFarAsNeeded(t *testing.T) {
	for _, uses := range []Uses{{"mild": 0.25}, {"mild": 1}, {"mild": 1, "harsh": 0.5}} {
		r := twoLevers()
		assert.Equal(t, uses, r.meet(testTier, []Limit{under("a", r.levelFor(uses), anyLever)}, r.ready).uses)
	}
}

func TestALimitThatCannotBeMetPullsAllThatItMay(t *testing.T) {
	r := twoLevers()
	met := r.meet(testTier, []Limit{under("a", 1, func(l *lever) bool { return l.name == "mild" })}, r.ready)
	assert.Equal(t, Uses{"mild": 1}, met.uses)
	assert.Equal(t, r.fewest.Busy, met.Busy)
	assert.True(t, r.Limits["a"].LacksRoom)
}

func TestATierMeetsItsLowestLimitAndTracksEach(t *testing.T) {
	r := twoLevers()
	loose, tight := Uses{"mild": 0.5}, Uses{"mild": 1, "harsh": 0.25}
	met := r.meet(testTier, []Limit{under("loose", r.levelFor(loose), anyLever), under("tight", r.levelFor(tight), anyLever)}, r.ready)
	assert.Equal(t, tight, met.uses)
	assert.Equal(t, Tracking{LevelKW: r.levelFor(loose), AimKW: r.levelFor(loose), Needs: loose}, r.Limits["loose"])
	assert.Equal(t, Tracking{LevelKW: r.levelFor(tight), AimKW: r.levelFor(tight), Needs: tight, Binds: true}, r.Limits["tight"])
}

func TestALeverIsLetGoNoFasterThanItsTimeToUndo(t *testing.T) {
	r := twoLevers()
	r.meet(testTier, []Limit{under("a", r.levelFor(Uses{"mild": 1}), anyLever)}, r.ready)
	for _, want := range []float64{0.9, 0.8, 0.7} {
		assert.InDelta(t, want, r.meet(testTier, []Limit{under("a", 1e6, anyLever)}, r.ready).uses["mild"], 1e-9)
	}
}

func TestACommandNeverUndoesWhatAStandingLimitNeeds(t *testing.T) {
	r := twoLevers()
	r.LimitKW = r.levelFor(Uses{"mild": 1})
	r.run(1, nil)
	standing := r.normal
	require.Positive(t, standing.uses["mild"])

	slight := &plan.Order{CommandID: "slight", StartS: r.e.NowS, EndS: 1000, ReleaseS: 60, BaselineKW: 1e6, CutKW: 1}
	choice := r.run(1, slight)
	assert.Empty(t, r.Limits[CommandLimit("slight")].Needs)
	assert.Equal(t, r.normal.uses, r.chosen.uses)
	assert.Equal(t, r.normal.Busy, choice.Busy)
}

func TestEveryCommandInForceIsALimitAndIsForgottenWhenItEnds(t *testing.T) {
	r := twoLevers()
	lead, other := r.ceiling("lead", r.levelFor(Uses{"mild": 0.5})), r.ceiling("other", r.levelFor(Uses{"mild": 1}))
	lead.Others = []*plan.Order{other}
	r.run(1, lead)
	assert.Equal(t, Uses{"mild": 1}, r.chosen.uses)
	assert.ElementsMatch(t, []LimitID{CommandLimit("lead"), CommandLimit("other")}, slices.Collect(maps.Keys(r.Limits)))
	assert.Equal(t, other.BaselineKW, r.TargetKW(r.e.NowS))

	r.run(1, nil)
	assert.Empty(t, r.Limits)
	assert.Empty(t, r.chosen.uses)
}

func TestALeverThatStaysInTheAreaServesAStandingLimitButNoCommandOrOffer(t *testing.T) {
	newThree := func() *rig {
		return newRig(shedding("mild", 1, 0.2, Traits{}), shedding("next door", 2, 0.3, Traits{StaysInArea: true}), shedding("harsh", 3, 0.3, Traits{Degrades: true}))
	}
	r := newThree()
	levelKW := r.levelFor(Uses{"mild": 1, "next door": 0.5})
	assert.Equal(t, Uses{"mild": 1, "next door": 0.5}, r.meet(testTier, []Limit{under("a", levelKW, anyLever)}, r.ready).uses)
	assert.False(t, r.Limits["a"].LacksRoom)

	r = newThree()
	r.run(1, r.ceiling("a", levelKW))
	assert.Equal(t, Uses{"mild": 1, "harsh": 0.5}, r.chosen.uses)
	assert.Equal(t, Uses{"mild": 1, "harsh": 1}, r.ladder.deepest(firm).uses)
}

func TestAFineLeverIsSetBetweenItsSteps(t *testing.T) {
	r := newRig(shedding("fine", 1, 0.6, Traits{fine: true}))
	met := r.meet(testTier, []Limit{under("a", r.levelFor(Uses{"fine": 0.6}), anyLever)}, r.ready)
	assert.InDelta(t, 0.6, met.uses["fine"], 0.02)
}

func TestAReleaseClimbsFromWhereItBeganAndPullsNoLeverFurther(t *testing.T) {
	bounded := shedding("bounded", 1, 0.3, Traits{})
	bounded.mostInRelease = func(r *release) float64 { return 1 - r.share }
	r := newRig(bounded, shedding("harsh", 2, 0.3, Traits{}))
	order := r.ceiling("a", r.levelFor(Uses{"bounded": 1}))
	r.run(1, order)

	r.e.Site.NowKW, order.EndS = 1, r.e.NowS+1 // no lever could hold the release's first aims
	r.run(1, order)
	assert.InDelta(t, 1, r.TargetKW(order.EndS), 1e-9)
	assert.InDelta(t, r.UncutKW(), r.TargetKW(order.EndS+order.ReleaseS), 1e-9)
	r.run(15, order)
	assert.Equal(t, Uses{"bounded": 0.75}, r.chosen.uses)
}

// resting is a lever that switches off every instance that the work does not need, a minute after it is pulled.
func resting() *lever {
	const offS, savedW = 60, 400
	l := shedding("rest", 9, 0, Traits{})
	l.actS, l.undoS = offS, 600
	l.pull = func(e *forecast.Estimate, use float64, a *forecast.Allocation) {
		for _, p := range e.Pools {
			a.Resting = append(a.Resting, forecast.Resting{Count: int(use * float64(len(p.Instances))), SavedW: savedW, InS: offS})
		}
	}
	return l
}

func TestASlowLeverDeepensTheHoldButNotTheFirmOffer(t *testing.T) {
	without, r := newRig(shedding("mild", 1, 0.3, Traits{})), newRig(shedding("mild", 1, 0.3, Traits{}), resting())
	assert.Equal(t, without.FirmKW(r.e.Site.KW, forecast.DeadlineS), r.FirmKW(r.e.Site.KW, forecast.DeadlineS))

	const quarterSavesKW = 25 * 0.4
	levelKW := r.levelFor(Uses{"mild": 1}) - 0.9*quarterSavesKW
	choice := r.run(1, r.ceiling("deep", levelKW))
	assert.Equal(t, Uses{"mild": 1, "rest": 0.25}, r.chosen.uses)
	assert.Equal(t, 25, choice.Resting[large].Count)
	assert.Less(t, r.f.Power(choice.Allocation, forecast.Settled).Mean, levelKW)

	r.run(60, r.ceiling("shallower", r.levelFor(nil)))
	assert.InDelta(t, 0.15, r.chosen.uses["rest"], 1e-9, "machines take ten minutes to return")
	assert.GreaterOrEqual(t, r.chosen.Idle(r.e.Pools[large]), 0)
}

func TestNoInstanceRestsThatTheWorkNeeds(t *testing.T) {
	r := newRig(resting())
	choice := r.run(1, r.ceiling("impossible", 1))
	assert.Equal(t, r.ladder.fewest(nil).Busy, choice.Busy)
	assert.Equal(t, 100-choice.Busy[large], choice.Resting[large].Count)
}

func TestALeverCanKeepInstancesBusy(t *testing.T) {
	wider := shedding("wider", 1, 0, Traits{})
	wider.pull = func(_ *forecast.Estimate, _ float64, a *forecast.Allocation) { a.Busy = []int{90, 0} }
	r := newRig(wider)
	require.Less(t, r.ladder.fewest(nil).Busy[large], 90)
	assert.Equal(t, 90, r.ladder.fewest(Uses{"wider": 1}).Busy[large])
}

func TestAFineLeverGivesUpItsMarginOnlyWhilePowerMeetsTheAim(t *testing.T) {
	use := func(biasW float64) float64 {
		r := newRig(shedding("fine", 1, 0.6, Traits{fine: true}))
		limit := under("a", r.levelFor(Uses{"fine": 0.6}), anyLever)
		r.steering(testTier).Arrived, r.f.Errors.BiasW[large] = true, biasW
		return r.meet(testTier, []Limit{limit}, r.ready).uses["fine"]
	}
	assert.InDelta(t, 0.6, use(0), 0.02, "closed instances are still busy")
	assert.Less(t, use(-1e5), use(0)-0.03, "the pool draws less than was forecast")
}
