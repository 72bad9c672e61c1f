package plan

import (
	"slices"
	"strings"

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
	// Link is the protocol in which routers can talk to it. A gate of 0.4.0 does not say.
	Link string `cbor:",omitempty"`
	// EnrolledBy names its join token, and is empty if it has a certificate file.
	EnrolledBy string `cbor:",omitempty"`
}

// RackLabel is the label that says which machines fail together.
const RackLabel = "rack"

// Seat tells a gate where its instances are in a plan, so that gates need no roster.
type Seat struct {
	Numbering uint64
	FirstSlot Slot
	// Address is where routers look for it. A controller of 0.4.0 does not say.
	Address string `cbor:",omitempty"`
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
	// Changes has the gates that have lately joined or left. The leader takes them out with Settle.
	Changes []Change
	// Arbiters are the controllers. On a site of two gates they are each idempotency key's third registrar.
	Arbiters []Arbiter
	// Absent names the gates with certificate files that were dropped for their silence. No token may take their names.
	Absent []string
}

// Arbiter is a controller and its feed address.
type Arbiter struct{ Name, Address string }

// Change says that a gate joined or left a rack, a host, or those that speak a protocol, in some revision of the roster.
// One with no name says that the arbiters changed.
type Change struct {
	Name, Address string
	Rack          string `cbor:",omitempty"`
	Revision      uint64
	// Retired is set if it left by an operator's order, and so has passed on nothing that it knew.
	Retired bool `cbor:",omitempty"`
	// Doubted is set on a join while most of the earlier gates are silent. Routers beyond a split may go on without it for ever.
	Doubted bool `cbor:",omitempty"`
	// Unpassed has the hashes of the idempotency keys whose seals no other gate took when it stopped. Package attempt packs it.
	Unpassed string `cbor:",omitempty"`
}

// SettleS is the least time for which a change is listed. It outlasts what gates remember of idempotency keys' answers.
const SettleS = 180.0

// TrustS is how long after its last plan a router that reaches at most half of the gates still seals idempotency keys.
// SettleS outlasts both that and their seals.
const TrustS = 20.0

// note lists a change. Changes must be the roster's own copy.
func (r *Roster) note(gate *Gate) {
	r.Changes = append(r.Changes, Change{Name: gate.Name, Address: gate.Address, Rack: gate.Labels[RackLabel], Revision: r.Revision})
}

// Settle takes out the changes up to a revision. If there are none, it returns the same roster.
func (r Roster) Settle(revision uint64) Roster {
	recent := slices.IndexFunc(r.Changes, func(change Change) bool { return change.Revision > revision || change.Doubted })
	if recent < 0 {
		recent = len(r.Changes)
	}
	if recent > 0 {
		r.Revision++
		r.Changes = append([]Change(nil), r.Changes[recent:]...)
	}
	return r
}

// Join adds or updates gates. A gate keeps its slots unless its pools changed.
func (r Roster) Join(gates ...Gate) Roster {
	r.Revision++
	r.Members, r.Changes = slices.Clone(r.Members), slices.Clone(r.Changes)
	position := make(map[string]int, len(r.Members))
	for i, member := range r.Members {
		position[member.Name] = i
	}
	samePool := func(a, b Instance) bool { return a.Pool == b.Pool }
	for _, gate := range gates {
		i, known := position[gate.Name]
		if !known {
			r.note(&gate)
		} else if before := &r.Members[i].Gate; before.Labels[RackLabel] != gate.Labels[RackLabel] || before.Link != gate.Link ||
			hostOf(before.Address) != hostOf(gate.Address) { // a gate that goes back to a host must not trust what it left there
			r.note(before)
		}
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

func hostOf(address string) string { return address[:strings.LastIndexByte(address, ':')+1] }

// Leave removes gates. Their slots stay unused.
func (r Roster) Leave(names ...string) Roster {
	r.Revision++
	r.Changes = slices.Clone(r.Changes)
	r.Members = slices.DeleteFunc(slices.Clone(r.Members), func(member Member) bool {
		leaves := slices.Contains(names, member.Name)
		if leaves {
			r.note(&member.Gate)
		}
		return leaves
	})
	return r
}

// Retire is Leave for gates that have not stopped by themselves.
func (r Roster) Retire(names ...string) Roster {
	before := len(r.Changes)
	r = r.Leave(names...)
	for at := before; at < len(r.Changes); at++ {
		r.Changes[at].Retired = true
	}
	return r
}

// LeaveWith is Leave for a gate that could not pass everything on.
func (r Roster) LeaveWith(name, unpassed string) Roster {
	before := len(r.Changes)
	r = r.Leave(name)
	for at := before; at < len(r.Changes); at++ {
		r.Changes[at].Unpassed = unpassed
	}
	return r
}

// WithArbiters replaces the arbiters. If they are the same, so is the roster.
func (r Roster) WithArbiters(arbiters []Arbiter) Roster {
	if !slices.Equal(r.Arbiters, arbiters) {
		r.Revision++
		r.Arbiters, r.Changes = arbiters, slices.Clone(r.Changes)
		r.note(&Gate{})
	}
	return r
}

// Speaking returns the roster without the gates that have another link protocol, as some do during an upgrade.
// If no gate names this one, all are kept: controllers of 0.4.0 drop the name.
func (r Roster) Speaking(link string) Roster {
	speaking := slices.DeleteFunc(slices.Clone(r.Members), func(member Member) bool { return member.Link != link })
	if len(speaking) > 0 {
		r.Members = speaking
	}
	return r
}

// Seat returns a member's seat in this roster.
func (r Roster) Seat(member Member) Seat {
	return Seat{Numbering: r.Numbering, FirstSlot: member.FirstSlot, Address: member.Address}
}
