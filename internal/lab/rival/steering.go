package rival

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
)

// newAllOpen moves all flexible work during a command, and leaves packing to the routers.
func newAllOpen() steering {
	return func(_ *controller, nowS float64, order *plan.Order, p *plan.Plan) { moveFlex(p, depth(nowS, order)) }
}

// feedback is a PID loop from the metered shortfall, as a share of the cut asked, to an effort from 0 to 1.
type feedback struct {
	gain, integralS, derivativeS float64

	integral, smoothed, atS float64
}

func (f *feedback) effort(c *controller, nowS float64, order *plan.Order) float64 {
	elapsedS := min(nowS-f.atS, plan.PeriodS)
	f.atS = nowS
	if order == nil || order.CutKW <= 0 {
		f.integral, f.smoothed = 0, 1
		return 0
	}
	if nowS >= order.EndS {
		return f.integral * depth(nowS, order)
	}
	const smoothingS = 2 // the meter gives a sample a second
	shortfall := 1 + order.Margin - (order.BaselineKW-c.meterKW)/order.CutKW
	slope := (shortfall - f.smoothed) / smoothingS
	f.smoothed += slope * elapsedS
	f.integral = min(max(f.integral+f.gain*shortfall*elapsedS/f.integralS, 0), 1)
	return min(max(f.gain*(shortfall+f.derivativeS*slope)+f.integral, 0), 1)
}

func newPID() steering {
	// The quickest to 90% of six tunings; see journal/virtual-time.md.
	loop := feedback{gain: 0.4, integralS: 5, derivativeS: 3}
	return func(c *controller, nowS float64, order *plan.Order, p *plan.Plan) {
		c.packBoth(p, moveFlex(p, loop.effort(c, nowS, order)))
	}
}

func newShareOnly(packed bool) func() steering {
	return func() steering {
		loop := feedback{gain: 1, integralS: 10}
		return func(c *controller, nowS float64, order *plan.Order, p *plan.Plan) {
			moveFlex(p, loop.effort(c, nowS, order))
			if packed {
				c.packBoth(p, 1)
			}
		}
	}
}

func newFixedCohorts() steering {
	const openShare, openS = 0.17, 3.0
	var open []plan.Slot // oldest first
	var turns, atS float64
	return func(c *controller, nowS float64, order *plan.Order, p *plan.Plan) {
		elapsedS := min(nowS-atS, plan.PeriodS)
		atS = nowS
		share := moveFlex(p, depth(nowS, order))
		if order != nil {
			c.packBoth(p, share)
			return
		}
		size := math.Ceil(openShare * float64(len(c.pools[larkspur.Large])))
		turns += size * elapsedS / openS
		open, turns = open[min(int(turns), len(open)):], math.Mod(turns, 1)

		emptiest := slices.DeleteFunc(slices.Clone(c.pools[larkspur.Large]), func(slot plan.Slot) bool {
			return p.Roles[slot] == plan.Out || slices.Contains(open, slot)
		})
		slices.SortStableFunc(emptiest, func(a, b plan.Slot) int { return cmp.Compare(c.running[a], c.running[b]) })
		opening := min(int(size)-len(open), len(emptiest))
		open = append(open, emptiest[:opening]...)
		for _, slot := range emptiest[opening:] {
			p.Roles[slot] = plan.Closed
		}
		p.Pools[larkspur.Large.Name()] = plan.PoolPlan{Overflow: emptiest[opening:]}
	}
}

// moveFlex sends a share of flexible work to the small pool, and returns that share.
func moveFlex(p *plan.Plan, share float64) float64 {
	p.Moves = plan.Moves{larkspur.ClassFlex.String(): {To: larkspur.Small.Name(), Share: share}}
	return share
}
