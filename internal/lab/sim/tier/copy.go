package tier

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

// copier passes on the contexts of a machine that is shutting down, one at a time and the most recently used first.
// Each takes the links and the power of a load. It skips those that a machine which stays has whole.
type copier struct {
	store   *Store
	machine int
	left    []Context
}

// startCopying lists what the machine holds now. The first copy begins at the next AdvanceTo, so that the machines
// which are switched off at the same moment are known to be leaving by then.
func (s *Store) startCopying(machine int) {
	c := &copier{store: s, machine: machine, left: s.contextsOf(machine)}
	s.tell(&Load{Tell: func(float64, Progress) { c.copyNext() }}, Progress{})
}

func (c *copier) copyNext() {
	s := c.store
	stays := func(machine int) bool { return s.hosts[machine].reachable() && !s.hosts[machine].Leaving }
	for len(c.left) > 0 && s.hosts[c.machine].Copying && s.hosts[c.machine].reachable() {
		context := c.left[0]
		c.left = c.left[1:]
		blocks := s.held(c.machine, &context)
		if _, elsewhere := s.bestHolder(&context, stays); elsewhere >= blocks {
			continue
		}
		to, found := s.nextReceiver(stays)
		if !found {
			return
		}
		l := &Load{Machine: to, Context: context, copies: true}
		l.Tell = func(_ float64, p Progress) { c.progress(l, p) }
		s.queueLink(l, c.machine, s.held(to, &context), blocks)
		return
	}
}

func (c *copier) progress(l *Load, p Progress) {
	s, watts := c.store, 0.0
	if p.Moving {
		watts = s.truth.MovingW(l.Context.Pool)
	}
	s.copyingW += watts - s.hosts[c.machine].copyingW
	if s.hosts[c.machine].copyingW = watts; p.Done {
		c.copyNext()
	}
}

// nextReceiver takes the machines that stay in turn.
func (s *Store) nextReceiver(stays func(machine int) bool) (machine int, found bool) {
	for range s.hosts {
		if s.lastReceiver = (s.lastReceiver + 1) % len(s.hosts); stays(s.lastReceiver) {
			return s.lastReceiver, true
		}
	}
	return 0, false
}

// CopyingW is the power of all the copies under way. No engine draws it.
func (s *Store) CopyingW() float64 { return s.copyingW }

// CopyingWOf is the power of the copy that a machine is sending.
func (s *Store) CopyingWOf(machine int) float64 { return s.hosts[machine].copyingW }

// contextsOf lists the longest contexts that a machine holds, the most recently used first.
func (ms *memories) contextsOf(machine int) (contexts []Context) {
	m, continued := &ms.machines[machine], map[Span]bool{}
	for id := m.oldest; id != 0; id = ms.pieces.at(id).newer { // a span comes before the one that it continues
		p := ms.pieces.at(id)
		if !p.startsSpan {
			continue
		}
		last := Span{Name: p.name, Blocks: ms.heldOf(machine, Span{Name: p.name, Blocks: math.MaxInt32})}
		if continued[p.parent()] = true; continued[last] {
			continue
		}
		c := Context{Pool: p.pool, BlockTokens: int(p.blockBytes / physics.TokenBytes[p.pool]), Spans: []Span{last}}
		for ; p.parentBlocks > 0; p = ms.pieces.at(m.named[p.parentName]) {
			c.Spans = append(c.Spans, p.parent())
		}
		slices.Reverse(c.Spans)
		contexts = append(contexts, c)
	}
	slices.Reverse(contexts)
	return contexts
}
