package plan

import (
	"hash/fnv"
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
	// AdapterVersions tells their weights apart, by name, as far as the engine does.
	AdapterVersions map[string]string `cbor:",omitempty" json:",omitempty"`
	Profile         model.Profile
	// Accelerators has an id for each of the profile's. Engines that share an accelerator give the same id.
	Accelerators []uint64 `cbor:",omitempty"`
}

// RevisionFor names all that decides an answer with an adapter, which may be empty: the weights, the template and that adapter's version.
// It is what an answer is bound to. Revision alone is for what concerns the whole instance, such as canaries and cordons.
func (i *Instance) RevisionFor(adapter string) string {
	return fleet.Revision(i.Revision, i.AdapterVersions[adapter])
}

// Gate is what a gate declares when it joins. The ledger stores its fields, and those of Instance, under their Go names: add any, but rename none.
type Gate struct {
	Name      string
	Address   string
	Labels    map[string]string
	Instances []Instance
	// Classes names the classes that its reports give by number.
	Classes []string `cbor:",omitempty"`
	// Link is the protocol in which routers can talk to it.
	Link string `cbor:",omitempty"`
	// EnrolledBy names its join token, and is empty if it has a certificate file.
	EnrolledBy string `cbor:",omitempty"`
	// Hardware is the same for any gate of the same engines, until their host reboots. 0 is unknown.
	Hardware uint64 `cbor:",omitempty"`
	// Engines is the same only for gates that surely share their engines. Pods on one host can have the same Hardware. 0 is unknown.
	Engines uint64 `cbor:",omitempty"`
	// Identified is set if the config or an exporter names all of the gate's accelerators. Otherwise some of their ids come from
	// an engine's URL, and a gate that reaches the same engine by another URL gives other ids.
	Identified bool `cbor:",omitempty" json:",omitempty"`
}

// RackLabel is the label that says which machines fail together.
const RackLabel = "rack"

// Seat tells a gate where its instances are in a plan, so that gates need no roster.
type Seat struct {
	Numbering uint64
	FirstSlot Slot
	// Address is where routers look for it.
	Address string `cbor:",omitempty"`
	// Revisions is the RevisionsHash of the gate as the roster has it. It is 0 from a controller of 0.7.0.
	Revisions uint64 `cbor:",omitempty"`
}

// RevisionsHash sums up which weights the gate's instances serve.
func (g *Gate) RevisionsHash() uint64 {
	hash := fnv.New64a()
	for i := range g.Instances {
		_, _ = hash.Write([]byte(g.Instances[i].Revision + "\x00")) // it never fails
	}
	return hash.Sum64()
}

// Member is a gate with its place in the roster.
type Member struct {
	Gate
	FirstSlot Slot
}

// Roster lists the gates. It is the part of the ledger's membership.Record that plans are made and read with, and is
// never modified.
//
// Invariants: each member has one slot for each instance, from its FirstSlot on, and no two members share a slot. Within
// one Numbering a slot is reused only long after its gate has left, so a slightly old roster still reads a newer plan
// correctly.
type Roster struct {
	Numbering uint64
	Revision  uint64
	SlotCount int
	Members   []Member
	// Absent names the gates with certificate files that have left.
	Absent []string
	// Vacated has the pools whose instances have all left, oldest first.
	Vacated []PoolContext
}

// PoolContext is the longest context that a pool's instances last had. The ledger stores its fields under their Go names.
type PoolContext struct {
	Pool   fleet.Pool
	Tokens int
}

// Addresses maps each member's name to its address.
func (r *Roster) Addresses() map[string]*string {
	addresses := make(map[string]*string, len(r.Members))
	for i := range r.Members {
		addresses[r.Members[i].Name] = &r.Members[i].Address
	}
	return addresses
}

// Join returns the roster with gates added in new slots, or updated in their own. It is for simulated fleets, which have no ledger.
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
			i, position[gate.Name] = len(r.Members), len(r.Members)
			r.Members = append(r.Members, Member{})
		}
		r.Members[i] = Member{Gate: gate, FirstSlot: Slot(r.SlotCount)}
		r.SlotCount += len(gate.Instances)
	}
	return r
}

// Leave returns the roster without some gates, whose slots stay unused. Like Join, it is for simulated fleets.
func (r Roster) Leave(names ...string) Roster {
	r.Revision++
	r.Members = slices.DeleteFunc(slices.Clone(r.Members), func(member Member) bool { return slices.Contains(names, member.Name) })
	return r
}

// Seat returns a member's seat in this roster.
func (r Roster) Seat(member Member) Seat {
	return Seat{Numbering: r.Numbering, FirstSlot: member.FirstSlot, Address: member.Address, Revisions: member.RevisionsHash()}
}
