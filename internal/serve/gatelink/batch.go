package gatelink

import "encoding/binary"

// Batch gathers many streams' events into one write for each link. One goroutine uses it at a time.
type Batch struct{ links []*link }

// SendNow is Send for a caller that must not wait, and reports false if it has done nothing.
// The events leave when batch is flushed, or at once if that is nil.
func (s *Stream) SendNow(events *Events, batch *Batch) bool {
	size, delta := events.size(), s.deltaFrame(events)
	if delta != nil {
		size = len(delta) - headerBytes
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.link
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.closed || s.ended || l.closed || headerBytes+size > s.creditBytes {
		return false
	}
	s.creditBytes -= headerBytes + size
	l.enqueue(opData, s.id, headerBytes+size, delta)
	if delta != nil {
		s.deltas.keep()
	} else {
		*l.queued = appendEvents(binary.LittleEndian.AppendUint32(append(*l.queued, byte(kindEvents)), uint32(size)), events)
	}
	l.wrote = true
	switch {
	case batch == nil:
		l.push()
	case l.batch != batch:
		l.batch, batch.links = batch, append(batch.links, l)
	}
	return true
}

// Flush never waits.
func (b *Batch) Flush() {
	for _, l := range b.links {
		l.mu.Lock()
		l.batch = nil
		l.push()
		l.mu.Unlock()
	}
	clear(b.links)
	b.links = b.links[:0]
}
