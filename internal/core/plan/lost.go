package plan

import "slices"

// Rosters are not in the ledger, so a leader that starts from its disk can have an older one than the routers had.
// Gates would give those routers no vote on any idempotency key. So they tell the leader what it has lost,
// and if none does, gates tell it what little they know.

// Lost is how a later roster differed.
type Lost struct {
	Lineage, Revision uint64
	// Gates counts its members, if nothing else is known of it.
	Gates int `cbor:",omitempty"`
	// Gone names the members that it no longer had.
	Gone []string `cbor:",omitempty"`
	// Changes has its later changes.
	Changes []Change `cbor:",omitempty"`
	// Missing has the members that only it had. Past mostMissingInstances they have no instances, until they declare them again.
	Missing []Gate   `cbor:",omitempty"`
	Routers []Router `cbor:",omitempty"`
}

// These keep a router's report well within a frame.
const mostMissingInstances, mostUnpassedBytes = 512, 1 << 20

// Lacks returns what r lacks of a later roster, or nil if that is not later.
func (r *Roster) Lacks(later *Roster) *Lost {
	if later.Lineage() != r.Lineage() || later.Revision <= r.Revision {
		return nil
	}
	lost, had := &Lost{Lineage: later.Lineage(), Revision: later.Revision, Routers: later.Routers}, map[string]bool{}
	for i := range later.Members {
		had[later.Members[i].Name] = true
	}
	for i := range r.Members {
		if name := r.Members[i].Name; !had[name] {
			lost.Gone = append(lost.Gone, name)
		} else {
			delete(had, name)
		}
	}
	instances := 0
	for i := range later.Members {
		if gate := later.Members[i].Gate; had[gate.Name] {
			if instances += len(gate.Instances); instances > mostMissingInstances {
				gate = Gate{Name: gate.Name, Address: gate.Address, Link: gate.Link, EnrolledBy: gate.EnrolledBy, Labels: map[string]string{RackLabel: gate.Labels[RackLabel]}}
			}
			lost.Missing = append(lost.Missing, gate)
		}
	}
	lost.Changes = slices.DeleteFunc(slices.Clone(later.Changes), func(c Change) bool { return c.Revision <= r.Revision })
	bytes := 0
	for at := range lost.Changes {
		if change := &lost.Changes[at]; bytes+len(change.Unpassed) > mostUnpassedBytes {
			change.Unpassed = AnyUnpassed
		} else {
			bytes += len(change.Unpassed)
		}
	}
	return lost
}

// Regain returns a roster that follows the lost one, if this one does not. Gates that only that one had are members again, since
// they may be voting beyond a split. Of those that it no longer had, the ones that have since been heard stay.
// Every change must be fenced anew.
func (r Roster) Regain(lost *Lost, heard func(gate string) bool) Roster {
	const mostRevisionsLost = 1 << 32
	if lost.Lineage != r.Lineage() || lost.Revision <= r.Revision || lost.Revision > r.Revision+mostRevisionsLost {
		return r
	}
	r.Revision = lost.Revision
	r = r.Leave(slices.DeleteFunc(slices.Clone(lost.Gone), heard)...)
	if missing := slices.DeleteFunc(slices.Clone(lost.Missing), func(gate Gate) bool {
		return slices.ContainsFunc(r.Members, func(member Member) bool { return member.Name == gate.Name })
	}); len(missing) > 0 {
		r = r.Join(missing...)
	}
	r.Changes = slices.Concat(r.Changes, lost.Changes)
	for at := range r.Changes {
		r.Changes[at].Revision = r.Revision
	}
	if lost.Gates > 0 {
		r.note(&Gate{}).LostGates = lost.Gates
	}
	r.Routers, r.Forgot = slices.Clone(r.Routers), r.Revision
	for _, router := range lost.Routers {
		if !slices.ContainsFunc(r.Routers, router.is) {
			r.Routers = append(r.Routers, router)
		}
	}
	return r
}
