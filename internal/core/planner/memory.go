package planner

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/allocate"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// MemoryFormat is the version of Memory. It is only a cache, so one of any other version is dropped.
const MemoryFormat = 4

// Memory is what a planner has learned. A leader sends it to its followers,
// so that a successor need not learn it again in the middle of a cut. Treat it as opaque.
type Memory struct {
	Format int
	// AtS is when it was taken, on the clock of its samples.
	AtS float64
	// Classes are what the rest is numbered by.
	Classes   fleet.Classes
	Traffic   traffic
	Kinds     []estimate.Kind
	Pools     []poolMemory
	Power     metering.Memory
	Errors    forecast.PastErrors
	Allocator allocate.State
	Numbering uint64
	// Roles has one entry a slot.
	Roles []plan.Role
}

type poolMemory struct {
	Gains         metering.Gains
	MeanW, Vacant float64
	Own, Spread   paceCounts
}

// Memory returns a copy of what the planner has learned.
func (p *Planner) Memory() Memory {
	memory := Memory{
		Format: MemoryFormat, AtS: p.latest.NowS, Classes: p.classes, Traffic: p.traffic.clone(), Kinds: p.traffic.learner.Evidence(),
		Power: p.power.Memory(), Errors: p.forecaster.Errors.Clone(), Allocator: p.allocator.Clone(),
		Numbering: p.roster.Numbering, Roles: make([]plan.Role, p.roster.SlotCount),
	}
	for _, pool := range p.pools {
		memory.Pools = append(memory.Pools, poolMemory{pool.gains, pool.MeanW, pool.Vacant, pool.paces.own, pool.paces.spread})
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
	p.restoredAtS = &receivedS
	p.power.Restore(receivedS-memory.AtS, memory.Power)
	same := func(a, b fleet.Class) bool { return a.Name == b.Name && slices.Equal(a.Pools, b.Pools) }
	if !slices.EqualFunc(memory.Classes, p.classes, same) || len(memory.Pools) != len(p.pools) ||
		len(memory.Allocator.Lanes) != len(p.pools) || len(memory.Traffic.Bursts) != len(p.classes) {
		return // it describes other pools or classes
	}
	p.traffic = memory.Traffic.clone()
	p.allocator.State = memory.Allocator.Clone()
	p.allocator.Hold = p.allocator.Hold.Shifted(receivedS - memory.AtS)
	p.forecaster.Errors = memory.Errors.Clone()
	p.traffic.learner.Restore(memory.Kinds)
	quickTokens := p.quickTokens()
	for _, f := range p.traffic.Flows {
		f.renew(p.traffic.SpanS)
		f.seed(float64(quickTokens[f.ID.Class()]))
	}
	p.traffic.describe(&p.latest) // silent machines' answers are forecast before traffic first advances
	for id, pool := range p.pools {
		was := &memory.Pools[id]
		pool.gains = was.Gains
		pool.MeanW = was.MeanW
		pool.Vacant = was.Vacant
		pool.paces.own = was.Own
		pool.paces.spread = was.Spread
		for _, i := range pool.all {
			if memory.Numbering == p.roster.Numbering && int(i.Slot) < len(memory.Roles) {
				i.Role = memory.Roles[i.Slot]
			}
		}
	}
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
