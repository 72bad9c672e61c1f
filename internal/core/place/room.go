package place

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
)

// Gates say how long a prompt each instance could take: to all routers with the plan, and to one in each reply or notice.
// Unless its pool is full, a search first asks those that have said enough. What they say is too old to wake an instance or to refuse a request on,
// so before either it asks all that could have gained the room since.

const (
	// An instance may have gained gainedS of time for reading since it spoke. A gate is less cautious with a last resort than
	// its room shows, so a request is refused without asking an instance only if that is short by hopelessS.
	gainedS, hopelessS = 0.3, 1.0
	// The plan's rooms count as unknown once they are roomsS old, as when controllers are down.
	roomsS = 5 * plan.PeriodS
)

// room is what a router has itself heard of an instance's room, less what it has proposed since. It outranks the plan's until untilS.
type room struct {
	tokens float32
	untilS float64
}

// SetRoom takes a gate's word on the room of one of its instances. notice says that no other router has been told.
func (p *Placer) SetRoom(nowS float64, at prefix.Place, tokens plan.Rough, notice bool) {
	i := p.instanceAt(at)
	if i == nil || !tokens.Known() {
		return
	}
	i.room = room{float32(tokens.Count()), nowS + plan.PeriodS}
	if notice {
		p.poolNamed(i.spec.Pool).notices.add(nowS, i)
	}
}

// roomTokens is infinite if the instance's room is unknown.
func (p *Placer) roomTokens(nowS float64, i *instance) float64 {
	if nowS < i.room.untilS {
		return float64(i.room.tokens)
	}
	if planned := p.loads.Rooms(p.roster.SlotCount).Tokens(i.slot); planned.Known() && nowS < p.loadsAtS+roomsS {
		return planned.Count()
	}
	return math.Inf(1)
}

// findNeed works out the room that the request needs in the pool that is being searched. It needs none where room says nothing:
// a recovery may take more than new work may, and a decoder does not read its prompt.
func (s *Search) findNeed() {
	s.needTokens = 0
	if s.request.Recovery == nil && s.request.Decoder == nil && s.pool.workers == nil && len(s.pool.instances) > 0 {
		s.needTokens = float64(max(admit.RoomNeeded(&s.pool.instances[0].spec.Profile, &s.expect.Profile, s.request.PromptTokens), 1))
	}
}

// lacksRoom reports whether the present step of the search passes over an instance for what its gate has said.
func (s *Search) lacksRoom(nowS float64, i *instance) bool {
	if s.needTokens == 0 || s.next == len(sources) {
		return false
	}
	from, shortTokens := sources[s.next], s.needTokens-s.placer.roomTokens(nowS, i)
	switch shortS := shortTokens * i.spec.Profile.PrefillS(1); {
	case shortTokens <= 0, from < fromOpening, from == fromAvoided:
		return false
	case from == fromOpening && s.context.openingShare > 0: // its group has probably cached much of it
		return s.placer.roomTokens(nowS, i) < 1
	case from >= fromLastResort:
		return s.last.proposals > len(blindWindows) && shortS > hopelessS
	case s.context.openingShare == 0 && s.shortened(nowS):
		// A full pool's search has no second pass, and an allowance would favour short prompts.
		// A request with a known opening gains by keeping to its group.
		return false
	case s.doubtsRooms:
		return (from < fromOverflow || s.overflowed.cost < empty) && shortS > gainedS
	}
	return true
}

// takeRoom counts a proposal against an instance's room at once, so that this router's other requests allow for it.
func (s *Search) takeRoom(nowS float64, i *instance) {
	if tokens := s.placer.roomTokens(nowS, i); s.needTokens > 0 && !math.IsInf(tokens, 1) {
		i.room = room{float32(max(tokens-s.needTokens, 0)), nowS + plan.PeriodS}
	}
}
