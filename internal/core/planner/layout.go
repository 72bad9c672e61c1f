package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// overflowWindow is how many closed instances a plan lists for overflow. Routers find the rest by load.
	overflowWindow = 64
	// refillS is how soon an empty resting instance should get its next request.
	refillS = 0.16
	// swapGain is how much faster an instance must be to take an anchor's place.
	swapGain = 0.04
	// speedWorth trades speed against the chance of being busy at the deadline anyway, in choosing where a cohort goes.
	speedWorth = 7
)

// duty is what an instance is for, which outlasts its role in any one plan.
type duty uint8

const (
	asleep  duty = iota // outside the awake set
	spread              // takes an even share
	anchor              // takes long prompts without pause, and stays open in a cut
	filling             // collects a cohort of short prompts
	resting             // lets its answers finish; takes a single one whenever it is empty
)

// layOut gives a role to each usable instance, of which awake may take work.
func (p *pool) layOut(elapsedS float64, awake, settled int, t model.Traffic, prepare bool) plan.PoolPlan {
	result := plan.PoolPlan{ReserveTokens: p.reserveTokens(), SoloFromTokens: math.MaxInt32}
	var s shape
	if prepare {
		s, prepare = p.shape(elapsedS, awake, settled, t)
	}
	if prepare || awake < len(p.usable) {
		p.rank()
	}
	if prepare {
		p.assignDuties(p.usable[:awake], s)
		vacancies := p.assignRoles(p.usable[:awake], s, &result)
		approach(&p.Lanes.VacantShare, float64(vacancies)/float64(awake), elapsedS, 20)
	} else {
		for _, i := range p.usable[:awake] {
			i.role, i.duty = plan.Open, spread
		}
	}
	for _, i := range p.usable[awake:] {
		i.role, i.duty = plan.Closed, asleep
	}
	// Ranked order puts first the instances that cost least to wake: those that will be busy anyway.
	for _, i := range p.usable {
		if len(result.Overflow) == overflowWindow {
			break
		}
		if i.role == plan.Closed && i.load < plan.FullLoad/4*3 {
			result.Overflow = append(result.Overflow, i.slot)
		}
	}
	return result
}

func (p *pool) assignDuties(awake []*instance, s shape) {
	var anchors, rest []*instance
	vacantCohorts := s.filling
	for _, i := range awake {
		switch {
		case i.duty == anchor:
			anchors = append(anchors, i)
		case i.duty == filling && vacantCohorts > 0 && float64(i.running()) < s.closeAt(p.relativeSlowdown(i)):
			vacantCohorts--
		default:
			i.duty, rest = resting, append(rest, i)
		}
	}
	rest = p.chooseAnchors(anchors, rest, s.anchors)
	if vacantCohorts > 0 {
		p.startCohorts(rest, vacantCohorts, s)
	}
}

// chooseAnchors makes the fastest instances anchors, since fewer of them are
// needed, and returns the resting instances that are left.
func (p *pool) chooseAnchors(anchors, rest []*instance, wanted int) []*instance {
	bySpeed := func(a, b *instance) int { return cmp.Compare(p.relativeSlowdown(a), p.relativeSlowdown(b)) }
	slices.SortStableFunc(anchors, bySpeed)
	keep := min(len(anchors), wanted)
	if keep == wanted && len(rest) > 0 && p.relativeSlowdown(anchors[keep-1])-p.relativeSlowdown(slices.MinFunc(rest, bySpeed)) > swapGain {
		keep--
	}
	for _, i := range anchors[keep:] {
		i.duty = resting
	}
	added := min(wanted-keep, len(rest))
	if added > 0 {
		slices.SortStableFunc(rest, bySpeed)
	}
	var slowdown ratio
	for _, i := range append(anchors[:keep], rest[:added]...) {
		i.duty = anchor
		slowdown.add(p.relativeSlowdown(i), 1)
	}
	p.Lanes.AnchorSlowdown = slowdown.value()
	return rest[added:]
}

// startCohorts picks nearly empty instances. Fast ones hold larger cohorts, and
// one whose lone answer has just begun might not have emptied in time anyway.
func (p *pool) startCohorts(rest []*instance, count int, s shape) {
	type choice struct {
		*instance
		crowding, cost float64
	}
	d := p.drainWithin(deadlineS)
	choices := make([]choice, len(rest))
	for at, i := range rest {
		choices[at] = choice{i, max(float64(i.running()), s.size/8, 1), d.empties(&i.work) + speedWorth*p.relativeSlowdown(i)}
	}
	slices.SortFunc(choices, func(a, b choice) int {
		if a.crowding != b.crowding {
			return cmp.Compare(a.crowding, b.crowding)
		}
		return cmp.Compare(a.cost, b.cost)
	})
	for _, chosen := range choices[:min(count, len(choices))] {
		chosen.duty = filling
	}
}

// assignRoles turns duties into roles. awake is in ranked order, so its empty instances come last.
func (p *pool) assignRoles(awake []*instance, s shape, result *plan.PoolPlan) (vacancies int) {
	for rank, i := range awake {
		switch {
		case i.duty == anchor:
			i.role = plan.Open
		case i.duty == filling:
			i.role = plan.Cohort
		case i.running() == 0 && rank < s.busy:
			i.role = plan.Solo
			vacancies++
		default:
			i.role = plan.Closed
		}
	}
	result.CohortBelowTokens = int(p.Prompts.Quantile(s.cohortShare))
	if vacancies > 0 {
		// The longest prompts go alone, where they stall nobody.
		result.SoloFromTokens = int(p.Prompts.Quantile(max(1-float64(vacancies)/(refillS*s.perS), 0)))
	}
	return vacancies
}

// relativeSlowdown is an instance's step time over its pool's mean.
func (p *pool) relativeSlowdown(i *instance) float64 {
	return cmp.Or(i.slowdown, p.slowdown) / p.slowdown
}
