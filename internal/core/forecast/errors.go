package forecast

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

const (
	// biasS and noiseS are how long errors are remembered.
	biasS, noiseS = 4.0, 60.0
	// For learningS after traffic begins, errors come from rates and lengths that are still being learned, and last only biasS.
	learningS = 30
	// An error counts toward the bias as at most mostDeviations, so that one surprise does not become a belief.
	mostDeviations = 3
	// A pool's bias is at most mostBiasShare of what waking all of it would add. Downward it is at most mostSpareShare,
	// since that is mostly instances that stand empty, which may all fill within a second.
	mostBiasShare, mostSpareShare = 0.05, 0.025
	// Measured noise has from leastFactor to mostFactor times the variance of the model's.
	leastFactor, mostFactor = 0.5, 9
)

// PastErrors compares what each pool was forecast to draw with what it then drew. It is the only place where the forecast learns.
type PastErrors struct {
	// BiasW has one entry a pool. It is a loop: it moves toward each error, which it then takes away, so it settles where errors average 0.
	BiasW []float64
	// BriefW has one too. It is what brief requests draw on instances that no allocation counts, at a site that saves power.
	// Its mean is the part of BiasW that was learned while they ran there.
	BriefW []Normal
	// Measured is the mean fourth power of the site's recent errors upward, and Modelled what that would be if they were
	// normal, with the model's variance. A cut is lost to rare bursts, which a mean square would make too little of.
	Measured, Modelled float64
	// LooseShare has one entry a pool. It is how many more instances than were forecast have stayed awake in a cut, as a share of the fewest.
	LooseShare []float64 `cbor:",omitempty"`

	pools []awaited
}

// awaited has one pool's forecasts that are not yet due.
type awaited struct {
	// drawnW is the pool's power, with the accelerators' lag. count is how many instances it is of.
	drawnW  float64
	count   int
	pending []expectation
	// steered is set if the last plan steered it.
	steered bool
	// briefBusy is how many closed instances that plan expected brief requests to keep busy.
	briefBusy float64
	floor     floorChecks
}

type expectation struct {
	dueS  float64
	watts Normal
}

// Clone copies what has been learned, for a successor.
func (past *PastErrors) Clone() PastErrors {
	return PastErrors{
		BiasW: slices.Clone(past.BiasW), BriefW: slices.Clone(past.BriefW), LooseShare: slices.Clone(past.LooseShare),
		Measured: past.Measured, Modelled: past.Modelled,
	}
}

// Expect records that a pool is being steered to an allocation, so that its forecast can be checked.
// Brief requests keep briefBusy other instances busy.
func (f *Forecaster) Expect(p *Pool, a Allocation, briefBusy float64) {
	watts := Normal{f.PoolW(p, a, Soon).Mean, p.noiseVariance(a.Busy[p.ID], a.Moves) + f.Errors.BriefW[p.ID].Variance}
	own := &f.Errors.pools[p.ID]
	own.pending = append(own.pending, expectation{f.NowS + f.SoonS, watts})
	own.steered, own.briefBusy = true, briefBusy
}

// DropPending leaves the forecasts that are not yet due unchecked, since a fault has made them no measure of the traffic's noise.
func (past *PastErrors) DropPending() { clear(past.pools) }

func (past *PastErrors) check(e *Estimate) {
	if len(past.BiasW) != len(e.Pools) {
		past.BiasW = make([]float64, len(e.Pools))
	}
	if len(past.BriefW) != len(e.Pools) {
		past.BriefW = make([]Normal, len(e.Pools))
	}
	if len(past.LooseShare) != len(e.Pools) {
		past.LooseShare = make([]float64, len(e.Pools))
	}
	if past.pools == nil {
		past.pools = make([]awaited, len(e.Pools))
	}
	var site Normal
	for id, p := range e.Pools {
		past.followBrief(e, p)
		past.LooseShare[id] *= numeric.Fade(e.ElapsedS, forgetFloorS)
		errorW, checked := past.pools[id].due(e, p)
		if !checked {
			if len(past.pools[id].pending) == 0 { // the pool is not being steered
				numeric.Approach(&past.BiasW[id], 0, e.ElapsedS, biasS)
			}
			continue
		}
		site = site.Plus(errorW)
		limitW := mostDeviations * max(errorW.Times(math.Sqrt(past.factor())).Deviation(), p.WakeW())
		mostW := max(mostBiasShare*float64(len(p.Instances)), 1) * p.WakeW()
		leastW := -max(mostSpareShare*float64(len(p.Instances)), 1) * p.WakeW()
		past.BiasW[id] = numeric.Clamp(past.BiasW[id]+numeric.Clamp(errorW.Mean, -limitW, limitW)*e.ElapsedS/biasS, leastW, mostW)
	}
	if site.Variance == 0 {
		return
	}
	const normalMoment = 1.5 // half of a normal distribution's fourth moment
	upwardW := numeric.Clamp(site.Mean, 0, 2*mostDeviations*math.Sqrt(past.factor()*site.Variance))
	memoryS := noiseS
	if e.TrafficAgeS < learningS {
		memoryS = biasS
	}
	weight := memoryS / noiseS // so that those few seconds never count for a whole memory
	numeric.Approach(&past.Measured, weight*math.Pow(upwardW, 4), e.ElapsedS, memoryS)
	numeric.Approach(&past.Modelled, weight*normalMoment*site.Variance*site.Variance, e.ElapsedS, memoryS)
}

// due returns the error of the forecast that has just come due, with the variance that the model gave it.
func (w *awaited) due(e *Estimate, p *Pool) (errorW Normal, found bool) {
	// What the fleet does says nothing about the forecast if it did not get the plans, or is no longer the same fleet.
	if !w.steered || !e.Obeyed || e.UnheardS > 0 || len(p.Instances) != w.count {
		*w = awaited{drawnW: p.NowW + p.Workers.NowW, count: len(p.Instances)}
		return errorW, false
	}
	w.steered = false
	numeric.Approach(&w.drawnW, p.NowW+p.Workers.NowW, e.ElapsedS, model.PowerLagS)
	for len(w.pending) > 0 && w.pending[0].dueS <= e.NowS {
		errorW, found = Normal{w.drawnW - w.pending[0].watts.Mean, w.pending[0].watts.Variance}, true
		w.pending = w.pending[1:]
	}
	return errorW, found
}

func (past *PastErrors) followBrief(e *Estimate, p *Pool) {
	briefW, busy := &past.BriefW[p.ID], past.pools[p.ID].briefBusy
	briefW.Variance = busy * p.WakeW() * p.WakeW() // their number is a Poisson one
	if busy > 0 {
		briefW.Mean = max(past.BiasW[p.ID], 0)
	} else {
		numeric.Approach(&briefW.Mean, 0, e.ElapsedS, biasS)
	}
}

// correctionW is added to a pool's forecast. One that draws less than expected now may not under a deeper cut, so only steering counts on that.
func (past *PastErrors) correctionW(p *Pool, a Allocation, h Horizon) Normal {
	briefW := past.BriefW[p.ID]
	watts := Normal{past.BiasW[p.ID], past.factor() * briefW.Variance}
	if a.Deepest {
		watts = Normal{Mean: watts.Mean - briefW.Mean}
	}
	if h != Soon {
		watts.Mean = max(watts.Mean, 0) + past.looseW(p, a, h)
	}
	return watts
}

// factor scales the model's noise to what has been measured.
func (past *PastErrors) factor() float64 {
	return numeric.Clamp(math.Sqrt(cmp.Or(numeric.Ratio(past.Measured, past.Modelled), 1)), leastFactor, mostFactor)
}
