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
}

// learnLongPrompts takes any instance's report. Keepers' prompts count too, since the next to come may find every keeper reading.
func (p *pool) learnLongPrompts(state *report.Instance) {
	for at := range state.Started {
		started, sumS := &state.Started[at], &p.long.restS
		if started.Kept {
			sumS = &p.long.keptS
		}
		*sumS += p.AloneS(float64(started.PromptTokens - min(started.CachedTokens, started.PromptTokens)))
	}
}

// followLongPrompts averages over a hold's length, since such prompts are few. It soon forgets a site's start, when no cache had anything.
func (p *pool) followLongPrompts(elapsedS float64) {
	// What is left says little of the whole once mostMoved of it has gone.
	const mostMoved = 0.9
	memoryS := numeric.Clamp(p.traffic.AgeS/2, leastRateS, forecast.HeldForS)
	p.LongWindowS = 2 * memoryS
	if elapsedS == 0 {
		return
	}
	numeric.Approach(&p.LongContexts, p.long.keptS/elapsedS, elapsedS, memoryS)
	numeric.Approach(&p.LongPrompts, p.long.restS/elapsedS/(1-min(p.long.movedShare, mostMoved)), elapsedS, memoryS)
	p.long.keptS, p.long.restS = 0, 0
}
