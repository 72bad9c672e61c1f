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
	keys, busy, empty := p.keys[:0], p.busyScratch[:0], len(p.Instances)
	for at, i := range slices.Backward(p.Instances) {
		if backlog := p.backlog(i); backlog > 0 {
			keys = append(keys, uint64(^math.Float32bits(backlog))<<32|uint64(^uint32(len(busy))))
			busy = append(busy, i)
		} else if empty--; empty != at {
			p.Instances[empty] = i
		}
	}
	slices.Reverse(keys)
	p.sorting = sortByHighHalf(keys, p.sorting)
	for at, key := range keys {
		p.Instances[at] = busy[^uint32(key)]
	}
	p.keys, p.busyScratch = keys, busy
}

// sortByHighHalf is a stable radix sort, several times quicker than comparing on a large pool. It returns its scratch space.
func sortByHighHalf(keys, scratch []uint64) []uint64 {
	scratch = slices.Grow(scratch[:0], len(keys))[:len(keys)]
	from, to := keys, scratch
	for shift := 32; shift < 64; shift += 8 { // an even number of passes ends in keys
		var next [256]int
		for _, key := range from {
			next[uint8(key>>shift)]++
		}
		sum := 0
		for digit, count := range next {
			next[digit], sum = sum, sum+count
		}
		for _, key := range from {
			to[next[uint8(key>>shift)]] = key
			next[uint8(key>>shift)]++
		}
		from, to = to, from
	}
	return scratch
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
