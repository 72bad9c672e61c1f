package router

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// A capped API key's places are counted for the whole site, twice: at each of the two best-ranked gates
// for its name that answer. Both must have room. So when one fails or restarts, the other still knows of every place.
// Gates that have just joined know of none until the running requests tell them, so those that they displace count on.
const (
	counters = 2
	// candidateCounters is how far down the ranking a router looks for them.
	candidateCounters = 6
	// newcomerS allows for every router to get a roster, and for its requests to renew their places.
	newcomerS = 2 + 2*gatelink.LeaseRenewS
)

// arrivals has when each of the shared gates became one.
type arrivals struct {
	// settledS is when each gate will know of every place, and lastSettledS the latest of those.
	settledS     map[reach.Gate]float64
	lastSettledS float64
}

func (a *arrivals) setGates(nowS float64, gates []reach.Gate) {
	before := a.settledS
	a.settledS = make(map[reach.Gate]float64, len(gates))
	for _, gate := range gates {
		settledS, known := before[gate]
		if !known && len(before) > 0 {
			settledS = nowS + newcomerS
		}
		a.settledS[gate], a.lastSettledS = settledS, max(a.lastSettledS, settledS)
	}
}

// rankings returns the lists of gates in each of which a key's place must be counted.
func (rt *Router) rankings(name string) (lists [][]reach.Gate) {
	rt.decide(func(nowS float64) {
		lists = append(lists, slices.DeleteFunc(rt.core.Gates.Ranked([]byte(name), candidateCounters), rt.core.Reach.IsDown))
		if nowS >= rt.arrivals.lastSettledS {
			return
		}
		isNew := func(gate reach.Gate) bool { return nowS < rt.arrivals.settledS[gate] }
		if !slices.ContainsFunc(lists[0], isNew) {
			return
		}
		settled := slices.DeleteFunc(rt.core.Gates.Ranked([]byte(name), len(rt.arrivals.settledS)), isNew)
		lists = append(lists, slices.DeleteFunc(settled[:min(len(settled), candidateCounters)], rt.core.Reach.IsDown))
	})
	return lists
}
