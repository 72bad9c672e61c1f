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
	Missing []Gate `cbor:",omitempty"`
	// Moved has the members that it had on other hosts.
	Moved   []Moved  `cbor:",omitempty"`
	Routers []Router `cbor:",omitempty"`
}

// Moved gives a gate's address in a roster, and in a later one.
type Moved struct{ Name, From, To string }

// Heard is what a leader has had reports from.
type Heard interface {
	// GateAt returns the address of a gate's process.
	GateAt(name string) (address string, heard bool)
	HeardRouter(Router) bool
}

// These keep a router's report well within a frame.
const mostMissingInstances, mostUnpassedBytes = 512, 1 << 20

// Lacks returns what r lacks of a later roster, or nil if that is not later.
func (r *Roster) Lacks(later *Roster) *Lost {
	if later.Lineage() != r.Lineage() || later.Revision <= r.Revision {
		return nil
	}
	lost, had := &Lost{Lineage: later.Lineage(), Revision: later.Revision, Routers: later.Routers}, later.Addresses()
	for i := range r.Members {
		member := &r.Members[i]
		if address := had[member.Name]; address == nil {
			lost.Gone = append(lost.Gone, member.Name)
		} else if hostOf(*address) != hostOf(member.Address) {
			lost.Moved = append(lost.Moved, Moved{member.Name, member.Address, *address})
		}
		delete(had, member.Name)
	}
	instances := 0
	for i := range later.Members {
		if gate := later.Members[i].Gate; had[gate.Name] != nil {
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
// they may be voting beyond a split. Of the gates and routers that it no longer had, the ones that have since been heard stay.
// Every change must be fenced anew.
func (r Roster) Regain(lost *Lost, heard Heard) Roster {
	const mostRevisionsLost = 1 << 32
	if lost.Lineage != r.Lineage() || lost.Revision <= r.Revision || lost.Revision > r.Revision+mostRevisionsLost {
		return r
	}
	r.Revision = lost.Revision
	r = r.Leave(slices.DeleteFunc(slices.Clone(lost.Gone), func(name string) bool {
		_, stays := heard.GateAt(name)
		return stays
	})...)
	r.regainAddresses(lost.Moved, heard)
	if missing := slices.DeleteFunc(slices.Clone(lost.Missing), func(gate Gate) bool {
		return slices.ContainsFunc(r.Members, func(member Member) bool { return member.Name == gate.Name })
	}); len(missing) > 0 {
		r = r.Join(missing...)
	}
	r.Changes = slices.Concat(r.Changes, lost.Changes)
	var was uint64
	for at := range r.Changes { // each roster between them may be in use, so they stay apart
		if change := &r.Changes[at]; change.Revision != was {
			was, r.Revision = change.Revision, r.Revision+1
		}
		r.Changes[at].Revision = r.Revision
	}
	if lost.Gates > 0 {
		r.Revision++
		r.note(&Gate{}).LostGates = lost.Gates
	}
	r.Forgot = r.Revision
	r.Routers = slices.DeleteFunc(slices.Clone(r.Routers), func(router Router) bool {
		return len(lost.Routers) > 0 && !heard.HeardRouter(router)
	})
	for _, router := range lost.Routers {
		if !slices.ContainsFunc(r.Routers, router.is) {
			r.Routers = append(r.Routers, router)
		}
	}
	return r
}

// regainAddresses puts gates where the lost roster had them, whose own changes say what became of them elsewhere.
// A gate that is known to be elsewhere stays there. Members and Changes must be the roster's own copies.
func (r *Roster) regainAddresses(moved []Moved, heard Heard) {
	for _, move := range moved {
		at := slices.IndexFunc(r.Members, func(member Member) bool { return member.Name == move.Name })
		if at < 0 || hostOf(r.Members[at].Address) == hostOf(move.To) {
			continue
		}
		member, there := &r.Members[at].Gate, r.Members[at].Gate
		there.Address = move.To
		heardAt, _ := heard.GateAt(move.Name)
		leftThere := slices.ContainsFunc(r.Changes, func(c Change) bool { return c.Name == move.Name && c.IsAt(&move.To) })
		if member.Address != move.From || heardAt == move.From || leftThere {
			r.note(&there).Unheard = true
			continue
		}
		r.note(member)
		*member = there
	}
}
