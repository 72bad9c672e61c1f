package plan

import "slices"

// Rosters are not in the ledger, so a leader that starts from its disk can have an older one than the routers had.
// Gates would give those routers no vote on any idempotency key. So they tell the leader what it has lost.

// Lost is how a later roster differed.
type Lost struct {
	Numbering, Revision uint64
	// Gone names the members that it no longer had.
	Gone []string `cbor:",omitempty"`
	// Changes has its later changes, and one for each other member that only it had.
	Changes []Change `cbor:",omitempty"`
	// Missing has those members, as far as mostMissingInstances allows.
	Missing []Gate `cbor:",omitempty"`
}

// mostMissingInstances keeps a router's report well within a frame.
const mostMissingInstances = 512

// Lacks returns what r lacks of a later roster, or nil if that is not later.
func (r *Roster) Lacks(later *Roster) *Lost {
	if later.Numbering != r.Numbering || later.Revision <= r.Revision {
		return nil
	}
	lost, had := &Lost{Numbering: later.Numbering, Revision: later.Revision}, map[string]bool{}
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
	var only Roster
	for i := range later.Members {
		if gate := &later.Members[i].Gate; had[gate.Name] {
			only.note(gate)
			if only.SlotCount += len(gate.Instances); only.SlotCount <= mostMissingInstances {
				lost.Missing = append(lost.Missing, *gate)
			}
		}
	}
	lost.Changes = slices.Concat(only.Changes, slices.DeleteFunc(slices.Clone(later.Changes), func(c Change) bool { return c.Revision <= r.Revision }))
	return lost
}

// Regain returns a roster that follows the lost one, if this one does not. Gates that only that one had are members again, since
// they may be voting beyond a split. Of those that it no longer had, the ones that have since been heard stay.
func (r Roster) Regain(lost *Lost, heard func(gate string) bool) Roster {
	const mostRevisionsLost = 1 << 32
	if lost.Numbering != r.Numbering || lost.Revision <= r.Revision || lost.Revision > r.Revision+mostRevisionsLost {
		return r
	}
	r.Revision = lost.Revision
	r = r.Leave(slices.DeleteFunc(slices.Clone(lost.Gone), heard)...)
	if missing := slices.DeleteFunc(slices.Clone(lost.Missing), func(gate Gate) bool {
		return slices.ContainsFunc(r.Members, func(member Member) bool { return member.Name == gate.Name })
	}); len(missing) > 0 {
		r = r.Join(missing...)
	}
	for _, change := range lost.Changes {
		change.Revision = r.Revision
		r.Changes = append(r.Changes, change)
	}
	return r
}
