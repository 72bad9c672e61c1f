package gate

import (
	"sync"

	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// pump moves one call's events from its engine to its run. Events that can wait are read in sweeps.
// The run's own goroutine wakes for the others, for a flood, and for a connection that ends.
type pump struct {
	run    *run
	stream *upstream.Stream

	// mu is held by whoever reads the stream, and is taken before the run's.
	mu sync.Mutex
	// sweeps is how often it has a turn, or 0 while no event may wait. joined is set once a sweeper has it.
	sweeps int
	joined bool
	events int
	// end is the error or io.EOF that ended the events.
	end error
}

// follow returns how many events were taken, and what ended them.
func (p *pump) follow() (events int, end error) {
	err := p.stream.Watch(p.look)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.end == nil {
		p.end = err
	}
	return p.events, p.end
}

func (p *pump) look() (done bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for found := true; found && p.end == nil; {
		found = p.turn(nil)
	}
	if p.sweeps > 0 && !p.joined {
		p.joined = true
		p.run.in.gate.sweepers.add(p)
	}
	return p.end != nil
}

// sweep gives those that wait as long their turns together, so that they share packets.
func (p *pump) sweep(count int, batch *gatelink.Batch) (stays bool) {
	if !p.mu.TryLock() { // its own goroutine is reading
		return true
	}
	defer p.mu.Unlock()
	if p.end == nil && p.sweeps > 0 && count%p.sweeps == 0 {
		p.turn(batch)
		if p.end != nil {
			p.stream.Interrupt()
		}
	}
	return p.end == nil
}

// turn passes on what has arrived, and reports whether more may have.
func (p *pump) turn(batch *gatelink.Batch) (found bool) {
	found, p.end = p.stream.Poll(p.take)
	sweeps, eager := p.run.flush(batch)
	p.sweeps = sweeps
	if p.end == nil {
		p.stream.Mute(sweeps > 0 && !eager)
	}
	return found
}

func (p *pump) take(data []byte) error {
	if err := p.run.feed(data, p.stream.OneBody()); err != nil {
		return err
	}
	p.events++
	return nil
}
