package planner

import (
	"github.com/ebbgate/ebbgate/internal/core/model"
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

// applied is a profile with the overlap that has been seen.
func (o *overlap) applied(profile model.Profile, elapsedS float64) model.Profile {
	keep := numeric.Fade(elapsedS, overlapS)
	o.promptS, o.stalledS = keep*o.promptS, keep*o.stalledS
	if profile.NamedRanks() == 1 {
		return profile
	}
	const priorS = 1 // of prompts that were read alone
	return profile.Overlapped(numeric.Clamp((priorS+o.promptS)/(priorS+o.stalledS), 1, float64(profile.Ranks)))
}

func (p *pool) countGroups() (groups, ranks int) {
	for _, i := range p.all {
		if own := i.Hardware.Profile.Ranks; own > 1 {
			groups, ranks = groups+1, ranks+own
		}
	}
	return groups, ranks
}
