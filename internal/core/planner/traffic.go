package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/lengths"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

const (
	// renewS is how often lengths and kinds are worked out again.
	renewS = 1.0
	// Rates are averaged over rateSamples equal requests' worth of prompts, within bounds.
	rateSamples, leastRateS, mostRateS = 4000, 3.0, 20.0
	// After a rise they are averaged over regainShare of the time since.
	regainShare = 0.5
	// burstsS is how long the unevenness of prompts is remembered.
	burstsS = 60.0
	// learnedAnswers must have ended before anything is offered.
	learnedAnswers = 30
)

// traffic learns what arrives and how long it runs.
type traffic struct {
	// SpanS is the time that the flows' Arrived sums are over, and MadeSpanS that of their Made sums.
	SpanS, MadeSpanS float64
	// RateMemoryS is how long arrivals are remembered.
	RateMemoryS float64
	// Flows are in order of ID. Bursts has one entry a class.
	Flows  []*flow
	Bursts []bursts
	// RisenForS is how much longer they are remembered less, after a rise.
	RisenForS float64
	// Ended counts answers, up to learnedAnswers, and AgeS is how long traffic has been watched.
	Ended int
	AgeS  float64
	// YoungShare of it is of kinds that are younger than a cut's deadline, and UsualYoungShare usually is.
	YoungShare, UsualYoungShare float64

	byID    []*flow
	learner estimate.Learner
	kinds   *estimate.Table
	sinceS  float64
}

// bursts follows how unevenly a class's requests come, and their prompt tokens.
type bursts struct {
	Requests, Prefill unevenness
	// Rest is Prefill without the long contexts that are likely to return. Release 0.7.0 did not send it.
	Rest unevenness
}

// unevenness follows a count second by second.
type unevenness struct {
	Mean, Variance float64
	// Count has come in the present second.
	Count float64
	// Rise sums the deviations by which it has lately been over its rate. It has come to RisingCount in RisingS of that.
	Rise, RisingCount, RisingS float64
	// CalmVariance is from before then.
	CalmVariance float64
}

// risen reports whether the count has stayed over a rate for longer than chance or a burst explains. It is a CUSUM test,
// in which no second counts for over mostDeviations. leastVariance is that of independent arrivals.
func (b *unevenness) risen(perS, leastVariance, spanS float64) bool {
	const slackDeviations, mostDeviations, sureDeviations = 1, 3, 5.5
	if b.Rise == 0 {
		b.CalmVariance, b.RisingCount, b.RisingS = b.Variance, 0, 0
	}
	deviations := numeric.Ratio(b.Count/spanS-perS, math.Sqrt(max(b.CalmVariance, leastVariance)/spanS))
	b.Rise = max(b.Rise+min(deviations, mostDeviations)-slackDeviations, 0)
	b.RisingCount, b.RisingS = b.RisingCount+b.Count, b.RisingS+spanS
	return b.Rise >= sureDeviations
}

// settle takes a rise for a new rate, and so not for a burst. Each one counted adds varianceEach, if they come independently.
func (b *unevenness) settle(varianceEach float64) {
	if b.Rise > 0 {
		b.Mean, b.Rise = b.RisingCount/b.RisingS, 0
		b.Variance = min(b.Variance, b.CalmVariance+varianceEach*b.Mean)
	}
}

func (b *unevenness) follow(spanS, memoryS float64) {
	// The mean follows within seconds, so that a change of rate is not taken for a burst.
	perS := b.Count / spanS
	b.Mean, b.Count = cmp.Or(b.Mean, perS), 0
	numeric.Approach(&b.Variance, (perS-b.Mean)*(perS-b.Mean)*spanS, spanS, memoryS)
	numeric.Approach(&b.Mean, perS, spanS, leastRateS)
}

