package planner

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// SlowRatio is how much longer than usual an engine's steps must take for operators to be told. Healthy engines of one pool
// differ by about a tenth.
const SlowRatio = 1.3

// SlowMachine is one with an instance whose steps took SlowRatio times as long as is usual in its pool, when it was last busy.
type SlowMachine struct {
	Name string `json:"name"`
	// Slots are its slow instances, of so many Instances.
	Slots     []plan.Slot `json:"-"`
	Slow      int         `json:"slow_instances"`
	Instances int         `json:"instances"`
	// Ratio is that of the slowest, which is in Pool.
	Ratio float64    `json:"ratio"`
	Pool  fleet.Pool `json:"pool"`
}

// SlowMachines lists the slowest first. It reads every instance, so it is no part of a Step.
func (e *estimator) SlowMachines() (found []SlowMachine) {
	usual := make(map[*pool]float32, len(e.pools))
	for _, p := range e.pools {
		usual[p] = p.medianSlowdown()
	}
	for _, m := range e.machines {
		slow := SlowMachine{Name: m.name, Instances: len(m.instances)}
		for _, i := range m.instances {
			if i.Slowdown < SlowRatio || i.Slowdown < SlowRatio*usual[i.pool] || !i.up || i.silent || i.resting {
				continue
			}
			ratio := float64(i.Slowdown / usual[i.pool])
			if slow.Slots, slow.Slow = append(slow.Slots, i.Slot), slow.Slow+1; ratio > slow.Ratio {
				slow.Ratio, slow.Pool = ratio, i.pool.name
			}
		}
		if slow.Slow > 0 {
			found = append(found, slow)
		}
	}
	slices.SortStableFunc(found, func(a, b SlowMachine) int { return cmp.Compare(b.Ratio, a.Ratio) })
	return found
}

// medianSlowdown is of a sample of the pool's instances, and is at least 1. It counts idle ones as they were when last busy,
// since the pool's own Slowdown follows a slow instance that is the only busy one.
func (p *pool) medianSlowdown() float32 {
	const mostSampled = 512
	var sample []float32
	for at := 0; at < len(p.all); at += len(p.all)/mostSampled + 1 {
		if slowdown := p.all[at].Slowdown; slowdown > 0 {
			sample = append(sample, slowdown)
		}
	}
	if slices.Sort(sample); len(sample) == 0 {
		return 1
	}
	return max(sample[(len(sample)-1)/2], 1)
}
