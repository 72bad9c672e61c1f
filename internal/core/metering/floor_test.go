package metering

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// switchOn adds machines whose hosts draw 300 kW, and 60 more in cooling.
func (s *site) switchOn() { s.joined, s.otherKW = s.joined+1000, s.otherKW+360 }

func TestMachinesThatJoinCountOnceInTheSitesPower(t *testing.T) {
	for name, meters := range map[string][3]func(float64) (float64, bool){
		"no meter": {missing, missing, missing}, "it died before": {healthy, missing, missing},
		"it dies as they join": {healthy, healthy, missing}, "it works": {healthy, healthy, healthy},
	} {
		for _, commanded := range []bool{false, true} {
			s := newSite(func(s *site) { s.meter = meters[0] })
			if commanded {
				s.command()
			}
			s.meter = meters[1]
			s.run(20)
			s.meter = meters[2]
			s.switchOn()
			s.run(10)
			s.succeed(model.DefaultSite())
			s.run(20)
			assert.InDelta(t, s.trueKW(), s.PowerKW(), 40, "%s, %v", name, commanded)
			if commanded {
				assert.InDelta(t, 1.04*cutKW, s.trueCutKW(), 0.08*cutKW, name)
			}
		}
	}
}

func TestMachinesThatLeaveWithNoMeterDoNotCountTowardACut(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		s := newSite(func(s *site) { s.meter = missing })
		s.command()
		if newLeader {
			s.Estimator = New(model.DefaultSite())
		}
		for _, s.joined = range []int{0, -1000, 0} { // they stay switched on
			s.run(20)
			assert.InDelta(t, s.trueKW(), s.PowerKW(), 40, "%d, %v", s.joined, newLeader)
		}
	}
}

func TestTheConfigsOtherLoadCountsUntilAMeterIsHeard(t *testing.T) {
	config := model.DefaultSite()
	config.OtherLoadKW = 2000
	for _, otherKW := range []float64{2000, 1000, 3000} {
		s := newSite(func(s *site) { s.Estimator, s.meter, s.otherKW = New(config), missing, otherKW })
		assert.InDelta(t, s.trueKW()-otherKW+2000, s.PowerKW(), 10)
		s.commandFromTrueBaseline(0, []float64{1})
		assert.InDelta(t, cutKW, s.trueCutKW(), 0.05*cutKW, otherKW)
	}
}

// commandFromTrueBaseline runs a cut with a given baseline. The meter comes 20 s into it, and its first readings are out by factors.
func (s *site) commandFromTrueBaseline(riseKW float64, factors []float64) {
	s.command()
	s.baselineKW = s.trueBaselineKW
	for tick := range 600 {
		switch tick {
		case 100:
			s.meter = beginning(factors)
		case 300:
			s.otherKW += riseKW
		}
		s.give(&plan.Order{CommandID: "cut", BaselineKW: s.baselineKW})
		s.run(tickS)
	}
}

func TestAMetersStumblingStartLeavesAGivenBaselineAlone(t *testing.T) {
	for name, factors := range stumbles {
		s := newSite(func(s *site) { s.meter, s.otherKW = missing, 1000 })
		s.commandFromTrueBaseline(400, factors)
		assert.InDelta(t, cutKW, s.trueCutKW(), 0.05*cutKW, name)
		assert.Zero(t, s.Verdict().UnconfirmedFor("cut"), name)
	}
}

func TestAMeterThatIsFrozenFromTheStartDoesNotLowerTheEstimate(t *testing.T) {
	s := newSite(func(s *site) { s.meter = times(0, 6200) })
	assert.Equal(t, Frozen, s.Status().Meter)
	assert.InEpsilon(t, s.trueKW(), s.PowerKW(), 0.01)
}