// flow returns nil for a class that the site does not have.
func (t *traffic) flow(id report.Flow) *flow {
	if int(id) < len(t.byID) && t.byID[id] != nil {
		return t.byID[id]
	}
	if int(id.Class()) >= len(t.Bursts) {
		return nil
	}
	at, found := slices.BinarySearchFunc(t.Flows, id, func(f *flow, id report.Flow) int { return cmp.Compare(f.ID, id) })
	if !found {
		t.Flows = slices.Insert(t.Flows, at, &flow{ID: id})
		t.Flows[at].renew(t.SpanS)
	}
	t.byID = append(t.byID, make([]*flow, max(int(id)+1-len(t.byID), 0))...)
	t.byID[id] = t.Flows[at]
	return t.byID[id]
}

// lacksFlowOf reports whether asking for an answer's flow would change anything.
func (t *traffic) lacksFlowOf(answer report.Answer) bool {
	id := answer.Flow()
	return (int(id) >= len(t.byID) || t.byID[id] == nil) && int(id.Class()) < len(t.Bursts)
}

// learnKinds takes what an instance's report says of the lengths of each kind of request.
func (t *traffic) learnKinds(state *report.Instance) {
	for at := range state.Grown {
		t.learner.Grow(&state.Grown[at])
	}
	for at := range state.Finished {
		t.learner.End(&state.Finished[at].Growth)
	}
	t.Ended = min(t.Ended+len(state.Finished), learnedAnswers)
}

// learnFlows takes an instance's report, and the answers of its last. In between it can have made at most mostSteps.
func (t *traffic) learnFlows(before []report.Answer, state *report.Instance, mostSteps float64) {
	made, likelyKV := 0.0, 0.0
	for _, answer := range before {
		made -= float64(answer.Tokens())
	}
	for _, answer := range state.Running {
		made += float64(answer.Tokens())
		if f := t.flow(answer.Flow()); f != nil {
			likelyKV += f.likelyKV(answer)
		}
	}
	sequences := len(state.Running)
	for at := range state.Finished {
		sequences += state.FinishedSequences.Of(at)
		made += float64(state.FinishedSequences.Of(at)) * float64(state.Finished[at].Growth.ToTokens)
	}
	// An answer that moved here, or away, took its tokens with it.
	weight := 0.0
	if 0 <= made && made <= mostSteps*float64(sequences) {
		weight = 1
	}
	for _, answer := range before {
		if f := t.flow(answer.Flow()); f != nil {
			f.census.Was(answer.Tokens())
			f.MadeTokens -= weight * float64(answer.Tokens())
		}
	}
	for _, answer := range state.Running {
		if f := t.flow(answer.Flow()); f != nil {
			f.census.Is(answer.Tokens())
			f.MadeTokens += weight * float64(answer.Tokens())
			// Running answers may be unlike those that now arrive, so the instance's own count sets the total.
			f.HeldTokens += float64(state.KVTokens) * numeric.Ratio(f.likelyKV(answer), likelyKV)
			f.Listed++
		}
	}
	for at := range state.Finished {
		finished := &state.Finished[at]
		if f := t.flow(finished.Flow); f != nil {
			for range state.FinishedSequences.Of(at) {
				f.census.End(finished.Growth.ToTokens)
				f.MadeTokens += weight * float64(finished.Growth.ToTokens)
			}
		}
	}
}

