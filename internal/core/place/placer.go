// Package place chooses the instances that a router proposes a request to. It
// only proposes: the gate has the last word.
package place

import (
	"cmp"
	"hash/crc32"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// avoidS is how long a gate that failed to answer is passed over. By then
	// the controller has noticed too, unless only this router is cut off.
	avoidS = 3.0
	// Within pingedS a ping shows whether a gate that left a proposal unanswered is silent.
	pingedS = 0.5
	// heardS is how long a gate's own word on its load outranks a plan's.
	heardS = 2 * plan.PeriodS
	// forgetS is the age at which a load says nothing any more.
	forgetS = 5.0
)

// Placer is one router's view of the fleet.
type Placer struct {
	examples examples
	random   *rand.Rand
	salt     uint64

	roster  plan.Roster
	members []*plan.Member
	pools   []*pool
	bySlot  []*instance
	gates   map[string]*gate
	// avoidsUntilS is when the last avoidance ends, so that a search need seldom look at gates.
	avoidsUntilS float64

	kinds    *estimate.Table
	held     plan.Held
	loads    plan.Loads
	loadsAtS float64
	affinity affinity
	demand   demand
	distant  distant
}

type pool struct {
	name      fleet.Pool
	instances []*instance
	slots     []plan.Slot // of instances, in the same order
	hashes    []uint64    // of their names, likewise
	lanes     lanes
	loan      loan
	// caches says whether any of its engines has a prefix cache.
	caches           bool
	overloadedUntilS float64
	bracedUntilS     float64
	heirs            heirs
	fullness         fullness
	declines         declinesByKind
	notices          notices
	popularity       popularity
	// prefillW is what one of its instances draws while it reads a prompt.
	prefillW float64
	// revisions are those by which its instances were last marked as canaries.
	revisions plan.Revisions
	// workers is nil unless it has prefill workers. workerSpecs has one of theirs for each model and revision.
	workers     *pool
	workerSpecs []*plan.Instance
}

// poolNamed returns an empty pool if the roster has none of that name.
func (p *Placer) poolNamed(name fleet.Pool) *pool {
	for _, known := range p.pools {
		if known.name == name {
			return known
		}
	}
	return &pool{name: name}
}

type gate struct {
	avoidUntilS, suspectUntilS float64
	// repliedS is when it last answered a proposal.
	repliedS float64
	// unheardS is when a search of the pool unheardIn last went on without its reply.
	unheardS  float64
	unheardIn *pool
	instances []*instance
	rack      *rack
}

type instance struct {
	slot   plan.Slot
	member *plan.Member
	index  int
	gate   *gate
	// spec is that of any instance that serves the same requests. Sharing them keeps a search in the processor's cache.
	spec *plan.Instance
	// rank runs from 0 to 1. Any stretch of a pool's instances covers that evenly.
	rank   float32
	canary canaryID

	heard    plan.Load
	heardAtS float64
	refused  refused
	room     room
}

func servesAlike(a, b *plan.Instance) bool {
	return a.Model == b.Model && a.Revision == b.Revision && a.Profile.ContextTokens == b.Profile.ContextTokens &&
		slices.Equal(a.Adapters, b.Adapters) && maps.Equal(a.AdapterVersions, b.AdapterVersions)
}

// New returns a placer that knows no instances yet.
func New(seed uint64) *Placer {
	random := rand.New(rand.NewPCG(seed, 0))
	return &Placer{random: random, salt: random.Uint64(), distant: newDistant()}
}

