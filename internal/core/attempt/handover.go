package attempt

import "github.com/ebbgate/ebbgate/internal/core/reach"

// A router that has noticed nothing asks only a key's registrars. So when a run starts without most of them, its router
// keeps the claim, and hands it over as soon as they answer a ping. Until then only the gates that stood in know of it.

// maxOwed bounds the claims that are kept for one gate. The oldest go first.
const maxOwed = 1024

// absence is what a router keeps of a gate that has been down. Times are on the awake clock.
type absence struct {
	// untilS is when no key that it may have missed is remembered any more.
	untilS float64
	owed   []owedClaim
}

type owedClaim struct {
	Claim
	untilS float64
}

// owe keeps a winning claim for the registrars that have not voted, if they are the most.
func (rt *Router) owe(nowS float64, p *Poll) {
	registrars := p.best(RegistrarCount)
	if 2*len(votesOf(registrars)) > len(registrars) {
		return
	}
	for _, registrar := range registrars {
		if registrar.vote != nil {
			continue
		}
		if !registrar.open {
			rt.Avoid(nowS, registrar.gate, reach.NoReply)
		}
		untilS, owed := rt.Senses.AwakeS()+RememberS, rt.absences[registrar.gate].owed
		owed = owed[max(len(owed)+1-maxOwed, 0):]
		rt.absences[registrar.gate] = absence{untilS, append(owed, owedClaim{p.Claim, untilS})}
	}
}

// handOver returns the claims that a gate is owed, now that it has answered. back says that it was down until now.
func (rt *Router) handOver(gate reach.Gate, back bool) (claims []Claim) {
	awakeS, gone := rt.Senses.AwakeS(), rt.absences[gate]
	if back {
		gone.untilS = awakeS + RememberS
	}
	for _, owed := range gone.owed {
		if owed.untilS > awakeS {
			claims = append(claims, owed.Claim)
		}
	}
	if gone.untilS > awakeS {
		rt.absences[gate] = absence{untilS: gone.untilS}
	} else {
		delete(rt.absences, gate)
	}
	return claims
}

// wasAway reports whether routers may have passed over a gate within the time that a key is remembered.
func (rt *Router) wasAway(gate reach.Gate) bool {
	gone, known := rt.absences[gate]
	return known && rt.Senses.AwakeS() < gone.untilS
}
