// Package tier is the physics of a site's cache tier: the blocks in each machine's host memory, and the loads that
// bring them to an engine. It has no clock and does no I/O; the caller passes the time in.
//
// A load has one or two hops. If another machine holds more of the context than the engine's own does, those blocks
// first cross both machines' links. Then all the blocks that the engine lacks are copied from its own machine's memory.
// A link carries one hop at a time, and so does each instance's path from its host.
package tier

import (
	"fmt"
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
	hosts []*host
	hops
	// lastReceiver got the latest copy from a machine that is shutting down, and all such copies now draw copyingW.
	lastReceiver int
	copyingW     float64
}

// host is a machine's part of the tier, apart from its blocks.
type host struct {
	Condition
	// out is in use only if links are duplex.
	in, out   lane
	instances map[int]*lane
	copyingW  float64
}

// Condition is the state of a machine's part of the tier. The zero value is healthy.
type Condition struct {
	// Gone is set while the machine is dead or off, or its tier has failed. It then holds no blocks, and can load none.
	Gone bool `json:"gone,omitempty"`
	// CutOff keeps the machine's blocks from other machines, and theirs from it.
	CutOff bool `json:"cut_off,omitempty"`
	// Leaving is set while the machine shuts down. Copying then has a shared tier pass its blocks on to machines that are not.
	Leaving bool `json:"leaving,omitempty"`
	Copying bool `json:"copying,omitempty"`
	// Slowdown, unless 0, multiplies the time of each hop from or to the machine.
	Slowdown float64 `json:"slowdown,omitempty"`
}

// Validate checks a condition that came from outside.
func (c *Condition) Validate() error {
	const leastSlowdown, mostSlowdown = 0.001, 1e9
	if c.Slowdown != 0 && (c.Slowdown < leastSlowdown || c.Slowdown > mostSlowdown) {
		return fmt.Errorf("slowdown: is %v, but must be from %v to %v", c.Slowdown, leastSlowdown, mostSlowdown)
	}
	return nil
}

func (c *Condition) reachable() bool { return !c.Gone && !c.CutOff }

// NewStore returns the empty tier of so many machines.
func NewStore(truth physics.Tier, machines int) *Store {
	s := &Store{truth: truth, memories: memories{capacityBytes: truth.MachineBytes, holders: map[uint64]pieceID{}}}
	s.pieces.grow() // position 0
	for range machines {
		s.AddMachine()
	}
	return s
}

// AddMachine returns the number of a new, empty one.
func (s *Store) AddMachine() int {
	s.machines, s.hosts = append(s.machines, memory{}), append(s.hosts, &host{})
	return len(s.hosts) - 1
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

// source finds the other machine that can give a machine the most blocks of a context.
func (s *Store) source(to int, c *Context) (from, blocks int) {
	if !s.truth.Shared || !s.hosts[to].reachable() {
		return 0, 0
	}
	return s.bestHolder(c, func(machine int) bool { return machine != to && s.hosts[machine].reachable() })
}

// bestHolder finds the machine with the most blocks of a context, among those that serve. Of equals it takes the one whose link has the least to do.
func (s *Store) bestHolder(c *Context, serves func(machine int) bool) (from, blocks int) {
	const enoughChoices = 8 // every machine may hold a popular system prompt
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
	h := s.hosts[machine]
	if h.Condition == c {
		return
	}
	if s.nowS = max(s.nowS, nowS); c.Copying && !h.Copying && s.truth.Shared {
		s.startCopying(machine)
	}
	h.Condition = c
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
