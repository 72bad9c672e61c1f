package attempt

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// Unless a gate was the site's only one, each seal that it won has a second holder.
// So a census can do without one gate for the time in which no other has forgotten anything.

// sparesOne reports whether a census lacks only the word of one member, or of one retired gate, and has no need of it.
func (rt *Router) sparesOne(nowS float64, p *Poll) bool {
	gates, arbiters := rt.Registrars.gates, rt.Registrars.arbiters
	var missing []reach.Gate
	for at, gate := range p.Registrars {
		if p.seats[at].vote == nil && !p.seats[at].optional && !gate.Arbiter {
			missing = append(missing, gate)
		}
	}
	mayHaveHadTwo := len(gates)-len(rt.tenure.changes) <= 2
	if p.partial || p.stale || len(missing) != 1 || !slices.Contains(gates, missing[0]) && !rt.tenure.retired(missing[0]) ||
		p.missingArbiters() > p.spareArbiters || mayHaveHadTwo && len(arbiters) == 0 {
		return false
	}
	forgotS, aloneS := math.Inf(-1), math.Inf(1)
	leftToIt := func(change *plan.Change) bool { return mayHaveLeftOnlyTo(change.Will, missing[0].Name) }
	for gate, change := range rt.tenure.left {
		if gate != missing[0] && leftToIt(&change) {
			forgotS = max(forgotS, rt.tenure.seenS[idOf(change)])
		}
	}
	for _, gate := range slices.Concat(gates, arbiters) {
		start, known := rt.census.starts[gate]
		switch {
		case gate == missing[0], gate.Arbiter && !known:
		case !known:
			return false
		case gate.Arbiter:
			forgotS = max(forgotS, start.byS, rt.tenure.changedS(""))
		default:
			aloneS = min(aloneS, rt.tenure.changedS(gate.Name))
			if start.memory == "" || !start.memory.Has(rt.Registrars.origins[gate]) || rt.tenure.leftAs(nowS, gate.Name, leftToIt) {
				forgotS = max(forgotS, start.byS)
			}
		}
	}
	// A gate that was alone and has not heard of the join may be sealing still.
	if !math.IsInf(aloneS, -1) && rt.tenure.fewestGatesWith(nowS, missing[0].Name) == 1 && rt.census.mayKnow(missing[0], p.Claim.Key, aloneS) {
		return false
	}
	return forgotS < nowS-KeepS || !rt.census.mayKnow(missing[0], p.Claim.Key, forgotS)
}

// retired reports whether a gate has left by an operator's order, and no member has its name.
func (t *tenure) retired(gate reach.Gate) bool {
	return t.left[gate].Retired && t.members[gate.Name] == nil
}
