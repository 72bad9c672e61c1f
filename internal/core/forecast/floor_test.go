package forecast_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/forecast/forecasttest"
	"github.com/ebbgate/ebbgate/profiles"
)

// The pool's closed instances always have answers that are about to end, as when new work keeps overflowing onto them.
func TestTheDeepestCutLearnsThatClosedInstancesStayAwake(t *testing.T) {
	play := func(spare int) (f *forecast.Forecaster, promisedKW func() float64) {
		e := forecasttest.Site(profiles.Larkspur, 200, 0)
		forecasttest.Start(e, forecasttest.AddFlow(e, forecasttest.Fixed, 0, 500, 600, 200), 100, 100)
		e.Obeyed, e.ElapsedS, f = true, 1, forecaster(e)
		p := e.Pools[forecasttest.Large]
		fewest := f.Fewest(forecast.Allocation{}, 0)
		for range 150 {
			e.NowS++
			f.Update(e, true, false)
			f.Expect(p, fewest, 0)
			f.CheckFloor(p, fewest, spare)
		}
		return f, func() float64 { return e.Site.KW - f.Deepest(forecast.Allocation{}).At(forecast.HeldFromS).Mean }
	}
	_, roomyKW := play(100)
	assert.Greater(t, roomyKW(), 10.0, "a pool with instances to spare teaches nothing")

	f, promisedKW := play(0)
	assert.Less(t, promisedKW(), roomyKW()/4)
	assert.Equal(t, f.Errors.LooseShare, f.Errors.Clone().LooseShare)

	f.ElapsedS = 5 * 3600
	f.Update(f.Estimate, true, false)
	assert.Greater(t, promisedKW(), 0.9*roomyKW(), "hours later")
}
