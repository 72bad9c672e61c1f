package attempt

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// A census finds a seal only if one of its holders still has it. A gate whose memory is not the one with which it joined the roster
// may have lost some, with its disk or its power. If every holder of a seal may have, then no census is proof until that has lapsed.

// mayHaveLostSeals reports whether that is so.
func (rt *Router) mayHaveLostSeals(nowS float64) bool {
	var lost []reach.Gate
	youngArbiters := 0
	for gate, start := range rt.census.starts {
		origin, member := rt.Registrars.origins[gate]
		switch {
		case nowS > start.byS+KeepS:
		case gate.Arbiter:
			youngArbiters++
		case member && start.origin != origin:
			lost = append(lost, gate)
		}
	}
	if len(lost) != 1 {
		return len(lost) > 1
	}
	for _, change := range rt.tenure.left {
		if rt.tenure.matters(nowS, change) && mayHaveLeftOnlyTo(change.Will, lost[0].Name) {
			return true
		}
	}
	gates, arbiters := rt.fewestGatesWith(nowS, lost[0]), len(rt.Registrars.arbiters)
	return gates <= 1 || gates == 2 && (arbiters == 0 || 2*youngArbiters > arbiters)
}

// fewestGatesWith bounds how small the site has been with a gate in it, in the time that a seal lasts.
func (rt *Router) fewestGatesWith(nowS float64, gate reach.Gate) int {
	gates, changes := len(rt.Registrars.gates), rt.tenure.joins
	var joined uint64
	if at := slices.IndexFunc(changes, func(change plan.Change) bool { return change.Name == gate.Name }); at >= 0 {
		joined = changes[at].Revision
	}
	for _, change := range changes {
		if change.Revision > joined && rt.tenure.matters(nowS, change) {
			gates--
		}
	}
	return gates
}
