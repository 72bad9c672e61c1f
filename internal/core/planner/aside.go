package planner

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// About half of a pool's keepers are idle at any moment, which under spreading they would not be. So most of that number are lent
// to the other traffic, for one short request each. Which ones they are changes, but their number hardly does, so the forecast
// takes them for ordinary instances. The work for the kept contexts is set aside from it, as a draw that wanders about a mean.

const (
	// unlent idle keepers are always left for new contexts, whose prefill a young answer could not wait for.
	unlent = 1
	// The number lent is lentDeviations under the usual number idle, so that it can mostly be found.
	lentDeviations = 0.5
	// A draw that is over shiftDeviations from its mean shows that the traffic has changed, so the mean moves with it.
	shiftDeviations = 2.5
)

// loan is a keeper's part in the other traffic.
type loan struct {
	// spare is set if the last plan offered it to a request that runs alone, and taken while that is all its work.
	spare, taken bool
	// awaited is set from when it was idle until a report says what has woken it, which waits for the first token.
	awaited bool
}

// followLoan takes any instance's report, before it replaces the last.
func (i *instance) followLoan(next *report.Instance) {
	if i.Running() == 0 {
		i.loan.taken, i.loan.awaited = false, true
	}
	if i.loan.awaited && len(next.Started) > 0 {
		i.loan.taken, i.loan.awaited = i.Role == plan.Keeper && len(next.Started) == 1 && next.Started[0].Solo, false
	}
	if slices.ContainsFunc(next.Started, func(started report.Started) bool { return started.Kept }) {
		i.loan.taken = false
	}
}

// free reports whether a keeper has no work for its contexts.
func (i *instance) free() bool { return i.Foreign == 0 && (len(i.Answers) == 0 || i.loan.taken) }

// aside follows what the keepers do for their contexts. Another follows the draw of a pool's canaries.
type aside struct {
	// count keepers draw nowW for them. meanW is what each has drawn over the last ageS.
	count             int
	nowW, meanW, ageS float64
	// variance is that of their sum, and wander how fast its change gains variance, each second.
	variance, wander float64
	// free is how many have lately been free, and lending how many are to be lent.
	free    float64
	lending int
}

// setAside averages the keepers' draw, and gives it to the forecast.
func (p *pool) setAside(nowS, elapsedS float64) {
	a, keepers := &p.keepers.aside, p.keepers.chosen
	var draws drawSums
	free := 0.0
	for _, i := range keepers {
		watts := p.watts(nowS, i)
		if i.free() {
			watts = p.gains.IdleGain * i.Hardware.Profile.IdleW
			free++
		}
		draws.add(watts)
	}
	p.addAside(a, draws, elapsedS)
	if len(keepers) > 0 {
		numeric.Approach(&a.free, free, elapsedS, a.memoryS())
	}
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

// contextsW is what the keepers usually draw for their contexts, beyond idle.
func (p *pool) contextsW() float64 {
	a := &p.keepers.aside
	return float64(a.count) * max(a.meanW-p.gains.IdleGain*p.Profile.IdleW, 0)
}

// lend returns the keepers that the other traffic may use: those that it is using, and then those last in line for a new context.
func (k *keepers) lend() []*instance {
	a := &k.aside
	busyShare := max(1-numeric.Ratio(a.free, float64(len(k.chosen))), 0)
	usual := a.free - unlent - lentDeviations*math.Sqrt(a.free*busyShare)
	if math.Abs(usual-float64(a.lending)) >= 1 {
		a.lending = max(int(math.Round(usual)), 0)
	}
	free := slices.DeleteFunc(slices.Clone(k.chosen), func(i *instance) bool { return !i.free() })
	free = free[min(len(free), unlent):]
	slices.Reverse(free)
	slices.SortStableFunc(free, func(a, b *instance) int { return b.Running() - a.Running() })
	return free[:min(len(free), a.lending)]
}
