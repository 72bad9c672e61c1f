package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// overflowWindow is how many instances a plan lists for overflow. Routers find the rest by load.
	overflowWindow = 64
	// refillS is how soon an empty resting instance should get its next request.
	refillS = 0.16
	// swapGain is how much faster an instance must be to take an anchor's place, if that will then empty within swapS.
	swapGain, swapS = 0.04, 3 * deadlineS
	// An instance is stuck if it has under stuckChance of emptying by a deadline.
	stuckChance = 0.2
	// speedWorth trades speed against the chance of being busy at the deadline anyway, in choosing an instance for a lane.
	speedWorth = 7
)

// duty is what an instance is for, which outlasts its role in any one plan.
type duty uint8

const (
	asleep  duty = iota // outside the awake set
	spread              // takes an even share
	anchor              // takes lingering requests without pause, and stays open in a cut
	filling             // collects a cohort of short prompts
	resting             // takes quick requests; takes a lingering one whenever it is empty
	heavy               // an anchor for the requests that are most work
)

// layOut gives a role to each usable instance, of which awake may take work. s is used if the pool is prepared.
func (p *pool) layOut(elapsedS float64, awake int, s *shape) plan.PoolPlan {
	var result plan.PoolPlan
	if p.Lanes.Prepared || awake < len(p.usable) {
		p.rank()
	}
	if p.Lanes.Prepared {
		p.assignDuties(p.usable[:awake], s)
		vacancies, quick := p.assignRoles(p.usable[:awake], s)
		approach(&p.Lanes.VacantShare, float64(vacancies)/float64(awake), elapsedS, 20)
		// Two choices give an empty instance twice its share of the quick requests.
		p.split.chooseSolos(float64(vacancies)/refillS, float64(quick)/(2*s.quickPerS))
	} else {
		p.spreadOver(p.usable[:awake])
	}
	p.homes = 0
	for _, i := range p.usable[:awake] {
		if i.role == plan.Open {
			p.homes++
		}
	}
	result.Keepers = p.keepers.list()
	result.Splits = p.split.bounds
	for _, i := range p.usable[awake:] {
		i.role, i.duty = plan.Closed, asleep
	}
	// Ranked order puts first the instances that cost least to wake: those that will be busy anyway.
	for _, i := range p.usable {
		if len(result.Overflow) == overflowWindow {
			break
		}
		if (i.duty == asleep || i.duty == resting) && i.load < plan.FullLoad/4*3 {
			result.Overflow = append(result.Overflow, i.slot)
		}
	}
	return result
}

// stallingShare is the most of a pool's requests that are set apart for their long prompts.
const stallingShare = 0.25

// spreadOver opens the instances to all requests. But on a packed instance some answer is always too young
// to wait for a long prompt, which would wake another. So a few such prompts get instances of their own.
func (p *pool) spreadOver(awake []*instance) {
	sp, tokenS := &p.split, packedPace*p.perTokenS
	for at := range sp.bounds {
		sp.bounds[at] = plan.Split{QuickFrom: never, HeavyFrom: int32(min(2*p.stallTokens()/max(sp.tiers[at].uncached, 1e-3), never)), SoloFrom: never}
	}
	stalling := sp.lane(plan.Heavy).load
	stalling.stallTokens = stalling.prefillTokens - stalling.requests*p.stallTokens()
	needed, all := stalling.needs(&p.typical, tokenS), sp.all.needs(&p.typical, tokenS)
	needed.workS, all.workS = needed.workS+stalling.stallS(&p.typical), all.workS+sp.all.stallS(&p.typical)
	apart := len(awake) < len(p.usable) && stalling.requests < stallingShare*sp.all.requests && needed.over(p.packed) >= 1

	var present, rest []*instance
	for _, i := range awake {
		if apart && i.duty == heavy {
			present = append(present, i)
		} else if i.duty = spread; apart {
			rest = append(rest, i)
		}
	}
	if apart {
		p.chooseAnchors(heavy, present, rest, needed.times(min(float64(len(awake))/all.over(p.packed), 2)), tokenS)
	} else {
		sp.bounds = nil
	}
	for _, i := range awake {
		if i.role = plan.Heavy; i.duty != heavy {
			i.role, i.duty = plan.Open, spread
		}
	}
}

