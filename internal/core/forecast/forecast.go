// Package forecast turns an Estimate of the site into its power at any horizon under any Allocation, as a mean and a variance.
// The offer, the steering margin, a shortfall and a commitment's margin are all quantiles of that.
//
// The variance has three sources: which instances will have emptied, the unevenness of arrivals, and the forecast's own past errors.
package forecast

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// DeadlineS is when a cut must be at DeadlineShare, or a shortfall reported.
	DeadlineS = 10.0
	// DeadlineShare of a cut is promised from then on.
	DeadlineShare = 0.9
	// HeldFromS is when a cut must be whole.
	HeldFromS = 30.0
	// HeldForS is the shortest hold that the offer covers.
	HeldForS = 90.0
	// LongestS is as far ahead as a cut is forecast.
	LongestS = 900.0
	// actS is the time from a plan to its first effect on power, and drainLagS how far a drain then trails the moment of the command.
	actS, drainLagS = 0.4, 0.6
	// Steering looks far enough ahead for a plan to act, and for soonShare of running answers to end.
	leastSoonS, soonShare = 2 * actS, 0.17
	// burstDeviations is how many standard deviations of a second's prompts the fewest instances have room for.
	burstDeviations = 2
	// A pool is taken for the same while it keeps sameFleetShare of its instances.
	sameFleetShare = 0.8
)

// Horizon is one of the times ahead for which the drain is worked out.
type Horizon int

// HorizonsS are those times, from the first Horizon. By the last, all present work has ended.
var HorizonsS = [...]float64{0, 2, 4, 6, 8, DeadlineS, 15, 20, HeldFromS, 60, HeldForS, 150, plan.NoticeS, LongestS, 1e6}

// Two horizons have names.
const (
	Settled = Horizon(len(HorizonsS) - 1)
	// Soon is the one that steering goes by. Only it is worked out for every plan.
	Soon = Settled + 1
)

// HorizonAt is the first horizon that is at least so far ahead.
func HorizonAt(aheadS float64) Horizon {
	at, _ := slices.BinarySearch(HorizonsS[:Settled], aheadS)
	return Horizon(at)
}

// Forecaster forecasts from its latest Estimate.
type Forecaster struct {
	*Estimate
	Errors PastErrors
	// SoonS is how far ahead Soon is.
	SoonS float64
	// AgeS is how old the drains of the other horizons are. Fresh is set if the last Update made them.
	AgeS  float64
	Fresh bool

	drains [][Soon + 1]drain
	work   work
}

// Update takes a new estimate. With anew set, every horizon is worked out again. With hurried set, Soon is as near as it can be.
func (f *Forecaster) Update(e *Estimate, anew, hurried bool) {
	f.Estimate, f.AgeS = e, f.AgeS+e.ElapsedS
	f.Errors.check(e)
	if f.drains == nil {
		f.drains, anew = make([][Soon + 1]drain, len(e.Pools)), true
	}
	for id, p := range e.Pools { // drains of another fleet would mislead until the next renewal
		was, is := f.drains[id][0].count, len(p.Instances)
		anew = anew || float64(min(was, is)) < sameFleetShare*float64(max(was, is))
	}
	from := Soon
	f.Fresh = anew
	if anew {
		from, f.AgeS = 0, 0
	}
	f.SoonS = leastSoonS
	if !hurried {
		f.SoonS = max(leastSoonS, soonShare*f.shortestAnswerS())
	}
	e.Parallel.Each(len(e.Pools), func(id int) {
		for at, horizonS := range HorizonsS {
			f.drains[id][at].horizonS = horizonS - drainLagS
		}
		f.drains[id][Soon].horizonS = f.SoonS
		f.drain(e.Pools[id], f.drains[id][from:])
	})
}

func (f *Forecaster) shortestAnswerS() (shortestS float64) {
	for _, p := range f.Pools {
		if answerS := p.AnswerS(); p.Busy > 0 && answerS > 0 && (shortestS == 0 || answerS < shortestS) {
			shortestS = answerS
		}
	}
	return shortestS
}

// Power is the facility's in kW at a horizon, before cooling moves, if an allocation holds from now on.
func (f *Forecaster) Power(a Allocation, h Horizon) Normal {
	var changeW Normal
	for id, p := range f.Pools {
		// Instances that were lost or gained since the drain was made keep their power.
		keptW := float64(len(p.Instances)-f.drains[id][h].count) * p.MeanW
		asideW := p.asideW(f.drains[id][h].horizonS + actS)
		changeW = changeW.Plus(f.PoolW(p, a, h)).Plus(asideW)
		changeW.Mean += keptW - p.NowW - p.Workers.NowW
	}
	kw := changeW.Times(1.0 / 1000)
	kw.Mean += f.Site.KW - f.Site.restingKW(f.drains[0][h].horizonS+drainLagS)
	return kw
}

