package attempt

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// Lists stand in for a silent gate only at a router that fetched them in time. So one that has them all tells the registrars which
// keys they may have missed. They are then sure of every other key, for any router, and stay so through a restart that keeps their seals.

// Only so small a site is cleared, since there one gate's loss touches many keys, and only if its lists are so short.
// Those name each key up to four times.
const mostClearedGates, mostDoubts = 64, MostListedKeys

// Clearance is the result of a whole census.
type Clearance struct {
	// Membership is that of the census.
	Membership Membership
	// Starts names the processes that had begun before it, by their StartedS.
	Starts []float64
	// Doubts are the sorted keys that any gate listed.
	Doubts []Mark
}

// clears returns the revision of the roster at which a key was found to have no answer, or 0.
func (c *Clearance) clears(claim *Claim) uint64 {
	if c == nil || c.Membership.Numbering != claim.Membership.Numbering {
		return 0
	}
	if _, doubted := slices.BinarySearch(c.Doubts, claim.Key.Mark()); doubted {
		return 0
	}
	return c.Membership.Revision
}

// cleared reports whether a quorum of the votes is sure of the key, by a census since the last change of the roster.
func (rt *Router) cleared(p *Poll) bool {
	return p.Claim.Membership == rt.tenure.membership && p.quorum(func(_ int, vote *Claimed) bool {
		return vote.Cleared != 0 && vote.Cleared >= rt.tenure.membership.Changed
	})
}

// newClearance returns the poll that clears the voters who have yet to be, if the router has every list from after untilS. Otherwise it is nil.
func (rt *Router) newClearance(nowS, untilS float64, gates []reach.Gate) *Poll {
	if len(gates) > mostClearedGates || math.IsInf(untilS, -1) || rt.MayHaveLostSeals(nowS) {
		return nil
	}
	p, clearance := rt.newCount(nowS, Key{}), &Clearance{Membership: rt.tenure.membership}
	spareArbiters := rt.Registrars.spareArbiters()
	for _, gate := range gates {
		switch list, known := rt.census.lists[gate]; {
		case known && list.atS >= rt.tenure.listDueS(gate, untilS):
			if start, votes := rt.census.starts[gate]; votes && (!gate.Arbiter || len(rt.Registrars.gates) <= 2) && start.clearedS < untilS && !rt.Reach.IsDown(gate) {
				clearance.Starts = append(clearance.Starts, start.ownS)
				rt.ask(p, gate, claimS*max(rt.ClockScale, 1))
			}
		case gate.Arbiter && len(rt.Registrars.gates) > 2:
		case !gate.Arbiter || spareArbiters == 0:
			return nil
		default:
			spareArbiters--
		}
	}
	if len(p.seats) == 0 {
		return nil
	}
	for _, gate := range gates {
		if clearance.Doubts = append(clearance.Doubts, rt.census.lists[gate].marks...); len(clearance.Doubts) > mostDoubts {
			return nil
		}
	}
	slices.Sort(clearance.Doubts)
	clearance.Doubts = slices.Compact(clearance.Doubts)
	p.Claim.Clearance = clearance
	for _, gate := range p.Registrars { // one that misses it is no worse off than before
		start := rt.census.starts[gate]
		start.clearedS = untilS
		rt.census.starts[gate] = start
	}
	return p
}
