package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/lengths"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

const (
	// Rates are averaged over rateSamples equal requests' worth of prompts, within bounds.
	rateSamples, leastRateS, mostRateS = 4000, 3.0, 20.0
	// A flow's lengths are remembered for livesS, or for livesAnswers at each length.
	livesS, livesAnswers = 300.0, 4000
	// burstsS is how long the unevenness of prompts is remembered.
	burstsS = 60.0
	// learnedAnswers must have ended before anything is offered.
	learnedAnswers = 30
)

// flow is the traffic of one class and tier.
type flow struct {
	ID    report.Flow
	Lives lengths.LifeTable
	// Fading sums over traffic.SpanS.
	Prompts                                                  lengths.Histogram
	Requests, PromptTokens, PrefillTokens, Positions, Stalls float64
	// ReturningTokens are cached only because conversations come home.
	ReturningTokens float64
	// MissedTokens are prefilled only because conversations do not.
	MissedTokens float64

	// For DoubtedS more, DoubtedShare of its answers are taken to outlast the deadline.
	DoubtedShare, DoubtedS float64

	census lengths.Census
	// running is the distribution of the answers that it has, and answers that of those to come. They differ once a kind has changed its tier.
	running, answers *lengths.Survival
	kinds            lengths.Mixture
	// backlogs has, for each bin of an answer's age, the square of its expected tokens to go.
	backlogs [lengths.BinCount]float32
}

// bursts follows how unevenly a class's prompt tokens come, second by second.
type bursts struct {
	Mean, Variance float64
	tokens         float64
}

// traffic is the estimator of what arrives and how long it runs.
type traffic struct {
	SpanS float64
	// Flows are in order of ID.
	Flows  []*flow
	Bursts []bursts
	// Ended counts answers, up to learnedAnswers, and AgeS is how long traffic has been watched.
	Ended int
	AgeS  float64

	byID        []*flow
	learner     estimate.Learner
	kinds       *estimate.Table
	sinceS      float64
	rateMemoryS float64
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
		t.Flows[at].refresh(t.SpanS)
	}
	t.byID = append(t.byID, make([]*flow, max(int(id)+1-len(t.byID), 0))...)
	t.byID[id] = t.Flows[at]
	return t.byID[id]
}

// learn takes an instance's report, and the answers of its last. A prompt stalls young answers from stallTokens on.
func (t *traffic) learn(before []report.Answer, state *report.Instance, stallTokens float64) {
	for _, answer := range before {
		if f := t.flow(answer.Flow()); f != nil {
			f.census.Was(answer.Tokens())
		}
	}
	for _, answer := range state.Running {
		if f := t.flow(answer.Flow()); f != nil {
			f.census.Is(answer.Tokens())
		}
	}
	for at := range state.Grown {
		t.learner.Grow(&state.Grown[at])
	}
	for at := range state.Finished {
		finished := &state.Finished[at]
		if f := t.flow(finished.Flow); f != nil {
			f.census.End(finished.Growth.ToTokens)
			t.learner.End(&finished.Growth)
			t.Ended = min(t.Ended+1, learnedAnswers)
		}
	}
	for _, started := range state.Started {
		f := t.flow(started.Flow)
		if f == nil {
			continue
		}
		prompt := float64(started.PromptTokens)
		prefill := prompt - min(float64(started.CachedTokens), prompt)
		f.Prompts.Add(started.PromptTokens)
		f.Requests, f.PromptTokens, f.PrefillTokens = f.Requests+1, f.PromptTokens+prompt, f.PrefillTokens+prefill
		f.Positions, f.Stalls = f.Positions+prefill*(prompt-prefill/2), f.Stalls+max(prefill-stallTokens, 0)
		f.MissedTokens += min(float64(started.MissedTokens), prefill)
		if started.Home {
			f.ReturningTokens += prompt - prefill
		}
		t.Bursts[started.Flow.Class()].tokens += prefill
	}
}

func (t *traffic) learned() bool { return t.Ended >= learnedAnswers }

