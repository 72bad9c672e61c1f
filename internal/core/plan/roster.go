package plan

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
)

// Slot is an instance's position in a plan.
type Slot int32

// Scattered maps slots evenly over [0, 1), the same way on every node, with neighbours far apart.
func (s Slot) Scattered() float64 {
	const goldenRatio32 = 2654435769
	return float64(uint32(s)*goldenRatio32) / (1 << 32)
}

// Instance is what a gate declares about one of its engines.
type Instance struct {
	Name     string
	Pool     fleet.Pool
	Model    string
	Revision string
	// Adapters are the LoRA adapters that the engine has loaded.
	Adapters []string `cbor:",omitempty"`
	Profile  model.Profile
}

// Gate is what a gate declares when it joins.
type Gate struct {
	Name      string
	Address   string
	Labels    map[string]string
	Instances []Instance
	// Classes names the classes that its reports give by number.
	Classes []string `cbor:",omitempty"`
}

// RackLabel is the label that says which machines fail together.
const RackLabel = "rack"

// Seat tells a gate where its instances are in a plan, so that gates need no roster.
type Seat struct {
	Numbering uint64
	FirstSlot Slot
}

// Member is a gate with its place in the roster.
type Member struct {
	Gate
	FirstSlot Slot
}

// Roster lists the gates. Within one Numbering a slot never changes its
// meaning, so an older roster still reads a newer plan. A published roster is
// never modified: Join and Leave return a new one.
type Roster struct {
	Numbering uint64
	Revision  uint64
	SlotCount int
	Members   []Member
}

// Join adds or updates gates. A gate keeps its slots unless its pools changed.
func (r Roster) Join(gates ...Gate) Roster {
	r.Revision++
	r.Members = slices.Clone(r.Members)
	position := make(map[string]int, len(r.Members))
	for i, member := range r.Members {
		position[member.Name] = i
	}
	samePool := func(a, b Instance) bool { return a.Pool == b.Pool }
	for _, gate := range gates {
		i, known := position[gate.Name]
		if known && slices.EqualFunc(r.Members[i].Instances, gate.Instances, samePool) {
			r.Members[i].Gate = gate
			continue
		}
		if !known {
			i = len(r.Members)
			position[gate.Name] = i
			r.Members = append(r.Members, Member{})
		}
		r.Members[i] = Member{Gate: gate, FirstSlot: Slot(r.SlotCount)}
		r.SlotCount += len(gate.Instances)
	}
	return r
}

// Leave removes gates. Their slots stay unused.
func (r Roster) Leave(names ...string) Roster {
	r.Revision++
	r.Members = slices.DeleteFunc(slices.Clone(r.Members), func(member Member) bool {
		return slices.Contains(names, member.Name)
	})
	return r
}

// Seat returns a member's seat in this roster.
func (r Roster) Seat(member Member) Seat {
	return Seat{Numbering: r.Numbering, FirstSlot: member.FirstSlot}
}
