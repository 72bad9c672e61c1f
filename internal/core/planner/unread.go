package planner

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// takeBackUnread leaves the pool's rates as if a prompt had been only as long as what was read of it.
func (p *pool) takeBackUnread(unread *report.Unread) {
	started := &unread.Told
	prefill := float32(started.PromptTokens - min(started.CachedTokens, started.PromptTokens))
	told := forecast.Sampled{Weight: 1, Job: plan.Job{PromptTokens: float32(started.PromptTokens), PrefillTokens: prefill, Answer: started.Answer}}
	read, tokens := told, min(float32(unread.Tokens), prefill)
	read.PromptTokens, read.PrefillTokens = told.PromptTokens-tokens, prefill-tokens

	sparedS := p.AloneS(float64(prefill)) - p.AloneS(float64(read.PrefillTokens))
	if started.Kept {
		p.long.keptS -= sparedS
	} else {
		p.long.restS -= sparedS
	}
	f := p.traffic.flow(started.Flow)
	if f == nil {
		return
	}
	agoS := float64(unread.ToldMS) / 1000
	left := numeric.Fade(agoS, cmp.Or(p.traffic.RateMemoryS, leastRateS))
	lower := func(sum *float64, from, to float64) { lowerTerm(sum, left*from, left*to) }
	from, to := p.LoadOf(&told), p.LoadOf(&read)
	lower(&f.Arrived.PrefillTokens, from.PrefillTokens, to.PrefillTokens)
	lower(&f.Arrived.Positions, from.Positions, to.Positions)
	lower(&f.Arrived.StallTokens, from.StallTokens, to.StallTokens)
	lower(&f.Arrived.KVReads, from.KVReads, to.KVReads)
	lower(&f.PromptTokens, float64(told.PromptTokens), float64(read.PromptTokens))
	if !f.ID.Waits() {
		p.traffic.lowerBurst(&p.traffic.Bursts[f.ID.Class()].Prefill, from.PrefillTokens, to.PrefillTokens, agoS)
	}
	for at := range f.described.Sample {
		if job := &f.described.Sample[at].Job; job.PromptTokens == told.PromptTokens && job.PrefillTokens == prefill {
			job.PromptTokens, job.PrefillTokens = read.PromptTokens, read.PrefillTokens
			break
		}
	}
}

// lowerBurst corrects something that was counted agoS before.
func (t *traffic) lowerBurst(b *unevenness, from, to, agoS float64) {
	if agoS < t.sinceS+plan.PeriodS && b.Count >= from {
		b.Count -= from - to
		return
	}
	weight := func(memoryS float64) float64 {
		return (1 - numeric.Fade(renewS, memoryS)) * numeric.Fade(agoS, memoryS)
	}
	lowerTerm(&b.Variance, weight(burstsS)*from*from, weight(burstsS)*to*to)
	lowerTerm(&b.Mean, weight(leastRateS)*from, weight(leastRateS)*to)
}

// lowerTerm changes one term of a sum. Another leader may have had the first report, so the sum stays at least the new term.
func lowerTerm(sum *float64, from, to float64) { *sum = max(*sum-from+to, min(*sum, to)) }
