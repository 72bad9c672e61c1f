package allocate

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// overflowWindow is how many instances a plan lists for overflow, of those under overflowLoad. Routers find the rest by load.
	overflowWindow, overflowLoad = 64, plan.FullLoad / 4 * 3
	// slownessCost weighs an instance's slowness against its chance of being stuck anyway, in choosing one for a lane.
	slownessCost = 7
	// A packed instance gives way to one that is swapGain faster, if it would then empty within a hold's first seconds.
	swapGain = 0.04
	// Lanes gain nothing if there are under leastLasting long answers for each busy instance, or in a pool that is over mostFull.
	leastLasting, mostFull = 0.02, 0.9
	// For its first youngS, traffic's lengths are mostly guesses. Only a pool that is under mostFullYoung has the slack for lanes that are sized by those.
	youngS, mostFullYoung = 30.0, 0.5
	// A lane does without the last leastLacking of an instance. Its requests can go to the next best lane.
	leastLacking = 0.5
)

// layOut gives each of a pool's instances its role.
func (a *Allocator) layOut(p *forecast.Pool, commanded bool, roles []plan.Role) (result plan.PoolPlan) {
	l := &a.Lanes[p.ID]
	busy := min(a.chosen.Busy[p.ID], len(p.Instances))
	for at, i := range p.Instances {
		roles[i.Slot] = plan.Closed
		if at >= max(p.Uncapped(), busy) {
			roles[i.Slot] = plan.Capped
		}
	}
	if busy == 0 {
		return result
	}
	uncut := 1.0
	if ready := a.ready.Busy[p.ID]; busy < ready {
		fewest := a.fewest.Busy[p.ID]
		uncut = numeric.Clamp(numeric.Ratio(float64(busy-fewest), float64(ready-fewest)), 0, 1)
	}
	s := a.shape(p, busy, uncut)
	saving := uncut < 1 || a.Readiness.Ease > 0
	// Work that has moved here would wake every open instance, though the pool has no fewer busy than it normally does.
	limited := saving || takesMovedWork(p, a.chosen.Moves) && busy < len(p.Instances)
	pay := a.Prepare && p.SpreadPaces.MedianS > 0 && s.lanesPay(len(p.Instances), a.f.TrafficAgeS)
	pay = pay || a.Prepare && grouped(p) && s.counts[plan.Heavy] > leastLacking
	l.followDepth(p, uncut)
	priced := false
	switch {
	case a.chosen.Unsteered || a.f.UnheardS > 0 && limited:
		open(p.Instances[:busy], roles)
	case l.Priced && a.f.UnheardS == 0:
		priced = true
		a.layOutPriced(p, busy, roles)
	case limited || pay && a.f.UnheardS == 0:
		lay := layout{Forecaster: a.f, pool: p, shape: s, roles: roles}
		lay.divide(lay.awake())
		result.Lanes, result.Brief, result.Lasting = &s.terms, s.brief, s.gathered
	default:
		open(p.Instances[:max(p.Uncapped(), busy)], roles)
		l.CalmS, l.Fill = 0, 1
	}
	result.Prices = a.prices(p, s, priced, result.Lanes != nil)
	l.Unaided = result.Lanes != nil && s.cohorts.filling == 0
	result.Unaided = l.Unaided
	l.Free = result.Steered() && uncut >= 1 && !l.Eased && !commanded
	// Ranked order puts first the instances that cost least to wake: those that will be busy anyway.
	for _, i := range p.Instances {
		role := roles[i.Slot]
		if role != plan.Open && role != plan.Heavy && role != plan.Cohort && role != plan.Batch && role != plan.Capped && i.Load < overflowLoad {
			result.Overflow = append(result.Overflow, i.Slot)
		}
		if len(result.Overflow) == overflowWindow {
			break
		}
	}
	return result
}

func takesMovedWork(p *forecast.Pool, moves forecast.Moves) bool {
	return slices.ContainsFunc(p.Flows, func(f *forecast.Flow) bool { return f.FirstPool != p.ID && p.Share(f, moves) > 0 })
}

