package allocate

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// On a packed instance, an answer of a few tokens often waits for another's whole prompt, and such answers are the 99th percentile
// of the time a token. Alone on an idle instance they cost little, so a site that saves power sends them there (plan.Brief).

// briefShare is the most of a pool's closed instances that brief requests may keep busy. With more, too many would find none
// that is empty, and fall back on lanes that have no room for them.
const briefShare = 0.2

// Brief requests are faster than the median, so the Quick lane may be slower: by their share, up to mostQuickSlowing.
const mostQuickSlowing = 0.15

// chooseBrief takes the brief requests out of the sample, since no lane needs room for them, and returns their share of it.
// It returns nil if there can be none.
// With the busy instances of the lanes, they never keep more awake than spreading would.
func (s *sample) chooseBrief(p *forecast.Pool, l *Lanes, busy float64) (brief *plan.Brief, share float64) {
	wastes := s.histogram(func(r *priced) (value, weight float64) { return r.WastedAloneS(), r.load.Requests * r.BusyS })
	most := min(briefShare*(float64(p.Uncapped())-busy), p.Spread().Busy-busy)
	if wastes.Counts[0] >= most {
		return nil, 0
	}
	tokenS := p.Profile.DecodeS(1)
	if wastes.Total() > most {
		l.BriefTokens = min(l.BriefTokens, wastes.Quantile(most/wastes.Total())*histogramUnit/tokenS)
	}
	var briefPerS, allPerS float64
	brief = &plan.Brief{WorthS: float32(l.BriefTokens * tokenS)}
	*s = slices.DeleteFunc(*s, func(r priced) bool {
		covered := r.job.Home == plan.Out && brief.Covers(&r.Price)
		allPerS += r.load.Requests
		if covered {
			briefPerS += r.load.Requests
			l.BriefBusy += r.load.Requests * r.BusyS
		}
		return covered
	})
	return brief, numeric.Ratio(briefPerS, allPerS)
}
