package estimate

import (
	"math/bits"

	"github.com/ebbgate/ebbgate/internal/core/lengths"
)

// signals are what may tell one sender's requests apart, in order of precedence. 0 stands for one that the request lacks.
// Any set of them narrows one of the sender's kinds to another kind, which routers use once it has won its trial.
type signals [5]uint64

// signalSet has a bit for each signal. The first has the highest, so a greater set takes precedence over a lesser.
type signalSet uint8

func signalsOf(traits *Traits, promptTokens int) signals {
	// An application that fills in a template sends prompts of nearly one size.
	quarterOctave := uint64(1 + lengths.Bin(uint32(promptTokens))/binsPerPoint)
	return signals{traits.UserHash, traits.CacheKeyHash, octave(traits.HintTokens), octave(promptTokens), quarterOctave}
}

func octave(count int) uint64 { return uint64(bits.Len(uint(count))) }

func (s *signals) bit(at int) signalSet { return 1 << (len(s) - 1 - at) }

// given is the set that the request has.
func (s *signals) given() (set signalSet) {
	for at, value := range s {
		if value != 0 {
			set |= s.bit(at)
		}
	}
	return set
}

// narrow returns the kind of those of a kind's requests that share a set of these signals.
func (s *signals) narrow(kind uint32, set signalSet) uint32 {
	for at, value := range s {
		if set&s.bit(at) != 0 {
			kind = kindOf(uint64(kind)<<8|uint64(at), value, kindWaits(kind))
		}
	}
	return kind
}

// challenger picks, by a draw, a set that would take precedence over the one in use: that set down to a signal that it lacks, and
// that signal. It returns the empty set if all are in use.
func (s *signals) challenger(used signalSet, draw uint32) signalSet {
	unused := s.given() &^ used
	if unused == 0 {
		return 0
	}
	for range draw % uint32(bits.OnesCount8(uint8(unused))) {
		unused &= unused - 1
	}
	added := unused & -unused
	return used&^(added-1) | added
}

// narrowest returns the first in precedence of a kind's narrower kinds whose answers are known, or else the kind itself.
func (t *Table) narrowest(kind uint32, s *signals) (uint32, signalSet) {
	given := s.given()
	for set := given; set != 0; set = (set - 1) & given {
		narrower := s.narrow(kind, set)
		if known, found := t.find(narrower); found && known.UsualTokens > 0 {
			return narrower, set
		}
	}
	return kind, 0
}