// learnStart takes a new request, which began on an instance with that role.
func (t *traffic) learnStart(started *report.Started, context report.Context, sequences int, p *forecast.Pool, role plan.Role) {
	f := t.flow(started.Flow)
	if f == nil {
		return
	}
	cached := lastingCachedTokens(started, context)
	job := forecast.Sampled{Weight: 1, ExtraSequences: float32(sequences - 1), Job: plan.Job{
		PromptTokens: float32(started.PromptTokens), PrefillTokens: float32(started.PromptTokens - cached), Answer: started.Answer,
	}}
	job.Gathered = started.Kept && p.Gathers
	if started.Home || job.Gathered { // other routers would have sent home the turns that a tier has let move
		f.HomeTokens += float64(cached)
	}
	if started.Home {
		job.Home = role
		if context.Tied {
			f.TiedTokens += float64(cached)
		}
	}
	if job.Gathered {
		job.Home = plan.Quick
	}
	if started.NeverDowngrade {
		f.Fixed++
	}
	load := p.LoadOf(&job)
	f.Arrived.Add(&load, 1)
	f.ExtraSequences += float64(job.ExtraSequences)
	f.PromptTokens += float64(started.PromptTokens)
	f.MissedTokens += min(float64(started.MissedTokens), load.PrefillTokens)
	f.sample(job)
	if f.ID.Waits() { // plans set its rate, so a change of that is no burst
		return
	}
	b := &t.Bursts[started.Flow.Class()]
	b.Requests.Count++
	b.Prefill.Count += load.PrefillTokens
	if !started.Kept {
		b.Rest.Count += load.PrefillTokens
	}
}

// advance fades the rates. Once a second it also renews the lengths and the kinds, and reports that it has.
func (t *traffic) advance(elapsedS float64, quickTokens func() []float32) (renewed bool) {
	keep := numeric.Fade(elapsedS, cmp.Or(t.RateMemoryS, leastRateS))
	keepMade := numeric.Fade(elapsedS, leastRateS)
	t.SpanS, t.MadeSpanS = (t.SpanS+elapsedS)*keep, (t.MadeSpanS+elapsedS)*keepMade
	t.sinceS, t.AgeS = t.sinceS+elapsedS, t.AgeS+elapsedS
	if !slices.ContainsFunc(t.Flows, func(f *flow) bool { return f.Arrived.Requests > 0 }) { // an idle site has watched nothing
		t.AgeS = 0
	}
	for _, f := range t.Flows {
		f.fade(keep, keepMade)
	}
	if t.sinceS < renewS-plan.PeriodS/2 && t.kinds != nil {
		return false
	}
	t.renewKinds(quickTokens())
	for _, f := range t.Flows {
		f.age(t.sinceS)
		f.renew(t.SpanS)
	}
	t.renewRateMemory()
	t.sinceS = 0
	return true
}

// renewRateMemory keeps a small site's rates steady with a long memory, but lets go of what came before a rise.
// Too low a rate would keep too few instances awake in a cut, and offer too much.
func (t *traffic) renewRateMemory() {
	var all forecast.Load
	risen, byClass := false, t.arrivedByClass()
	for class, arrived := range byClass {
		all.Add(&arrived, 1)
		if t.sinceS < renewS/2 {
			continue
		}
		b, perS := &t.Bursts[class], arrived.Times(numeric.Ratio(1, t.SpanS))
		moreRequests := b.Requests.risen(perS.Requests, perS.Requests, t.sinceS)
		morePrefill := b.Prefill.risen(perS.PrefillTokens, 2*perS.Positions, t.sinceS)
		risen = risen || moreRequests || morePrefill
		b.Requests.follow(t.sinceS, min(t.AgeS, burstsS))
		b.Prefill.follow(t.sinceS, min(t.AgeS, burstsS))
		b.Rest.follow(t.sinceS, min(t.AgeS, burstsS))
	}
	// A few long prompts weigh as much as many short ones, so they need longer to average out.
	equalPerS := numeric.Ratio(all.PrefillTokens*all.PrefillTokens, 2*all.Positions*t.SpanS)
	t.RateMemoryS = numeric.Clamp(rateSamples/equalPerS, leastRateS, mostRateS)
	t.RisenForS = max(t.RisenForS-t.sinceS, 0)
	if risen {
		t.RisenForS = mostRateS / regainShare
		keep := min(numeric.Ratio(leastRateS, t.SpanS), 1)
		t.SpanS *= keep
		for _, f := range t.Flows {
			f.fade(keep, 1)
		}
		for class, arrived := range byClass {
			t.Bursts[class].Requests.settle(1)
			t.Bursts[class].Prefill.settle(numeric.Ratio(2*arrived.Positions, arrived.PrefillTokens))
		}
	}
	t.RateMemoryS = min(t.RateMemoryS, max(mostRateS-regainShare*t.RisenForS, leastRateS))
}

