package place

import (
	"maps"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Prompts that open alike, as with one system prompt, cost less on an instance that has just read one of them. So a request with no home
// first draws its two choices from its opening's group: a few instances of its lane, chosen by a hash. All routers hash alike, so they
// need no shared state. An opening that never comes again hashes to two instances at random, and so loses nothing.

const (
	// A group has leastGroup instances, and more for a popular opening, until that is only 1/groupSpread of each one's requests.
	leastGroup, groupSpread = 2, 24
	// An instance of the group is passed over if its load exceeds that of an ordinary choice by groupSlack.
	groupSlack = int(plan.FullLoad / 2)
	// A router halves its counts of openings whenever they sum to countedOpenings.
	countedOpenings = 1024
)

// popularity counts the openings of a router's recent requests for one pool. It never has more than countedOpenings entries.
type popularity struct {
	counts map[uint64]int
	total  int
}

// count adds a request, and returns the share of recent ones that had its opening before it.
func (p *popularity) count(opening uint64) float64 {
	if p.counts == nil {
		p.counts = map[uint64]int{}
	}
	if p.total == countedOpenings {
		p.total /= 2
		for known := range p.counts {
			p.counts[known] /= 2
		}
		maps.DeleteFunc(p.counts, func(_ uint64, count int) bool { return count == 0 })
	}
	p.counts[opening]++
	p.total++
	return float64(p.counts[opening]-1) / float64(p.total)
}

// countOpening decides whether the request goes by its opening. A moved answer has no time for that.
func (s *Search) countOpening() {
	if s.context.grouped = s.request.Opening != 0 && s.request.Recovery == nil && s.pool.caches && s.pool.workers == nil; s.context.grouped {
		s.context.openingShare = s.pool.popularity.count(s.request.Opening)
	}
}

// fromGroup returns the better of two instances in the opening's group. It returns nil if the group would be the whole lane, or is crowded.
func (s *Search) fromGroup(nowS float64, lane []int32) *instance {
	p, size := s.placer, leastGroup+int(groupSpread*s.context.openingShare*float64(len(lane)))
	if !s.context.grouped || size >= len(lane) {
		return nil
	}
	member := func(nth int) int32 { return s.pool.rendezvous(lane, s.request.Opening+uint64(nth%size)) }
	first := p.random.IntN(size)
	chosen := s.betterOfTwo(nowS, []int32{member(first), member(first + 1 + p.random.IntN(size-1))})
	ordinary := s.betterOfTwo(nowS, lane)
	if chosen != nil && ordinary != nil && int(p.load(nowS, chosen)) > int(p.load(nowS, ordinary))+groupSlack {
		return nil
	}
	return chosen
}

// rendezvous returns the instance of a lane that ranks highest for a key. That changes only if it leaves the lane, or a higher one joins.
func (p *pool) rendezvous(lane []int32, key uint64) (best int32) {
	key = mix(key) | 1
	var highest uint64
	for _, at := range lane {
		if rank := p.hashes[at] * key; rank >= highest {
			best, highest = at, rank
		}
	}
	return best
}
