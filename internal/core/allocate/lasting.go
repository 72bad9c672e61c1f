package allocate

import (
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A cut that sends most work away needs fewer instances than the Open lane has, but one answer that runs for minutes keeps
// a closed instance awake. So a site that saves power gathers its longest answers beforehand, in a Heavy lane that is smaller
// than what such a cut keeps awake anyway. See journal/gathering-long-answers.md.

// lastingShare is that lane's share of the instances that the deepest cut keeps awake.
// The rest are left for the instances where an answer has run longer than its kind's usually do.
const lastingShare = 0.6

// gatherLasting moves the Open lane's longest answers to the Heavy lane, at the same pace. The deepest cut keeps so many instances awake.
// It returns nil, and moves none, if no cut would gain by that.
func (s sample) gatherLasting(p *forecast.Pool, sh *shape, awake float64) *plan.Lasting {
	movable := func(r *priced) bool { return r.lane == plan.Open && r.job.Home == plan.Out }
	lives := s.histogram(func(r *priced) (value, weight float64) {
		if !movable(r) {
			return 0, 0
		}
		return r.LifeS(), r.load.WorkS(&p.Typical)
	})
	roomS := awake * p.RoomAt(sh.paceS[plan.Open]).WorkS
	if roomS >= lives.Total() || lives.Above(forecast.HeldFromS/histogramUnit) == 0 {
		return nil
	}
	fromS := lives.Quantile(1-lastingShare*roomS/lives.Total()) * histogramUnit
	lasting := &plan.Lasting{FromS: float32(max(fromS, forecast.HeldFromS))}
	for at := range s {
		if r := &s[at]; movable(r) && lasting.Covers(&r.Price) {
			r.lane = plan.Heavy
		}
	}
	sh.paceS[plan.Heavy] = sh.paceS[plan.Open]
	return lasting
}
