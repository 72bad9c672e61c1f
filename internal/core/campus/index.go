// Package campus says which gates a router uses and links to, at a site with more of them than one router can follow.
//
// A router keeps links to two sets of gates: its own Window, on which it places new work, and the Shared ones, which have the
// directories, counters and backups of the whole site. It dials any other gate when a turn's home, a resumed run or the only
// room is there, and closes that link once it is Surplus. A site of up to WindowGates is one window, and all of it is shared.
// journal/a-campus.md has the designs that this was measured against.
package campus

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

const (
	// WindowGates is the size of a router's window, and of the shared set.
	WindowGates = 1000
	// A window also gets leastInstances of each revision that a pool has, so that small pools and canaries are steered from every
	// router. It grows to at most mostWindowGates for that.
	leastInstances, mostWindowGates = 16, 2 * WindowGates
)

// Index finds things in one roster. It never changes, and is the same on every router.
type Index struct {
	Roster *plan.Roster
	// members and hashes are in the order of the hashes, which are of the members' names.
	members []*plan.Member
	hashes  []uint64
	byName  map[string]*plan.Member
	// pools and groups are nil unless the site is Large.
	pools  map[fleet.Pool][]Seat
	groups [][]Seat
}

// Seat is one instance of the roster.
type Seat struct {
	Member *plan.Member
	Slot   plan.Slot
}

// Spec is what the seat's gate has declared of it.
func (s Seat) Spec() *plan.Instance { return &s.Member.Instances[s.Slot-s.Member.FirstSlot] }

// NewIndex takes milliseconds for a large site, so a router calls it outside its lock.
func NewIndex(roster *plan.Roster) *Index {
	type hashed struct {
		hash   uint64
		member *plan.Member
	}
	x := &Index{Roster: roster, byName: make(map[string]*plan.Member, len(roster.Members))}
	all := make([]hashed, len(roster.Members))
	for at := range roster.Members {
		member := &roster.Members[at]
		all[at], x.byName[member.Name] = hashed{wire.Hash([]byte(member.Name)), member}, member
	}
	slices.SortFunc(all, func(a, b hashed) int { return cmp.Compare(a.hash, b.hash) })
	x.members, x.hashes = make([]*plan.Member, len(all)), make([]uint64, len(all))
	for at, gate := range all {
		x.members[at], x.hashes[at] = gate.member, gate.hash
	}
	if x.Large() {
		x.groupSeats()
	}
	return x
}

// group names the instances that could continue each other's answers.
type group struct {
	pool            fleet.Pool
	model, revision string
}

func groupOf(spec *plan.Instance) group { return group{spec.Pool, spec.Model, spec.Revision} }

func (x *Index) groupSeats() {
	x.pools = map[fleet.Pool][]Seat{}
	numbers := map[group]int{}
	for at := range x.Roster.Members {
		member := &x.Roster.Members[at]
		for index := range member.Instances {
			seat, key := Seat{member, member.FirstSlot + plan.Slot(index)}, groupOf(&member.Instances[index])
			number, known := numbers[key]
			if !known {
				number, numbers[key], x.groups = len(x.groups), len(x.groups), append(x.groups, nil)
			}
			x.groups[number] = append(x.groups[number], seat)
		}
	}
	for _, seats := range x.groups {
		pool := seats[0].Spec().Pool
		x.pools[pool] = append(x.pools[pool], seats...)
	}
}

// Large reports whether the site has more gates than a window.
func (x *Index) Large() bool { return len(x.members) > WindowGates }

// Named returns the member of that name, or nil.
func (x *Index) Named(name string) *plan.Member { return x.byName[name] }

// Members lists them all. The caller must not change the list, nor any other that an Index returns.
func (x *Index) Members() []*plan.Member { return x.members }

// Shared lists the gates that every router links to, with the hashes of their names. A gate that joins or leaves changes at most one other.
func (x *Index) Shared() (members []*plan.Member, hashes []uint64) {
	count := min(len(x.members), WindowGates)
	return x.members[:count], x.hashes[:count]
}

// Holders lists the gates that may have a handle's run. Two names can have one hash in a handle, as at 1 in 60 sites of 12,000 gates.
func (x *Index) Holders(handle wire.Handle) (members []*plan.Member) {
	if handle == (wire.Handle{}) {
		return nil
	}
	for at, hash := range x.hashes {
		if uint32(hash) == handle.GateHash() {
			members = append(members, x.members[at])
		}
	}
	return members
}

// Seats lists all of a pool's instances at a Large site, and none at any other.
func (x *Index) Seats(pool fleet.Pool) []Seat { return x.pools[pool] }

// Window lists the gates of the router that has a salt. Routers' windows overlap at random, so load spreads from each to all.
// A gate that joins or leaves changes few of them.
func (x *Index) Window(salt uint64) []*plan.Member {
	if !x.Large() {
		window := make([]*plan.Member, len(x.members))
		for at := range window {
			window[at] = &x.Roster.Members[at]
		}
		return window
	}
	// Ranks are uniform, so this passes few more than are wanted, and all but never fewer.
	const spare = 1.25
	passShare := spare * WindowGates / float64(len(x.members))
	var ranked []rankedGate
	for at, hash := range x.hashes {
		if rank := rankOf(salt, hash); float64(rank) < passShare*(1<<64) {
			ranked = append(ranked, rankedGate{rank, x.members[at]})
		}
	}
	return x.topUp(bestOf(ranked, WindowGates), salt)
}

type rankedGate struct {
	rank   uint64
	member *plan.Member
}

func rankOf(salt, hash uint64) uint64 { return wire.Scramble(wire.Scramble(salt) ^ hash) }

func bestOf(ranked []rankedGate, count int) (best []*plan.Member) {
	slices.SortFunc(ranked, func(a, b rankedGate) int { return cmp.Compare(a.rank, b.rank) })
	for _, gate := range ranked[:min(len(ranked), count)] {
		best = append(best, gate.member)
	}
	return best
}

// topUp adds gates for the groups of which a window has under leastInstances.
func (x *Index) topUp(window []*plan.Member, salt uint64) []*plan.Member {
	inWindow := make([]bool, x.Roster.SlotCount)
	include := func(member *plan.Member) {
		for index := range member.Instances {
			inWindow[int(member.FirstSlot)+index] = true
		}
	}
	for _, member := range window {
		include(member)
	}
	for _, seats := range x.groups {
		lacking := leastInstances
		for _, seat := range seats {
			if inWindow[seat.Slot] {
				lacking--
			}
		}
		if lacking <= 0 {
			continue
		}
		var ranked []rankedGate
		for _, seat := range seats {
			if !inWindow[seat.Slot] {
				ranked = append(ranked, rankedGate{rankOf(salt, wire.Hash([]byte(seat.Member.Name))), seat.Member})
			}
		}
		for _, member := range bestOf(ranked, lacking) {
			if !inWindow[member.FirstSlot] && len(window) < mostWindowGates {
				include(member)
				window = append(window, member)
			}
		}
	}
	return window
}
