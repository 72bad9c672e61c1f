package place

import (
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/trial"
)

// Gates say how long a prompt each instance could take. A search asks those that have said enough before any other.

var (
	heedsRoom = trial.On("ROOM") || trial.On("DISPATCH")
	// sharesRooms is set where all routers' searches stand for those of one dispatcher, which keeps one list.
	sharesRooms = trial.On("DISPATCH")
	// boundsSearch keeps a search that asks in rounds to about as many proposals as one that asks in turn.
	boundsSearch = trial.On("BOUND")
	// An instance may have gained gainedS of room for reading since it spoke. One that would be short even so is not asked.
	gainedS = trial.Number("GAINED", 0.3)
	// mostLastResorts is that bound, for the last resorts.
	mostLastResorts = int(trial.Number("LASTRESORTS", 24))
	// roomMargin is how many tokens more than it needs a request would like an instance to have said.
	roomMargin = int(trial.Number("MARGIN", 0))
)

// SetRooms replaces what the controllers last heard of each instance's room, in prompt tokens.
func (p *Placer) SetRooms(rooms []int32) { p.rooms = rooms }

func (p *Placer) room(nowS float64, i *instance) int {
	if !sharesRooms && i.roomAtS+plan.PeriodS > nowS {
		return int(i.room)
	}
	if int(i.slot) >= len(p.rooms) {
		return 1 << 30
	}
	return int(p.rooms[i.slot])
}

// HeardRoom takes what came with a reply.
func (s *Search) HeardRoom(nowS float64, candidate Candidate, tokens int32) {
	if i := s.placer.bySlot[candidate.Slot]; i != nil {
		i.room, i.roomAtS = tokens, nowS
	}
}

// neededTokens is the prompt's length as a gate would test it.
func (s *Search) neededTokens() int {
	const absorbedS = 0.15
	if len(s.first.instances) == 0 {
		return 0
	}
	absorbedTokens := int(absorbedS / s.first.instances[0].spec.Profile.PrefillS(1))
	least, _, most := s.expect.Profile.PromptTokens(s.request.PromptTokens)
	if least < most {
		most = max(most, estimate.DenseFactor*s.request.PromptTokens-absorbedTokens)
	}
	return most
}

// lacksRoom reports whether the present step of the search passes over an instance for what it has said.
func (s *Search) lacksRoom(nowS float64, i *instance) bool {
	if !heedsRoom || !s.readsOwnPrompt() || s.request.Recovery != nil || s.next >= len(sources) {
		return false
	}
	switch from := sources[s.next]; {
	case from >= fromOpening && from <= fromOverflow && !s.blind:
		return s.placer.room(nowS, i) < s.needs+roomMargin
	case from == fromOverflow && s.overflowed.cost < empty, from == fromLastResort && s.last.proposals > len(blindWindows):
		return boundsSearch && s.placer.room(nowS, i)+int(gainedS/i.spec.Profile.PrefillS(1)) < s.needs
	}
	return false
}

// debit counts a proposal against the room at once.
func (s *Search) debit(nowS float64, i *instance) {
	switch {
	case !heedsRoom || int(i.slot) >= len(s.placer.rooms):
	case sharesRooms:
		s.placer.rooms[i.slot] -= int32(s.needs)
	default:
		i.room, i.roomAtS = int32(s.placer.room(nowS, i)-s.needs), nowS
	}
}

// readsOwnPrompt reports whether the instance sought both reads the prompt and answers. Room in prompt tokens says nothing of a decoder or a worker.
func (s *Search) readsOwnPrompt() bool { return s.pool.workers == nil && s.request.Decoder == nil }
