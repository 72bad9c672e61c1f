package place

import (
	"maps"

	"github.com/ebbgate/ebbgate/internal/core/campus"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
)

// At a large site a placer follows only the gates of its window: see package campus. It makes its record of a distant gate when a
// turn's home is there, when its pool borrows from it, or when a request would otherwise be refused.

const (
	// A search makes at most afarProposals, each to the best of afarChoices, which it seeks among afarScanned instances at work.
	afarProposals, afarChoices, afarScanned = 4, 16, 512
)

// distant is what a placer knows of the gates outside its window.
type distant struct {
	index *campus.Index
	// gates has those that have been used. One with no instances is left from an earlier roster.
	gates map[string]*gate
}

func newDistant() distant {
	return distant{index: campus.NewIndex(&plan.Roster{}), gates: map[string]*gate{}}
}

// ShareIndex spares the next SetRoster the making of an index, if it is for the same roster.
func (p *Placer) ShareIndex(index *campus.Index) { p.distant.index = index }

// chooseWindow returns the gates to follow in a new roster. Of the others, it remembers only that they have just failed.
func (p *Placer) chooseWindow(roster *plan.Roster) []*plan.Member {
	d := &p.distant
	if indexed := d.index.Roster.Members; len(indexed) == 0 || len(indexed) != len(roster.Members) || &indexed[0] != &roster.Members[0] {
		d.index = campus.NewIndex(roster)
	}
	maps.DeleteFunc(d.gates, func(_ string, known *gate) bool {
		known.instances = nil
		return max(known.avoidUntilS, known.suspectUntilS) <= max(p.avoidsUntilS-avoidS, 0)
	})
	return d.index.Window(p.salt)
}

// gateNamed returns any gate of the roster, or nil.
func (p *Placer) gateNamed(name string) *gate {
	d := &p.distant
	if near := p.gates[name]; near != nil {
		return near
	}
	known := d.gates[name]
	if known != nil && known.instances != nil {
		return known
	}
	member := d.index.Named(name)
	if member == nil {
		return nil
	}
	if known == nil {
		known = new(gate)
		d.gates[name] = known
	}
	for index := range member.Instances {
		slot := member.FirstSlot + plan.Slot(index)
		known.instances = append(known.instances, &instance{
			slot: slot, member: member, index: index, gate: known, spec: &member.Instances[index], rank: float32(slot.Scattered()), heardAtS: -forgetS,
		})
	}
	return known
}

// instanceAt returns the instance at a place, or nil.
func (p *Placer) instanceAt(place prefix.Place) *instance {
	found := p.gateNamed(place.Gate)
	if found == nil || place.Index < 0 || place.Index >= len(found.instances) {
		return nil
	}
	if p.gates[place.Gate] == nil { // no plan has marked these
		for _, i := range found.instances {
			i.canary = p.poolNamed(i.spec.Pool).canaryOf(i.spec)
		}
	}
	return found.instances[place.Index]
}

func (p *Placer) instanceIn(seat campus.Seat) *instance {
	return p.instanceAt(prefix.Place{Gate: seat.Member.Name, Index: int(seat.Slot - seat.Member.FirstSlot)})
}

// plannedLoad is the controller's word on any instance, or 0.
func (p *Placer) plannedLoad(slot plan.Slot) plan.Load {
	if int(slot) < len(p.loads) {
		return p.loads[slot]
	}
	return 0
}

// afar draws an instance that the router does not follow, for a request that would otherwise be refused. If nothing nearer could
// even serve it, as for a rare adapter, it looks through the whole pool, and prefers an instance that is awake.
func (s *Search) afar(nowS float64) *instance {
	p := s.placer
	if !p.distant.index.Large() {
		return nil
	}
	seats, unserved := p.distant.index.Seats(s.pool.name), len(s.tried) == s.afarDrawn
	// When the whole site is full, a dial for each refusal would only add to the overload.
	if len(seats) == 0 || s.afarDrawn == afarProposals || !unserved && s.shortened(nowS) && !s.pool.loan.hot {
		return nil
	}
	var best *instance
	bestRank, choices, scanned, first := 0, 0, 0, p.random.IntN(len(seats))
	for step := 0; step < len(seats) && choices < afarChoices && (unserved || scanned < afarScanned); step++ {
		seat := seats[(first+step)%len(seats)]
		role, rank := p.held.Role(nowS, p.roster.Numbering, seat.Slot), int(p.plannedLoad(seat.Slot))
		if role == plan.Out || role == plan.Barred || p.bySlot[seat.Slot] != nil {
			continue
		}
		if scanned++; rank > roomyLoad && !unserved || !s.serves(&instance{spec: seat.Spec()}) {
			continue
		}
		if role == plan.Capped || role == plan.Closed && unserved && s.afarDrawn == 0 {
			rank += int(plan.FullLoad)
		}
		if choices++; best == nil || rank < bestRank {
			if drawn := p.instanceIn(seat); s.usable(nowS, drawn) {
				best, bestRank = drawn, rank
			}
		}
	}
	if best != nil {
		s.afarDrawn++
	}
	return best
}
