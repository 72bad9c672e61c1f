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
	// busy is how many instances are to have work, and ease where that lies from the deepest cut, at 0, to none, at 1.
	busy, ease float64
	terms      plan.Lanes
	// paceS is the time a token that each lane should keep. wanted is how many typical instances that takes,
	// fewest how many would just meet the latency targets, and counts how many it gets.
	paceS, wanted, fewest, counts byLane[float64]
	cohorts                       cohorts
	// lasting counts the answers in the lanes that outlast a cut's deadline.
	lasting float64
	// awake counts the instances that are busy or vacant.
	awake int
}

// shape prices the pool's traffic and sizes its lanes.
func (a *Allocator) shape(p *forecast.Pool, busy int, ease float64) *shape {
	l, s, all := &a.Lanes[p.ID], &shape{busy: float64(busy), ease: ease}, float64(len(p.Instances))
	if ease < 1 {
		l.CalmS = 0
	}
	a.setTerms(p, s)
	loads, _ := a.sample.loads(func(*priced) float64 { return 0 })
	s.size(p, &loads)
	if ease == 1 {
		l.Least, l.Packed = int(min(math.Ceil(sum(s.wanted)), all)), s.stuck()
	}

	loose := s.busy - s.stuck()
	l.followVacancies(p, loose, a.f.ElapsedS)
	fill := l.Fill
	if ease < 1 { // a wave of empty instances would take a cut too deep before that loop could follow
		fill += waveGain * max(p.Vacant-l.Vacant, 0) / max(loose, 1)
	}
	// In a deep cut the Quick lane's instances are full of its own requests.
	loads, alonePerS := a.sample.loads(a.sample.chooseSolos(p, s, &loads, loose-(1-ease)*s.counts[plan.Quick], fill))
	keep := numeric.Fade(a.f.ElapsedS, min(loadsS, l.CalmS+plan.PeriodS))
	for lane := range loads {
		l.Loads[lane] = l.Loads[lane].Times(keep)
		l.Loads[lane].Add(&loads[lane], 1-keep)
		if !(l.Loads[lane].Requests > forgottenPerS) {
			l.Loads[lane] = forecast.Load{}
		}
	}
	s.size(p, &l.Loads)

	vacant := numeric.Clamp(alonePerS*vacancyS, 0, s.busy)
	numeric.Approach(&l.Vacant, vacant, a.f.ElapsedS, loadsS)
	l.Vacant = min(l.Vacant, mostVacant*vacant)
	s.awake = min(busy+int(math.Ceil(l.Vacant)), len(p.Instances))
	return s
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
		needs := loads[lane].Needs(&p.Typical, p.PackedS())
		needs.WorkS += loads[lane].StallS(&p.Typical)
		s.fewest[lane] = needs.Over(p.RoomAt(p.PackedS()))
		if s.paceS[lane] > 0 {
			s.wanted[lane] = p.InstancesFor(loads[lane], s.paceS[lane])
		}
	}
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
	if s.ease < 1 {
		available -= steeringShare * max(s.busy-fewest, 0)
	}
	share := 1.0
	if sum(s.wanted) > available {
		share = numeric.Clamp(numeric.Ratio(available-fewest, sum(s.wanted)-fewest), 0, 1)
	}
	for lane := range s.counts {
		s.counts[lane] = numeric.Between(s.fewest[lane], max(s.wanted[lane], (1-s.ease)*s.fewest[lane]), share)
	}
	if total := sum(s.counts); total > s.busy {
		for lane := range s.counts {
			s.counts[lane] *= s.busy / total
		}
	}
}

// cohorts describes that lane.
type cohorts struct {
	// filling instances collect a cohort, and instances counts them with those that are still finishing one.
	filling   int
	instances float64
	// size is a cohort's on an instance of the pool's mean speed, and late how many still arrive once it is closed.
	size, late float64
}

func cohortsFor(p *forecast.Pool, load forecast.Load, slowerS float64) (c cohorts) {
	const (
		// prefillShare is the most of the time for collecting a cohort that its prompts may take.
		prefillShare = 0.55
		// A cohort's last answer is about lastFactor times as long as its mean one.
		lastFactor = 2
	)
	if load.Tokens < 1 || slowerS <= 0 {
		return c
	}
	room := p.RoomAt(p.PackedS())
	c.size = numeric.Clamp(slowerS*load.Tokens/(load.WorkS(&p.Profile)+plan.CohortPrefillWeight*load.PrefillS(&p.Profile)), 1, min(room.Running, room.KVTokens*load.Tokens/load.KVReads))
	windowS := max(plan.CohortWindowS, c.size*load.PrefillS(&p.Profile)/load.Requests/prefillShare)
	perS := load.Requests / c.size
	if perS*forecast.DeadlineS < 1 { // one would take so long to fill that its members would not end together
		return cohorts{}
	}
	c.filling = int(math.Ceil(perS * windowS))
	c.late = vacancyS * load.Requests / float64(c.filling)
	c.instances = perS * (windowS + load.Tokens/load.Requests*(lastFactor*p.Profile.DecodeS(0)+slowerS))
	return c
}
