package allocate

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/lengths"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// priced is a sampled request, and what it stands for each second.
type priced struct {
	plan.Price
	job  *forecast.Sampled
	load forecast.Load
	lane plan.Role
}

// sample is a pool's recent requests.
type sample []priced

// price takes each flow's sample, and scales it to the flow's measured load, which no bias in predicted lengths can move.
func (s *sample) price(p *forecast.Pool, moves forecast.Moves, terms *plan.Lanes) {
	*s = (*s)[:0]
	for _, f := range p.Flows {
		share, from := p.Share(f, moves), len(*s)
		if share*f.Arriving.Requests == 0 {
			continue
		}
		var sum forecast.Load
		for at := range f.Sample {
			job := &f.Sample[at]
			r := priced{Price: terms.Price(&job.Job, plan.Blur(plan.Slot(at).Scattered())), job: job, load: p.LoadOf(job)}
			sum.Add(&r.load, 1)
			*s = append(*s, r)
		}
		scale := f.Arriving.Times(share).Over(sum)
		for at := from; at < len(*s); at++ {
			(*s)[at].load.Scale(&scale)
		}
	}
}

// histogram counts a value of each request, in histogramUnit. Those under 0 count as 0.
func (s sample) histogram(of func(*priced) (value, weight float64)) *lengths.Histogram {
	var values lengths.Histogram
	for at := range s {
		value, weight := of(&s[at])
		values.Counts[lengths.Bin(uint32(numeric.Clamp(value/histogramUnit, 0, math.MaxUint32)))] += weight
	}
	return &values
}

// hasten makes a share of requests faster than the allowed median, in the cheaper of two ways. Some leave the packed lanes,
// as far as that costs less than speeding up the whole Open lane would. For the rest, that lane's pace moves toward the median.
func (s sample) hasten(p *forecast.Pool, sh *shape, bend float64) {
	fastShare := sh.uncut * numeric.Between(1, leastFastShare, bend)
	var packed, packedS float64
	extras := s.histogram(func(r *priced) (value, weight float64) {
		extraS := r.FastS - r.PackedS
		if r.job.Home == plan.Open || r.job.Home == plan.Heavy { // no price keeps it from its cached context
			extraS = math.Inf(1)
		}
		if extraS > 0 {
			packed, packedS = packed+r.load.Requests, packedS+r.load.Requests*r.PackedS
		}
		return extraS, r.load.Requests
	})
	slowPerS := (1 - fastShare) * extras.Total()
	if slowPerS >= packed {
		return
	}
	openS := sh.paceS[plan.Open]
	fastS := numeric.Between(p.Profile.DecodeS(0), sh.paceS[plan.Quick], numeric.Between(leastFastUse, 1, bend))
	speedingS := packedS / packed * (p.RoomAt(openS).WorkS/p.RoomAt(fastS).WorkS - 1)
	// Both costs are for each packed request. The dearer leaving is beside speeding up, the less of it is paid for.
	leavingS := extras.MeanBetween(1-packed/extras.Total(), fastShare) * histogramUnit * (packed - slowPerS) / packed
	worthS := extras.Quantile(fastShare) * histogramUnit
	worthS = min(worthS, numeric.Between(worthS, speedingS, numeric.Clamp(numeric.Ratio(leavingS, dearestLeaving*speedingS), 0, 1)))
	sh.terms.FastWorthS = float32(worthS)
	if leftPerS := extras.Above(worthS / histogramUnit); leftPerS > slowPerS {
		// A lane has one pace, so with twice too many in it, it must be wholly fast.
		sh.paceS[plan.Open] = numeric.Between(fastS, openS, max(2*slowPerS/leftPerS-1, 0))
	}
}

// choose gives each request its lane. One that returned to its cached context counts where that was.
func (s sample) choose(terms *plan.Lanes) {
	for at := range s {
		switch r := &s[at]; r.job.Home {
		case plan.Out:
			r.lane = terms.Lane(&r.Price)
		case plan.Open, plan.Heavy, plan.Cohort:
			r.lane = r.job.Home
		default:
			r.lane = plan.Quick
		}
	}
}

// loads sums each lane's, but for the share of each request that is served alone.
func (s sample) loads(alone func(*priced) float64) (loads byLane[forecast.Load], alonePerS float64) {
	for at := range s {
		r := &s[at]
		share := alone(r)
		loads[r.lane].Add(&r.load, 1-share)
		alonePerS += share * r.load.Requests
	}
	return loads, alonePerS
}

// chooseSolos sets the bound under which requests try to be alone, so that they keep so many instances busy.
// fill times as many try. It returns each one's chance of being alone.
func (s sample) chooseSolos(p *forecast.Pool, sh *shape, loads *byLane[forecast.Load], instances, fill float64) func(*priced) float64 {
	// Being alone takes an instance for the request's whole time, and gives back its part of its lane.
	var givenBack byLane[float64]
	for _, lane := range []plan.Role{plan.Open, plan.Heavy, plan.Cohort, plan.Batch} {
		givenBack[lane] = numeric.Ratio(sh.counts[lane], loads[lane].WorkS(&p.Profile))
	}
	prices := s.histogram(func(r *priced) (value, weight float64) {
		if r.job.Home != plan.Out && !r.job.Gathered {
			return 0, 0
		}
		return sh.terms.SoloPrice(&r.Price), r.load.Requests * max(r.BusyS-givenBack[r.lane]*r.WorkS, 0)
	})
	if instances <= 0 {
		sh.terms.SoloBelow = -math.MaxFloat32
		return func(*priced) float64 { return 0 }
	}
	// Those that cost nothing all try, however many they are.
	trying := numeric.Clamp(fill*instances, prices.Counts[0], prices.Total())
	below := max(prices.Quantile(numeric.Ratio(trying, prices.Total())), 1) * histogramUnit
	sh.terms.SoloBelow = float32(below)
	found := min(numeric.Ratio(instances, trying), 1)
	return func(r *priced) float64 {
		if r.job.Home != plan.Out && !r.job.Gathered || sh.terms.SoloPrice(&r.Price) >= below {
			return 0
		}
		return found
	}
}
