package planner

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/allocate"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

// MemoryFormat is the version of Memory. It is only a cache, so one of any other version is dropped.
const MemoryFormat = 4

// Memory is what a planner has learned. A leader sends it to its followers,
// so that a successor need not learn it again in the middle of a cut. Treat it as opaque.
type Memory struct {
	Format int
	// AtS is when it was taken, on the clock of its samples.
	AtS float64
	// LeaderlessS is how long the site may have had no leader by then.
	LeaderlessS float64
	// Classes are what the rest is numbered by.
	Classes   fleet.Classes
	Traffic   traffic
	Kinds     []estimate.Kind
	Pools     []poolMemory
	Power     metering.Memory
	FeedPower map[string]metering.Memory
	Errors    forecast.PastErrors
	Allocator allocate.Memory
	Peers     peerMemory
	Numbering uint64
	// Roles has one entry a slot.
	Roles []plan.Role
	Hung  []hungEngine `cbor:",omitempty"`
}

type poolMemory struct {
	Gains         metering.Gains
	MeanW, Vacant float64
	Own, Spread   paceCounts

	LongPrompts, LongContexts float64
	Contexts                  forecast.Contexts `cbor:",omitzero"`
	Mix                       contextMix        `cbor:",omitzero"`
	Tier                      tierRecord        `cbor:",omitzero"`
	Reserve                   rest.Reserve
}

// Memory returns a copy of what the planner has learned.
func (p *Planner) Memory() Memory {
	memory := Memory{
		Format: MemoryFormat, AtS: p.latest.NowS, Classes: p.classes, Traffic: p.traffic.clone(), Kinds: p.traffic.learner.Evidence(),
		Power: p.power.Memory(), Errors: p.forecaster.Errors.Clone(), Allocator: p.allocator.Memory(),
		LeaderlessS: p.contact.unsettledS(p.latest.NowS), Numbering: p.roster.Numbering, Roles: make([]plan.Role, p.roster.SlotCount),
	}
	memory.Peers, memory.Hung = p.peers.remember(p.latest.NowS), p.hungEngines()
	memory.FeedPower = make(map[string]metering.Memory, len(p.feeds))
	for _, f := range p.feeds {
		memory.FeedPower[f.identity()] = f.memory()
	}
	for _, pool := range p.pools {
		memory.Pools = append(memory.Pools, poolMemory{
			pool.gains, pool.MeanW, pool.Vacant, pool.paces.own, pool.paces.spread, pool.LongPrompts, pool.LongContexts,
			pool.Contexts, pool.mix, pool.tier, pool.reserve,
		})
		for _, i := range pool.all {
			memory.Roles[i.Slot] = i.Role
		}
	}
	return memory
}

// Restore takes over another planner's memory, which arrived at receivedS on
// this planner's clock. Call SetRoster first.
func (p *Planner) Restore(receivedS float64, memory Memory) {
	if memory.Format != MemoryFormat {
		return
	}
	p.restoredAtS, p.past.watchedToS, p.contact.leaderlessS = &receivedS, &receivedS, memory.LeaderlessS
	p.restoreHangs(receivedS, memory.Hung)
	p.restoreTiers(&memory)
	p.power.Restore(receivedS-memory.AtS, memory.Power)
	for _, f := range p.feeds {
		f.power.Restore(receivedS-memory.AtS, memory.FeedPower[f.identity()])
	}
	wasPools := append(memory.Classes.Pools(), unlisted)
	if len(memory.Pools) != len(wasPools) || len(memory.Allocator.Lanes) != len(wasPools) || len(memory.Traffic.Bursts) != len(memory.Classes) {
		return
	}
	if !p.restoreTraffic(&memory) {
		return
	}
	p.restorePeers(&memory, receivedS-memory.AtS)
	p.allocator.Restore(memory.Allocator, receivedS-memory.AtS)
	p.forecaster.Errors = memory.Errors.Clone()
	p.forecaster.Errors.BiasW, p.forecaster.Errors.LooseShare = make([]float64, len(p.pools)), make([]float64, len(p.pools))
	quickTokens := p.quickTokens()
	for _, f := range p.traffic.Flows {
		f.renew(p.traffic.SpanS)
		f.seed(float64(quickTokens[f.ID.Class()]))
	}
	p.traffic.describe(&p.latest) // silent machines' answers are forecast before traffic first advances
	for id, pool := range p.pools {
		wasID := slices.Index(wasPools, pool.name)
		if wasID < 0 {
			continue
		}
		p.allocator.Lanes[id] = memory.Allocator.Lanes[wasID]
		if wasID < len(memory.Errors.BiasW) {
			p.forecaster.Errors.BiasW[id] = memory.Errors.BiasW[wasID]
		}
		if wasID < len(memory.Errors.LooseShare) {
			p.forecaster.Errors.LooseShare[id] = memory.Errors.LooseShare[wasID]
		}
		was := &memory.Pools[wasID]
		pool.gains = was.Gains
		pool.MeanW = was.MeanW
		pool.Vacant, pool.reserve = was.Vacant, was.Reserve
		pool.LongPrompts, pool.LongContexts = was.LongPrompts, was.LongContexts
		pool.long.prompts, pool.long.contexts = was.LongPrompts, was.LongContexts
		pool.Contexts, pool.mix = was.Contexts, was.Mix
		pool.paces.own = was.Own
		pool.paces.spread = was.Spread
		for _, i := range pool.all {
			if memory.Numbering == p.roster.Numbering && int(i.Slot) < len(memory.Roles) {
				i.Role = memory.Roles[i.Slot]
			}
		}
	}
}

