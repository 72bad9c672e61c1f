package local

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// Pings is Reach's Tick.
func (s *Site) Pings(nowS float64) []reach.Gate {
	if s.held.Stale(nowS) {
		s.followRests(nowS)
	}
	return s.Reach.Tick()
}

// followRests keeps the gates of resting machines out of Reach and Gates. Over half of a site may rest: so many silent gates would pass
// for an island, be dialled for hours, and be asked for conversations' directories and keys' counts.
// They come back once they may have woken, with or without a plan that says so.
func (s *Site) followRests(nowS float64) {
	if s.awake == nil && (s.held.Plan == nil || s.held.Plan.Rests == 0) {
		return
	}
	awake := slices.DeleteFunc(slices.Clone(s.watched), func(gate reach.Gate) bool { return s.rests(nowS, gate) })
	if !slices.Equal(awake, s.awake) {
		s.awake = awake
		s.Reach.SetGates(awake)
		s.Gates = s.withResting.without(func(gate reach.Gate) bool { return s.rests(nowS, gate) })
	}
}

// without leaves some of the shared gates out, so that the names which they had go to others.
func (g Gates) without(left func(reach.Gate) bool) Gates {
	kept := Gates{index: g.index, models: g.models}
	for at, gate := range g.all {
		if !left(gate) {
			kept.all, kept.hashes = append(kept.all, gate), append(kept.hashes, g.hashes[at])
		}
	}
	return kept
}

// Holders returns the gates that may have the run of a private key's handle, in the order in which to ask them.
// A gate that rests has passed its finished answers on, or is about to. It comes last, since it may be off and say nothing.
func (s *Site) Holders(handle wire.Handle, key wire.Key) []reach.Gate {
	gates := s.Gates.Find(handle)
	if at := slices.IndexFunc(gates, func(gate reach.Gate) bool { return s.rests(s.held.MadeAtS, gate) }); at >= 0 {
		return append(s.Backups(key, gates[at]), gates...)
	}
	return gates
}

// rests is for a gate of the roster.
func (s *Site) rests(nowS float64, gate reach.Gate) bool {
	slot := s.Gates.member(gate).FirstSlot
	planned, _ := s.held.Planned(s.numbering, slot)
	return planned == plan.Resting && s.held.Role(nowS, s.numbering, slot) == plan.Barred
}
