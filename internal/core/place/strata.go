package place

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A data-parallel group in the Quick lane runs dozens of answers, and one that outlasts a cut's deadline keeps all of its ranks awake.
// Spread evenly, a few such answers hold up a quarter of the lane. So the lane's groups are taken in order, and each gets an equal part
// of the work, from the requests that are least likely to outlast the deadline to those that are most. See journal/separate-prefill.md.

const (
	// Each of riskClasses is for twice the risk of the one before.
	riskClasses = 14
	// A router weighs about its last strataRequests for the lane.
	strataRequests = 2000
	// A request chooses among strataWindow of the lane's groups around its place.
	strataWindow = 0.1
)

// strata has a fading sum of the Quick lane's work in each class of risk, the safest first.
type strata [riskClasses]float64

// place counts a request, and returns the share of the lane's work that comes before it. draw, from 0 to 1, orders it within its class.
func (s *strata) place(job *plan.Job, draw float64) float64 {
	class := int(numeric.Clamp(riskClasses+math.Log2(float64(job.Answer.PastShare)), 0, riskClasses-1))
	s[class] += float64(job.Answer.Tokens) + 1
	var before, all float64
	for at := range s {
		if at == class {
			before = all + draw*s[at]
		}
		all += s[at]
		s[at] *= 1 - 1.0/strataRequests
	}
	return before / all
}

// fromStratum draws a group of the Quick lane that gets requests of the same risk. It returns nil in any other lane or pool.
func (s *Search) fromStratum(nowS float64, l *lanes, role plan.Role) *instance {
	lane := l.byRole[plan.Quick]
	if role != plan.Quick || s.pool.instances[lane[0]].spec.Profile.Ranks <= 1 {
		return nil
	}
	width := min(max(int(strataWindow*float64(len(lane))), 2), len(lane))
	from := int(s.pool.strata.place(&s.job, s.placer.random.Float64())*float64(len(lane))) - width/2
	from = min(max(from, 0), len(lane)-width)
	return s.betterOfTwo(nowS, lane[from:from+width])
}