func (t *traffic) arrivedByClass() []forecast.Load {
	arrived := make([]forecast.Load, len(t.Bursts))
	for _, f := range t.Flows {
		if !f.ID.Waits() {
			arrived[f.ID.Class()].Add(&f.Arrived, 1)
		}
	}
	return arrived
}

func (t *traffic) renewKinds(quickTokens []float32) {
	for _, f := range t.Flows {
		f.kinds = lengths.Mixture{}
	}
	t.kinds = t.learner.Table(t.sinceS, quickTokens, func(kind estimate.Known) {
		f := t.flow(report.FlowFor(kind.Class, kind.Tier, kind.Waits))
		was := t.flow(report.FlowFor(kind.Class, kind.Was, kind.Waits))
		if kind.Answers == nil {
			was.lengthen(kind.PerS * t.SpanS)
		} else {
			f.kinds.Add(kind.Answers, kind.PerS)
		}
		if was != f {
			f.takeFrom(was, kind.PerS*t.SpanS)
		}
	})
	t.YoungShare = t.learner.YoungShare(forecast.DeadlineS)
	numeric.Approach(&t.UsualYoungShare, t.YoungShare, t.sinceS, burstsS)
	if t.AgeS < 2*forecast.DeadlineS { // a site that has just begun has no past to be misled by
		t.UsualYoungShare = t.YoungShare
	}
}

// describe gives every flow to an estimate, and to the pools that may serve it.
func (t *traffic) describe(e *forecast.Estimate) {
	e.TrafficAgeS = t.AgeS
	arrived := t.arrivedByClass()
	for _, p := range e.Pools {
		p.Flows = p.Flows[:0]
	}
	for _, f := range t.Flows {
		class := f.ID.Class()
		described := f.describe(t.SpanS, t.MadeSpanS)
		described.FirstPool = e.Classes[class][0]
		share := numeric.Ratio(f.Arrived.Positions, arrived[class].Positions)
		described.PrefillVariance = share * t.Bursts[class].Prefill.Variance
		described.ContextsVariance = share * max(t.Bursts[class].Prefill.Variance-t.Bursts[class].Rest.Variance, 0)
		described.RequestsVariance = t.Bursts[class].Requests.Variance * numeric.Ratio(f.Arrived.Requests, arrived[class].Requests)
		e.Flows = append(e.Flows, make([]*forecast.Flow, max(int(f.ID)+1-len(e.Flows), 0))...)
		e.Flows[f.ID] = described
		for _, id := range e.Classes[class] {
			e.Pools[id].Flows = append(e.Pools[id].Flows, described)
		}
	}
}

// clone copies what is learned, for another planner.
func (t *traffic) clone() traffic {
	c := traffic{SpanS: t.SpanS, MadeSpanS: t.MadeSpanS, RateMemoryS: t.RateMemoryS, RisenForS: t.RisenForS, Ended: t.Ended, AgeS: t.AgeS}
	c.YoungShare, c.UsualYoungShare = t.YoungShare, t.UsualYoungShare
	c.Bursts = slices.Clone(t.Bursts)
	for _, f := range t.Flows {
		c.Flows = append(c.Flows, &flow{ID: f.ID, Lives: f.Lives.Clone(), rates: f.rates})
	}
	return c
}

// forgetRates keeps the lengths, which change slowly.
func (t *traffic) forgetRates() {
	t.SpanS, t.MadeSpanS = 0, 0
	for _, f := range t.Flows {
		f.rates = rates{}
	}
}
