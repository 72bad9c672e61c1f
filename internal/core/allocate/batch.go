package allocate

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Short requests that can wait are the best work to keep on instances that must empty in a cut: they stop coming at the command,
// and they are useful. One long answer among them would keep its instance awake, so they have a lane to themselves.

// leastBatchInstances is the smallest Batch lane. Less work than that goes by its price, like any other.
const leastBatchInstances = 2

// chooseBatch moves the brisk requests to the Batch lane, if there are enough of them.
func (s sample) chooseBatch(p *forecast.Pool, paceS float64) {
	takes := func(r *priced) bool { return r.job.Brisk && r.job.Home == plan.Out && r.lane != plan.Heavy }
	var load forecast.Load
	for at := range s {
		if takes(&s[at]) {
			load.Add(&s[at].load, 1)
		}
	}
	if load.Requests == 0 || p.InstancesFor(load, paceS) < leastBatchInstances {
		return
	}
	for at := range s {
		if takes(&s[at]) {
			s[at].lane = plan.Batch
		}
	}
}

// fillBatch gives the Batch lane its instances, from those that have no other lane.
// It keeps those that it has unless a long answer has strayed there, and then takes those that are likeliest to empty.
func (l *layout) fillBatch() {
	lacking := l.shape.counts[plan.Batch]
	if lacking <= leastLacking {
		return
	}
	candidates := make(queue, len(l.rest))
	for at, i := range l.rest {
		cost := l.Outlasts(l.pool, i, forecast.DeadlineS) + l.slowness(i)/slownessCost
		if i.Role == plan.Batch {
			cost -= 0.5
		}
		candidates[at] = candidate{cost, at}
	}
	candidates.order()
	for lacking > leastLacking && len(candidates) > 0 {
		i := l.rest[candidates.pop().at]
		l.roles[i.Slot] = plan.Batch
		lacking -= l.count(i, plan.Batch)
	}
	l.dropPlaced()
}

// withoutBatch splits off the instances of the Batch lane, so that no packed lane takes one while another is to be had.
func withoutBatch(instances []*forecast.Instance, keep int) (others, batch []*forecast.Instance) {
	others = slices.DeleteFunc(instances, func(i *forecast.Instance) bool {
		if i.Role != plan.Batch || len(batch) >= keep {
			return false
		}
		batch = append(batch, i)
		return true
	})
	return others, batch
}
