package planner

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// MemoryFormat1 is a Memory as format 1 stored it. Its traffic, lanes and power are left out: they were
// reckoned otherwise, so they are learned again.
type MemoryFormat1 struct {
	AtS      float64
	Pools    [2]struct{ IdleGain, BusyGain, MeanW float64 }
	Steering steering
}

// Upgrade lays it over the memory of a new planner, since a zero would not do for what it lacks.
func (old *MemoryFormat1) Upgrade(settings Settings) Memory {
	p := New(settings)
	p.SetRoster(plan.Roster{})
	for id, name := range []fleet.Pool{fleet.Large, fleet.Small} {
		if pool, was := p.poolNamed(name), old.Pools[id]; pool.name == name {
			pool.IdleGain, pool.BusyGain, pool.MeanW = was.IdleGain, was.BusyGain, was.MeanW
		}
	}
	memory := p.Memory()
	memory.AtS, memory.Steering = old.AtS, old.Steering
	return memory
}
