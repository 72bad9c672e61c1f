package planner

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/lengths"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

const (
	// A flow's lengths are remembered for livesS, or for livesAnswers at each length.
	livesS, livesAnswers = 300.0, 4000
	// Its rate counts as 0 once it has faded to forgottenRequests.
	forgottenRequests = 1e-6
	// Its sample has up to sampleSize requests from about the last sampleS.
	sampleSize, sampleS = 64, 8.0
	// briskWeight is what a brisk answer counts for in an instance's backlog.
	briskWeight = 1e-3
	// relearnS is how long it takes to learn the lengths of answers that turned out longer than their kind's.
	relearnS = 3 * forecast.DeadlineS
)

// flow is the traffic of one class and tier.
type flow struct {
	ID    report.Flow
	Lives lengths.LifeTable
	rates

	census lengths.Census
	kinds  lengths.Mixture
	// heir is the flow that its last kind left for, or nil.
	heir *flow
	// backlogs has, for each bin of an answer's age, the square of its expected tokens to go, and toGo those tokens.
	backlogs, toGo [lengths.BinCount]float32
	// The next request to be sampled replaces the one at oldest. skipped have passed since the last.
	oldest, skipped int
	described       forecast.Flow
}

// rates are a flow's fading sums.
type rates struct {
	// Arrived has its requests and their prompts.
	Arrived                                            forecast.Load
	PromptTokens, HomeTokens, TiedTokens, MissedTokens float64
	// Fixed of those requests may not leave their first pool.
	Fixed float64
	// Demand is what routers last reported of a flow that can wait.
	Demand forecast.Demand
	// ExtraSequences counts their choices beyond the first.
	ExtraSequences float64
	// MadeTokens are those that its answers have made. Reports have listed Listed of its answers, which held HeldTokens of KV memory.
	MadeTokens, Listed, HeldTokens float64
	// For LengthenedS more, LengthenedShare of its answers are taken to outlast the deadline.
	LengthenedShare, LengthenedS float64
	Departures                   departures
}

func (r *rates) sequences() float64 { return r.Arrived.Requests + r.ExtraSequences }

// likelyKV is what an answer would hold if its prompt were like those that now arrive.
func (f *flow) likelyKV(answer report.Answer) float64 {
	return numeric.Ratio(f.PromptTokens, f.sequences()) + float64(answer.Tokens())
}

func (f *flow) fade(keep, keepMade float64) {
	if f.Arrived.Requests < forgottenRequests {
		keep = 0
	}
	if math.Abs(f.MadeTokens)+f.Listed < forgottenRequests { // ratios of what has faded to almost nothing are not numbers
		keepMade = 0
	}
	f.Arrived = f.Arrived.Times(keep)
	f.Fixed *= keep
	f.Departures.fade(keep)
	f.ExtraSequences *= keep
	f.PromptTokens *= keep
	f.HomeTokens *= keep
	f.TiedTokens *= keep
	f.MissedTokens *= keep
	f.MadeTokens *= keepMade
	f.Listed *= keepMade
	f.HeldTokens *= keepMade
}

// sample keeps as many requests as fill the sample in sampleS.
func (f *flow) sample(job forecast.Sampled) {
	kept := &f.described.Sample
	f.skipped++
	job.Weight, job.Brisk = float32(f.skipped), f.ID.Brisk()
	switch {
	case len(*kept) < sampleSize:
		*kept = append(*kept, job)
	case float64(f.skipped) >= f.described.Arriving.Requests*sampleS/sampleSize:
		(*kept)[f.oldest], f.oldest = job, (f.oldest+1)%sampleSize
	default:
		return
	}
	f.skipped = 0
}

// lengthen is told that a kind with so many of the flow's recent requests has turned longer. Its answers are still running here.
func (f *flow) lengthen(requests float64) {
	const overRepresented = 3 // among running answers, since they do not end
	share := min(overRepresented*numeric.Ratio(requests, f.Arrived.Requests), 1)
	f.LengthenedShare, f.LengthenedS = max(f.LengthenedShare, share), relearnS
	f.Lives.Fade(1/(1+overRepresented*overRepresented*share), livesAnswers)
}

