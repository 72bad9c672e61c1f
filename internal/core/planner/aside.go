package planner

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

const (
	// drawS is how long the draw of instances that are set aside is averaged over.
	drawS = 30.0
	// A draw that is over shiftDeviations from its mean shows that the traffic has changed, so the mean moves with it.
	shiftDeviations = 2.5
)

// aside follows the draw of a pool's canaries, which are not steered. The forecast takes it to wander about its mean.
type aside struct {
	// count instances draw nowW. meanW is what each has drawn over the last ageS.
	count             int
	nowW, meanW, ageS float64
	// variance is that of their sum, and wander how fast its change gains variance, each second.
	variance, wander float64
}

// drawSums are over the power of some instances.
type drawSums struct {
	count         int
	sumW, squares float64
}

func (d *drawSums) add(watts float64) {
	d.count++
	d.sumW += watts
	d.squares += watts * watts
}

func (a *aside) memoryS() float64 { return min(a.ageS/2, drawS) }

// addAside averages the draw of some instances that are not steered, and adds its wander to the forecast's.
func (p *pool) addAside(a *aside, draws drawSums, elapsedS float64) {
	if draws.count == 0 {
		*a = aside{}
		return
	}
	a.ageS += elapsedS
	n, sumW, memoryS := float64(draws.count), draws.sumW, a.memoryS()
	if a.count == draws.count && elapsedS > 0 {
		numeric.Approach(&a.wander, (sumW-a.nowW)*(sumW-a.nowW)/elapsedS, elapsedS, memoryS)
	}
	a.count, a.nowW = draws.count, sumW
	numeric.Approach(&a.meanW, sumW/n, elapsedS, memoryS)

	// The instances are alike and independent, so how they differ says how their sum varies, and a surge that they share is not taken for noise.
	changeW := a.meanW*n - sumW
	variance := changeW * changeW
	if n > 1 {
		variance = (draws.squares - sumW*sumW/n) * n / (n - 1)
	}
	numeric.Approach(&a.variance, variance, elapsedS, memoryS)
	a.variance = max(a.variance, 0) // rounding can take that of equal draws under 0
	mostW := shiftDeviations * math.Sqrt(a.variance)
	changeW = numeric.Clamp(changeW, -mostW, mostW)
	a.meanW = (sumW + changeW) / n
	if a.variance >= p.AsideW.Variance { // the set that varies most gives the pace
		p.AsideS = numeric.Ratio(2*a.variance, a.wander)
	}
	p.AsideW = p.AsideW.Plus(forecast.Normal{Mean: changeW, Variance: a.variance})
}
