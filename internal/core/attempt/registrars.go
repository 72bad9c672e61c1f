package attempt

import (
	"hash/fnv"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

const (
	// RegistrarCount gates keep each key.
	RegistrarCount = 3
	// nearRanks is how far down a key looks for other racks. Of two equal racks, one has them all for a key in 2^31.
	nearRanks = 32
)

// Registrars maps a key to the same few gates on every router, by rendezvous hashing: a
// gate that joins or leaves changes at most one of a key's registrars. It never changes.
type Registrars struct {
	// These are in the same order.
	gates  []reach.Gate
	hashes []uint64
	racks  []string
	slots  map[reach.Gate]plan.Slot
	// origins has each member's Origin.
	origins map[reach.Gate]uint64
	// arbiters are set if the site has two gates, or has lately had. Most of them together count as the third registrar of two.
	arbiters []reach.Gate
}

// Membership identifies the gates from which a router chooses registrars.
type Membership struct {
	// Numbering is the roster's lineage. Changed is the revision of the last change that it lists.
	Numbering, Revision, Changed uint64
	Gates                        int `cbor:",omitempty"`
	// Author and Base are the roster's.
	Author, Base uint64 `cbor:",omitempty"`
}

// forks reports whether each of two rosters has revisions that the other lacks.
func (m Membership) forks(other Membership) bool {
	return m.Numbering == other.Numbering && m.Author != other.Author && m.Author != 0 && other.Author != 0 &&
		m.Revision > other.Base && other.Revision > m.Base
}

// precedes reports whether a later roster has other gates.
func (m Membership) precedes(other Membership) bool {
	return m.Numbering == other.Numbering && m.Revision < other.Changed
}

func newRegistrars(roster *plan.Roster) (rs Registrars) {
	members := make([]*plan.Member, len(roster.Members))
	for i := range members {
		members[i] = &roster.Members[i]
	}
	// Bounded like placement, so that a router's links do not grow with the fleet.
	slices.SortFunc(members, func(a, b *plan.Member) int { return byRank(a.Name, b.Name) })
	rs.slots, rs.origins = map[reach.Gate]plan.Slot{}, map[reach.Gate]uint64{}
	for _, member := range members[:min(len(members), place.MaxGates)] {
		rs.add(GateOf(member), member.Labels[plan.RackLabel])
		rs.slots[GateOf(member)], rs.origins[GateOf(member)] = member.FirstSlot, member.Origin
	}
	return rs
}

func (rs *Registrars) add(gate reach.Gate, rack string) {
	rs.gates = append(rs.gates, gate)
	rs.hashes = append(rs.hashes, hash([]byte(gate.Name)))
	rs.racks = append(rs.racks, rack)
}

// Of returns a key's registrars: its best-ranked gates, each from another rack as far as the ranks near them allow.
// So a gate that is a registrar stays one when other gates leave.
func (rs Registrars) Of(key Key) []reach.Gate { return rs.named(rs.seats(key)) }

// Voters returns a key's registrars, and then any arbiters. A private key needs no quorum, and so no arbiter.
func (rs Registrars) Voters(key Key) []reach.Gate {
	if key.Private() || len(rs.gates) > 2 {
		return rs.Of(key)
	}
	return append(rs.Of(key), rs.arbiters...)
}

// spareArbiters is how many a census can do without: the rest meet any that have won a seal.
func (rs Registrars) spareArbiters() int { return max(len(rs.arbiters)-1, 0) / 2 }

// arbitersOf returns the arbiters of a site that has so many gates, and has lately had at most so many.
// When it may have had two, and has fewer or more, they have no vote but may know of seals.
func arbitersOf(roster *plan.Roster, gates, lately int) (arbiters []reach.Gate) {
	grown := gates > 2 && gates <= mostClearedGates && gates-len(roster.Changes) <= 2
	if gates == 2 || gates == 1 && lately == 2 || grown {
		for _, arbiter := range roster.Arbiters {
			arbiters = append(arbiters, reach.Gate{Name: arbiter.Name, HostPort: arbiter.Address, Arbiter: true})
		}
	}
	return arbiters
}

// isQuorum reports whether the voters that count are most of a key's registrars, so that any two quorums meet.
// Two gates have most of the arbiters as their third. Controllers of 0.4.0 name none, and the first gate then decides.
func isQuorum(voters []reach.Gate, counts func(at int) bool) bool {
	var gates, ayes, arbiterAyes int
	for at, voter := range voters {
		if !voter.Arbiter {
			gates++
		}
		switch {
		case !counts(at):
		case voter.Arbiter:
			arbiterAyes++
		default:
			ayes++
		}
	}
	switch arbiters := len(voters) - gates; {
	case gates != 2 || ayes != 1:
		return 2*ayes > gates
	case arbiters == 0:
		return counts(0)
	default:
		return 2*arbiterAyes > arbiters
	}
}

func (rs Registrars) seats(key Key) []int {
	best := rs.rank(key[:], RegistrarCount)
	if len(rs.spread(best)) == len(best) {
		return best
	}
	near := rs.rank(key[:], nearRanks)
	seats := rs.spread(near)
	for _, index := range near {
		if len(seats) < len(best) && !slices.Contains(seats, index) {
			seats = append(seats, index)
		}
	}
	return seats
}

// spread picks the first gate of each of the first few racks. A gate with no rack is one of its own.
func (rs Registrars) spread(ranked []int) []int {
	picked := make([]int, 0, RegistrarCount)
	for _, index := range ranked {
		rack := rs.racks[index]
		taken := rack != "" && slices.ContainsFunc(picked, func(other int) bool { return rs.racks[other] == rack })
		if !taken && len(picked) < RegistrarCount {
			picked = append(picked, index)
		}
	}
	return picked
}

// Ranked returns the count gates that rank best for a key, in that order.
func (rs Registrars) Ranked(key []byte, count int) []reach.Gate { return rs.named(rs.rank(key, count)) }

func (rs Registrars) named(indexes []int) []reach.Gate {
	gates := make([]reach.Gate, len(indexes))
	for at, index := range indexes {
		gates[at] = rs.gates[index]
	}
	return gates
}

func (rs Registrars) rank(key []byte, count int) []int {
	keyHash := hash(key)
	type ranked struct {
		weight uint64
		index  int
	}
	best, worst := make([]ranked, 0, RegistrarCount+1), uint64(math.MaxUint64)
	for i, gateHash := range rs.hashes {
		weight := scramble(gateHash ^ keyHash)
		if weight > worst {
			continue
		}
		at := len(best)
		best = append(best, ranked{})
		for ; at > 0 && best[at-1].weight >= weight; at-- {
			best[at] = best[at-1]
		}
		best[at] = ranked{weight, i}
		if len(best) >= count {
			best, worst = best[:count], best[count-1].weight
		}
	}
	indexes := make([]int, len(best))
	for rank, gate := range best {
		indexes[rank] = gate.index
	}
	return indexes
}

func hash(data []byte) uint64 {
	sum := fnv.New64a()
	sum.Write(data)
	return scramble(sum.Sum64())
}

// scramble lets every bit of x decide the order. The multiplier is 2^64 over the golden ratio.
func scramble(x uint64) uint64 {
	const golden = 0x9e3779b97f4a7c15
	x *= golden
	return (x ^ x>>32) * golden
}
