package allocate

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// loadsS is how long the lanes' loads are averaged over. One counts as none once it has faded to forgottenPerS.
	loadsS, forgottenPerS = 3.0, 1e-9
	// At most mostVacant times the vacancies that are needed now are kept, so that a cut does not wait for their average.
	mostVacant = 1.5
	// In a cut, steeringShare of the instances beyond the fewest serve single requests, so that some can always be shed soon.
	steeringShare = 0.3
	// An answer that runs alone lasts about waveGain times as long as it should take to fill an instance that stands empty in a cut.
	waveGain = 15
)

// shape is a pool's lanes for one plan.
type shape struct {
	// busy is how many instances are to have work, and uncut where that lies from the deepest cut, at 0, to none, at 1.
	busy, uncut float64
	terms       plan.Lanes
	brief       *plan.Brief
	gathered    *plan.Lasting
	// paceS is the time a token that each lane should keep. wanted is how many typical instances that takes,
	// fewest how many would just meet the latency targets, and counts how many it gets.
	paceS, wanted, fewest, counts byLane[float64]
	cohorts                       cohorts
	// lasting counts the answers in the lanes that outlast a cut's deadline.
	lasting     float64
	trafficAgeS float64
	// awake counts the instances that are busy or vacant.
	awake int
}

// shape prices the pool's traffic and sizes its lanes.
func (a *Allocator) shape(p *forecast.Pool, busy int, uncut float64) *shape {
	l := &a.Lanes[p.ID]
	if p.Priced { // long contexts are kept off the packed lanes, which therefore fill as in any other pool
		p = new(*p)
		p.Priced = false
	}
	s := &shape{busy: float64(busy), uncut: uncut, trafficAgeS: a.f.TrafficAgeS}
	if uncut < 1 {
		l.CalmS = 0
	}
	a.setTerms(p, s)
	loads, _ := a.sample.loads(func(*priced) float64 { return 0 })
	s.size(p, &loads)
	if uncut == 1 {
		l.Least = int(min(math.Ceil(sum(s.wanted)), float64(len(p.Instances))))
		l.Packed = s.stuck()
	}

	loose := s.busy - s.stuck()
	l.followVacancies(p, loose, a.f.ElapsedS)
	fill := l.Fill
	if uncut < 1 { // a wave of empty instances would take a cut too deep before that loop could follow
		fill += waveGain * max(p.Vacant-l.Vacant, 0) / max(loose, 1)
	}
	// In a deep cut the Quick lane's instances are full of its own requests.
	loads, alonePerS := a.sample.loads(a.sample.chooseSolos(p, s, &loads, loose-(1-uncut)*s.counts[plan.Quick], fill))
	a.sample.fillVacantGroups(p, &s.terms)
	l.averageLoads(&loads, a.f.ElapsedS)
	s.size(p, &l.Loads)

	vacant := numeric.Clamp(alonePerS*vacancyS, 0, s.busy)
	numeric.Approach(&l.Vacant, vacant, a.f.ElapsedS, loadsS)
	l.Vacant = min(l.Vacant, mostVacant*vacant)
	s.awake = min(busy+int(math.Ceil(l.Vacant)), max(p.Uncapped(), busy))
	return s
}

func (l *Lanes) averageLoads(latest *byLane[forecast.Load], elapsedS float64) {
	fade := numeric.Fade(elapsedS, min(loadsS, l.CalmS+plan.PeriodS))
	for lane := range latest {
		l.Loads[lane] = l.Loads[lane].Times(fade)
		l.Loads[lane].Add(&latest[lane], 1-fade)
		if !(l.Loads[lane].Requests > forgottenPerS) {
			l.Loads[lane] = forecast.Load{}
		}
	}
}

func sum(counts byLane[float64]) (total float64) {
	for _, count := range counts {
		total += count
	}
	return total
}

// stuck counts the instances that are not lightly loaded.
func (s *shape) stuck() float64 { return sum(s.counts) - s.counts[plan.Quick] }

// size gives each lane what it wants. If there are too few instances, all go the same share of the way to their fewest.
func (s *shape) size(p *forecast.Pool, loads *byLane[forecast.Load]) {
	for lane := range loads {
		packedS := p.PaceWithin(loads[lane], p.PackedS())
		needs := loads[lane].Needs(&p.Typical, packedS)
		needs.WorkS += loads[lane].StallS(&p.Typical)
		s.fewest[lane] = needs.Over(p.RoomAt(packedS))
		if s.paceS[lane] > 0 {
			s.wanted[lane] = p.InstancesFor(loads[lane], s.paceS[lane])
		}
	}
	s.sizeLongPromptLane(p)
	s.cohorts = cohortsFor(p, loads[plan.Cohort], float64(s.terms.CohortS))
	s.wanted[plan.Cohort] = s.cohorts.instances
	if s.cohorts.filling == 0 { // its requests go to the Open lane
		s.wanted[plan.Open] += p.InstancesFor(loads[plan.Cohort], s.paceS[plan.Open])
		s.fewest[plan.Open], s.fewest[plan.Cohort] = s.fewest[plan.Open]+s.fewest[plan.Cohort], 0
	}
	// However little room long answers take, they need one instance to gather on.
	packed := loads[plan.Open]
	packed.Add(&loads[plan.Heavy], 1)
	packed.Add(&loads[plan.Cohort], 1)
	s.lasting = packed.Running(&p.Profile, p.Profile.DecodeS(1))
	s.wanted[plan.Open] = max(s.wanted[plan.Open], min(s.lasting/2, 1)-s.wanted[plan.Cohort])

	fewest, available := sum(s.fewest), s.busy
	if s.uncut < 1 {
		available -= steeringShare * max(s.busy-fewest, 0)
	}
	share := 1.0
	if sum(s.wanted) > available {
		share = numeric.Clamp(numeric.Ratio(available-fewest, sum(s.wanted)-fewest), 0, 1)
	}
	for lane := range s.counts {
		s.counts[lane] = numeric.Between(s.fewest[lane], max(s.wanted[lane], (1-s.uncut)*s.fewest[lane]), share)
	}
	if total := sum(s.counts); total > s.busy {
		for lane := range s.counts {
			s.counts[lane] *= s.busy / total
		}
	}
}
