package forecast_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/forecast/forecasttest"
	"github.com/ebbgate/ebbgate/profiles"
)

func forecaster(e *forecast.Estimate) *forecast.Forecaster {
	f := &forecast.Forecaster{}
	f.Update(e, true, false)
	return f
}

// draining has no arrivals. A quarter of its instances have about 17 s to go, and half about 4 s.
func draining(instances int) *forecast.Estimate {
	e := forecasttest.Site(profiles.Larkspur, instances, 0)
	flow := forecasttest.AddFlow(e, forecasttest.Fixed, 0, 0, 100, 1024)
	forecasttest.Start(e, flow, instances/4, 10)
	forecasttest.Start(e, flow, instances/2, 800)
	return e
}

func TestAnInstanceSavesPowerWhenItsAnswerEnds(t *testing.T) {
	for _, instances := range []int{40, 20_000} { // the second is forecast from a sample
		e := draining(instances)
		f, closed := forecaster(e), forecast.Allocation{Busy: []int{0, 0}}
		allKW := float64(instances) * e.Pools[forecasttest.Large].WakeW() / 1000
		for aheadS, share := range map[float64]float64{2: 0, 10: 0.5, 30: 0.75} {
			assert.InDelta(t, share*allKW, e.Site.KW-f.Power(closed, forecast.HorizonAt(aheadS)).Mean, 0.01*allKW, "%d instances, %v s", instances, aheadS)
		}
	}
}

func TestPowerRisesWithEachInstanceKeptBusy(t *testing.T) {
	e := forecasttest.Site(profiles.Larkspur, 100, 0)
	forecasttest.AddFlow(e, forecasttest.Fixed, 0, 50, 100, 300)
	f, lastKW := forecaster(e), 0.0
	for busy := 10; busy <= 100; busy += 10 {
		kw := f.Power(forecast.Allocation{Busy: []int{busy, 0}}, forecast.Settled).Mean
		assert.Greater(t, kw, lastKW)
		lastKW = kw
	}
}

func TestAFirmCutIsUnderTheMeanAndFallsWithUnevenPrompts(t *testing.T) {
	e := draining(200)
	flow := forecasttest.AddFlow(e, forecasttest.Fixed, 1, 20, 1000, 100)
	curve := forecaster(e).Deepest(forecast.Allocation{})
	steadyKW := curve.FirmKW(e.Site.KW, forecast.DeadlineS, 0)
	reachedKW := e.Site.KW - curve.At(forecast.DeadlineS).Mean
	assert.Less(t, forecast.DeadlineShare*steadyKW, reachedKW)
	assert.Greater(t, steadyKW, 0.9*reachedKW)

	flow.PrefillVariance = 1e10
	assert.Less(t, forecaster(e).Deepest(forecast.Allocation{}).FirmKW(e.Site.KW, forecast.DeadlineS, 0), 0.95*steadyKW)
}

func TestSpreadingKeepsAsManyBusyAsTwoChoicesDo(t *testing.T) {
	// From the mean-field equations of two choices among servers with no queue.
	for running, busyShare := range map[float64]float64{0.3: 0.288, 0.85: 0.66, 2: 0.939} {
		e := forecasttest.Site(profiles.Larkspur, 1000, 0)
		p := e.Pools[forecasttest.Large]
		forecasttest.AddFlow(e, forecasttest.Fixed, 0, 1000*running/(4096*p.Profile.DecodeS(1)), 1, 4096)
		assert.InDelta(t, 1000*busyShare, p.Spread().Busy, 20)
	}
}

func TestARackCostsItsShareOfTheContextsThatAreHeld(t *testing.T) {
	e := forecasttest.Site(profiles.Larkspur, 100, 0)
	forecasttest.AddFlow(e, forecasttest.Fixed, 0, 10, 4000, 2000)
	f := forecaster(e)
	onOneKW := f.RackLossKW(forecast.Allocation{Busy: []int{forecasttest.RackSize, 0}})
	onFour := forecast.Allocation{Busy: []int{4 * forecasttest.RackSize, 0}}
	assert.Positive(t, onOneKW)
	assert.InEpsilon(t, onOneKW/4, f.RackLossKW(onFour), 1e-9)

	for _, i := range e.Pools[forecasttest.Large].Instances {
		i.Rack = 0
	}
	assert.InEpsilon(t, onOneKW/4/forecasttest.RackSize, f.RackLossKW(onFour), 1e-9, "an instance in no rack fails alone")
}