// asideW is the change in what the instances that are set aside draw. Over a short time they stay near their present draw.
func (p *Pool) asideW(aheadS float64) Normal {
	kept := 0.0
	if p.AsideS > 0 {
		kept = math.Exp(-max(aheadS, 0) / p.AsideS)
	}
	return Normal{(1 - kept) * p.AsideW.Mean, (1 - kept*kept) * p.AsideW.Variance}
}

// unsteeredNoiseKW is NoiseKW where no instance is left to close, so that nothing makes up for the wander of those
// that are set aside, or that tied turns wake.
func (f *Forecaster) unsteeredNoiseKW(a Allocation) float64 {
	var wanderW Normal
	for _, p := range f.Pools {
		wanderW.Variance += p.tiedVariance(a) + p.AsideW.Variance - p.asideW(f.SoonS+actS).Variance
	}
	return f.Power(a, Soon).Plus(wanderW.Times(1.0 / 1000)).Deviation()
}

// PoolW is what one pool's instances draw, and its prefill workers beyond idle.
func (f *Forecaster) PoolW(p *Pool, a Allocation, h Horizon) Normal {
	busy := a.Busy[p.ID]
	dr, past := &f.drains[p.ID][h], &f.Errors
	all, awake := dr.of(dr.count), dr.of(busy)
	watts := past.correctionW(p, a, h)
	watts.Mean += all.watts + p.workersW(a) - a.restSavesW(p, dr.horizonS+drainLagS)
	if h != Soon { // that one's is part of the noise, as past errors measure it
		watts.Variance += max(all.variance-awake.variance, 0)
	}
	if min(busy, dr.count) == 0 {
		return watts
	}
	watts.Mean += p.arrivalsW(&awake, float64(min(busy, dr.count)), a, max(dr.horizonS, 0))
	if h != Soon { // past errors correct that one
		watts.Mean += p.tiedWakesW(&all, &awake, a, max(dr.horizonS, 0)) + p.straysW(a, all.busy-awake.busy, max(dr.horizonS, 0))
	}
	watts.Mean -= f.sparedW(p, a, h)
	watts.Variance += past.factor() * p.noiseVariance(busy, a.Moves)
	// Past errors come from workers' reports, which average away part of each burst. So they may add to that noise, but not take from it.
	watts.Variance += max(1-past.factor(), 0) * math.Pow(p.workersBurstW(a.Moves), 2)
	watts.Variance += math.Pow(p.clumpW(busy, a.Moves)/HoldDeviations, 2)
	return watts
}

// arrivalsW is what new requests add, by a horizon, to the power of so many instances with that much left of their present work.
func (p *Pool) arrivalsW(old *remains, count float64, a Allocation, horizonS float64) float64 {
	typical := old.room.WorkS / p.RoomAt(p.PackedS()).WorkS
	tokenS := min(p.SteadyLoad(a.Moves).TokenS(&p.Profile, typical), p.PerTokenS)
	load := p.Coming(a.Moves, horizonS/tokenS).Times(1 + a.Growth)
	rehomed := p.rehomed(a.Moves, typical)
	load.Add(&rehomed, 1)
	oldPace := 1 + old.addedS/typical/p.Profile.DecodeS(0)
	running := load.Running(&p.Profile, min(oldPace*load.TokenS(&p.Profile, typical), p.PerTokenS))

	// Empty instances get first call on requests, but some are always waiting for one.
	empty, all := count-old.busy, float64(len(p.Instances))
	woken := numeric.Clamp(min(count, all-p.Vacant)-old.busy, 0, running)
	watts := 0.0
	if a.Unsteered {
		woken = empty * BusyAtRandom(running, count) / count
		watts = min(p.stalled(load), all-count) * p.WakeW()
	}
	watts += numeric.Ratio(woken, empty) * (old.wakeW - old.lingerW)
	busy := old.busy + woken
	return watts + p.WorkW(load, busy, old.answers+running) - p.WorkW(Load{}, busy, old.answers+woken)
}

// stalled is how many instances it takes to give a load's long prompts their slack.
func (p *Pool) stalled(load Load) float64 {
	return min(load.StallS(&p.Profile)/p.RoomAt(p.PackedS()).WorkS, float64(len(p.Instances)))
}