// RestoreOld is Restore for a memory that no longer describes the traffic. It takes only what keeps a cut from being overstated,
// or a request from being late.
func (p *Planner) RestoreOld(memory Memory) {
	if memory.Format != MemoryFormat {
		return
	}
	p.restoreHangs(0, memory.Hung) // a controller's clock starts with it
	p.restoreTiers(&memory)
	p.power.RestoreOld(memory.Power)
	for _, f := range p.feeds {
		f.power.RestoreOld(memory.FeedPower[f.identity()])
	}
}

// restoreTiers takes each pool's record. A leader that did not know of a shared tier would have short prompts wait for its links.
func (p *Planner) restoreTiers(memory *Memory) {
	wasPools := memory.Classes.Pools()
	for _, pool := range p.pools {
		if was := slices.Index(wasPools, pool.name); was >= 0 && was < len(memory.Pools) {
			pool.tier = memory.Pools[was].Tier
		}
	}
}

// restoreTraffic takes each class's by its name, since the config may have been edited. It takes none if a class that has gone had
// requests: they may go on under another name, and the rest alone would pass for the whole load.
func (p *Planner) restoreTraffic(memory *Memory) bool {
	idOf := func(was fleet.ClassID) fleet.ClassID {
		if int(was) >= len(memory.Classes) {
			return fleet.NoClass
		}
		return p.classes.ID(memory.Classes[was].Name)
	}
	learned := memory.Traffic.clone()
	gone := func(f *flow) bool { return idOf(f.ID.Class()) == fleet.NoClass }
	if slices.ContainsFunc(learned.Flows, func(f *flow) bool { return gone(f) && f.Arrived.Requests >= 1 }) {
		return false
	}
	learned.Flows = slices.DeleteFunc(learned.Flows, gone)
	for _, f := range learned.Flows {
		f.ID = f.ID.In(idOf(f.ID.Class()))
	}
	slices.SortFunc(learned.Flows, func(a, b *flow) int { return cmp.Compare(a.ID, b.ID) })
	learned.Bursts = make([]bursts, len(p.classes))
	for id := range p.classes {
		if was := memory.Classes.ID(p.classes[id].Name); was != fleet.NoClass {
			b := memory.Traffic.Bursts[was]
			b.Rest = cmp.Or(b.Rest, b.Prefill)
			learned.Bursts[id] = b
		}
	}
	var kinds []estimate.Kind
	for _, kind := range memory.Kinds {
		if kind.Class = idOf(kind.Class); kind.Class != fleet.NoClass {
			kinds = append(kinds, kind)
		}
	}
	p.traffic = learned
	p.traffic.learner.Restore(kinds)
	return true
}

// oldMemoryS is the age at which a memory's traffic and cooling no longer describe the site.
const oldMemoryS = 10

// distrustOldMemory keeps only what changes slowly, such as lengths, gains and the baseline's samples.
func (e *estimator) distrustOldMemory(nowS float64) {
	if e.restoredAtS != nil && nowS-*e.restoredAtS > oldMemoryS {
		e.traffic.forgetRates()
		e.power.DistrustMemory()
	}
	e.restoredAtS = nil
}
