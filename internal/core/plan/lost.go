package plan

import (
	"cmp"
	"maps"
	"slices"
)

// Rosters are not in the ledger, so a leader that starts from its disk can have an older one than the routers had.
// Gates would give those routers no vote on any idempotency key. So they tell the leader what it has lost,
// and if none does, gates tell it what little they know.

// Lost is how a later roster differed.
type Lost struct {
	Lineage, Revision uint64
	Author            uint64 `cbor:",omitempty"`
	// Gates counts its members, if nothing else is known of it.
	Gates int `cbor:",omitempty"`
	// Gone names the members that it did not have, or may not have had.
	Gone []string `cbor:",omitempty"`
	// Changes has its later changes.
	Changes []Change `cbor:",omitempty"`
	// Missing has the members that only it had. Past mostMissingInstances they have no instances, until they declare them again.
	Missing []Gate `cbor:",omitempty"`
	// Moved has the members that it had on other hosts.
	Moved   []Moved  `cbor:",omitempty"`
	Routers []Router `cbor:",omitempty"`
	// Origins has its members' Origin, where that differs, by placeOf.
	Origins map[string]uint64 `cbor:",omitempty"`
}

// Edition names that roster.
func (l *Lost) Edition() Edition {
	return Edition{Lineage: l.Lineage, Revision: l.Revision, Author: l.Author}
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
	if !r.Misses(later.Edition()) {
		return nil
	}
	lost, had := &Lost{Lineage: later.Lineage(), Revision: later.Revision, Author: later.Author, Routers: later.Routers}, later.Addresses()
	for i := range r.Members {
		member := &r.Members[i]
		if address := had[member.Name]; address == nil {
			lost.Gone = append(lost.Gone, member.Name)
		} else if hostOf(*address) != hostOf(member.Address) {
			lost.Moved = append(lost.Moved, Moved{member.Name, member.Address, *address})
		}
		delete(had, member.Name)
	}
	lost.Origins = later.origins()
	own := r.origins()
	maps.DeleteFunc(lost.Origins, func(place string, origin uint64) bool { return own[place] == origin })
	instances := 0
	for i := range later.Members {
		if gate := later.Members[i].Gate; had[gate.Name] != nil {
			if instances += len(gate.Instances); instances > mostMissingInstances {
				gate = Gate{Name: gate.Name, Address: gate.Address, Link: gate.Link, EnrolledBy: gate.EnrolledBy, Labels: map[string]string{RackLabel: gate.Labels[RackLabel]}}
			}
			lost.Missing = append(lost.Missing, gate)
		}
	}
	lost.Changes = slices.DeleteFunc(slices.Clone(later.Changes), func(c Change) bool {
		return c.Revision <= r.shares(later.Author) || slices.ContainsFunc(r.Changes, func(own Change) bool {
			return own.Revision == c.Revision && own.Name == c.Name && own.Address == c.Address && own.Joined == c.Joined
		})
	})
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

func (r *Roster) origins() map[string]uint64 {
	origins := make(map[string]uint64, len(r.Members))
	for i := range r.Members {
		origins[placeOf(&r.Members[i].Gate)] = r.Members[i].Origin
	}
	return origins
}

// placeOf is the same for as long as a gate keeps its Origin.
func placeOf(gate *Gate) string { return gate.Name + " " + hostOf(gate.Address) }

// JoinedApartFrom names the gates that have joined in revisions which another roster does not follow.
func (r *Roster) JoinedApartFrom(other Edition) (names []string) {
	for _, change := range r.Changes {
		if change.Joined && change.Revision > r.shares(other.Author) {
			names = append(names, change.Name)
		}
	}
	return names
}

// Regain returns a roster that follows the lost one, if this one does not. Gates that only that one had are members again, since
// they may be voting beyond a split. Of the gates and routers that it no longer had, the ones that have since been heard stay.
// Every change must be fenced anew.
func (r Roster) Regain(lost *Lost, heard Heard) Roster {
	const mostRevisionsLost = 1 << 32
	if !r.Misses(lost.Edition()) || lost.Revision > r.Revision+mostRevisionsLost {
		return r
	}
	newcomers := r.JoinedApartFrom(lost.Edition())
	r.Revision, r.Base = max(r.Revision, lost.Revision), max(r.Base, lost.Revision)
	r = r.Leave(slices.DeleteFunc(slices.Clone(lost.Gone), func(name string) bool {
		_, stays := heard.GateAt(name)
		return stays || slices.Contains(newcomers, name)
	})...)
	elsewhere := r.regainAddresses(lost.Moved, heard)
	if missing := slices.DeleteFunc(slices.Clone(lost.Missing), func(gate Gate) bool {
		return slices.ContainsFunc(r.Members, func(member Member) bool { return member.Name == gate.Name })
	}); len(missing) > 0 {
		r = r.Join(missing...)
	}
	for i := range r.Members { // one may have joined this leader with none of the seals that it gave before
		if origin, differs := lost.Origins[placeOf(&r.Members[i].Gate)]; differs {
			r.Members[i].Origin = origin
		}
	}
	r.passThrough(lost, elsewhere)
	var was uint64
	for at := range r.Changes { // each roster between them may be in use, so they stay apart
		if change := &r.Changes[at]; change.Revision != was {
			was, r.Revision = change.Revision, r.Revision+1
		}
		r.Changes[at].First, r.Changes[at].Revision = cmp.Or(r.Changes[at].First, was), r.Revision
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

// passThrough lists changes that lead to the lost roster's gates, and from those to this one's, so that both are fenced.
// elsewhere has the members that the lost one had on other hosts, as it had them.
func (r *Roster) passThrough(lost *Lost, elsewhere []Gate) {
	extra := slices.DeleteFunc(slices.Clone(r.Members), func(member Member) bool { return !slices.Contains(lost.Gone, member.Name) })
	r.Revision++
	for i := range extra {
		if !slices.ContainsFunc(lost.Changes, func(c Change) bool { return c.Name == extra[i].Name }) {
			change := r.note(&extra[i].Gate)
			change.Retired, change.Origin = true, extra[i].Origin
		}
	}
	r.Changes = append(r.Changes, lost.Changes...)
	if lost.Gates > 0 {
		r.Revision++
		r.note(&Gate{}).LostGates = lost.Gates
	}
	r.Revision++
	for i := range extra {
		r.note(&extra[i].Gate).Joined = true
	}
	for i := range elsewhere {
		r.note(&elsewhere[i]).Unheard = true
	}
}

// regainAddresses puts gates where the lost roster had them, whose own changes say what became of them elsewhere.
// A gate that is known to be elsewhere stays there, and is returned as the lost roster had it. Members and Changes must be the roster's own copies.
func (r *Roster) regainAddresses(moved []Moved, heard Heard) (elsewhere []Gate) {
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
			elsewhere = append(elsewhere, there)
			continue
		}
		r.note(member)
		*member = there
	}
	return elsewhere
}

// After returns the roster as a router must read it that had one of another lineage, which may be nil. Controllers that have all
// lost theirs take the site for new. But until their first change is settled, the earlier gates count as having just been retired.
func (r Roster) After(earlier *Roster) Roster {
	if earlier == nil || earlier.Lineage() == r.Lineage() || len(r.Changes) == 0 || cmp.Or(r.Changes[0].First, r.Changes[0].Revision) > 1 {
		return r
	}
	var names []string
	for i := range earlier.Members {
		names = append(names, earlier.Members[i].Name)
	}
	before := slices.DeleteFunc(slices.Clone(earlier.Retire(names...).Changes), func(c Change) bool { return c.Name == "" || c.Joined })
	for at := range before {
		before[at].Revision = 0
	}
	r.Changes = append(before, r.Changes...)
	return r
}
