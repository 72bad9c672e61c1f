package allocate

import (
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/trial"
)

const (
	// Of the instances beyond the fewest, vacantShare stand empty at any moment, until a report and a plan have shown them to routers.
	vacantShare = 0.1
	// FillWorth would change by 1 in fillWorthS if every open instance stood empty.
	fillWorthS = 0.25
)

var mostFillWorth = trial.Knob("MOST_FILL", 2)

// layOutPriced opens the instances that will be busy longest. It makes no lanes, since routers price each instance.
func (a *Allocator) layOutPriced(p *forecast.Pool, busy int, uncut float64, roles []plan.Role) *plan.Prices {
	l := &a.Lanes[p.ID]
	vacant := vacantShare * float64(max(busy-a.f.Fewest(a.chosen.Moves, 0).Busy[p.ID], 0))
	l.FillWorth = numeric.Clamp(l.FillWorth+(p.Vacant-vacant)/float64(busy)*a.f.ElapsedS/fillWorthS, 0, mostFillWorth)
	for _, i := range p.Instances[:min(busy+int(vacant), max(p.Uncapped(), busy))] {
		roles[i.Slot] = plan.Quick
	}
	return &plan.Prices{Packing: float32(1 - uncut), FillWorth: float32(l.FillWorth), Near: p.Near, Far: p.Far}
}