// noiseVariance is how far chance alone moves the pool's power from one second to the next, with so many instances kept busy.
// Prompts come unevenly, each long one may wake an instance, and the instances that are not packed empty and fill.
func (p *Pool) noiseVariance(busy int, moves Moves) float64 {
	load := p.Present(moves)
	running := load.Running(&p.Profile, p.Profile.DecodeS(1))
	// Long contexts are read over seconds, on instances that are mostly awake anyway. What varies is how many are being read.
	burstS, loose, stalled := math.Sqrt(load.PrefillS(&p.Profile)), min(float64(busy), running), 0.0
	if !p.Priced {
		burstS, stalled = p.Profile.PrefillS(math.Sqrt(p.prefillVariance(moves))), p.stalled(load)
		loose = max(loose-p.InstancesFor(load, p.PackedS()), 0)
	}
	burstW := burstS*p.BusyGain*max(p.promptW(1), 0) + p.workersBurstW(moves)
	turning := loose * min(numeric.Ratio(actS*load.Requests, running), 1) // those that do so before a plan can act
	return burstW*burstW + (stalled+turning)*p.WakeW()*p.WakeW()
}

// NoiseKW is the standard deviation of the facility's power while an allocation is steered to.
func (f *Forecaster) NoiseKW(a Allocation) float64 {
	return math.Sqrt(f.Power(a, Soon).Variance + f.spareKW(a).Variance)
}

// spareKW is the power of an instance that is awake beyond an allocation. Instances are whole, so a site that has closed
// any has about one more: a request has overflowed to it, or it is yet to empty. On a small site that is most of the noise.
func (f *Forecaster) spareKW(a Allocation) (kw Normal) {
	for id, p := range f.Pools {
		if a.Busy[id] >= len(p.Instances) {
			continue
		}
		// A trickle of requests keeps it awake only part of the time, and work that fills under half of an instance seldom overflows.
		load, wakeKW := p.Present(a.Moves), p.WakeW()/1000
		kw.Mean = max(kw.Mean, min(load.Running(&p.Profile, p.Profile.DecodeS(1)), 1)*wakeKW)
		kw.Variance = max(kw.Variance, min(2*p.InstancesFor(load, p.PackedS()), 1)*wakeKW*wakeKW/4)
	}
	return kw
}

// Fewest completes an allocation that levers have edited. It packs the work that there will be at a horizon as tightly as
// latency targets allow, but on no fewer instances than the levers keep busy. Instances that this work needs do not rest.
func (f *Forecaster) Fewest(edited Allocation, h Horizon) Allocation {
	// Work on the awake instances takes a while to give way, so they need room further ahead than the deadline.
	h = max(h, HorizonAt(2*DeadlineS))
	a := Allocation{Busy: make([]int, len(f.Pools)), Resting: slices.Clone(edited.Resting), Moves: edited.Moves}
	copy(a.Busy, edited.Busy)
	for id, p := range f.Pools {
		if len(p.Instances) > 0 {
			a.Busy[id] = max(a.Busy[id], p.fewest(&f.drains[id][h], a.Moves))
		}
		if a.Resting != nil {
			a.Resting[id].Count = min(a.Resting[id].Count, len(p.Instances)-a.Busy[id])
		}
	}
	return a
}

func (p *Pool) fewest(dr *drain, moves Moves) int {
	tokenS := p.PaceWithin(p.SteadyLoad(moves), p.PackedS())
	needed := p.needsWithBursts(p.Coming(moves, dr.horizonS/tokenS), p.lanedVariance(moves), tokenS)
	// Gates keep memory for as long as answers will run, so that much is needed from the start.
	kept := Room{KVTokens: p.SteadyLoad(moves).Needs(&p.Typical, tokenS).KVTokens}
	rehomed := p.rehomed(moves, 0).PrefillS(&p.Typical)
	tooFew := numeric.Most(0, len(p.Instances), func(n int) bool {
		old := dr.of(n)
		left := Room{old.addedS / p.Slowdown / tokenS, old.kvTokens, old.answers}
		left.WorkS += rehomed * numeric.Ratio(float64(max(p.Busy-n, 0)), float64(p.Busy))
		return needed.Plus(left).Over(old.room) > 1 || kept.Over(old.room) > 1
	})
	return max(min(p.withTied(tooFew+1, moves), len(p.Instances)), p.Pinned)
}

// Stuck counts a pool's first instances that will hardly empty by a cut's deadline, so that closing them gains no speed.
func (f *Forecaster) Stuck(p *Pool) int {
	const surely = 0.99
	dr := &f.drains[p.ID][HorizonAt(DeadlineS)]
	return numeric.Most(0, dr.count, func(n int) bool { return dr.of(n).busy > surely*float64(n) })
}
