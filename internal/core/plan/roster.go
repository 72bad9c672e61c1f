package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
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
	// Accelerators has an id for each of the profile's. Engines that share an accelerator give the same id. A gate of 0.5.0 gives none.
	Accelerators []uint64 `cbor:",omitempty"`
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
	// Hardware is the same for any gate of the same engines, until their host reboots. 0 is unknown.
	Hardware uint64 `cbor:",omitempty"`
	// Engines is the same only for gates that surely share their engines. Pods on one host can have the same Hardware. 0 is unknown.
	Engines uint64 `cbor:",omitempty"`
}

// DeclaresEnrolment reports whether EnrolledBy can be trusted when it is empty. A gate of 0.4.0 leaves it out.
func (g *Gate) DeclaresEnrolment() bool { return g.Link != "" || g.EnrolledBy != "" }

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
	// Origin is the boot of a process that had every live seal of this place. A later one has them only if its Memory has that one.
	Origin uint64 `cbor:",omitempty"`
}

// Roster lists the gates. Within one Numbering a slot never changes its
// meaning, so an older roster still reads a newer plan. A published roster is
// never modified: Join and Leave return a new one.
type Roster struct {
	Numbering uint64
	// First is the Numbering from which Revision counts, if that is an earlier one.
	First    uint64
	Revision uint64
	// Author names the leader that made the revisions after Base, or is 0. Another's revision after Base is none of this roster's past,
	// whatever its number: a leader that starts from an old roster uses those numbers again.
	Author, Base uint64
	SlotCount    int
	Members      []Member
	// Changes has the gates that have lately joined or left. The leader takes them out with Settle.
	Changes []Change
	// Fenced is the revision up to which no router can go on without those changes. Package attempt has the rule.
	Fenced uint64
	// Routers are those that may go on with this roster while no controller leads.
	Routers []Router
	// Forgot is set while Routers may not know every seal that has won: one has lately restarted or left, or has a twin.
	// It is the last revision in which that began.
	Forgot uint64
	// Unsealed is set while nodes of 0.4.0, which seal nothing, may be answering idempotency keys or have lately done so.
	Unsealed bool
	// Arbiters are the controllers. On a site of two gates they are each idempotency key's third registrar.
	Arbiters []Arbiter
	// Absent names the gates with certificate files that were dropped for their silence. No token may take their names.
	Absent []string
	// Filed names the members of 0.4.0 that have been heard to have certificate files.
	Filed []string
}

// Lineage is the same for rosters whose revisions can be compared.
func (r *Roster) Lineage() uint64 { return cmp.Or(r.First, r.Numbering) }

// Edition names a roster, and counts its gates that can be registrars.
type Edition struct {
	Lineage, Revision uint64
	Gates             int    `cbor:",omitempty"`
	Author            uint64 `cbor:",omitempty"`
}

// Edition names the roster.
func (r *Roster) Edition() Edition {
	return Edition{Lineage: r.Lineage(), Revision: r.Revision, Author: r.Author}
}

// Misses reports whether an edition is of this lineage, and yet is neither this roster nor one that it follows.
func (r *Roster) Misses(e Edition) bool {
	return e.Lineage == r.Lineage() && e.Revision > r.shares(e.Author)
}

// shares returns the last revision by some author that this roster can follow.
func (r *Roster) shares(author uint64) uint64 {
	if author == r.Author || author == 0 || r.Author == 0 {
		return r.Revision
	}
	return r.Base
}

// By returns the roster as a leader takes it up, to revise it.
func (r Roster) By(author uint64) Roster {
	if r.Author != author {
		r.Author, r.Base = author, r.Revision
	}
	return r
}

// Router is one run of a router. Boot is random.
type Router struct {
	Name string
	Boot uint64
	// Dismissed is the revision since which it has been left out for its silence, or 0. It may not know of that.
	Dismissed uint64 `cbor:",omitempty"`
	// OutlivedMS is the AtMS of the last retirement of its name after which it was heard. Only a later one shows that it has stopped.
	OutlivedMS int64 `cbor:",omitempty"`
}

// Retirement is an operator's word that a gate must leave, or that a router has stopped. AtMS is its Unix time in the ledger.
type Retirement struct {
	Name string
	AtMS int64
}

