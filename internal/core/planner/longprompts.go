package planner

import (
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// longPrompts has the time for which a pool's prompts have had an instance to themselves since the last plan.
type longPrompts struct {
	keptS, restS float64
	// That plan took movedShare of the rest from the pool. It is negative for a pool that gains work.
	movedShare float64
	// contexts and prompts are the recent means of which the pool's LongContexts and LongPrompts are the peaks.
	contexts, prompts float64
	// contextsNow is the mean of the last few seconds.
	contextsNow float64
}

// learnLongPrompts takes any instance's report.
func (p *pool) learnLongPrompts(state *report.Instance) {
	for at := range state.Started {
		started, sumS := &state.Started[at], &p.long.restS
		if started.Kept {
			sumS = &p.long.keptS
		}
		*sumS += p.AloneS(float64(started.PromptTokens - lastingCachedTokens(started, state.StartedContexts.Of(at))))
	}
}

// followLongPrompts averages over a hold's length, since such prompts are few. It soon forgets a site's start, when no cache had anything.
// Conversations come and go, so the next hold may be as busy as the busiest of the last few, and that is the one that the forecast gets.
func (p *pool) followLongPrompts(elapsedS float64) {
	// What is left says little of the whole once mostMoved of it has gone.
	const mostMoved = 0.9
	// A busy spell fades over busiestS. It counts for at most mostPeak times the present mean, so that one huge prompt is soon forgotten.
	const busiestS, mostPeak = 600.0, 2
	l := &p.long
	p.LongWindowS = numeric.Clamp(p.traffic.AgeS, 2*leastRateS, forecast.HeldForS)
	if elapsedS == 0 {
		return
	}
	numeric.Approach(&l.contexts, l.keptS/elapsedS, elapsedS, p.LongWindowS/2)
	numeric.Approach(&l.prompts, l.restS/elapsedS/(1-min(l.movedShare, mostMoved)), elapsedS, p.LongWindowS/2)
	p.followHerds(elapsedS)
	l.keptS, l.restS = 0, 0
	kept := numeric.Fade(elapsedS, busiestS)
	if p.traffic.AgeS < forecast.HeldForS {
		kept = 0
	}
	p.LongContexts = numeric.Clamp(kept*p.LongContexts, l.contexts, mostPeak*l.contexts)
	p.LongPrompts = numeric.Clamp(kept*p.LongPrompts, l.prompts, mostPeak*l.prompts)
}

// followHerds remembers the most that long contexts have lately risen over their mean. Agents that start together will do so again,
// but a herd that more than doubled them is no measure of the next.
func (p *pool) followHerds(elapsedS float64) {
	const herdS, rememberedS = 3.0, 1200.0
	l := &p.long
	numeric.Approach(&l.contextsNow, l.keptS/elapsedS, elapsedS, herdS)
	if !p.Gathers || p.traffic.AgeS < forecast.HeldForS {
		return
	}
	p.Herd = min(max(numeric.Fade(elapsedS, rememberedS)*p.Herd, l.contextsNow-l.contexts), l.contexts)
}