func (p *pool) assignDuties(awake []*instance, s *shape) {
	var anchors, heavies []*instance
	rest, vacantCohorts := make([]*instance, 0, len(awake)), s.filling
	for _, i := range awake {
		switch {
		case i.duty == anchor:
			anchors = append(anchors, i)
		case i.duty == heavy:
			heavies = append(heavies, i)
		case i.duty == filling && vacantCohorts > 0 && float64(i.running()) < s.closeAt(p.relativeSlowdown(i)):
			vacantCohorts--
		default:
			i.duty, rest = resting, append(rest, i)
		}
	}
	rest = p.chooseAnchors(anchor, anchors, rest, s.anchors, s.anchorS)
	rest = p.chooseAnchors(heavy, heavies, rest, s.heavy, s.heavyS)
	if vacantCohorts > 0 {
		// A cohort needs a nearly empty instance.
		for _, chosen := range p.cheapest(rest, func(i *instance) float64 { return max(float64(i.running()), s.size/8, 1) })[:min(vacantCohorts, len(rest))] {
			chosen.duty = filling
		}
	}
}

// chooseAnchors gives a duty to instances until they have the room needed, and returns the resting instances that are left.
// present are in ranked order, so those that would empty soonest are let go.
func (p *pool) chooseAnchors(d duty, present, rest []*instance, needed room, tokenS float64) []*instance {
	roomOf := func(i *instance) room { return i.hardware.room(p.slowdownOf(i), tokenS) }
	bySpeed := func(a, b *instance) int { return cmp.Compare(p.relativeSlowdown(a), p.relativeSlowdown(b)) }
	if len(present) > 0 && len(rest) > 0 {
		slowest := slices.MaxFunc(present, bySpeed)
		if p.relativeSlowdown(slowest)-p.relativeSlowdown(slices.MinFunc(rest, bySpeed)) > swapGain && p.empties(slowest, swapS) > 0.5 {
			slowest.duty, present = resting, slices.DeleteFunc(present, func(i *instance) bool { return i == slowest })
		}
	}
	// A former anchor takes a whole answer's time to empty, so a few too many are kept.
	const spare = 1.02
	var have room
	for _, i := range present {
		if needed.workS == 0 || needed.times(spare).over(have) <= 1 {
			i.duty = resting
		} else {
			have = have.plus(roomOf(i))
		}
	}
	if needed.workS == 0 || needed.over(have) <= 1 {
		return rest
	}
	rest = p.cheapest(rest, func(*instance) float64 { return 0 })
	for len(rest) > 1 && needed.over(have) > 1 {
		rest[0].duty, have, rest = d, have.plus(roomOf(rest[0])), rest[1:]
	}
	return rest
}

// cheapest orders instances for a lane, first by crowding. Fast ones hold more, and one
// that might not have emptied in time anyway, as with an answer that was mispredicted, costs less.
func (p *pool) cheapest(instances []*instance, crowding func(*instance) float64) []*instance {
	type choice struct {
		*instance
		crowding, cost float64
	}
	choices := make([]choice, len(instances))
	for at, i := range instances {
		choices[at] = choice{i, crowding(i), speedWorth * p.relativeSlowdown(i)}
	}
	least := math.Inf(1)
	for _, c := range choices {
		least = min(least, c.crowding)
	}
	for at := range choices {
		if c := &choices[at]; c.crowding <= 2*least {
			c.cost += p.empties(c.instance, deadlineS)
		}
	}
	slices.SortFunc(choices, func(a, b choice) int {
		if a.crowding != b.crowding {
			return cmp.Compare(a.crowding, b.crowding)
		}
		return cmp.Compare(a.cost, b.cost)
	})
	for at, c := range choices {
		instances[at] = c.instance
	}
	return instances
}

// empties is the chance that an instance is empty by a horizon, if it takes no more.
func (p *pool) empties(i *instance, horizonS float64) float64 {
	p.gather(i, &p.work)
	busy, _ := p.work.outlast(horizonS)
	return 1 - busy
}

// assignRoles turns duties into roles. awake is in ranked order, so its empty instances come last.
func (p *pool) assignRoles(awake []*instance, s *shape) (vacancies, quick int) {
	for rank, i := range awake {
		switch {
		case i.duty == anchor:
			i.role = plan.Open
		case i.duty == heavy:
			i.role = plan.Heavy
		case i.duty == filling:
			i.role = plan.Cohort
		case i.running() > 0 && p.empties(i, deadlineS) < stuckChance:
			i.role = plan.Closed // which leaves it the slack for whatever overflows the anchors
		case i.running() > 0:
			i.role = plan.Quick
			quick++
		case rank < s.busy:
			i.role = plan.Solo
			vacancies++
		default:
			i.role = plan.Closed
		}
	}
	return vacancies, quick + vacancies
}

// relativeSlowdown is an instance's step time over that of its pool's reference.
func (p *pool) relativeSlowdown(i *instance) float64 {
	return p.slowdownOf(i) * i.hardware.profile.StepMs / p.profile.StepMs
}
