package gate

import (
	"sync"

	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// A pump leaves its sweeper after patientTurns in a row that find nothing, and is then woken for its next event.
// If that too is followed by nothing, it leaves after briefTurns.
const patientTurns, briefTurns = 25, 4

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
	// emptyTurns counts its latest sweeps that found nothing. quiet is set from when it leaves until a sweep finds something.
	emptyTurns int
	quiet      bool
	events     int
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
		found, p.emptyTurns = p.turn(nil), 0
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
		found := p.turn(batch)
		if p.end != nil {
			p.stream.Interrupt()
		} else if p.fellQuiet(found) {
			p.sweeps, p.joined = 0, false
			p.stream.Mute(false)
		}
	}
	return p.end == nil && p.joined
}

func (p *pump) fellQuiet(found bool) bool {
	if found {
		p.emptyTurns, p.quiet = 0, false
		return false
	}
	if p.emptyTurns++; p.emptyTurns < briefTurns || !p.quiet && p.emptyTurns < patientTurns {
		return false
	}
	p.emptyTurns, p.quiet = 0, true
	return true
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