// lanesPay reports whether lanes would do better than spreading. At each of its bounds the two do about the same.
func (s *shape) lanesPay(instances int, trafficAgeS float64) bool {
	most := mostFull
	if trafficAgeS < youngS {
		most = mostFullYoung
	}
	return s.lasting > max(leastLasting*s.busy, 1) && sum(s.fewest) < most*float64(instances)
}

func open(instances []*forecast.Instance, roles []plan.Role) {
	for _, i := range instances {
		roles[i.Slot] = plan.Open
	}
}

// layout divides a pool's awake instances among its lanes.
// An instance keeps its lane while that needs it, since it would take minutes to empty.
type layout struct {
	*forecast.Forecaster
	pool  *forecast.Pool
	shape *shape
	roles []plan.Role
	// rest have no lane yet, in ranked order, and racks counts the packed instances in each rack.
	rest  []*forecast.Instance
	racks map[uint16]int
}

func (l *layout) divide(awake []*forecast.Instance) {
	var present byLane[[]*forecast.Instance]
	l.rest, l.racks = make([]*forecast.Instance, 0, len(awake)), map[uint16]int{}
	filling := l.shape.cohorts.filling
	for _, i := range awake {
		switch {
		case i.Role == plan.Open || i.Role == plan.Heavy:
			present[i.Role] = append(present[i.Role], i)
		case i.Role == plan.Cohort && filling > 0 && float64(i.Running()) < l.cohortSize(i):
			l.roles[i.Slot] = plan.Cohort
			filling--
		default:
			l.rest = append(l.rest, i)
		}
	}
	heavyRoom := l.retain(plan.Heavy, present[plan.Heavy])
	openRoom := l.retain(plan.Open, present[plan.Open])
	var batch []*forecast.Instance
	l.rest, batch = withoutBatch(l.rest, int(l.shape.counts[plan.Batch]))
	l.adopt(plan.Heavy, heavyRoom)
	l.adopt(plan.Open, openRoom)
	l.rest = append(l.rest, batch...)
	l.fillBatch()
	l.startCohorts(min(filling, len(l.rest)-1))
	for _, i := range l.rest {
		l.roles[i.Slot] = plan.Quick
		if i.Running() == 0 {
			l.roles[i.Slot] = plan.Solo
		}
	}
}

// awake chooses the instances to keep awake, which are the first in rank. A pool that saves power keeps only those of them that will be
// busy for long anyway, and then the fastest of all: one that is 5% faster holds an eighth more at the same pace.
func (l *layout) awake() (awake []*forecast.Instance) {
	count := l.shape.awake
	if l.shape.brief == nil {
		return l.pool.Instances[:count]
	}
	instances := l.pool.Instances[:max(l.pool.Uncapped(), count)]
	others := make(queue, 0, len(instances))
	for at, i := range instances {
		packed := i.Role == plan.Open || i.Role == plan.Heavy
		switch {
		case at < count && (at < l.pool.Pinned || packed || l.Outlasts(l.pool, i, forecast.HeldFromS) > 0.5):
			awake = append(awake, i)
		case i.Role == plan.Batch: // another would have to fill while it drained
			others = append(others, candidate{l.slowness(i) - 1, at})
		case i.Role == plan.Quick: // it gives way only to one that is clearly faster
			others = append(others, candidate{l.slowness(i) - swapGain/2, at})
		default:
			others = append(others, candidate{l.slowness(i), at})
		}
	}
	others.order()
	for len(awake) < count && len(others) > 0 {
		awake = append(awake, instances[others.pop().at])
	}
	return awake
}

// slowness is an instance's step time over that of its pool's typical one.
func (l *layout) slowness(i *forecast.Instance) float64 {
	return l.pool.SlowdownOf(i) * i.Hardware.Profile.StepMs / l.pool.Profile.StepMs
}

// cohortSize is the batch at which an instance stops collecting. A faster one has room for more.
func (l *layout) cohortSize(i *forecast.Instance) float64 {
	const mostShare = 1.5
	emptyS, medianS := l.pool.Profile.DecodeS(0), l.shape.paceS[plan.Quick]
	share := min((medianS/l.slowness(i)-emptyS)/(medianS-emptyS), mostShare)
	return max(share*l.shape.cohorts.size-l.shape.cohorts.late, 1)
}

