package planner

import (
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// overlapS is how long a pool remembers how its groups have read their prompts.
const overlapS = 30.0

// overlap has fading sums of the prompt work that a pool's groups have done, and of the time for which it held them up.
type overlap struct{ promptS, stalledS float64 }

func (o *overlap) learn(state *report.Instance) {
	o.promptS, o.stalledS = o.promptS+float64(state.PromptS), o.stalledS+float64(state.StalledS)
}

// reviseTypical gives the pool its commonest profile, with the overlap that has been seen.
func (p *pool) reviseTypical(elapsedS float64) {
	if p.commonest == nil {
		return
	}
	p.Typical, p.Overlap = p.commonest.Profile, 0
	p.Typical.PerPromptTokenMs *= p.workers.ownShare()
	if ranks := p.Typical.NamedRanks(); ranks > 1 {
		const priorS = 1 // of prompts that were read alone
		o, keep := &p.overlap, numeric.Fade(elapsedS, overlapS)
		o.promptS, o.stalledS = keep*o.promptS, keep*o.stalledS
		p.Overlap = numeric.Clamp((priorS+o.promptS)/(priorS+o.stalledS), 1, float64(ranks))
		p.Typical.PerPromptTokenMs /= p.Overlap
	}
}

func countGroups(instances []*instance) (groups, ranks int) {
	for _, i := range instances {
		if own := i.Hardware.Profile.Ranks; own > 1 {
			groups, ranks = groups+1, ranks+own
		}
	}
	return groups, ranks
}
