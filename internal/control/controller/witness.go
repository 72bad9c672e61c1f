package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// witnesses has, for each node that lacks plans, what the site's time was by its last one when this controller's
// clock read 0. Controllers whose hosts have all rebooted have nothing else but their wall clocks, which may have stepped.
type witnesses map[string]time.Time

func (w witnesses) noteGate(c clock.Clock, atS float64, gate report.Gate) {
	w.note(c, atS, "gate "+gate.Name, gate.PlanVersion, gate.Unled)
}

func (w witnesses) noteRouter(c clock.Clock, atS float64, router report.Router) {
	w.note(c, atS, "router "+router.Name, router.PlanVersion, router.Unled)
}

// note passes over a saved plan, which has no age.
func (w witnesses) note(c clock.Clock, atS float64, node string, held plan.Version, unled *report.Unled) {
	if unled != nil && unled.MadeAtMS != 0 && unled.AgeS > 0 && unled.Version == held {
		w[node] = time.UnixMilli(unled.MadeAtMS).Add(c.Real(unled.AgeS - atS))
	}
}

// now is their median.
func (w witnesses) now(c clock.Clock) (now time.Time, known bool) {
	if len(w) == 0 {
		return now, false
	}
	return slices.SortedFunc(maps.Values(w), time.Time.Compare)[(len(w)-1)/2].Add(c.Real(c.NowS())).UTC(), true
}
