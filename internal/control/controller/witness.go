package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// witnesses has, for each gate that lacks plans, what the site's time was by its last one when this controller's
// clock read 0. Controllers whose hosts have all rebooted have nothing else but their wall clocks, which may have stepped.
type witnesses map[string]time.Time

func (w witnesses) note(c clock.Clock, atS float64, gate report.Gate) {
	if unled := gate.Unled; unled != nil && unled.MadeAtMS != 0 && unled.Version == gate.PlanVersion {
		w[gate.Name] = time.UnixMilli(unled.MadeAtMS).Add(c.Real(unled.AgeS - atS))
	}
}

// now is their median.
func (w witnesses) now(c clock.Clock) (now time.Time, known bool) {
	if len(w) == 0 {
		return now, false
	}
	return slices.SortedFunc(maps.Values(w), time.Time.Compare)[(len(w)-1)/2].Add(c.Real(c.NowS())).UTC(), true
}
