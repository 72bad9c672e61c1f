package plan

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
)

// A cut can shed only the instances that empty by its deadline. So every way of serving a request has a
// price, which is what it adds to the time that instances are stuck past the deadline:
//
//	Quick   on a lightly loaded instance: how long it runs past the deadline
//	Cohort  in a group that starts together: its share of how long the group's last answer does
//	Open    on a packed instance, which is always stuck: its share of that instance's room
//
// A request takes the cheapest. Routers choose by this rule, and the planner sizes each lane by the same one.

// Job is the size of a request, as far as it is known before it runs.
type Job struct {
	// PrefillTokens are the PromptTokens that the engine has not cached.
	PromptTokens, PrefillTokens float32
	Answer                      estimate.Means
	// Brisk is set if it can wait, and nearly all of its kind end by a cut's deadline. It goes to the Batch lane, if there is one.
	Brisk bool
}

// Lanes are the terms on which a pool's requests are priced.
type Lanes struct {
	_ struct{} `cbor:",toarray"`

	// TokenS is the time a token on a lightly loaded instance.
	TokenS float32
	// Each token of an answer adds PerTokenS to a step, and PerKVTokenS for each token that it holds. A prompt's adds PerPromptTokenS.
	PerTokenS, PerKVTokenS, PerPromptTokenS float32
	// RoomS is the work that a packed instance has to give each second.
	RoomS float32
	// CohortS is how much slower than TokenS the members of a cohort may make each other. 0 is no cohorts.
	CohortS float32
	// FastWorthS is taken off the price of the fast lanes, so that enough requests use them to keep the median fast.
	FastWorthS float32
	// A packed request goes to the Heavy lane if it is HeavyFromS of work. Any request does whose prefill takes StallFromS.
	HeavyFromS, StallFromS float32
	// A request first tries to be alone on a vacant instance if its SoloPrice is under SoloBelow. The instance waited VacancyS for it.
	SoloBelow, VacancyS float32
}

// Price is what a request costs, in seconds of an instance.
type Price struct {
	// BusyS is how long it would keep an instance busy alone, and WorkS what it adds to others' steps, of which PrefillS is its prompt.
	BusyS, WorkS, PrefillS float64
	// FastS is its price in Fast, the better of the two fast lanes, and PackedS on a packed instance.
	Fast           Role
	FastS, PackedS float64
	quickS, blur   float64
}

const (
	// CohortWindowS is the least time over which a cohort is collected. Any shorter, and one plan's delay changes its size too much.
	CohortWindowS = 1.5
	// CohortPrefillWeight is how many times more a cohort's prompts count, since its shortest answer waits for them all.
	CohortPrefillWeight = 2
	// A cohort keeps no instance busy for its own sake, so it must cost under cohortShare of the Quick lane to be worth it.
	cohortShare = 0.5
)

// Price prices a request. blur is a factor near 1, drawn at random, so that a bound can split equal requests in any proportion.
func (l *Lanes) Price(job *Job, blur float64) (p Price) {
	answer := &job.Answer
	tokens, tokenS := float64(answer.Tokens), float64(l.TokenS)
	p.PrefillS = float64(job.PrefillTokens * l.PerPromptTokenS)
	p.WorkS = blur * (p.PrefillS + tokens*float64(l.PerTokenS+l.PerKVTokenS*(job.PromptTokens+answer.AgeTokens)))
	p.BusyS, p.blur = p.PrefillS+tokens*tokenS, blur
	p.quickS = blur * float64(answer.PastTokens) * tokenS
	p.Fast, p.FastS, p.PackedS = Quick, p.quickS, p.WorkS/float64(l.RoomS)

	size := float64(l.CohortS) * tokens / (p.WorkS + CohortPrefillWeight*p.PrefillS)
	if lingering := size * float64(answer.PastShare); lingering > 1 {
		// The last of n answers with exponential tails ends about ln(1+n) mean tails past the deadline.
		lastS := p.quickS / float64(answer.PastShare) * math.Log1p(lingering)
		// Cohorts of mixed kinds cost more than that, so they serve only to keep the median fast.
		if cohortS := max((lastS+CohortWindowS)/size, p.PackedS*1.1); cohortS < cohortShare*p.quickS {
			p.Fast, p.FastS = Cohort, cohortS
		}
	}
	return p
}

// Lane is the role of the instances that take a request, unless it finds a vacant one.
func (l *Lanes) Lane(p *Price) Role {
	switch {
	case p.PrefillS >= float64(l.StallFromS):
		return Heavy
	case p.FastS-float64(l.FastWorthS) <= p.PackedS:
		return p.Fast
	case p.WorkS >= float64(l.HeavyFromS):
		return Heavy
	default:
		return Open
	}
}

// On is a request's price on an instance with a role, whatever its own lane.
func (l *Lanes) On(p *Price, role Role) float64 {
	switch role {
	case Open, Heavy:
		return p.PackedS + float64(l.FastWorthS)
	case p.Fast:
		return p.FastS
	default:
		return p.quickS
	}
}

// SoloPrice is what a request costs alone, beyond its price in its lane, for each second of an instance that it takes up.
// The cheapest keep as many instances busy as spreading would.
func (l *Lanes) SoloPrice(p *Price) float64 {
	laneS := min(p.FastS, l.On(p, Open))
	return (p.quickS - laneS + p.blur*float64(l.VacancyS)) / (p.BusyS + float64(l.VacancyS))
}

// Brief says which requests of a packed pool run alone, on instances that are otherwise closed. A request with a long prompt and a
// short answer takes less of an instance's time that way, and no other prompt stalls its few tokens.
type Brief struct {
	// WorthS is how much more of an instance's time a request may take alone than packed.
	WorthS float32
}

// Covers reports whether a request is brief.
func (b *Brief) Covers(p *Price) bool {
	return b != nil && p.WastedAloneS() < float64(b.WorthS)
}

// WastedAloneS is how much more of an instance's time a request takes alone than packed.
func (p *Price) WastedAloneS() float64 { return p.LifeS() - p.PackedS }

// Lasting says which of the Open lane's requests go to the Heavy lane, so that the Open instances empty sooner in a long cut.
type Lasting struct {
	// FromS is the least LifeS of those.
	FromS float32
}

// Covers reports whether a request is one of them.
func (l *Lasting) Covers(p *Price) bool {
	return l != nil && p.LifeS() >= float64(l.FromS)
}

// LifeS is BusyS, blurred.
func (p *Price) LifeS() float64 { return p.blur * p.BusyS }

// Blur turns a number from 0 to 1 into a factor for Price.
func Blur(draw float64) float64 {
	const width = 0.125 // that of a bin in the planner's histograms
	return 1 + width*(draw-0.5)
}
