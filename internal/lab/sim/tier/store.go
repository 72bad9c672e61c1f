// Package tier is the physics of a site's cache tier: the blocks in each machine's host memory, and the loads that
// bring them to an engine. It has no clock and does no I/O; the caller passes the time in.
//
// A load has one or two hops. If another machine holds more of the context than the engine's own does, those blocks
// first cross both machines' links. Then all the blocks that the engine lacks are copied from its own machine's memory.
// A link carries one hop at a time, and so does each instance's path from its host.
package tier

import (
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

// Store is a site's tier. It is not safe for concurrent use. Only AdvanceTo calls back, so an engine may call every other method in the middle of a step.
type Store struct {
	truth physics.Tier
	memories
	hosts []host
	hops
}

// host is a machine's part of the tier, apart from its blocks.
type host struct {
	Condition
	// out is in use only if links are duplex.
	in, out   lane
	instances map[int]*lane
}

// Condition is the state of a machine's part of the tier. The zero value is healthy.
type Condition struct {
	// Gone is set while the machine is dead or off, or its tier has failed. It then holds no blocks, and can load none.
	Gone bool `json:"gone,omitempty"`
	// CutOff keeps the machine's blocks from other machines, and theirs from it.
	CutOff bool `json:"cut_off,omitempty"`
	// Slowdown, unless 0, multiplies the time of each hop from or to the machine.
	Slowdown float64 `json:"slowdown,omitempty"`
}

func (c *Condition) reachable() bool { return !c.Gone && !c.CutOff }

// NewStore returns the empty tier of so many machines.
func NewStore(truth physics.Tier, machines int) *Store {
	return &Store{truth: truth, memories: newMemories(truth.MachineBytes, machines), hosts: make([]host, machines)}
}

// Write keeps a context on a machine, with so many tokens after it that have no names.
func (s *Store) Write(machine int, c Context, namelessTokens int) {
	if !s.hosts[machine].Gone {
		s.use(machine, &c, namelessTokens)
	}
}

// Holds says how many of a context's leading tokens a machine has, and how many it could get, from itself or from another machine.
func (s *Store) Holds(machine int, c Context) (ownTokens, mostTokens int) {
	own := s.held(machine, &c)
	_, blocks := s.source(machine, &c)
	return own * c.BlockTokens, max(own, blocks) * c.BlockTokens
}

// HeldBytes is how full a machine's memory is.
func (s *Store) HeldBytes(machine int) int64 { return s.machines[machine].bytes }

// source finds the other machine that can give the most blocks of a context. Among equals it takes the one whose link has the least to do.
func (s *Store) source(to int, c *Context) (from, blocks int) {
	const enoughChoices = 8 // every machine may hold a popular system prompt
	if !s.truth.Shared || !s.hosts[to].reachable() {
		return 0, 0
	}
	serves := func(machine int) bool { return machine != to && s.hosts[machine].reachable() }
	spans := sort.Search(len(c.Spans), func(i int) bool {
		for machine := range s.holdersOf(c.Spans[i]) {
			if serves(machine) {
				return false
			}
		}
		return true
	})
	if spans == 0 {
		return 0, 0
	}
	last, leastHops, whole := c.Spans[spans-1], math.MaxInt, 0
	for machine := range s.holdersOf(last) {
		if !serves(machine) {
			continue
		}
		held, hops := s.heldOf(machine, last), s.sender(machine).hops()
		if held > blocks || held == blocks && hops < leastHops {
			from, blocks, leastHops = machine, held, hops
		}
		if held == last.Blocks {
			if whole++; whole == enoughChoices || hops == 0 {
				break
			}
		}
	}
	return from, c.blocksBefore(spans-1) + blocks
}

// sender is the lane by which a machine's blocks leave it.
func (s *Store) sender(machine int) *lane {
	if s.truth.Duplex {
		return &s.hosts[machine].out
	}
	return &s.hosts[machine].in
}

// Set changes a machine's condition. Each hop that can no longer end is given up, and its load goes on with whatever it can still find.
func (s *Store) Set(nowS float64, machine int, c Condition) {
	h := &s.hosts[machine]
	if h.Condition == c {
		return
	}
	s.nowS, h.Condition = max(s.nowS, nowS), c
	if c.Gone {
		s.shrink(&s.machines[machine], 0)
	}
	touched := slices.Concat(h.in.loads(), h.out.loads())
	for _, instance := range slices.Sorted(maps.Keys(h.instances)) {
		touched = append(touched, h.instances[instance].loads()...)
	}
	var broken []*Load
	for _, l := range touched {
		if c.Gone || c.CutOff && l.from != l.Machine {
			broken = append(broken, l)
		} else if l.moving {
			s.retime(l, s.slowdown(l))
		}
	}
	s.leave(broken...)
	for _, l := range broken {
		s.route(l)
	}
}
