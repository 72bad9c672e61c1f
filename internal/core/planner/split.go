package planner

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/lengths"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A cut can shed only the instances that empty by its deadline. So each request goes where it
// adds least to the time that instances are stuck past it:
//
//	On an instance of its own, that is how long it lingers past the deadline.
//	On an anchor, which is always stuck, it is its share of the anchor's room.
//
// Anchors are crowded and so slower. Where too few requests are quick for the median
// to stay fast, some that linger go in cohorts, which start together and so end together.

// tier is the traffic of one tier that a pool gets, each second.
type tier struct {
	prompts lengths.Histogram
	perS    float64
	// The rest are means. uncached is the share of a prompt that is prefilled.
	uncached, tokens, ageTokens float64
	// lingerS is how long a request runs past the deadline on a lightly loaded instance.
	lingerS float64
	// longShare is the share of answers that do.
	longShare float64
}

// never is a bound on prompts that none reaches.
const never = math.MaxInt32

// split divides a pool's traffic among the lanes.
type split struct {
	tiers  [estimate.TierCount]tier
	bounds []plan.Split
	// all is the whole traffic, and prompts its prompts. spread is the same as plain spreading would have it, with no homes.
	all, spread load
	prompts     lengths.Histogram
}

func (s *split) gather(p *pool, d demand) {
	s.tiers, s.prompts, s.all = [estimate.TierCount]tier{}, lengths.Histogram{}, p.traffic.settled(d)
	s.bounds = make([]plan.Split, estimate.TierCount)
	var promptTokens [estimate.TierCount]float64
	quickTokens := p.quickTokens()
	s.spread = s.all
	for _, f := range p.traffic.Flows {
		s.spread.prefillTokens -= d.share(f.ID) * f.MissedTokens / max(p.traffic.SpanS, 1e-9)
		share, t := d.share(f.ID)/p.traffic.SpanS, &s.tiers[f.ID.Tier()]
		if !(share*f.Requests > 0) {
			continue
		}
		for bin, count := range &f.Prompts.Counts {
			t.prompts.Counts[bin] += share * count
			s.prompts.Counts[bin] += share * count
		}
		perS := share * f.Requests
		t.perS, t.uncached, t.tokens = t.perS+perS, t.uncached+share*f.PrefillTokens, t.tokens+perS*f.answers.MeanTokens
		t.ageTokens += perS * f.answers.MeanTokens * f.answers.MeanAgeTokens
		t.lingerS += perS * f.answers.Past(quickTokens) * (deadlineS - actS) / quickTokens
		t.longShare += perS * f.answers.Beyond(quickTokens)
		promptTokens[f.ID.Tier()] += share * f.PromptTokens
	}
	for at := range s.tiers {
		t := &s.tiers[at]
		if t.perS == 0 { // as its name says, for the first requests to come
			t.uncached, t.tokens, t.lingerS = 1, quickTokens, (math.Exp2(float64(at))-1)*(deadlineS-actS)/quickTokens
			continue
		}
		t.uncached, t.ageTokens = t.uncached/max(promptTokens[at], 1e-9), t.ageTokens/t.tokens
		t.tokens, t.lingerS, t.longShare = t.tokens/t.perS, t.lingerS/t.perS, t.longShare/t.perS
	}
}

// one is the load of one request a second with such a prompt.
func (t *tier) one(promptTokens float64) load {
	prefill := t.uncached * promptTokens
	return load{requests: 1, prefillTokens: prefill, positions: prefill * (promptTokens - prefill/2), tokens: t.tokens, kvReads: t.tokens * (promptTokens + t.ageTokens)}
}

// between is the load of the requests whose prompts lie between two lengths.
func (t *tier) between(from, to int32) (total load) {
	if t.perS == 0 || to <= from {
		return total
	}
	for bin, last := lengths.Bin(uint32(from)), lengths.Bin(uint32(to)); bin <= last; bin++ {
		count := t.prompts.Counts[bin]
		if count <= 0 {
			continue
		}
		least, most := int32(lengths.Edge(bin)), int32(lengths.Edge(bin+1))
		if low, high := max(least, from), min(most, to); high > low {
			one := t.one(float64(low+high) / 2)
			total.add(&one, count*float64(high-low)/float64(most-least))
		}
	}
	return total
}

// promptWorth is the prompt length from which a request is at least so much work.
func (t *tier) promptWorth(profile *model.Profile, workS float64) int32 {
	const span = 1000
	leastS := t.one(0).workS(profile)
	return int32(min(max(span*(workS-leastS)/(t.one(span).workS(profile)-leastS), 0), never))
}

// chooseQuick keeps off the anchors, where each has anchorWorkS of room, the requests that would cost more there.
func (s *split) chooseQuick(profile *model.Profile, anchorWorkS float64) {
	for at := range s.tiers {
		t := &s.tiers[at]
		s.bounds[at] = plan.Split{QuickFrom: t.promptWorth(profile, t.lingerS*anchorWorkS), HeavyFrom: never, SoloFrom: never}
	}
}

// Of quick requests quickFast are faster than the allowed median, and of cohorts' cohortFast.
const quickFast, cohortFast = 0.9, 0.7

