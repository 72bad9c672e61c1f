package planner

import (
	"math"
	"math/rand/v2"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/lengths"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/run"
)

const (
	// pacesS is how long answers' paces are remembered, and leastPaces how many it takes to know a quantile.
	pacesS, leastPaces = 20.0, 10
	// A pace is counted by how far it is over fastestShare of an empty instance's, in paceUnit of that. Most are very near it.
	fastestShare, paceUnit = 0.8, 1e-3
	// keptPrompts is how many recent prompts are drawn from, and mostMet how many are drawn for one answer.
	keptPrompts, mostMet = 2048, 16
)

// paces compares a pool's answers with plain spreading's. For each one that finishes, it draws the pace that an answer
// of that length would have had. Both come from the profile, so a bias in timing or speed moves neither against the other.
type paces struct {
	own, spread paceCounts
	// spreading is the pool's as of the last renewal, and promptsS has the prefill times of its recent requests.
	spreading forecast.Spreading
	promptsS  []float32
	oldest    int
	random    *rand.Rand
}

type paceCounts struct{ All, Long lengths.Histogram }

func (c *paces) started(p *forecast.Pool, started *report.Started) {
	cached := min(started.CachedTokens+started.MissedTokens, started.PromptTokens)
	promptS := float32(p.Profile.PrefillSpanS(float64(cached), float64(started.PromptTokens)))
	if len(c.promptsS) < keptPrompts {
		c.promptsS = append(c.promptsS, promptS)
		return
	}
	c.promptsS[c.oldest], c.oldest = promptS, (c.oldest+1)%keptPrompts
}

// finished takes an answer, whose steps took factor times what its gate said.
func (p *pool) finished(finished *report.Finished, factor float64) {
	c := &p.paces
	steps := float64(finished.Growth.ToTokens) - 1
	if steps < 1 || finished.StepS == 0 || len(c.promptsS) == 0 || len(p.Instances) == 0 || c.spreading.StepS == 0 {
		return
	}
	slowness := p.usualSlowdown(p.Instances[c.random.IntN(len(p.Instances))]) / p.Slowdown
	spreadS := slowness * (c.spreading.StepS + c.stalledS(p, steps, float64(finished.FirstTokenS))/steps)
	ownS := factor * float64(finished.StepS)
	long := finished.Growth.ToTokens > fleet.LongTokens
	switch {
	case long: // no delay in reading matters to so many tokens
		ownS = float64(finished.PerTokenS)
	case finished.Growth.ToTokens > run.EagerTokens:
		// Later tokens wait to be read, which a short answer's client sees as a slower pace. They would under spreading too.
		waitedS := numeric.Clamp(float64(finished.PerTokenS-finished.StepS), 0, run.SweepS/steps)
		ownS, spreadS = ownS+waitedS, spreadS+waitedS
	}
	c.own.add(ownS/p.Typical.DecodeS(0), long)
	c.spread.add(spreadS/p.Typical.DecodeS(0), long)
}

// stalledS draws the prompts that an answer would meet, and returns the time that they add to its steps.
func (c *paces) stalledS(p *pool, steps, firstTokenS float64) (stalledS float64) {
	stepS, perS := c.spreading.StepS, c.spreading.PromptsPerS
	budgetS := p.Profile.PrefillS(float64(p.Profile.PrefillTokensPerStep))
	// A long answer meets so many that a part of it can stand for the whole.
	share := min(mostMet/(steps*stepS*perS), 1)
	// A prompt that arrives during the step which makes its first token stalls it too.
	atS := c.random.ExpFloat64()/perS - min(firstTokenS, budgetS)
	for met := 0; atS < share*steps*stepS+stalledS && met < 2*mostMet; met++ {
		stepsLeft := steps - math.Ceil(max(atS-stalledS, 0)/stepS)
		// No gate admits a prompt that would make the answer late. That sets the tail where a tier leaves only a few, very long ones to read.
		promptS := float64(c.promptsS[c.random.IntN(len(c.promptsS))])
		if slackS := p.FirstS + (steps-stepsLeft)*(p.PerTokenS-stepS) - stalledS; promptS < slackS || !p.Gathers {
			stalledS += min(promptS, max(stepsLeft, 0)*budgetS)
		}
		atS += c.random.ExpFloat64() / perS
	}
	return min(stalledS/share, steps*budgetS)
}

func (c *paceCounts) add(pace float64, long bool) {
	value := uint32(numeric.Clamp((pace-fastestShare)/paceUnit, 0, 1/paceUnit/paceUnit))
	c.All.Add(value)
	if long {
		c.Long.Add(value)
	}
}

// renew gives the pool its quantiles.
func (c *paces) renew(p *forecast.Pool) {
	c.spreading = p.SpreadOver(float64(len(p.Instances) + p.Rest.Out))
	p.Paces, p.SpreadPaces = c.own.quantiles(p), c.spread.quantiles(p)
}

func (c *paceCounts) quantiles(p *forecast.Pool) forecast.Paces {
	const median, tail = 0.5, 0.99
	quantileS := func(h *lengths.Histogram, share float64) float64 {
		if h.Total() < leastPaces {
			return 0
		}
		return (fastestShare + paceUnit*h.Quantile(share)) * p.Typical.DecodeS(0)
	}
	paces := forecast.Paces{MedianS: quantileS(&c.All, median), LongS: quantileS(&c.Long, median), TailS: quantileS(&c.All, tail)}
	c.All.Fade(numeric.Fade(renewS, pacesS))
	c.Long.Fade(numeric.Fade(renewS, pacesS))
	return paces
}