// takeFrom moves the recent requests of a kind that has changed its tier, so that forecasts need not wait for rates to follow.
func (f *flow) takeFrom(other *flow, requests float64) {
	share := min(numeric.Ratio(requests, other.Arrived.Requests), 1)
	f.Arrived.Add(&other.Arrived, share)
	f.Fixed += share * other.Fixed
	f.ExtraSequences += share * other.ExtraSequences
	f.PromptTokens += share * other.PromptTokens
	f.HomeTokens += share * other.HomeTokens
	f.TiedTokens += share * other.TiedTokens
	f.MissedTokens += share * other.MissedTokens
	other.fade(1-share, 1)
	f.heir = nil
	if other.ID.Tier() != estimate.StrangerTier { // the next stranger may be nothing like this one
		other.heir = f
	}
}

// age takes in what the census has counted over elapsedS.
func (f *flow) age(elapsedS float64) {
	f.LengthenedS = max(f.LengthenedS-elapsedS, 0)
	if f.LengthenedS == 0 {
		f.LengthenedShare = 0
	}
	f.Lives.Fade(numeric.Fade(elapsedS, livesS), livesAnswers)
	f.Lives.Take(&f.census)
	// An old request still speaks for a flow that has had no newer ones.
	const leastWeight = 1e-6
	keep := float32(numeric.Fade(elapsedS, sampleS))
	for at := range f.described.Sample {
		f.described.Sample[at].Weight = max(keep*f.described.Sample[at].Weight, leastWeight)
	}
}

// renew works out the flow's lengths.
// Its kinds speak for its running answers only until it has evidence of its own, and for new ones if they are most of them.
// Kinds that have left still speak for the answers that they left behind, whose own evidence ends at the oldest of them.
func (f *flow) renew(spanS float64) {
	d := &f.described
	d.Coming = f.kinds.Survival()
	prior := d.Coming
	if prior == nil && f.heir != nil {
		prior = f.heir.described.Running
	}
	d.Running = f.Lives.Survival(prior)
	if d.Coming == nil || 2*f.kinds.Weight*spanS < f.sequences() {
		d.Coming = d.Running
	}
	for bin := range f.backlogs {
		tokens := lengths.Edge(bin)
		toGo := numeric.Ratio(d.Running.Past(tokens), d.Running.Beyond(tokens))
		f.backlogs[bin], f.toGo[bin] = float32(1+toGo*toGo), float32(toGo)
		if f.ID.Brisk() { // a batch of them ends sooner than one answer that may be long
			f.backlogs[bin] *= briskWeight
		}
	}
}

func (f *flow) describe(spanS, madeSpanS float64) *forecast.Flow {
	d, perS := &f.described, numeric.Ratio(1, spanS)
	d.ID, d.Demand = f.ID, f.Demand
	d.LengthenedShare = f.LengthenedShare
	d.FixedShare = numeric.Ratio(f.Fixed, f.Arrived.Requests)
	d.ExtraSequences = perS * f.ExtraSequences
	d.Arriving, d.PromptTokens = f.Arrived.Times(perS), perS*f.PromptTokens
	d.HomeTokens, d.TiedTokens, d.MissedTokens = perS*f.HomeTokens, perS*f.TiedTokens, perS*f.MissedTokens
	d.Arriving.Tokens = numeric.Ratio(max(f.MadeTokens, 0), madeSpanS)
	d.Arriving.KVReads = d.Arriving.Tokens * numeric.Ratio(f.HeldTokens, f.Listed)
	return d
}

// seed gives a flow that was taken over from another leader a request like its mean one, until real ones come.
func (f *flow) seed(quickTokens float64) {
	d, like := &f.described, forecast.Requests{Load: f.Arrived, PromptTokens: f.PromptTokens}
	if f.ID.Waits() { // none may have started for hours
		like = f.Demand.Arriving
		like.Add(&f.Demand.Backlog.Load, 1)
		like.PromptTokens += f.Demand.Backlog.PromptTokens
	}
	job := plan.Job{
		PromptTokens:  float32(numeric.Ratio(like.PromptTokens, like.Requests)),
		PrefillTokens: float32(numeric.Ratio(like.PrefillTokens, like.Requests)),
		Answer:        estimate.MeansOf(d.Coming, quickTokens), Brisk: f.ID.Brisk(),
	}
	d.Sample = append(d.Sample, forecast.Sampled{Job: job, Weight: 1})
}