// Lists reports whether a router may go on with this roster while no controller leads.
func (r *Roster) Lists(run Router) bool {
	return slices.ContainsFunc(r.Routers, func(router Router) bool { return router.is(run) && router.Dismissed == 0 })
}

// WithRouters lists the routers that are heard, and dismisses those that are silent. If none changes, it returns the same roster.
func (r Roster) WithRouters(heard []Router, silent func(Router) bool) Roster {
	routers := slices.Clone(r.Routers)
	for at, router := range routers {
		if router.Dismissed == 0 && silent(router) {
			routers[at].Dismissed = r.Revision + 1
		}
	}
	for _, router := range heard {
		if at := slices.IndexFunc(routers, router.is); at >= 0 {
			routers[at].Dismissed = 0
		} else {
			routers = append(routers, router)
		}
	}
	if !slices.Equal(routers, r.Routers) {
		r.Revision, r.Routers = r.Revision+1, routers
	}
	return r
}

// WithOutlived raises each router's OutlivedMS. If none changes, it returns the same roster.
func (r Roster) WithOutlived(outlivedMS func(Router) int64) Roster {
	routers := slices.Clone(r.Routers)
	for at, router := range routers {
		routers[at].OutlivedMS = max(router.OutlivedMS, outlivedMS(router))
	}
	if !slices.Equal(routers, r.Routers) {
		r.Revision, r.Routers = r.Revision+1, routers
	}
	return r
}

// Forgetting clears Forgot once it is old. The leader keeps one.
type Forgetting struct {
	revision uint64
	seenS    float64
}

// Apply returns the same roster if nothing changes. unlisted says that a router runs which Routers cannot speak for.
func (f *Forgetting) Apply(nowS float64, r Roster, unlisted bool) Roster {
	if unlisted && r.Forgot == 0 {
		r.Revision, r.Forgot = r.Revision+1, r.Revision+1
	}
	if r.Forgot != f.revision || unlisted {
		f.revision, f.seenS = r.Forgot, nowS
	} else if r.Forgot != 0 && nowS > f.seenS+SettleS {
		r.Revision, r.Forgot = r.Revision+1, 0
	}
	return r
}

func (r Router) is(other Router) bool { return r.Name == other.Name && r.Boot == other.Boot }

// Arbiter is a controller and its feed address.
type Arbiter struct{ Name, Address string }

// Change says that a gate joined or left a rack, a host, or those that speak a protocol, in some revision of the roster.
// One with no name says that the arbiters changed, or that a leader has lost a roster of LostGates gates.
type Change struct {
	Name, Address string
	Rack          string `cbor:",omitempty"`
	Revision      uint64
	// First is the Revision that it had until a leader regained a roster, or 0.
	First uint64 `cbor:",omitempty"`
	// Retired is set if it left by an operator's order, and so has passed on nothing that it knew.
	Retired bool `cbor:",omitempty"`
	// Joined is set if no member had the name. Any other change describes the gate as it was before.
	Joined bool `cbor:",omitempty"`
	// Unheard is set if it was dropped or replaced with no word from it, until no router can still be using it.
	Unheard   bool `cbor:",omitempty"`
	LostGates int  `cbor:",omitempty"`
	// Origin is the Member's.
	Origin uint64 `cbor:",omitempty"`
	Will
}

// Will is what a stopping gate says of its seals of idempotency keys. Package attempt packs it.
type Will struct {
	// Unpassed has the hashes of the keys whose seals no other gate took.
	Unpassed string `cbor:",omitempty"`
	// Heirs is set if it had no gap in its memory. It names each gate that alone took some seal.
	Heirs string `cbor:",omitempty"`
	// Began is set otherwise. It says with which processes its memory began and went on.
	Began Memory `cbor:",omitempty"`
}

// Memory names the latest processes of a gate that have handed its seals on with none lost.
type Memory string

// With adds a process, by its boot. A lab's gates have none.
func (m Memory) With(boot uint64) Memory {
	const most, digits = 32, 16
	if boot == 0 {
		return m
	}
	return m[max(len(m)-(most-1)*(digits+1), 0):] + Memory(fmt.Sprintf("/%016x", boot))
}

// Has reports whether a process is among them.
func (m Memory) Has(boot uint64) bool {
	return m == "" && boot == 0 || boot != 0 && strings.Contains(string(m), string(Memory("").With(boot)))
}