func TestAMetersLevelOutlastsALongOutageUnlessTheSiteIsEdited(t *testing.T) {
	s, config := newSite(func(s *site) { s.otherKW = 2000 }), model.DefaultSite()
	s.meter = missing
	s.run(MaxBaselineS + 60)
	s.succeed(config)
	assert.InEpsilon(t, s.trueKW(), s.PowerKW(), 0.01)
	config.OtherLoadKW = 500
	s.succeed(config)
	assert.InEpsilon(t, s.trueKW()-1500, s.PowerKW(), 0.01)
}

func TestASlowMeterThatReadsUnderTheConfigIsSoonBelieved(t *testing.T) {
	s := newSite(func(s *site) { s.otherKW, s.meter = -600, slow(30, 0) })
	for range 3 {
		s.run(40)
		assert.Equal(t, OK, s.Status().Meter)
		assert.InEpsilon(t, s.trueKW(), s.PowerKW(), 0.01)
	}
}

// Its first value is low. The second is true, or else the config overstates the site and other load has come on.
func TestASlowMetersSecondValueInACutCorrectsTheFirstOnlyIfTheConfigAgrees(t *testing.T) {
	for name, c := range map[string]struct {
		period                      int
		otherKW, firstOffKW, riseKW float64
	}{"corrected": {15, 0, -600, 0}, "a rise": {15, -800, 0, 400}, "corrected late": {30, 0, -600, 0}, "a rise, late": {30, -800, 0, 400}} {
		s := newSite(func(s *site) { s.meter, s.otherKW = missing, c.otherKW })
		s.command()
		order := &plan.Order{CommandID: "cut", BaselineKW: s.baselineKW, FreshBaseline: true, Modelled: true}
		for tick := range 1200 {
			switch tick {
			case 100:
				s.meter = slow(c.period, c.firstOffKW)
			case 150:
				s.otherKW += c.riseKW
			}
			s.give(order)
			s.baselineKW = order.BaselineKW + s.BaselineLacksKW("cut")
			s.run(tickS)
		}
		assert.InDelta(t, 1.1*cutKW, s.trueCutKW(), 0.13*cutKW, name)
	}
}

// slow is a meter that holds each value for so many readings.
func slow(period int, firstOffKW float64) func(float64) (float64, bool) {
	heldKW, readings := 0.0, 0
	return func(kw float64) (float64, bool) {
		if readings++; readings%period == 1 {
			heldKW, firstOffKW = kw+firstOffKW, 0
		}
		return heldKW, true
	}
}

func TestMachinesThatJoinCountAgainstACutBeforeTheMeterShowsThem(t *testing.T) {
	s := newSite(nil)
	s.command()
	s.run(30)
	s.switchOn()
	for range 100 {
		s.run(tickS)
		require.Less(t, s.proven().ProvenKW, s.trueCutKW()+50)
	}
}

func TestOtherLoadThatFadesOutIsNoCut(t *testing.T) {
	s := newSite(func(s *site) { s.otherKW = 600 })
	s.command()
	for ; s.otherKW > 0; s.otherKW-- {
		s.run(1)
	}
	s.run(3600)
	assert.Greater(t, s.trueCutKW()-600, 0.8*cutKW)
}

func TestDipsInTrafficDoNotTurnFadingLoadIntoACut(t *testing.T) {
	s := newSite(func(s *site) { s.otherKW = 300 })
	s.command()
	s.run(900)
	for second := 0; s.otherKW > 0; second++ {
		s.otherKW -= 0.1
		s.acceleratorKW += float64(second/20%2*200 - 100)
		s.run(1)
	}
	s.run(60)
	assert.Less(t, s.proven().ProvenKW, s.trueCutKW()-300+0.05*cutKW)
}

func TestOtherLoadThatFadesWithTheCutsCoolingIsNoCut(t *testing.T) {
	const otherKW = 150
	s := newSite(func(s *site) { s.otherKW = otherKW })
	s.command()
	for ; s.otherKW > 0; s.otherKW -= 0.5 {
		s.run(1)
	}
	s.run(60)
	overKW := s.proven().ProvenKW - (s.trueCutKW() - otherKW)
	assert.Less(t, overKW, 0.05*cutKW)
}
