// Package tierlink runs a cache tier's physics in real time, for `ebbgate sim`. A machine with a tier of its own has a
// Server in its process. Machines that share a tier are Clients of one Server, which the simulated facility runs.
// No block's contents exist, so only their names and the progress of loads cross the network.
package tierlink

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
	"github.com/ebbgate/ebbgate/internal/lab/sim/tier"
)

// Link is one machine's way to its tier. It is safe for concurrent use, and calls a load's Tell with no lock held.
// It ignores the machine that a call names.
type Link interface {
	tier.Service
	// Set gives the machine's part of the tier the condition that a drill's faults call for.
	Set(tier.Condition)
	// Run keeps the link working until ctx ends.
	Run(ctx context.Context)
}

// Server moves a tier.Store through real time. It works only while Run runs.
type Server struct {
	clock clock.Clock
	// nudge tells Run that the store's next change may be sooner.
	nudge chan struct{}

	mu     sync.Mutex
	store  *tier.Store
	byName map[string]*port
	// tells are calls of loads' Tell, which Run makes once it has let go of the lock.
	tells []func()
}

// NewServer returns a tier that no machine has joined.
func NewServer(truth physics.Tier, c clock.Clock) *Server {
	return &Server{clock: c, nudge: make(chan struct{}, 1), store: tier.NewStore(truth, 0), byName: map[string]*port{}}
}

// Own returns the tier of a machine that shares it with no other.
func Own(truth physics.Tier, c clock.Clock) Link { return NewServer(truth, c).join("") }

// CopyingW is the power of the copy that the named machine is sending, if it is shutting down.
func (s *Server) CopyingW(name string) float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.byName[name]; p != nil {
		return s.store.CopyingWOf(p.machine)
	}
	return 0
}

// Run ends hops on time, until ctx ends.
func (s *Server) Run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-s.nudge:
		case <-ctx.Done():
			return
		}
		s.mu.Lock()
		nowS := s.clock.NowS()
		s.store.AdvanceTo(nowS)
		tells, nextS := s.tells, s.store.NextChangeS()
		s.tells = nil
		s.mu.Unlock()
		if !math.IsInf(nextS, 1) {
			timer.Reset(s.clock.Real(nextS - nowS))
		}
		for _, tell := range tells {
			tell()
		}
	}
}

// with runs do under the lock, with the store brought up to now.
func (s *Server) with(do func(nowS float64)) {
	s.mu.Lock()
	nowS := s.clock.NowS()
	s.store.AdvanceTo(nowS)
	do(nowS)
	s.mu.Unlock()
	select {
	case s.nudge <- struct{}{}:
	default:
	}
}

// port is one life of a machine. Its fields are the server's lock's.
type port struct {
	*Server
	machine int
	// faults is what the machine last set. silent is set while it is not heard from, and left once it has died or started again.
	faults       tier.Condition
	silent, left bool
}

// join starts a machine with an empty memory, and ends any earlier life under its name.
func (s *Server) join(name string) *port {
	p := &port{Server: s}
	s.with(func(nowS float64) {
		if earlier := s.byName[name]; earlier == nil {
			p.machine = s.store.AddMachine()
		} else {
			p.machine = earlier.machine
			earlier.change(nowS, func() { earlier.left = true })
		}
		s.byName[name] = p
		p.change(nowS, func() {})
	})
	return p
}

// change edits the port, and gives the store the condition that follows. The caller holds the lock.
func (p *port) change(nowS float64, edit func()) {
	if p.left {
		return
	}
	edit()
	condition := p.faults
	condition.Gone, condition.CutOff = condition.Gone || p.left, condition.CutOff || p.silent
	p.store.Set(nowS, p.machine, condition)
}

func (p *port) edit(edit func()) { p.with(func(nowS float64) { p.change(nowS, edit) }) }

func (p *port) Set(c tier.Condition) { p.edit(func() { p.faults = c }) }

func (p *port) Start(_ float64, l *tier.Load) (started bool) {
	tell := l.Tell
	l.Machine, l.Tell = p.machine, func(atS float64, progress tier.Progress) { p.tells = append(p.tells, func() { tell(atS, progress) }) }
	p.with(func(nowS float64) { started = !p.left && p.store.Start(nowS, l) })
	return started
}

func (p *port) Cancel(_ float64, l *tier.Load) {
	p.with(func(nowS float64) { p.store.Cancel(nowS, l) })
}

func (p *port) Write(_ int, c tier.Context, namelessTokens int) {
	p.with(func(float64) {
		if !p.left {
			p.store.Write(p.machine, c, namelessTokens)
		}
	})
}
