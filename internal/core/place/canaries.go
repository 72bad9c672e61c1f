package place

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A canary's instances are in no lane. A request that is drawn for it asks a few of them, and then searches as any other does.
// Other requests come to them only when the main revision has no room.

const (
	canaryProposals = 4
	// canarySalt keeps a conversation's revision independent of its pool and its site, which its hash also chooses.
	canarySalt = 0x9e3779b97f4a7c15
)

// canaryID is a place in a plan's weights, plus 1. The main revision's is 0.
type canaryID int32

func canaryAt(revisions *plan.Revisions, at int) canaryID {
	if at == revisions.Main {
		return 0
	}
	return canaryID(at + 1)
}

// markCanaries tells a pool's instances which canary they are, whenever the plan's weights or the roster have changed.
func (p *Placer) markCanaries(pool *pool) {
	var revisions plan.Revisions
	if p.held.Plan != nil && p.held.Plan.Pools[pool.name].Revisions != nil {
		revisions = *p.held.Plan.Pools[pool.name].Revisions
	}
	if revisions.Main == pool.revisions.Main && slices.Equal(revisions.Weights, pool.revisions.Weights) {
		return
	}
	pool.revisions = revisions
	for _, i := range pool.instances {
		i.canary = pool.canaryOf(i.spec)
	}
}

func (p *pool) canaryOf(spec *plan.Instance) canaryID {
	if !p.hasCanaries() {
		return 0
	}
	return canaryAt(&p.revisions, p.revisions.Weights.Of(spec.Revision))
}

func (p *pool) hasCanaries() bool { return len(p.revisions.Weights) > 0 }

// addCanary lists the instance at a position in the pool, if it is open. No cut closes it, so it keeps its last role if plans
// stop, unless a feed's ceiling caps it.
func (p *Placer) addCanary(pool *pool, at int, role plan.Role) {
	i, l := pool.instances[at], &pool.lanes
	if role != plan.Capped && l.plan.Numbering == p.roster.Numbering && int(i.slot) < len(l.plan.Roles) {
		role = l.plan.Roles[i.slot]
	}
	if role != plan.Open {
		return
	}
	if l.canaries == nil {
		l.canaries = map[canaryID][]int32{}
	}
	l.canaries[i.canary] = append(l.canaries[i.canary], int32(at))
}

// canary is the one that the request is drawn for, in the pool that is being searched. It is the same for every turn of a conversation.
func (s *Search) canary() canaryID {
	if !s.pool.hasCanaries() {
		return 0
	}
	if s.context.canaryHash == 0 {
		conversation := s.request.Conversation
		if turns := s.request.Turns; turns != nil && len(*turns) > 0 {
			conversation = s.placer.examples.firstOwnTurn(*turns)
		}
		s.context.canaryHash = mix(conversation ^ canarySalt)
		if conversation == 0 {
			s.context.canaryHash = s.placer.random.Uint64()
		}
	}
	return canaryAt(&s.pool.revisions, s.pool.revisions.Weights.Draw(float64(s.context.canaryHash>>11)/(1<<53)))
}

// ofCanary draws an instance of the request's canary. A request that has met a silent gate has no time to wait for another.
func (s *Search) ofCanary(nowS float64, l *lanes) *instance {
	if s.unansweredS != 0 {
		return nil
	}
	return s.betterOfTwo(nowS, l.canaries[s.canary()])
}
