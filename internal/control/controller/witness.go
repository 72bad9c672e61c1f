package controller

import (
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// witnesses has the last plan of each node that lacks plans, or did a moment ago. Controllers whose
// hosts have all rebooted have nothing else but their wall clocks, which may have stepped.
type witnesses map[string]lastPlan

// lastPlan has when a plan was made, by the site's time and by this controller's clock.
type lastPlan struct {
	madeAt  time.Time
	madeAtS float64
}

// note passes over a saved plan, which has no age.
func (w witnesses) note(node string, atS float64, unled *report.Unled) {
	if unled != nil && unled.MadeAtMS != 0 && unled.AgeS > 0 {
		w[node] = lastPlan{time.UnixMilli(unled.MadeAtMS).UTC(), atS - unled.AgeS}
	}
}

// take returns what they now say, and forgets them.
func (w witnesses) take(c clock.Clock) (all []command.Witness) {
	for _, last := range w {
		kept := c.Real(c.NowS() - last.madeAtS)
		all = append(all, command.Witness{Now: last.madeAt.Add(kept), Kept: kept})
	}
	clear(w)
	return all
}