// SetRoster replaces the instances. At a large site, the placer follows only those of its window.
func (p *Placer) SetRoster(roster plan.Roster) {
	if roster.Numbering != p.roster.Numbering {
		p.loads = nil
	}
	borrowed := p.loans()
	p.roster, p.members = roster, p.chooseWindow(&roster)
	for _, known := range p.pools {
		known.instances = nil
		known.slots, known.hashes = nil, nil
		known.lanes, known.notices, known.loan = lanes{}, nil, loan{}
		known.caches = false
		known.heirs = heirs{}
		known.revisions = plan.Revisions{}
	}
	p.bySlot = make([]*instance, roster.SlotCount)
	gates := make(map[string]*gate, len(p.members))
	for _, member := range p.members {
		gates[member.Name] = cmp.Or(p.gates[member.Name], &gate{})
		gates[member.Name].instances = p.bySlot[member.FirstSlot:][:len(member.Instances)]
		for index := range member.Instances {
			slot, spec := member.FirstSlot+plan.Slot(index), &member.Instances[index]
			p.bySlot[slot] = &instance{slot: slot, member: member, index: index, gate: gates[member.Name], spec: spec, heardAtS: -forgetS}
			own := p.poolNamed(spec.Pool)
			if last := len(own.instances) - 1; last >= 0 && servesAlike(own.instances[last].spec, spec) {
				p.bySlot[slot].spec = own.instances[last].spec
			}
			if !slices.Contains(p.pools, own) {
				p.pools = append(p.pools, own)
			}
			p.bySlot[slot].rank = float32(math.Mod(float64(len(own.instances)+1)*math.Phi, 1))
			if p.distant.index.Large() { // routers with other windows must agree on the order
				p.bySlot[slot].rank = float32(slot.Scattered())
			}
			own.add(p.bySlot[slot])
			own.caches = own.caches || !spec.Profile.NoPrefixCache
			own.prefillW = spec.Profile.PrefillW
			own.heirs.addContext(spec.Profile.ContextTokens)
		}
	}
	p.gates = gates
	p.assignRacks()
	p.pairWorkers()
	p.renewLoans(borrowed)
}

func (p *pool) add(i *instance) {
	p.instances = append(p.instances, i)
	p.slots = append(p.slots, i.slot)
	p.hashes = append(p.hashes, mix(uint64(crc32.ChecksumIEEE([]byte(i.member.Name)))<<32|uint64(i.index)))
}

// Members lists the gates of this placer's window.
func (p *Placer) Members() []*plan.Member { return p.members }

// SetPlan replaces the plan.
func (p *Placer) SetPlan(held plan.Held) {
	if held.Version() != p.held.Version() {
		p.demand.notePlan(held.MadeAtS)
	}
	p.held = held
}

// SetLoads replaces the controller's view of each instance's load.
func (p *Placer) SetLoads(nowS float64, loads plan.Loads) { p.loads, p.loadsAtS = loads, nowS }

// SetKinds replaces what is known of each kind of request.
func (p *Placer) SetKinds(kinds *estimate.Table) { p.kinds = kinds }

// Avoid passes over a gate that has failed, for a few seconds.
func (p *Placer) Avoid(nowS float64, gateName string) {
	if failed := p.gateNamed(gateName); failed != nil {
		p.avoid(nowS, failed)
		if failed.unheardIn != nil && nowS < failed.unheardS+pingedS { // the first sign of a frozen machine, whose answers have yet to move
			p.Brace(nowS, failed.unheardIn.name)
		}
	}
}

func (p *Placer) avoid(nowS float64, failed *gate) {
	if nowS >= failed.avoidUntilS { // news, and not the same failure found again
		failed.rack.fail(nowS, failed)
	}
	failed.avoidUntilS, p.avoidsUntilS = nowS+avoidS, max(p.avoidsUntilS, nowS+avoidS)
}

// Suspect leaves a gate that is slow to reach, or has a hung engine, for a last resort, for a few seconds.
func (p *Placer) Suspect(nowS float64, gateName string) {
	if slow := p.gateNamed(gateName); slow != nil {
		slow.suspectUntilS, p.avoidsUntilS = nowS+avoidS, max(p.avoidsUntilS, nowS+avoidS)
		slow.rack.fail(nowS, slow)
	}
}

// Trust ends the avoidance of a gate that answers again.
func (p *Placer) Trust(gateName string) {
	if back := p.gateNamed(gateName); back != nil {
		back.avoidUntilS = 0
	}
}

// load is the fresher of what the controller and the gate last said.
func (p *Placer) load(nowS float64, i *instance) plan.Load {
	switch {
	case i.heardAtS+heardS < p.loadsAtS && nowS-p.loadsAtS < forgetS && int(i.slot) < len(p.loads):
		return p.loads[i.slot]
	case nowS-i.heardAtS < forgetS:
		// With no word from the controller, an instance that was full a while ago is worth another try.
		return plan.Load(math.Ceil(float64(i.heard) * min((forgetS-(nowS-i.heardAtS))/(forgetS-heardS), 1)))
	default:
		return 0
	}
}

// mix is one draw from a generator seeded with x: a cheap, well-spread hash.
func mix(x uint64) uint64 { return rand.NewPCG(x, x).Uint64() }
