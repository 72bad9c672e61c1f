package forecast_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/forecast/forecasttest"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/profiles"
)

// withTiedTurns has 200 large instances, whose work would fit on a few. A share of them run a tied turn.
func withTiedTurns(share float64) *forecast.Forecaster {
	e := forecasttest.Site(profiles.Larkspur, 200, 0)
	forecasttest.Start(e, forecasttest.AddFlow(e, forecasttest.Fixed, 0, 30, 1000, 300), 100, 100)
	p := e.Pools[forecasttest.Large]
	p.HasContexts, p.Tied = true, forecast.Tied{Exposure: -math.Log1p(-share), HeldTokens: p.HeldTokens(nil, 100), WorkShare: 0.8}
	return forecaster(e)
}

func TestTheFewestInstancesIncludeThoseThatTiedTurnsWake(t *testing.T) {
	assert.Less(t, withTiedTurns(0).Fewest(forecast.Allocation{}, forecast.Settled).Busy[forecasttest.Large], 20)
	assert.InDelta(t, 0.4*200, withTiedTurns(0.4).Fewest(forecast.Allocation{}, forecast.Settled).Busy[forecasttest.Large], 5)
}

func TestWithNoPlansTiedTurnsWakeClosedInstancesBesideTheOpenOnes(t *testing.T) {
	const open = 100
	kw := func(share float64, unsteered bool) float64 {
		return withTiedTurns(share).Power(forecast.Allocation{Busy: []int{open, 0}, Unsteered: unsteered}, forecast.Settled).Mean
	}
	wakeKW := withTiedTurns(0).Pools[forecasttest.Large].WakeW() / 1000
	assert.InDelta(t, 0, kw(0.3, false)-kw(0, false), wakeKW, "a plan opens their homes")
	assert.InDelta(t, 0.3*(200-open), (kw(0.3, true)-kw(0, true))/wakeKW, 3)
}

func TestAPoolThatGathersKeepsFewerBusyByTheDeadlineButNoFewerThanAreStuck(t *testing.T) {
	const stuck, ending = 20, 100
	busyAt := func(gathers bool, aheadS float64) float64 {
		e := forecasttest.Site(profiles.Larkspur, 200, 0)
		p, long := e.Pools[forecasttest.Large], forecasttest.AddFlow(e, forecasttest.Fixed, 0, 15, 60_000, 1000)
		long.Arriving.PrefillTokens, long.Arriving.Positions = 0, 0
		forecasttest.Start(e, long, ending, 900)
		forecasttest.Start(e, long, stuck, 10) // last in rank, so that a plan would not open them
		p.HasContexts, p.Priced, p.Gathers = true, true, gathers
		return ending + stuck + 1000*(forecaster(e).Deepest(forecast.Allocation{}).At(aheadS).Mean-e.Site.KW)/p.WakeW()
	}
	assert.Less(t, busyAt(true, forecast.DeadlineS), busyAt(false, forecast.DeadlineS)-5)
	assert.Greater(t, busyAt(true, forecast.DeadlineS), float64(stuck))
	assert.InDelta(t, busyAt(false, forecast.HeldForS), busyAt(true, forecast.HeldForS), 1)
}

// Half of the answers end just after the deadline, so it is the cut at the deadline that bounds the offer.
func TestTheOfferAllowsForAHerdAtTheDeadline(t *testing.T) {
	firmKW := func(herd float64) float64 {
		e := forecasttest.Site(profiles.Larkspur, 200, 0)
		p, flow := e.Pools[forecasttest.Large], forecasttest.AddFlow(e, forecasttest.Fixed, 0, 1, 1000, 1000)
		forecasttest.Start(e, flow, 80, 300)
		forecasttest.Start(e, flow, 80, 900)
		p.HasContexts, p.Priced, p.Gathers, p.Herd = true, true, true, herd
		return forecaster(e).Deepest(forecast.Allocation{}).FirmKW(e.Site.KW, forecast.DeadlineS, 0)
	}
	assert.Greater(t, firmKW(0), 50.0)
	knownbug.Expect(t, "AG3", func(t knownbug.T) { assert.Less(t, firmKW(10), firmKW(0)-10) })
}
