package attempt

import (
	"cmp"
	"hash/fnv"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// nearRanks is how far down a key looks for another rack. Of two equal racks, one has them all for a key in 2^31.
const nearRanks = 32

// Registrars maps a key to the same few gates on every router, by rendezvous hashing: a
// gate that joins or leaves changes at most one of a key's registrars. It never changes.
type Registrars struct {
	gates  []reach.Gate
	hashes []uint64
	racks  map[reach.Gate]string
}

func newRegistrars(roster *plan.Roster) (rs Registrars) {
	rs.racks = map[reach.Gate]string{}
	for i := range roster.Members {
		gate := GateOf(&roster.Members[i])
		rs.gates, rs.racks[gate] = append(rs.gates, gate), roster.Members[i].Labels[plan.RackLabel]
	}
	// Bounded like placement, so that a router's links do not grow with the fleet.
	slices.SortFunc(rs.gates, func(a, b reach.Gate) int { return cmp.Compare(hash([]byte(a.Name)), hash([]byte(b.Name))) })
	rs.gates = rs.gates[:min(len(rs.gates), place.MaxGates)]
	for _, gate := range rs.gates {
		rs.hashes = append(rs.hashes, hash([]byte(gate.Name)))
	}
	return rs
}

// Of is Ranked for an idempotency key, except that one rack never has all of its registrars if a gate of another ranks near them.
func (rs Registrars) Of(key Key, count int) []reach.Gate {
	ranked := rs.Ranked(key[:], count)
	if len(ranked) < RegistrarCount {
		return ranked
	}
	rack := rs.racks[ranked[0]]
	elsewhere := func(gate reach.Gate) bool { return rs.racks[gate] != rack }
	if rack == "" || slices.ContainsFunc(ranked[:RegistrarCount], elsewhere) {
		return ranked
	}
	near := rs.Ranked(key[:], max(count, nearRanks))
	if at := slices.IndexFunc(near, elsewhere); at >= 0 {
		near[RegistrarCount-1], near[at] = near[at], near[RegistrarCount-1]
	}
	return near[:len(ranked)]
}

// Ranked returns the count gates that rank best for a key, in that order.
func (rs Registrars) Ranked(key []byte, count int) []reach.Gate {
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
	gates := make([]reach.Gate, len(best))
	for rank, gate := range best {
		gates[rank] = rs.gates[gate.index]
	}
	return gates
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