// advance fades the rates. Once a second it also refreshes the lengths and the kinds, and reports that it has.
func (t *traffic) advance(elapsedS float64, quickTokens func() []float32) (refreshed bool) {
	keep := fade(elapsedS, cmp.Or(t.rateMemoryS, leastRateS))
	t.SpanS, t.sinceS, t.AgeS = (t.SpanS+elapsedS)*keep, t.sinceS+elapsedS, t.AgeS+elapsedS
	if !slices.ContainsFunc(t.Flows, func(f *flow) bool { return f.Requests > 0 }) { // an idle site has watched nothing
		t.AgeS = 0
	}
	for _, f := range t.Flows {
		f.Prompts.Fade(keep)
		for _, sum := range f.sums() {
			*sum *= keep
		}
	}
	if t.sinceS < outlookPeriodS-1e-3 && t.kinds != nil {
		return false
	}
	for _, f := range t.Flows {
		f.kinds = lengths.Mixture{}
	}
	t.kinds = t.learner.Table(t.sinceS, quickTokens(), func(kind estimate.Known) {
		f := t.flow(report.FlowOf(kind.Class, kind.Tier))
		was := t.flow(report.FlowOf(kind.Class, kind.Was))
		if kind.Answers == nil {
			was.doubt(kind.PerS * t.SpanS)
		} else {
			f.kinds.Add(kind.Answers, kind.PerS)
		}
		if was != f {
			f.takeFrom(was, kind.PerS*t.SpanS)
		}
	})
	var tokens, squares float64
	for _, f := range t.Flows {
		if f.DoubtedS -= t.sinceS; f.DoubtedS <= 0 {
			f.DoubtedShare, f.DoubtedS = 0, 0
		}
		f.Lives.Take(&f.census)
		f.refresh(t.SpanS)
		f.Lives.Fade(fade(t.sinceS, livesS), livesAnswers)
		tokens, squares = tokens+f.PrefillTokens, squares+2*f.Positions
	}
	t.rateMemoryS = memoryFor(rateSamples, tokens*tokens/max(squares*t.SpanS, 1), leastRateS, mostRateS)
	for class := range t.Bursts {
		t.Bursts[class].follow(t.sinceS, min(t.AgeS, burstsS))
	}
	t.sinceS = 0
	return true
}

func (b *bursts) follow(spanS, memoryS float64) {
	if spanS < outlookPeriodS/2 {
		return
	}
	// The mean follows within seconds, so that a change of rate is not taken for a burst.
	perS := b.tokens / spanS
	miss := perS - cmp.Or(b.Mean, perS)
	approach(&b.Variance, miss*miss*spanS, spanS, memoryS)
	b.Mean = cmp.Or(b.Mean, perS)
	approach(&b.Mean, perS, spanS, leastRateS)
	b.tokens = 0
}

func (f *flow) sums() [7]*float64 {
	return [...]*float64{&f.Requests, &f.PromptTokens, &f.PrefillTokens, &f.Positions, &f.Stalls, &f.ReturningTokens, &f.MissedTokens}
}

// doubtS is how long it takes for a flow to learn the lengths of answers that turned out longer than their kind's.
const doubtS = 3 * deadlineS

// doubt is told that a kind with so many of the flow's recent requests has turned longer. Its answers are still running here.
func (f *flow) doubt(requests float64) {
	const overRepresented = 3 // among running answers, since they do not end
	share := min(overRepresented*requests/max(f.Requests, 1e-9), 1)
	f.DoubtedShare, f.DoubtedS = max(f.DoubtedShare, share), doubtS
	f.Lives.Fade(1-0.9*share, livesAnswers)
}

// takeFrom moves the recent requests of a kind that has changed its tier, so that lanes need not wait for rates to follow.
func (f *flow) takeFrom(other *flow, requests float64) {
	share := min(requests/max(other.Requests, 1e-9), 1)
	for at, sum := range other.sums() {
		*f.sums()[at] += share * *sum
		*sum *= 1 - share
	}
	for bin, count := range other.Prompts.Counts {
		f.Prompts.Counts[bin] += share * count
	}
	other.Prompts.Fade(1 - share)
}

func (f *flow) refresh(spanS float64) {
	// Its kinds speak for its running answers only until it has evidence of its own, and for new ones if they are most of them.
	f.answers = f.kinds.Survival()
	if f.running = f.Lives.Survival(f.answers); f.answers == nil || 2*f.kinds.Weight*spanS < f.Requests {
		f.answers = f.running
	}
	for bin := range f.backlogs {
		tokens := lengths.Edge(bin)
		toGo := max(f.running.Past(tokens)/max(f.running.Beyond(tokens), 1e-30), tokens*1e-3)
		f.backlogs[bin] = float32(1 + toGo*toGo)
	}
}