// Last returns the latest of them, or 0.
func (m Memory) Last() uint64 {
	boot, _ := strconv.ParseUint(string(m[strings.LastIndexByte(string(m), '/')+1:]), 16, 64)
	return boot
}

// AnyUnpassed is the Unpassed of a gate that has not handed over, or has too many seals to name.
const AnyUnpassed = "*"

// MayRun reports whether a gate that has left may still be running, with seals that no other knows of.
func (c *Change) MayRun() bool { return c.Retired || c.Unheard || c.Unpassed == AnyUnpassed }

// IsAt reports whether the changed gate is on the host of an address. That is nil for a name with no member.
func (c *Change) IsAt(address *string) bool {
	return address != nil && hostOf(*address) == hostOf(c.Address)
}

// Addresses has each member's, by name.
func (r *Roster) Addresses() map[string]*string {
	addresses := make(map[string]*string, len(r.Members))
	for i := range r.Members {
		addresses[r.Members[i].Name] = &r.Members[i].Address
	}
	return addresses
}

// SettleS is the least time for which a change is listed once it is fenced. It outlasts TrustS and then a seal.
const SettleS = 180.0

// TrustS is how long a router seals idempotency keys by a roster after that was shown to be the latest.
const TrustS = 20.0

// note lists a change, and returns it. Changes must be the roster's own copy.
func (r *Roster) note(gate *Gate) *Change {
	r.Changes = append(r.Changes, Change{Name: gate.Name, Address: gate.Address, Rack: gate.Labels[RackLabel], Revision: r.Revision})
	return &r.Changes[len(r.Changes)-1]
}

// Settle takes out the changes up to a revision. If there are none, it returns the same roster.
func (r Roster) Settle(revision uint64) Roster {
	recent := slices.IndexFunc(r.Changes, func(change Change) bool { return change.Revision > revision })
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
			r.note(&gate).Joined = true
		} else if before := &r.Members[i].Gate; before.Labels[RackLabel] != gate.Labels[RackLabel] || before.Link != gate.Link ||
			hostOf(before.Address) != hostOf(gate.Address) { // a gate that goes back to a host must not trust what it left there
			change := r.note(before)
			change.Unheard, change.Origin = hostOf(before.Address) != hostOf(gate.Address), r.Members[i].Origin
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
		r.Members[i].Gate, r.Members[i].FirstSlot = gate, Slot(r.SlotCount)
		r.SlotCount += len(gate.Instances)
	}
	return r
}

// WithOrigins sets the Origin of each member that is new since an earlier roster, or on a new host or protocol. boots has it by name.
// Members must be the roster's own copy.
func (r Roster) WithOrigins(earlier *Roster, boots map[string]uint64) Roster {
	before := make(map[string]*Member, len(earlier.Members))
	for i := range earlier.Members {
		before[earlier.Members[i].Name] = &earlier.Members[i]
	}
	for i := range r.Members {
		member := &r.Members[i]
		if was := before[member.Name]; was != nil && hostOf(was.Address) == hostOf(member.Address) && was.Link == member.Link {
			member.Origin = was.Origin
		} else {
			member.Origin = boots[member.Name]
		}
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
			r.note(&member.Gate).Origin = member.Origin
		}
		return leaves
	})
	return r
}

// leaveAs is Leave, with a mark on each change.
func (r Roster) leaveAs(mark func(*Change), names ...string) Roster {
	if len(names) == 0 {
		return r
	}
	before := len(r.Changes)
	r = r.Leave(names...)
	for at := before; at < len(r.Changes); at++ {
		mark(&r.Changes[at])
	}
	return r
}

// Retire is Leave for gates that an operator has sent away.
func (r Roster) Retire(names ...string) Roster {
	return r.leaveAs(func(change *Change) { change.Retired = true }, names...)
}

// Drop is Leave for gates that have long been silent.
func (r Roster) Drop(names ...string) Roster {
	return r.leaveAs(func(change *Change) { change.Unheard = true }, names...)
}

// LeaveWith is Leave for gates that have stopped with a last word on their seals.
func (r Roster) LeaveWith(will Will, names ...string) Roster {
	return r.leaveAs(func(change *Change) { change.Will = will }, names...)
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