// cohortLongShare of a tier's answers must linger for a cohort of them to gain by lingering together.
const cohortLongShare = 0.1

// chooseFast takes lingering requests off the anchors until perS more are faster than the allowed median, those that linger
// least first. Cohorts get the shortest prompts, which stall the others least. Quick instances get the longest, which cost most on anchors.
func (s *split) chooseFast(perS float64) {
	for at := 0; at < len(s.tiers) && perS > 0; at++ {
		t, b := &s.tiers[at], &s.bounds[at]
		switch lingering := t.between(0, b.QuickFrom).requests; {
		case lingering <= 0:
		case t.longShare < cohortLongShare:
			b.QuickFrom = 0
			if left := lingering - perS/quickFast; left > 0 {
				b.QuickFrom = int32(t.prompts.Quantile(left / t.perS))
			}
			perS -= quickFast * lingering
		default:
			b.CohortBelow = min(int32(t.prompts.Quantile(min(perS/cohortFast, lingering)/t.perS)), b.QuickFrom)
			perS -= cohortFast * lingering
		}
	}
}

func (s *split) cohortShare(at estimate.Tier) float64 {
	if s.bounds[at].CohortBelow == 0 {
		return 0
	}
	return s.tiers[at].between(0, s.bounds[at].CohortBelow).requests / s.tiers[at].perS
}

// chooseHeavy takes the lingering requests that are at least workS of work each.
func (s *split) chooseHeavy(profile *model.Profile, workS float64) {
	for at := range s.tiers {
		s.bounds[at].HeavyFrom = s.tiers[at].promptWorth(profile, workS)
	}
}

// chooseSolos takes perS of the requests to fill vacancies: those that linger least, and of them the longest prompts, which then
// stall nobody. One that lingers for longer than a vacancy would last anyway, vacantS, is not worth it.
func (s *split) chooseSolos(perS, vacantS float64) {
	for at := 0; at < len(s.tiers) && perS > 0; at++ {
		if t := &s.tiers[at]; t.perS > 0 && t.lingerS < vacantS && s.bounds[at].QuickFrom > 0 {
			s.bounds[at].SoloFrom = int32(t.prompts.Quantile(max(1-perS/t.perS, 0)))
			perS -= t.perS
		}
	}
}

// lane is the traffic of one role.
type lane struct {
	load
	// lingerS sums its requests', and long counts those that linger at all.
	lingerS, long float64
}

func (s *split) lane(role plan.Role) (total lane) {
	for at := range s.tiers {
		t, b := &s.tiers[at], s.bounds[at]
		heavyFrom := min(max(b.HeavyFrom, b.CohortBelow), b.QuickFrom)
		var part load
		switch role {
		case plan.Cohort:
			part = t.between(0, b.CohortBelow)
		case plan.Open:
			part = t.between(b.CohortBelow, heavyFrom)
		case plan.Heavy:
			part = t.between(heavyFrom, b.QuickFrom)
		default:
			part = t.between(b.QuickFrom, never)
		}
		total = lane{total.plus(part, 1), total.lingerS + part.requests*t.lingerS, total.long + part.requests*t.longShare}
	}
	return total
}

// tailTokenS is a time a token that a hundredth of the answers would exceed, if the traffic were spread
// evenly over so many instances. It counts only those stalled by a single prompt, so the true tail is no faster.
func (s *split) tailTokenS(p *pool, d demand, instances float64) float64 {
	const tailShare, lengthCount = 0.01, 20
	each := s.spread.over(instances)
	uncached := each.prefillTokens / max(each.requests*s.prompts.MeanBetween(0, 1), 1e-9)
	each.prefillTokens = 0
	stepS := each.tokenS(&p.profile)
	var answers [lengthCount]float64
	for at := range answers {
		answers[at] = p.traffic.quantile(d.share, (float64(at)+0.5)/lengthCount, 2)
	}
	const steps = 64
	extraS := func(step int) float64 { return p.perTokenS * float64(step) / steps }
	return stepS + extraS(mostWithin(0, steps, func(step int) bool {
		stalled := 0.0
		for _, tokens := range answers {
			perS := s.prompts.Above(extraS(step)*tokens/p.profile.PrefillS(uncached)) / instances
			stalled += 1 - math.Exp(-perS*(tokens-1)*stepS)
		}
		return stalled > tailShare*lengthCount
	}))
}

// medianTokenS is the median time a token of answers of one length, if the traffic were spread evenly over so many
// instances. It is below the mean, since such an answer is spared the prompts that most answers never meet.
func (s *split) medianTokenS(profile *model.Profile, instances, answerTokens float64) float64 {
	each := s.spread.over(instances)
	meanS := each.tokenS(profile)
	met := each.requests * answerTokens * meanS
	rare := min(math.Ln2/met, 1)
	spared := rare * (s.prompts.MeanBetween(1-rare, 1) - s.prompts.Quantile(1-rare)) / max(s.prompts.MeanBetween(0, 1), 1)
	if rare == 1 {
		spared = 1
	}
	each.prefillTokens, each.positions = (1-spared)*each.prefillTokens, (1-spared)*each.positions
	return max(each.tokenS(profile), profile.DecodeS(1))
}
