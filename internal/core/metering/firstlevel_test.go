package metering

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestAMeterThatReadsLessThanTheFleetDrawsIsNeverBelieved(t *testing.T) {
	for _, factor := range []float64{0.4, 0.6, 0.8} {
		always := newSite(func(s *site) { s.meter = times(factor, 0) })
		later := newSite(nil)
		later.meter = always.meter
		for _, s := range []*site{always, later} {
			s.run(2 * strangeStepS)
			assert.Equal(t, Disagrees, s.Status().Meter, factor)
			assert.InEpsilon(t, s.trueKW(), s.PowerKW(), 0.01, factor)
		}
	}
}

// With its words swapped, a register gives floats of any size.
func TestOnePossibleReadingAmongNonsenseMovesNothingForLong(t *testing.T) {
	for _, strayAt := range []int{1, 2, 40} {
		readings := 0
		s := newSite(func(s *site) {
			s.meter = func(kw float64) (float64, bool) {
				if readings++; readings == strayAt {
					return 3 * kw, true
				}
				if readings != strayAt+1 || strayAt > 1 {
					require.InEpsilon(t, s.trueKW(), s.PowerKW(), 0.01, "reading %d, stray %d", readings, strayAt)
				}
				return math.Pow(1e9, float64(readings%3-1)) * float64(readings), true
			}
		})
		assert.InEpsilon(t, s.trueKW(), s.PowerKW(), 0.01, strayAt)
	}
}

func TestAMeterThatHasGivenNonsenseIsBelievedOnceItIsMended(t *testing.T) {
	s := newSite(func(s *site) { s.meter, s.otherKW = times(1e6, 0), 2000 })
	s.meter = healthy
	s.run(4)
	assert.Equal(t, OK, s.Status().Meter)
	assert.InEpsilon(t, s.trueKW(), s.PowerKW(), 0.01)
}

func TestVerdictsSayHowHighAGuessAtOtherLoadMadeABaseline(t *testing.T) {
	config := model.DefaultSite()
	config.OtherLoadKW = 3000
	s := newSite(func(s *site) { s.Estimator, s.meter, s.otherKW = New(config), missing, 1000 })
	s.command()
	s.give(&plan.Order{
		CommandID: "cut", BaselineKW: s.baselineKW, Modelled: true, Others: []*plan.Order{{CommandID: "given", BaselineKW: 9900}},
	})
	s.meter = healthy
	s.run(10)
	assert.Len(t, s.Verdict().BaselineOverKW, 1)
	assert.InDelta(t, 2000, s.Verdict().BaselineOverKW["cut"], 100)
}

func TestOtherLoadThatAMeterFirstShowsInACutIsNoShortfall(t *testing.T) {
	s := newSite(func(s *site) { s.meter, s.otherKW = missing, 3000 })
	s.command()
	order := &plan.Order{CommandID: "cut", BaselineKW: s.baselineKW, FreshBaseline: true, Modelled: true, Others: []*plan.Order{
		{CommandID: "kept", BaselineKW: s.baselineKW, Modelled: true}, {CommandID: "given", BaselineKW: 9900},
		{CommandID: "ceiling", BaselineKW: s.baselineKW, Ceiling: true, Modelled: true},
	}}
	for tick := range 400 {
		if tick == 150 {
			s.meter = healthy
		}
		s.give(order)
		s.baselineKW = order.BaselineKW + s.BaselineLacksKW("cut")
		s.run(tickS)
	}
	assert.InDelta(t, cutKW, s.trueCutKW(), 0.1*cutKW)
	assert.InDelta(t, s.trueCutKW(), s.baselineKW-s.NowKW(), 0.1*cutKW)
	assert.LessOrEqual(t, s.baselineKW-s.NowKW(), s.trueCutKW())
	assert.InEpsilon(t, s.trueKW(), s.PowerKW(), 0.01)
	assert.Equal(t, s.BaselineLacksKW("cut"), s.BaselineLacksKW("kept"))
	assert.Zero(t, s.BaselineLacksKW("given"))
	assert.Zero(t, s.BaselineLacksKW("ceiling"))
	assert.Contains(t, s.warnings(), "the baseline came from the model")
}

func TestARiseAfterAMetersFirstReadingCountsAgainstACut(t *testing.T) {
	s := newSite(func(s *site) { s.meter = missing })
	s.meter = healthy
	s.run(1)
	s.meter = missing
	s.command()
	order := &plan.Order{CommandID: "cut", BaselineKW: s.baselineKW, FreshBaseline: true, Modelled: true}
	for tick := range 400 {
		if tick == 100 {
			s.meter, s.otherKW = healthy, 500
		}
		s.give(order)
		s.run(tickS)
	}
	assert.InDelta(t, 0, s.BaselineLacksKW("cut"), 30)
	assert.InDelta(t, cutKW, s.trueCutKW(), 0.1*cutKW)
}

var stumbles = map[string][]float64{"it drops out": {1, 0, 0, 1, 0}, "it begins low": {0.9}, "it begins high": {1.1}}

// beginning is a meter whose first readings are out by factors.
func beginning(factors []float64) func(float64) (float64, bool) {
	return func(kw float64) (float64, bool) {
		if len(factors) > 0 {
			kw, factors = kw*factors[0], factors[1:]
		}
		return kw, true
	}
}

func TestAMetersStumblingStartInACutLeavesNothingBehind(t *testing.T) {
	for name, factors := range stumbles {
		s := newSite(func(s *site) { s.meter, s.otherKW = missing, 3000 })
		s.command()
		order := &plan.Order{CommandID: "cut", BaselineKW: s.baselineKW, FreshBaseline: true, Modelled: true}
		for tick := range 600 {
			switch tick {
			case 100:
				s.meter = beginning(factors)
			case 300:
				s.otherKW += 400
			}
			s.give(order)
			s.baselineKW = order.BaselineKW + s.BaselineLacksKW("cut")
			s.run(tickS)
		}
		assert.InDelta(t, cutKW, s.trueCutKW(), 0.15*cutKW, name)
		assert.LessOrEqual(t, s.baselineKW-s.NowKW(), s.trueCutKW(), name)
	}
}

func TestSensorsThatHaveAlwaysReadHighAreNotFollowedFar(t *testing.T) {
	for _, factor := range []float64{1.3, 1.8} {
		e, gains := New(model.DefaultSite()), NewGains()
		for range 1000 {
			var readings Readings
			readings.Add(factor*500, 500, true)
			e.Calibrate(&gains, readings, 1, tickS)
		}
		assert.LessOrEqual(t, gains.BusyGain, 1.2, factor)
		require.NotEmpty(t, e.Status().PowerWarnings, factor)
	}
}

// A reading's time is known only roughly, so while work swings no reading can fix the level.
func TestABaselineIsTheMeanOfItsReadingsBeforeTheLevelIsFixed(t *testing.T) {
	for phase := range 8 {
		s := &site{Estimator: New(model.DefaultSite()), random: rand.New(rand.NewPCG(1, 2)), acceleratorKW: 3400, coolingShare: 0.2}
		s.coolingKW = s.coolingShare * s.trueITKW()
		s.meter = func(float64) (float64, bool) { return s.pastKW[s.tick-10], true } // 0.4 s fresher than usual
		for tick := range int(40 / tickS) {
			s.acceleratorKW = 3400 + 800*math.Sin(float64(phase)+float64(tick)*tickS*1.3)
			s.run(tickS)
		}
		s.command()
		assert.InEpsilon(t, s.trueBaselineKW, s.baselineKW, 0.005, "phase %d", phase)
	}
}
