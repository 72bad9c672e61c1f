package allocate

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// The planner prices a sample of recent requests (sample.go) by the routers' own rule.
// Each of the rule's bounds is a quantile of that sample.

const (
	// heavyPace is the most of the per-token target that packed instances use by choice, since long prompts need slack.
	heavyPace = 0.8
	// At full Bend, leastFastShare of requests are fast.
	leastFastShare = 0.5
	// A packed lane that must be fast uses all that the median allows at full Bend, and leastFastUse of it at none.
	leastFastUse = 0.6
	// A request may leave the packed lanes to be fast. Once leaving costs dearestLeaving times as much as
	// speeding up the Open lane, none pays more to leave than its share of the speeding up.
	dearestLeaving = 1.7
	// Cohorts are sized for cohortUse times the slowing that the median allows, since their members do not all run together.
	// They shrink when Bend is under wholeCohortBend, and when the tail is trimmed.
	cohortUse, wholeCohortBend = 1.8, 0.25
	// heavyShare of the long answers may run slower than their median is allowed to, if that is wholeHeavyGain slower.
	// A Heavy lane that is hardly slower would only gather the long prompts, and stall.
	heavyShare, wholeHeavyGain = 0.3, 0.3
	// vacancyS is how long an instance stands empty before a request fills it: a report, a plan and a short wait.
	vacancyS = 0.35
	// histogramUnit puts seconds and shares well inside a histogram's range.
	histogramUnit = 1e-4
)

// setTerms chooses the lanes' paces and prices, and gives each sampled request its lane.
func (a *Allocator) setTerms(p *forecast.Pool, s *shape) {
	l, allowed := &a.Lanes[p.ID], a.lanePaces(p)
	l.followPaces(p, allowed, a.f.ElapsedS)
	// Only the median of long answers is bound, so where spreading has a slow tail anyway, a few may be slower than that.
	heavyS := max(min(l.HeavyTrim*allowed.TailS/tailSpread(p), heavyPace*p.PerTokenS), allowed.MedianS)
	openS := numeric.Clamp(l.OpenTrim*allowed.LongS, min(allowed.MedianS, leastTrim*allowed.LongS), heavyS)
	s.paceS[plan.Heavy], s.paceS[plan.Open], s.paceS[plan.Quick] = heavyS, openS, allowed.MedianS
	s.paceS[plan.Batch] = min(allowed.MedianS, heavyPace*p.PerTokenS)
	busyShare := s.busy / float64(len(p.Instances))
	cohortShare := min(l.Bend/wholeCohortBend, (l.HeavyTrim-leastTrim)/(1-leastTrim), 1)
	if ease := a.Readiness.Ease; ease == 1 || a.Save && ease > 0 { // cohorts cost power, and buy only readiness
		cohortShare = 0
	}
	s.terms = plan.Lanes{
		TokenS: float32(p.Profile.DecodeS(2)), PerTokenS: float32(p.Profile.PerRequestMs / 1000),
		PerKVTokenS: float32(p.Profile.ReadKVS(1)), PerPromptTokenS: float32(p.Profile.PrefillS(1)),
		RoomS:      float32(p.Slowdown * p.RoomAt(numeric.Between(p.PackedS(), openS, s.uncut)).WorkS),
		CohortS:    float32(cohortUse * cohortShare * (allowed.MedianS - p.Profile.DecodeS(0))),
		HeavyFromS: math.MaxFloat32,
		// On a packed instance some answer is always too young to wait for a long prompt. Heavy ones get the fewest new answers.
		StallFromS: float32(min(2*p.StallS()/(1-s.uncut), math.MaxFloat32)),
		// Vacant time costs little while there are instances to spare. When there are none, it is power that no cut can shed.
		VacancyS: float32(2 * vacancyS * busyShare * busyShare),
	}
	if grouped(p) {
		s.terms.StallFromS, heavyS = longPromptS(p), openS
	}
	if a.OneRanking {
		s.terms.CohortS, s.terms.StallFromS, heavyS = 0, math.MaxFloat32, openS
	}
	a.sample.price(p, a.chosen.Moves, &s.terms)
	// Brief requests wake closed instances. A saving pool can have as many busy in its deepest cut as in none, so uncut cannot tell of a command.
	if a.Save && s.uncut == 1 && a.Readiness.Ease > 0 && !a.Command.InForce {
		var share float64
		s.brief, share = a.sample.chooseBrief(p, l, s.busy)
		slowedS := min((1+min(share, mostQuickSlowing))*allowed.MedianS, heavyPace*p.PerTokenS)
		s.paceS[plan.Quick] = max(slowedS, allowed.MedianS)
	}
	a.sample.hasten(p, s, l.Bend)
	a.sample.choose(&s.terms)
	// With the brief requests gone, the Open lane is already as slow as long answers may be.
	if share := heavyShare * min((heavyS/openS-1)/wholeHeavyGain, 1); share > 0 && s.brief == nil {
		works := a.sample.histogram(func(r *priced) (value, weight float64) {
			if r.lane != plan.Open {
				return 0, 0
			}
			return r.WorkS, r.load.Requests * float64(r.job.Answer.PastShare)
		})
		s.terms.HeavyFromS = float32(works.Quantile(1-share) * histogramUnit)
		a.sample.choose(&s.terms)
	}
	if s.brief != nil && a.ladder.pulled(a.ladder.most, sendsAway) != nil && !grouped(p) && !a.OneRanking {
		s.gathered = a.sample.gatherLasting(p, s, p.SteadyFewest(a.inDeepestCut().Moves))
	}
	a.sample.chooseBatch(p, s.paceS[plan.Batch])
}

const leastTailSpread, mostTailSpread = 1.17, 1.35

// tailSpread is how much slower the slowest answers on packed instances are than their mean. It is least for smooth
// traffic, and grows with the stalls that answers meet even under spreading, and with bursts of arrivals.
func tailSpread(p *forecast.Pool) float64 {
	return numeric.Clamp(max(numeric.Ratio(p.SpreadPaces.TailS, p.SpreadPaces.MedianS), p.Burstiness()), leastTailSpread, mostTailSpread)
}
