package planner

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// overflowWindow is how many closed instances a plan lists for overflow. Routers find the rest by load.
const overflowWindow = 64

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
func (p *pool) layOut(elapsedS float64, awake int, t model.Traffic, prepare bool) plan.PoolPlan {
	result := plan.PoolPlan{ReserveTokens: p.reserveTokens(), SoloFromTokens: math.MaxInt32}
	if awake < len(p.usable) {
		p.rank()
	}
	if shape, worthwhile := p.shape(elapsedS, awake, t); prepare && worthwhile {
		p.rank()
		p.prepare(p.usable[:awake], shape, &result)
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
		if i.role == plan.Closed && i.state.Load < plan.FullLoad/4*3 {
			result.Overflow = append(result.Overflow, i.slot)
		}
	}
	return result
}

// prepare assigns duties among the awake instances, which are in ranked order.
func (p *pool) prepare(awake []*instance, shape shape, result *plan.PoolPlan) {
	anchors, filled, busy := 0, 0, 0
	for _, i := range awake {
		switch {
		case i.duty == anchor && anchors < shape.anchors:
			anchors++
		case i.duty == filling && float64(i.running()) < shape.closeAt:
			filled++
		default:
			i.duty = resting
		}
	}
	// New duties go to the instances least likely to empty, which a cut would
	// not have gained anyway; but a cohort needs one with few answers left.
	for _, i := range awake {
		if i.duty == resting && anchors < shape.anchors {
			i.duty = anchor
			anchors++
		}
	}
	for _, mostRunning := range []float64{shape.closeAt / 8, shape.closeAt / 2, math.Inf(1)} {
		for _, i := range awake {
			if i.duty == resting && filled < shape.filling && float64(i.running()) <= mostRunning {
				i.duty = filling
				filled++
			}
		}
	}

	vacancies := 0
	for _, i := range awake {
		switch {
		case i.duty == anchor:
			i.role = plan.Open
		case i.duty == filling:
			i.role = plan.Cohort
		case i.running() == 0 && busy < shape.busy:
			i.role = plan.Solo
			vacancies++
		default:
			i.role = plan.Closed
		}
		busy++
	}
	result.CohortBelowTokens = int(p.Prompts.Quantile(shape.cohortShare))
	if vacancies > 0 {
		// The longest prompts go alone, where they stall nobody: as many as would fill the vacancies in fillS.
		result.SoloFromTokens = int(p.Prompts.Quantile(max(1-float64(vacancies)/(tune.FillS*shape.perS), 0)))
	}
}