func TestSteeringMakesUpForASlowWanderAndTheDeepestCutCannot(t *testing.T) {
	e, closed := draining(200), forecast.Allocation{Busy: []int{0, 0}}
	large := e.Pools[forecasttest.Large]
	large.AsideW.Variance = 5000 * 5000
	quickKW, firmKW := forecaster(e).NoiseKW(closed), forecaster(e).Deepest(forecast.Allocation{}).FirmKW(e.Site.KW, forecast.DeadlineS, 0)
	assert.InDelta(t, 5, quickKW, 0.1)

	large.AsideS = 5
	assert.Less(t, forecaster(e).NoiseKW(closed), 0.7*quickKW)
	assert.InDelta(t, firmKW, forecaster(e).Deepest(forecast.Allocation{}).FirmKW(e.Site.KW, forecast.DeadlineS, 0), 0.2)
}

func TestOnlyClumpsOfBothRequestsAndPrefillLowerTheOffer(t *testing.T) {
	firmKW := func(requestsTimes, prefillTimes float64) float64 {
		e := draining(200)
		flow := forecasttest.AddFlow(e, forecasttest.Fixed, 0, 20, 1000, 100)
		flow.RequestsVariance, flow.PrefillVariance = requestsTimes*flow.Arriving.Requests, prefillTimes*2*flow.Arriving.Positions
		return forecaster(e).Deepest(forecast.Allocation{}).FirmKW(e.Site.KW, forecast.DeadlineS, 0)
	}
	assert.Equal(t, firmKW(1, 1), firmKW(30, 1))
	assert.Less(t, firmKW(30, 30), firmKW(1, 30)-10)
}

func TestSteeringAllowsForWholeInstancesHoweverEvenTheTraffic(t *testing.T) {
	e := forecasttest.Site(profiles.Larkspur, 20, 0)
	forecasttest.AddFlow(e, forecasttest.Fixed, 0, 40, 100, 300)
	halfWakeKW := e.Pools[forecasttest.Large].WakeW() / 2000
	assert.GreaterOrEqual(t, forecaster(e).NoiseKW(forecast.Allocation{Busy: []int{1, 0}}), halfWakeKW)
}

func TestASurpriseWidensTheNoiseForLongUnlessTrafficHasJustBegun(t *testing.T) {
	noiseKW := func(surpriseAtS float64) float64 {
		e, half := forecasttest.Site(profiles.Larkspur, 100, 0), forecast.Allocation{Busy: []int{50, 0}}
		forecasttest.AddFlow(e, forecasttest.Fixed, 0, 50, 100, 300)
		f, p := forecaster(e), e.Pools[forecasttest.Large]
		usualW := f.PoolW(p, half, forecast.Soon).Mean
		for ; e.NowS < 80; e.NowS += e.ElapsedS {
			e.TrafficAgeS, p.NowW = e.NowS, usualW
			if surpriseAtS <= e.NowS && e.NowS < surpriseAtS+1 {
				p.NowW += 10 * p.WakeW()
			}
			f.Update(e, false, false)
			f.Expect(p, half, 0)
		}
		return f.NoiseKW(half)
	}
	assert.Less(t, noiseKW(10), 0.6*noiseKW(40))
}

func TestALaxerTargetNeverNeedsMoreInstances(t *testing.T) {
	fewest := func(perTokenS float64) int {
		e := forecasttest.Site(profiles.Larkspur, 100, 0)
		forecasttest.AddFlow(e, forecasttest.Fixed, 0, 60, 600, 500)
		e.Pools[forecasttest.Large].PerTokenS = perTokenS
		var f forecast.Forecaster
		f.Update(e, true, false)
		return f.Fewest(forecast.Allocation{}, forecast.Settled).Busy[forecasttest.Large]
	}
	assert.LessOrEqual(t, fewest(2), fewest(0.05))
}
