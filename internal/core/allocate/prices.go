package allocate

import (
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// layOutPriced opens the instances that will be busy longest. It makes no lanes, since routers price each instance.
func (a *Allocator) layOutPriced(p *forecast.Pool, busy int, uncut float64, roles []plan.Role) *plan.Prices {
	for _, i := range p.Instances[:busy] {
		roles[i.Slot] = plan.Quick
	}
	return &plan.Prices{Packing: float32(1 - uncut)}
}