// demand is the share of each flow's requests that a pool gets.
type demand []float64

func (d demand) times(factor float64) demand {
	d = slices.Clone(d)
	for class := range d {
		d[class] *= factor
	}
	return d
}

func (d demand) share(f report.Flow) float64 {
	return d[int(f.Class())*estimate.TierCount+int(f.Tier())]
}

// load is what a demand brings while its answers have had the time to make withinTokens, which may be infinite.
func (t *traffic) load(d demand, withinTokens float64) (total load) {
	perS := 1 / t.SpanS
	for _, f := range t.Flows {
		if share := d.share(f.ID); share > 0 && f.Requests > 0 {
			tokens := f.Requests * min(f.answers.Lived(withinTokens), f.answers.MeanTokens)
			heldTokens := f.PromptTokens/f.Requests + min(f.answers.MeanAgeTokens, withinTokens/2)
			total.add(&load{perS * f.Requests, perS * f.PrefillTokens, perS * f.Positions, perS * f.Stalls, perS * tokens, perS * (tokens * heldTokens)}, share)
		}
	}
	return total
}

func (t *traffic) settled(d demand) load { return t.load(d, math.Inf(1)) }

// burstTokens is the standard deviation of a demand's prompt tokens in one second.
func (t *traffic) burstTokens(d demand) float64 {
	variance := 0.0
	shares := make([]ratio, len(t.Bursts))
	for _, f := range t.Flows {
		shares[f.ID.Class()].add(d.share(f.ID)*f.PrefillTokens, f.PrefillTokens)
	}
	for class := range shares {
		variance += shares[class].value() * t.Bursts[class].Variance
	}
	return math.Sqrt(variance)
}

// clumping is how many times more unevenly a demand comes than if its requests were independent.
func (t *traffic) clumping(d demand) float64 {
	return max(t.burstTokens(d)/math.Sqrt(max(2*t.settled(d).positions, 1)), 1)
}

// returningTokens is how many prompt tokens a second are cached only because conversations come home.
func (t *traffic) returningTokens(d demand) (perS float64) {
	for _, f := range t.Flows {
		perS += d.share(f.ID) * f.ReturningTokens / max(t.SpanS, 1e-9)
	}
	return perS
}

// meanAgeTokens is the mean length so far of a demand's running answers.
func (t *traffic) meanAgeTokens(d demand) float64 {
	var age ratio
	for _, f := range t.Flows {
		tokens := d.share(f.ID) * f.Requests * f.answers.MeanTokens
		age.add(tokens*f.answers.MeanAgeTokens, tokens)
	}
	return age.value()
}

// quantile is the length that a share of answers do not exceed, of those over leastTokens in the given part of each flow.
func (t *traffic) quantile(part func(report.Flow) float64, share, leastTokens float64) float64 {
	type weighted struct {
		requests float64
		answers  *lengths.Survival
	}
	parts := make([]weighted, 0, 64)
	for _, f := range t.Flows {
		if requests := part(f.ID) * f.Requests; requests != 0 {
			parts = append(parts, weighted{requests, f.answers})
		}
	}
	beyond := func(tokens float64) (answers float64) {
		for _, each := range parts {
			answers += each.requests * each.answers.Beyond(tokens)
		}
		return answers
	}
	wanted := (1 - share) * beyond(leastTokens)
	bin := mostWithin(0, lengths.BinCount-1, func(bin int) bool { return beyond(lengths.Edge(bin)) > wanted })
	above, below := beyond(lengths.Edge(bin)), beyond(lengths.Edge(bin+1))
	return lengths.Within(bin, min(max((above-wanted)/max(above-below, 1e-30), 0), 1))
}

// clone copies what is learned, for another planner.
func (t *traffic) clone() traffic {
	c := traffic{SpanS: t.SpanS, Bursts: slices.Clone(t.Bursts), Ended: t.Ended, AgeS: t.AgeS}
	for _, f := range t.Flows {
		copied := *f
		copied.Lives, copied.census = f.Lives.Clone(), lengths.Census{}
		c.Flows = append(c.Flows, &copied)
	}
	return c
}

// forgetRates keeps the lengths, which change slowly.
func (t *traffic) forgetRates() {
	t.SpanS = 0
	for _, f := range t.Flows {
		*f = flow{ID: f.ID, Lives: f.Lives, running: f.running, answers: f.answers, backlogs: f.backlogs}
	}
}
