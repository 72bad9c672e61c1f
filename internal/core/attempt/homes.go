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

// Homes maps a key to the same few gates on every router, by rendezvous hashing: a
// gate that joins or leaves changes at most one of a key's homes. It never changes.
type Homes struct {
	gates  []reach.Gate
	hashes []uint64
	racks  map[reach.Gate]string
}

func newHomes(roster *plan.Roster) (h Homes) {
	h.racks = map[reach.Gate]string{}
	for i := range roster.Members {
		gate := GateOf(&roster.Members[i])
		h.gates, h.racks[gate] = append(h.gates, gate), roster.Members[i].Labels[plan.RackLabel]
	}
	// Bounded like placement, so that a router's links do not grow with the fleet.
	slices.SortFunc(h.gates, func(a, b reach.Gate) int { return cmp.Compare(hash([]byte(a.Name)), hash([]byte(b.Name))) })
	h.gates = h.gates[:min(len(h.gates), place.MaxGates)]
	for _, gate := range h.gates {
		h.hashes = append(h.hashes, hash([]byte(gate.Name)))
	}
	return h
}

// Of is Ranked for an idempotency key, except that one rack never has all of its homes if a gate of another ranks near them.
func (h Homes) Of(key Key, count int) []reach.Gate {
	ranked := h.Ranked(key[:], count)
	if len(ranked) < HomeCount {
		return ranked
	}
	rack := h.racks[ranked[0]]
	elsewhere := func(gate reach.Gate) bool { return h.racks[gate] != rack }
	if rack == "" || slices.ContainsFunc(ranked[:HomeCount], elsewhere) {
		return ranked
	}
	near := h.Ranked(key[:], max(count, nearRanks))
	if at := slices.IndexFunc(near, elsewhere); at >= 0 {
		near[HomeCount-1], near[at] = near[at], near[HomeCount-1]
	}
	return near[:len(ranked)]
}

// Ranked returns the count gates that rank best for a key, in that order.
func (h Homes) Ranked(key []byte, count int) []reach.Gate {
	keyHash := hash(key)
	type ranked struct {
		weight uint64
		index  int
	}
	best, worst := make([]ranked, 0, HomeCount+1), uint64(math.MaxUint64)
	for i, gateHash := range h.hashes {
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
		gates[rank] = h.gates[gate.index]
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
