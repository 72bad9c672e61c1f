package planner

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/lengths"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// rank orders the usable instances by how long they will be busy. Equals stay in the pool's own order.
func (p *pool) rank() {
	// Sorting plain integers is several times quicker: each is a backlog's bits, inverted, above a position.
	keys, busy, empty := p.keys[:0], p.spare[:0], len(p.Instances)
	for at, i := range slices.Backward(p.Instances) {
		if backlog := p.backlog(i); backlog > 0 {
			keys = append(keys, uint64(^math.Float32bits(backlog))<<32|uint64(^uint32(len(busy))))
			busy = append(busy, i)
		} else if empty--; empty != at {
			p.Instances[empty] = i
		}
	}
	slices.Sort(keys)
	for at, key := range keys {
		p.Instances[at] = busy[^uint32(key)]
	}
	p.keys, p.spare = keys, busy
}

// backlog sums the squares of the answers' expected tokens to go, which the longest of them dominate.
func (p *pool) backlog(i *forecast.Instance) float32 {
	// Each of these outranks any backlog below it. An instance that was just given a lane is still empty, but not for long.
	const inLane, shared = 1 << 40, 1 << 100
	var backlog float32
	for _, answer := range i.Answers {
		if f := p.traffic.flow(answer.Flow()); f != nil {
			backlog += f.backlogs[lengths.Bin(answer.Tokens())]
		}
	}
	switch {
	case i.Foreign > 0:
		return shared
	case i.Role == plan.Open || i.Role == plan.Heavy || i.Role == plan.Cohort:
		return inLane * (1 + backlog)
	default:
		return backlog
	}
}