// count is how many typical instances one is worth in a lane.
func (l *layout) count(i *forecast.Instance, lane plan.Role) float64 {
	paceS := l.shape.paceS[lane]
	own, typical := l.pool.RoomOf(i, paceS), l.pool.RoomAt(paceS)
	const memorySlack = 1.3 // lanes run out of time a little before they run out of memory
	return min(own.WorkS/typical.WorkS, memorySlack*own.KVTokens/typical.KVTokens)
}

// retain leaves a lane the instances that it still needs, and returns how many it lacks. Those that would empty soonest are let go.
func (l *layout) retain(lane plan.Role, present []*forecast.Instance) (lacking float64) {
	const spareShare = 0.02
	lacking = l.shape.counts[lane]
	slowest := l.swapped(present)
	var released []*forecast.Instance
	for _, i := range present {
		if i == slowest || lacking < leastLacking/2-spareShare*l.shape.counts[lane] {
			released = append(released, i)
			continue
		}
		l.roles[i.Slot] = lane
		l.racks[i.Rack]++
		lacking -= l.count(i, lane)
	}
	l.rest = append(released, l.rest...)
	return lacking
}

// swapped is the packed instance that should give way to a faster one, or nil.
func (l *layout) swapped(present []*forecast.Instance) *forecast.Instance {
	if len(present) == 0 || len(l.rest) == 0 {
		return nil
	}
	bySlowness := func(a, b *forecast.Instance) int { return cmp.Compare(l.slowness(a), l.slowness(b)) }
	slowest := slices.MaxFunc(present, bySlowness)
	if l.slowness(slowest)-l.slowness(slices.MinFunc(l.rest, bySlowness)) < swapGain || l.Outlasts(l.pool, slowest, forecast.HeldFromS) > 0.5 {
		return nil
	}
	return slowest
}

// adopt gives a lane the instances that it lacks. Fast ones hold more, and one that is stuck anyway costs nothing.
// A rack that has over its share costs more, since its loss would move more long answers.
func (l *layout) adopt(lane plan.Role, lacking float64) {
	if lacking <= leastLacking {
		return
	}
	// Within a rack the order never changes, so each choice is among the racks' cheapest.
	var racks []queue
	for at, i := range l.rest {
		for int(i.Rack) >= len(racks) {
			racks = append(racks, nil)
		}
		atDeadline, afterHold := l.Stays(l.pool, i)
		racks[i.Rack] = append(racks[i.Rack], candidate{slownessCost*l.slowness(i) - atDeadline - afterHold, at})
	}
	racks = slices.DeleteFunc(racks, func(rack queue) bool { return len(rack) == 0 })
	for _, rack := range racks {
		rack.order()
	}
	for lacking > leastLacking && len(racks) > 0 {
		meanRack := max(l.shape.stuck()/float64(max(len(l.racks), 1)), 1)
		best, least := 0, candidate{}
		for at, rack := range racks {
			first := rack[0]
			first.cost += float64(l.racks[l.rest[first.at].Rack]) / meanRack
			if at == 0 || first.before(least) {
				best, least = at, first
			}
		}
		i := l.rest[racks[best].pop().at]
		if len(racks[best]) == 0 {
			racks = slices.Delete(racks, best, best+1)
		}
		l.roles[i.Slot] = lane
		l.racks[i.Rack]++
		lacking -= l.count(i, lane)
	}
	l.dropPlaced()
}

// startCohorts has so many nearly empty instances begin to collect.
func (l *layout) startCohorts(count int) {
	const nearlyEmpty = 8
	if count <= 0 {
		return
	}
	candidates := make(queue, len(l.rest))
	for at, i := range l.rest {
		candidates[at] = candidate{max(float64(i.Running()), l.shape.cohorts.size/nearlyEmpty) + l.slowness(i), at}
	}
	candidates.order()
	for range count {
		l.roles[l.rest[candidates.pop().at].Slot] = plan.Cohort
	}
	l.dropPlaced()
}

// dropPlaced takes the instances that have been given a lane out of the rest.
func (l *layout) dropPlaced() {
	l.rest = slices.DeleteFunc(l.rest, func(i *forecast.Instance) bool { return l.roles[i.Slot] != plan.Closed })
}
