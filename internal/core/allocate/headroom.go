package allocate

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/trial"
)

// The forecast's fewest instances carry the work on average. Whether routers can find the room on them shows only in gates' declines.
// So a pool whose gates decline often is given more than its fewest, out of the power that the target leaves and that of work which can wait.
// The cut comes first: headroom is given up before the target is, and no offer counts on it.

var (
	steersByDeclines = trial.On("STEER")
	// aimedDeclines is how many declines a pool may have for each admission.
	aimedDeclines = trial.Number("DECLINES", 0.5)
)

// Headroom is at most mostHeadroom. With e times the aimed declines it would rise by 1 in headroomS.
const mostHeadroom, headroomS = 0.4, 50.0

func (a *Allocator) followDeclines(commanded bool) {
	for _, p := range a.f.Pools {
		l := &a.Lanes[p.ID]
		excess := numeric.Clamp(math.Log(p.DeclinesPerAdmission/aimedDeclines), -1, 2)
		if !commanded || !steersByDeclines || math.IsNaN(excess) {
			excess = -1
		}
		l.Headroom = numeric.Clamp(l.Headroom+excess*a.f.ElapsedS/headroomS, 0, mostHeadroom)
	}
}

// withHeadroom returns the fewest instances with their headroom, and what that adds to power.
func (a *Allocator) withHeadroom(fewest forecast.Allocation) (roomy forecast.Allocation, addedKW float64) {
	roomy = fewest
	roomy.Busy = slices.Clone(fewest.Busy)
	for id, p := range a.f.Pools {
		added := min(int(a.Lanes[id].Headroom*float64(fewest.Busy[id])), max(a.normal.Busy[id]-fewest.Busy[id], 0))
		roomy.Busy[id] += added
		addedKW += float64(added) * p.WakeW() / 1000
	}
	return roomy, addedKW
}

// packWithHeadroom is pack, but gives the pools their headroom before it shares out the rest.
func (a *Allocator) packWithHeadroom(least, most forecast.Allocation, mostKW float64) forecast.Allocation {
	roomy, addedKW := a.withHeadroom(least)
	switch {
	case addedKW == 0:
		return a.pack(least, most, forecast.Soon, mostKW)
	case a.f.Power(roomy, forecast.Soon).Mean <= mostKW:
		return a.pack(roomy, most, forecast.Soon, mostKW)
	}
	return a.pack(least, roomy, forecast.Soon, mostKW)
}

// chosenFewest is the last plan's fewest, or the normal allocation before there has been one.
func (a *Allocator) chosenFewest() forecast.Allocation {
	if a.fewest.Busy == nil {
		return a.normal
	}
	return a.fewest
}
