package local

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// Gates lists the gates that a router uses. It ranks them for a name in the same way on every router, by rendezvous
// hashing, so that a gate which joins or leaves moves only its own share of the names. It never changes.
type Gates struct {
	// all and hashes are in the same order.
	all    []reach.Gate
	hashes []uint64
	slots  map[reach.Gate]plan.Slot
	roster *plan.Roster
}

func newGates(roster *plan.Roster) Gates {
	members := make([]*plan.Member, len(roster.Members))
	for i := range members {
		members[i] = &roster.Members[i]
	}
	// Bounded like placement, so that a router's links do not grow with the fleet.
	slices.SortFunc(members, func(a, b *plan.Member) int { return cmp.Compare(wire.Hash([]byte(a.Name)), wire.Hash([]byte(b.Name))) })
	gates := Gates{slots: map[reach.Gate]plan.Slot{}, roster: roster}
	for _, member := range members[:min(len(members), place.MaxGates)] {
		gates.all = append(gates.all, wire.GateOf(member))
		gates.hashes = append(gates.hashes, wire.Hash([]byte(member.Name)))
		gates.slots[wire.GateOf(member)] = member.FirstSlot
	}
	return gates
}

// All is in the same order on every router. The caller must not change it.
func (g Gates) All() []reach.Gate { return g.all }

// Roster is nil until there is one.
func (g Gates) Roster() *plan.Roster { return g.roster }

// Find returns the gate of a handle. There is none if that gate has left, or is at another site.
func (g Gates) Find(handle wire.Handle) (gate reach.Gate, found bool) {
	at := slices.IndexFunc(g.hashes, func(hash uint64) bool { return uint32(hash) == handle.GateHash() })
	if at < 0 || handle == (wire.Handle{}) {
		return gate, false
	}
	return g.all[at], true
}

// Ranked returns the count gates that rank best for a name, in that order.
func (g Gates) Ranked(name []byte, count int) []reach.Gate {
	type ranked struct {
		weight uint64
		index  int
	}
	nameHash := wire.Hash(name)
	best, worst := make([]ranked, 0, 8), uint64(math.MaxUint64)
	for i, gateHash := range g.hashes {
		weight := wire.Scramble(gateHash ^ nameHash)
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
		gates[rank] = g.all[gate.index]
	}
	return gates
}

// maxBackups bounds the gates that are offered one answer.
const maxBackups = 64

// Backups returns the gates that may take a finished answer from one that stops, best first.
// Those that the plan has at work come first, since they are the least likely to be stopping too.
func (s *Site) Backups(key wire.Key, stopping reach.Gate) []reach.Gate {
	var working, others []reach.Gate
	for _, gate := range s.Gates.Ranked(key[:], maxBackups) {
		switch {
		case gate.Name == stopping.Name || s.Reach.IsDown(gate):
		case s.Vouched(gate):
			working = append(working, gate)
		default:
			others = append(others, gate)
		}
	}
	return append(working, others...)
}
