package admit

import "github.com/ebbgate/ebbgate/internal/core/fleet"

// classOf returns the class whose target a proposal is held to, or NoClass if it may not run here. An edit of the
// classes is only for new requests: an accepted one keeps its router's, which this gate may never have known.
func (a *Account) classOf(proposal *Proposal) fleet.ClassID {
	id := a.classes.ID(proposal.Class)
	switch {
	case id != fleet.NoClass && a.classes[id].Allows(a.pool) && !a.classes[id].Superseded:
		return id
	case !proposal.Recovery:
		return fleet.NoClass
	}
	for id := range a.classes {
		if a.classes[id].Name == proposal.Class && a.classes[id].Allows(a.pool) {
			return fleet.ClassID(id)
		}
	}
	return a.classes.DefaultFor(a.pool)
}
