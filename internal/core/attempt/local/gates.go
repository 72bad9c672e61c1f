package local

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/campus"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// Gates is what all routers make alike of one roster. It ranks the shared gates for a name by rendezvous
// hashing, so that a gate which joins or leaves moves only its own share of the names. It never changes.
type Gates struct {
	index *campus.Index
	// all and hashes are of the shared gates, in the same order.
	all    []reach.Gate
	hashes []uint64
	// models has an entry for each model of the roster.
	models []servedModel
}

// NewGates does the part of a roster's work that grows with the site. It needs none of a router's state, and so no lock.
func NewGates(roster plan.Roster) Gates {
	gates := Gates{index: campus.NewIndex(&roster), models: modelsOf(&roster)}
	var shared []*plan.Member
	shared, gates.hashes = gates.index.Shared()
	for _, member := range shared {
		gates.all = append(gates.all, wire.GateOf(member))
	}
	return gates
}

// All lists the shared gates, in the same order on every router. The caller must not change it.
func (g Gates) All() []reach.Gate { return g.all }

// Roster is nil until there is one.
func (g Gates) Roster() *plan.Roster {
	if g.index == nil {
		return nil
	}
	return g.index.Roster
}

// Members lists every gate of the site. The caller must not change it.
func (g Gates) Members() []*plan.Member {
	if g.index == nil {
		return nil
	}
	return g.index.Members()
}

// member returns nil for a gate that has left, or has another address now.
func (g Gates) member(gate reach.Gate) *plan.Member {
	if g.index == nil {
		return nil
	}
	if member := g.index.Named(gate.Name); member != nil && member.Address == gate.HostPort {
		return member
	}
	return nil
}

// Find returns the gates that may have a handle's run: nearly always one, and none if that gate has left, or is at another site.
func (g Gates) Find(handle wire.Handle) (gates []reach.Gate) {
	if g.index == nil {
		return nil
	}
	for _, member := range g.index.Holders(handle) {
		gates = append(gates, wire.GateOf(member))
	}
	return gates
}

// withWindow adds a router's window to the shared gates. Both are in the order of a hash, so neighbours are far apart in the network.
func (g Gates) withWindow(window []*plan.Member) []reach.Gate {
	if !g.index.Large() {
		return g.all
	}
	gates := slices.Clone(g.all)
	for _, member := range window {
		if wire.Hash([]byte(member.Name)) > g.hashes[len(g.hashes)-1] {
			gates = append(gates, wire.GateOf(member))
		}
	}
	return gates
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
