package place

import (
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
)

// Beyond MaxGates a router uses a subset of the gates, and a turn's home is seldom in it. A long context is
// worth a connection of its own, so it may go to any gate.

// others indexes the whole of one roster.
type others struct {
	numbering, revision uint64
	members             map[string]*plan.Member
	gates               map[string]*gate
}

// instanceAt returns the instance at a place, or nil. Unless anywhere is set, it must be one that this placer uses.
func (p *Placer) instanceAt(place prefix.Place, anywhere bool) *instance {
	found := p.gates[place.Gate]
	if found == nil && anywhere && place.Gate != "" && len(p.members) < len(p.roster.Members) {
		found = p.affinity.others.gate(&p.roster, place.Gate)
	}
	if found == nil || place.Index < 0 || place.Index >= len(found.instances) {
		return nil
	}
	return found.instances[place.Index]
}

func (o *others) gate(roster *plan.Roster, name string) *gate {
	if o.members == nil || o.numbering != roster.Numbering || o.revision != roster.Revision {
		*o = others{roster.Numbering, roster.Revision, make(map[string]*plan.Member, len(roster.Members)), map[string]*gate{}}
		for at := range roster.Members {
			o.members[roster.Members[at].Name] = &roster.Members[at]
		}
	}
	member := o.members[name]
	if member == nil || o.gates[name] != nil {
		return o.gates[name]
	}
	made := new(gate)
	for index := range member.Instances {
		made.instances = append(made.instances, &instance{
			slot: member.FirstSlot + plan.Slot(index), member: member, index: index, gate: made,
			spec: &member.Instances[index], heardAtS: -forgetS,
		})
	}
	o.gates[name] = made
	return made
}
